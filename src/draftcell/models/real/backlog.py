"""Admission by reading time. A processor reads a few hundred tokens a second, and the promises must outlast that."""

from dataclasses import dataclass

from draftcell.protocol.limits import SEAT_KEPT_S

PROMPTS_S = 1.3  # of the 2 s before a first token; the rest is the batch ahead, and others' turns in between
REBUILD_S = 3.0  # of the 5 s to resume; the rest is the takeover, and the turns of those already rebuilt


@dataclass
class _Claim:
    unread: int  # prompt tokens, until the first token comes
    longest: int  # what a new primary might have to read
    seen_at: float


class Backlog:
    """What this verifier has promised to read: new prompts now, and every live session again after a failover."""

    def __init__(self) -> None:
        self._claims: dict[bytes, _Claim] = {}

    def __contains__(self, session: bytes) -> bool:
        return session in self._claims

    def fits(self, unread: int, longest: int, read_tokens_s: float, now: float) -> bool:
        """A lone session always fits, so that the slowest verifier still serves one."""
        self._claims = {key: claim for key, claim in self._claims.items() if now - claim.seen_at < SEAT_KEPT_S}
        claims = self._claims.values()
        return not claims or (
            unread + sum(claim.unread for claim in claims) <= PROMPTS_S * read_tokens_s
            and longest + sum(claim.longest for claim in claims) <= REBUILD_S * read_tokens_s
        )

    def add(self, session: bytes, unread: int, longest: int, now: float) -> None:
        self._claims[session] = _Claim(unread, longest, now)

    def served(self, session: bytes, got_tokens: bool, now: float) -> None:
        if claim := self._claims.get(session):
            claim.seen_at = now
            if got_tokens:
                claim.unread = 0

    def remove(self, session: bytes) -> None:
        self._claims.pop(session, None)
