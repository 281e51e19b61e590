"""Which helper has a chat's earlier turns. A helper keeps those for some minutes, but lists only the common parts."""

from draftcell.engine.lending.guests import MOST_TEXTS
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.prefill.text import CachedText


class LastHosts:
    """Owns the host of each of the cell's latest texts, by the key of the last part that a next turn would share."""

    def __init__(self) -> None:
        self._hosts: dict[bytes, Helper] = {}

    def note(self, text: CachedText, host: Helper) -> None:
        """A part that other riders share says nothing of this one, and would draw them all to one helper."""
        if not text.shared or text.shared[-1].common:
            return
        self._hosts.pop(text.shared[-1].key, None)
        self._hosts[text.shared[-1].key] = host
        if len(self._hosts) > MOST_TEXTS:
            del self._hosts[next(iter(self._hosts))]

    def of(self, text: CachedText) -> tuple[Helper | None, int]:
        """The helper that had the longest start of this text, and how many of the rider's own tokens that is."""
        host, saved, tokens = None, 0, 0
        for part in text.shared:
            tokens += 0 if part.common else part.tokens
            if part.key in self._hosts:
                host, saved = self._hosts[part.key], tokens
        return host, saved
