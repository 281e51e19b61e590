"""When a primary gives its cell to a standby, and to which."""
