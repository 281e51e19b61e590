"""The server's own guesses at a reply, from the operator's sample replies and the session's own text."""
