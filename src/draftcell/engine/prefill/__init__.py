"""What one verifier holds in its KV cache, and what it prefills next."""
