"""A fleet as real processes, and a scenario run on it."""
