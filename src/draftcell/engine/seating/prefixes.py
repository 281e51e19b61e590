"""The operator's named prefixes, as a server offers them to phones and finds them in requests."""

from hashlib import sha256

from draftcell.models import layout
from draftcell.models.chats import system_blocks
from draftcell.models.text import Text
from draftcell.protocol.phone import Prefixes, encode
from draftcell.settings import RuleSettings

VERSION_BYTES = 6


class NamedPrefixes:
    """One fleet file's prefixes. Their version follows from the texts, so servers with the same file agree on it."""

    def __init__(self, texts: dict[str, str], text: Text, rules: RuleSettings | None = None) -> None:
        rules = rules or RuleSettings()
        told = rules.system_prompt or "", rules.max_reply_tokens or 0
        covered = [*sorted(texts.items()), told] if any(told) else sorted(texts.items())
        digest = sha256(encode(covered)).digest()
        self.texts = texts
        self.version = int.from_bytes(digest[:VERSION_BYTES]) + 1 if covered else 0
        self.message = encode(Prefixes(self.version, texts, *told))
        # Each text alone, and as a chat's system turn. Equal blocks then share one string.
        self.blocks = {block: block for named in texts.values() for block in (named, *system_blocks(text, named))}
        trimmed = {each for named in texts.values() for each in (named.rstrip(), named.strip())}
        chats = {opening + named for opening in layout.system_openings(text) for named in trimmed}
        self._starts = sorted({*texts.values(), *chats}, key=len, reverse=True)

    def leading(self, text: str) -> int:
        """How much of the text's start is a named prefix, with what a chat template puts before it."""
        return next((len(start) for start in self._starts if text.startswith(start)), 0)
