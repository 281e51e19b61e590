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


class Asks:
    """By phone. A phone repeats its ticket after a refusal, so the wait runs on; any other request starts a new one."""

    def __init__(self, gave_up: Callable[[str, float, bool], object] = lambda *_: None) -> None:
        """`gave_up` is told of each wait that ends with no token: whose, since when, and whether she was refused."""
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
        if ask is not None and ask.until > -inf:  # or it was never queued, as when it was a bad request
            self._gave_up(phone, ask.since, ask.until < inf)

    def since(self, phone: str, now: float) -> float:
        """When she first asked, or `now` if she is not waiting for a first token."""
        ask = self._asks.get(phone)
        return ask.since if ask else now

    def answered(self, phone: str, now: float) -> float:
        """Ends the wait, and gives its length."""
        ask = self._asks.pop(phone, None)
        return now - ask.since if ask else 0.0

    def waits_s(self, now: float, silent_s: float = 0.0) -> dict[str, float]:
        """Of those who are waiting, and of the refused who have not asked again for up to `silent_s`."""
        return {phone: now - ask.since for phone, ask in self._asks.items() if now < ask.until + silent_s}
