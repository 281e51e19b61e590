"""A text generation server that lets hundreds of weak phones share one strong verifier."""

__version__ = "0.8.0"
