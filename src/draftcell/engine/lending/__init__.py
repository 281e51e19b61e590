"""Checking a cell's sequences on its neighbours' verifiers."""
