"""A record of each request, kept in memory, and what operators make of those: explanations, totals and spans."""
