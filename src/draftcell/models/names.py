"""A model as phones know it."""

from pathlib import PurePath

from draftcell.models.text import Text, template_sum
from draftcell.protocol.wording import Wording, checksum

PLUGIN = "plugin:"


def shown_name(name: str) -> str:
    """Without a server's folders, or a plug-in's argument, which may hold a key."""
    if name.startswith(PLUGIN):
        return PLUGIN + name.split(":")[1]
    return PurePath(name).name if name.startswith(("/", ".")) else name


def wording_of(name: str, text: Text | None, context_tokens: int = 0, engine: int = 0) -> Wording:
    return Wording(template_sum(text), checksum(shown_name(name)), context_tokens, engine and checksum(str(engine)))
