"""Which of a phone's two links gets its seat.

TCP can deliver a request half a minute late, on a link that the phone has long given up. Tickets cannot order the two
alone, since an app that restarts counts from 1 again. So a request takes a busy seat at once only if its link is the
newer and its ticket is no lower. Any other link is pinged, and made to repeat its request. One that follows the answer
to that ping was sent after it, so it is current. A link that was given up has only its backlog, and never repeats.
"""

from dataclasses import dataclass
from functools import partial

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import Seat
from draftcell.protocol.phone import HANDED

PHONE_TRIP_S = 0.3  # within which a phone's answer arrives, or the next of the messages that it sent together


@dataclass
class Challenge:
    against: object  # the seat's link and ticket, or the session whose text would be replaced
    ponged: bool = False
    answered: bool = False  # by a request that came after the pong


class Contests:
    """Owns the challenges to links that have asked for a seat that another link is using."""

    def __init__(self) -> None:
        self._challenges: dict[PhoneConnection, Challenge] = {}

    def asked(self, connection: PhoneConnection) -> None:
        """Note a request as it arrives, since it may be acted on much later."""
        if (challenge := self._challenges.get(connection)) is not None:
            challenge.answered = challenge.ponged

    def seated(self, phone: str) -> None:
        """An answer to an earlier challenge may itself come late, so it no longer shows which link is current."""
        for connection, challenge in self._challenges.items():
            if connection.phone == phone:
                challenge.against = None

    def forget(self, connection: PhoneConnection) -> None:
        self._challenges.pop(connection, None)

    def wins(self, connection: PhoneConnection, ticket: int, seat: Seat, holder: PhoneConnection) -> bool:
        """If not, the connection has been challenged, and must be made to repeat its request."""
        newer = (ticket >= seat.ticket or seat.ticket >= HANDED) and connection.serial > holder.serial
        return (newer and connection not in self._challenges) or self.current(connection, (holder, seat.ticket))

    def current(self, connection: PhoneConnection, against: object) -> bool:
        """Whether its request followed a challenge over the same thing. If not, it has now been challenged."""
        challenge = self._challenges.pop(connection, None)
        if challenge is not None and challenge.answered and challenge.against == against:
            return True
        challenge = self._challenges[connection] = Challenge(against)
        connection.ping(partial(setattr, challenge, "ponged", True))
        return False
