"""Sessions, their saved tokens and the drafts in hand."""
