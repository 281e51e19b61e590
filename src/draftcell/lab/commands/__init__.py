"""One file for each of the commands that need the lab."""
