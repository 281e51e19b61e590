"""A fleet as its operator sees it: calls to the admin ports, and what their answers add up to."""
