"""A model as phones know it."""

from pathlib import PurePath

from draftcell.models.text import Text, template_sum
from draftcell.protocol.wording import Wording, checksum

PLUGIN = "plugin:"
VLLM = "vllm:"
NOT_EXACT = ", not exact"  # ends the fingerprint of an engine that serves without its trial


def runs_apart(name: str) -> bool:
    """Whether another's code computes the model, in a process of its own. Only a trial shows that it is exact."""
    return name.startswith((PLUGIN, VLLM))


def is_exact(fingerprint: str) -> bool:
    return not fingerprint.endswith(NOT_EXACT)


def takes_trees(name: str) -> bool:
    """Whether its verifier checks every branch of a draft. If not, it checks only the first."""
    return not name.startswith(VLLM)


def shown_name(name: str) -> str:
    """Without a server's folders, or a plug-in's argument, which may hold a key."""
    if name.startswith(PLUGIN):
        return PLUGIN + name.split(":")[1]
    name = name.removeprefix(VLLM)  # apps ask for the model, whatever runs it
    return PurePath(name).name if name.startswith(("/", ".")) else name


def wording_of(name: str, text: Text | None, context_tokens: int = 0, engine: int = 0, exact: bool = True) -> Wording:
    sums = template_sum(text), checksum(shown_name(name))
    return Wording(*sums, context_tokens, engine and checksum(str(engine)), int(not exact))
