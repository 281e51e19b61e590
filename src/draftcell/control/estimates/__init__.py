"""What a controller learns of its phones and its verifier."""
