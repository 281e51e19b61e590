"""Messages on the wire, shared by every process."""
