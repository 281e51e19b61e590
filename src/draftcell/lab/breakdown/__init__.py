"""Where the time of a run went, as tables for a person who must choose what to speed up."""
