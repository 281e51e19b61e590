"""The settings that `draftcell apply` gives to a whole fleet (journal/applying-settings.md)."""
