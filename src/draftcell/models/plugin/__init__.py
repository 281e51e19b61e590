"""All that another package needs in order to bring its own engine. These names are public."""

from draftcell.models.base import NO_LIMIT, Guesses, Job, Part
from draftcell.models.plugin.interfaces import BlockingDrafter, BlockingVerifier, Engine, EngineError
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import ModelSettings

__all__ = [
    "NO_LIMIT",
    "BlockingDrafter",
    "BlockingVerifier",
    "ChatMessage",
    "Decoding",
    "Engine",
    "EngineError",
    "Guesses",
    "Job",
    "ModelSettings",
    "Part",
    "Request",
    "Text",
    "Tool",
]
