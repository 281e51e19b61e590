"""The server process: sockets and signals around a node, the admin port, metrics and the live page."""
