"""Which verifier checks each of a cell's sessions, and which others keep its text warm."""
