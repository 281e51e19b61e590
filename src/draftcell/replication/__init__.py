"""The cell record, roles, held acks and catching up."""
