"""Hugging Face causal models on the CPU. Import these only through `models.load`."""
