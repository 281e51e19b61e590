"""What an operator is told: the worst true things about a server, and the probes that find them in time."""
