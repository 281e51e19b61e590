"""Simulated phones, which run the real client."""
