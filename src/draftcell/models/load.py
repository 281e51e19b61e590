"""Models by name: "hash" for the stand-in, or a Hugging Face model's name or folder.

The libraries for real models are optional and slow to import, so they are imported only when one is named.
"""

from draftcell.errors import UserError
from draftcell.models.base import Drafter, Verifier
from draftcell.models.hashed import HashVerifier
from draftcell.models.text import Text
from draftcell.models.words import Words
from draftcell.ports import Clock
from draftcell.settings import ModelSettings

STAND_IN = "hash"


def load_verifier(settings: ModelSettings, clock: Clock) -> Verifier:
    """Call inside the event loop that the verifier is to answer on."""
    if settings.name == STAND_IN:
        return HashVerifier(settings, clock)
    raise UserError(f"model {settings.name}: only the stand-in can be loaded so far")


def load_text(name: str) -> Text:
    if name == STAND_IN:
        return Words()
    raise UserError(f"model {name}: only the stand-in can be loaded so far")


def load_drafter(name: str, threads: int = 2) -> Drafter:
    """A real model's drafter. Call inside the event loop that it is to emit on.

    The stand-in's drafter needs a simulated phone's speed and agreement, so it belongs to the lab.
    """
    raise UserError(f"model {name}: only the stand-in can be loaded so far")
