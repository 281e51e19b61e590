"""Admission by reading time. A processor reads a few hundred tokens a second, and the promises must outlast that."""

from collections.abc import Iterable
from dataclasses import dataclass

from draftcell.protocol.limits import SEAT_KEPT_S

LONE_PROMPT_S = 1.4  # of the 2 s before a first token
PROMPTS_S = 0.7  # beside other sessions, since the batch ahead and their turns in between take time too
REBUILD_S = 2.0  # of the 5 s to resume; the rest is the takeover, and the turns of those already rebuilt
CALM_S = 0.9  # for a session's wait so far and a timing, which may find the verifier half as fast
EXPECTED_S = 4.0  # from a takeover; a session that has not resumed by then was probably abandoned
SESSION_TOKENS = 20  # a second of reading buys a seat for each this many tokens, so that one batch serves all seats


@dataclass
class _Claim:
    prompt: int
    longest: int  # what a new primary might have to read
    seen_at: float
    reply: int = 0
    read: bool = False  # it has had a token from this verifier


class Backlog:
    """What this verifier has promised to read: new prompts now, and every live session again after a failover."""

    def __init__(self) -> None:
        self._claims: dict[bytes, _Claim] = {}

    def __contains__(self, session: bytes) -> bool:
        return session in self._claims

    def fits(self, prompt: int, longest: int, read_tokens_s: float, now: float) -> bool:
        """A lone session's reply may be of any length, so that the slowest verifier still serves one."""
        claims = self._live(now)
        if not claims:
            return prompt <= LONE_PROMPT_S * read_tokens_s
        return (
            prompt + sum(claim.prompt + claim.reply for claim in claims if not claim.read) <= PROMPTS_S * read_tokens_s
            and longest + sum(claim.longest for claim in claims) <= REBUILD_S * read_tokens_s
            and len(claims) < read_tokens_s / SESSION_TOKENS
        )

    def calm(self, chunk_s: float, now: float) -> bool:
        """Whether every session can spare the time of a chunk."""
        return all(claim.read and now + chunk_s - claim.seen_at < CALM_S for claim in self._live(now))

    def live_tokens(self, sessions: Iterable[bytes], now: float) -> int:
        self._live(now)
        return sum(claim.prompt + claim.reply for claim in map(self._claims.get, sessions) if claim)

    def add(self, session: bytes, prompt: int, longest: int, now: float) -> None:
        self._claims[session] = _Claim(prompt, longest, now)

    def expect(self, session: bytes, prompt: int, longest: int, position: int, now: float) -> None:
        self._claims[session] = _Claim(prompt, longest, now + EXPECTED_S - SEAT_KEPT_S, position)

    def served(self, session: bytes, position: int, gained: int, now: float) -> None:
        if claim := self._claims.get(session):
            claim.seen_at, claim.reply = now, position + gained
            claim.read |= gained > 0

    def remove(self, session: bytes) -> None:
        self._claims.pop(session, None)

    def _live(self, now: float) -> list[_Claim]:
        self._claims = {key: claim for key, claim in self._claims.items() if now - claim.seen_at < SEAT_KEPT_S}
        return list(self._claims.values())
