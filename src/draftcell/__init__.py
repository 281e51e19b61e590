"""A text generation server that lets hundreds of weak phones share one strong verifier."""
