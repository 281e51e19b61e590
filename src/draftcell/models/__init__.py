"""The verifier and drafter interfaces, and what fills them."""
