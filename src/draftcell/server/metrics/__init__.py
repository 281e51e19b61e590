"""What a server counts as it works, and the two ways to read that: Prometheus and the live page."""
