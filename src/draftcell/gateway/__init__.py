"""A local OpenAI-compatible endpoint in front of a few phones."""
