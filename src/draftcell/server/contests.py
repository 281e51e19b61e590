"""Which of a phone's two links gets its seat.

TCP can deliver a request half a minute late, on a link that the phone has long given up. Tickets cannot order the two
alone, since an app that restarts counts from 1 again. So a request takes a busy seat at once only if its link is the
newer and its ticket is no lower. Any other is refused once. A phone that still wants it asks again after the time that
the refusal names. A given-up link has only its backlog, which arrives together, and so is refused again.
"""

from collections.abc import Callable
from dataclasses import dataclass

from draftcell.server.callers import Caller
from draftcell.server.seats import Seat

ASK_AGAIN_S = 0.3
EARLIEST_S = 0.8 * ASK_AGAIN_S  # the phone's clock may run fast


@dataclass
class Challenge:
    ticket: int
    against: tuple[Caller, int]  # the seat's link and ticket
    sent_at: float
    answered: bool = False


class Contests:
    """Owns the challenges to links that have asked for a seat that another link is using."""

    def __init__(self, links: Callable[[str], list[Caller]]) -> None:
        """`links` gives a phone's open links, in the order that they said hello."""
        self._links = links
        self._challenges: dict[Caller, Challenge] = {}

    def asked(self, caller: Caller, ticket: int, now: float) -> None:
        """Note a request as it arrives, since it may be acted on much later."""
        if (challenge := self._challenges.get(caller)) is not None:
            challenge.answered = ticket == challenge.ticket and now - challenge.sent_at >= EARLIEST_S

    def forget(self, caller: Caller) -> None:
        self._challenges.pop(caller, None)

    def wins(self, caller: Caller, ticket: int, seat: Seat, holder: Caller, now: float) -> bool:
        """If not, the caller has been challenged, and must be told to ask again after `ASK_AGAIN_S`."""
        challenge, against = self._challenges.pop(caller, None), (holder, seat.ticket)
        if challenge is not None:
            won = challenge.answered and challenge.against == against
        else:
            links = self._links(caller.phone)
            won = ticket >= seat.ticket and links.index(caller) > links.index(holder)
        if not won:
            self._challenges[caller] = Challenge(ticket, against, now)
        return won
