"""Stop strings, as every verifier and every reader of a reply applies them."""

from collections.abc import Callable, Iterable, Mapping, Sequence

from draftcell.models.base import Job, Verdict
from draftcell.protocol.phone import Finish

_BYTES = 256


class Stops:
    """A reply's stop strings, as patterns over symbols.

    A symbol is a character that stands for one byte of text, or for a control token that a stop string spells. So
    "<|im_start|>" matches that token or the same letters as text, and "start" matches no control token.
    """

    def __init__(self, strings: Iterable[str], piece: Callable[[int], bytes], controls: Mapping[str, int]) -> None:
        self._piece = piece
        self._named: dict[int, str] = {}
        self.patterns: set[str] = set()
        for string in strings:
            pattern = as_text = _symbols(string.encode())
            for spelling in sorted((known for known in controls if known in string), key=len, reverse=True):
                symbol = self._named.setdefault(controls[spelling], chr(_BYTES + len(self._named)))
                pattern = pattern.replace(_symbols(spelling.encode()), symbol)
            self.patterns |= {as_text, pattern}
        self.reach = max(map(len, self.patterns), default=0)

    def symbols(self, token: int) -> str:
        return self._named.get(token) or _symbols(self._piece(token))

    def find(self, symbols: str) -> int | None:
        """Where the first stop string begins."""
        if not self.patterns:
            return None
        return min((symbols.index(pattern) for pattern in self.patterns if pattern in symbols), default=None)

    def undecided_from(self, symbols: str) -> int:
        """Where the end of the symbols could still grow into a stop string."""
        if not self.patterns:
            return len(symbols)
        starts = range(max(len(symbols) - self.reach, 0), len(symbols))
        return next((at for at in starts if any(p.startswith(symbols[at:]) for p in self.patterns)), len(symbols))

    def cut(self, job: Job, verdict: Verdict) -> Verdict:
        """End the verdict with the first token that completes a stop string, which may have begun in earlier batches.

        It keeps no state, so a new primary finds the same place.
        """
        symbols, position = "", job.position
        while position and len(symbols) < self.reach:
            position -= 1
            symbols = self.symbols(job.tokens[position]) + symbols
        for count, token in enumerate(verdict.tokens, start=1):
            symbols += self.symbols(token)
            if self.find(symbols) is not None:
                return Verdict(verdict.tokens[:count], Finish.STOP_STRING)
        return verdict


def split_at_marker(text: str, markers: Sequence[str]) -> tuple[str, str]:
    """What comes before the first marker, or before an end that could still grow into one; and the rest."""
    if not markers:
        return text, ""
    starts = range(max(len(text) - max(map(len, markers), default=0), 0), len(text))
    undecided = next((at for at in starts if any(marker.startswith(text[at:]) for marker in markers)), len(text))
    at = min([undecided, *(text.index(marker) for marker in markers if marker in text)])
    return text[:at], text[at:]


def text_bytes(symbols: str) -> bytes:
    """Control tokens are left out."""
    return symbols.encode("latin-1", "ignore")


def _symbols(text: bytes) -> str:
    return text.decode("latin-1")
