"""Sweeps in the simulator, and the report that answers five questions from them."""
