"""Uplink shares, and what enforces them."""
