"""The stand-in for a station's radio."""
