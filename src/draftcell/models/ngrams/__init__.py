"""A drafter with no model: a small table of what follows what in sample replies."""
