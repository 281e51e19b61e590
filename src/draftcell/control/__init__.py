"""Estimates, admission, shares and the policies."""
