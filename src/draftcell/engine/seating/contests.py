"""Which of a phone's two links gets its seat.

TCP can deliver a request half a minute late, on a link that the phone has long given up. Tickets cannot order the two
alone, since an app that restarts counts from 1 again. So a request takes a busy seat at once only if its link is the
newer and its ticket is no lower. Any other is refused once. A phone that still wants it asks again after the time that
the refusal names. A given-up link has only its backlog, which arrives together, and so is refused again.
"""

from collections.abc import Callable
from dataclasses import dataclass

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import Seat

ASK_AGAIN_S = 0.3
EARLIEST_S = 0.8 * ASK_AGAIN_S  # the phone's clock may run fast


@dataclass
class Challenge:
    ticket: int
    against: tuple[PhoneConnection, int]  # the seat's link and ticket
    sent_at: float
    answered: bool = False


class Contests:
    """Owns the challenges to links that have asked for a seat that another link is using."""

    def __init__(self, links: Callable[[str], list[PhoneConnection]]) -> None:
        """`links` gives a phone's open links, in the order that they said hello."""
        self._links = links
        self._challenges: dict[PhoneConnection, Challenge] = {}

    def asked(self, connection: PhoneConnection, ticket: int, now: float) -> None:
        """Note a request as it arrives, since it may be acted on much later."""
        if (challenge := self._challenges.get(connection)) is not None:
            challenge.answered = ticket == challenge.ticket and now - challenge.sent_at >= EARLIEST_S

    def forget(self, connection: PhoneConnection) -> None:
        self._challenges.pop(connection, None)

    def wins(self, connection: PhoneConnection, ticket: int, seat: Seat, holder: PhoneConnection, now: float) -> bool:
        """If not, the connection has been challenged, and must be told to ask again after `ASK_AGAIN_S`."""
        challenge, against = self._challenges.pop(connection, None), (holder, seat.ticket)
        if challenge is not None:
            won = challenge.answered and challenge.against == against
        else:
            links = self._links(connection.phone)
            won = ticket >= seat.ticket and links.index(connection) > links.index(holder)
        if not won:
            self._challenges[connection] = Challenge(ticket, against, now)
        return won
