"""Scenario files, and what a scenario's crowd could get at best."""
