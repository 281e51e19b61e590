"""When each rider asked for the first token that it still lacks (journal/first-token-from-the-ask.md)."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

LATE_S = 2.0  # a refused phone that is this late to ask again is no longer shown as waiting


@dataclass(slots=True)
class _Ask:
    link: object
    ticket: int
    since: float
    until: float = -inf  # it is shown as waiting until then
    started: bool = False  # its reply has been given turns


class Asks:
    """By phone. A phone repeats its ticket after a refusal, so the wait runs on; any other request starts a new one."""

    def __init__(self, gave_up: Callable[[float, bool], object] = lambda *_: None) -> None:
        """`gave_up` is told of each wait that ends with no turn: when it began, and whether it was refused."""
        self._gave_up = gave_up
        self._asks: dict[str, _Ask] = {}

    def heard(self, phone: str, link: object, ticket: int, now: float) -> None:
        ask = self._asks.get(phone)
        if ask is None or ask.link is not link or ask.ticket != ticket:
            self._abandon(phone)
            self._asks[phone] = _Ask(link, ticket, now)

    def queued(self, phone: str, until: float = inf) -> None:
        """It has a seat, or has been told to ask again at that time."""
        if (ask := self._asks.get(phone)) is not None:
            ask.until = until + LATE_S

    def left(self, phone: str, link: object) -> None:
        if (ask := self._asks.get(phone)) is not None and ask.link is link:
            self._abandon(phone)

    def _abandon(self, phone: str) -> None:
        ask = self._asks.pop(phone, None)
        if ask is None or ask.started:
            return
        if ask.until > -inf:  # or it was never queued, as when it was a bad request
            self._gave_up(ask.since, ask.until < inf)

    def started(self, phone: str, now: float) -> float:
        """Her reply is being given turns. Returns when she first asked, or `now` if she has had a token already."""
        if (ask := self._asks.get(phone)) is None:
            return now
        ask.started = True
        return ask.since

    def waited_s(self, phone: str, now: float) -> float:
        ask = self._asks.get(phone)
        return now - ask.since if ask else 0.0

    def answered(self, phone: str, now: float) -> float:
        """Ends the wait, and gives its length."""
        ask = self._asks.pop(phone, None)
        return now - ask.since if ask else 0.0

    def waits_s(self, now: float) -> dict[str, float]:
        return {phone: now - ask.since for phone, ask in self._asks.items() if now < ask.until}

    def unstarted_s(self, now: float, silent_s: float) -> list[float]:
        """The waits that have led to no turn yet, with those of the refused who have been silent for up to so long."""
        return [now - ask.since for ask in self._asks.values() if not ask.started and now < ask.until + silent_s]
