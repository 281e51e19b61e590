"""Real sockets, clocks and credentials behind the ports that the core uses."""
