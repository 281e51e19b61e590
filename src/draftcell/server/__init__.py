"""The server: plan, verify, commit, save, ack."""
