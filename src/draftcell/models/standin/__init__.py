"""The stand-in models: a hash chain as the target, and drafters that err as often as they are told to."""
