"""The simulator: the real servers, phones and shapers, run in virtual time from a seed."""
