"""Phones that stand in for a rider, as a station's gateway has one for each.

Other phones prove that their rider is there by answering. A proxy answers long after its own connection to her has
died, and she may have one at each gateway. So it says whether its request is a new connection's, or goes on with an old
stream. Of two that want the same reply, the latest connection has it. Two that want different replies take turns.
"""

from enum import Enum, auto

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import Seat
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.phone import HANDED, Proxy

CONTINUED_ELSEWHERE = "its rider has continued this reply through another connection"
SEAT_WAIT_S = 0.5
TAKEN_WITHIN_S = 2  # by whole seconds, so after one at least


class Claim(Enum):
    """What becomes of a request for a seat that another link is using."""

    CONTEST = auto()  # as between any two links of a phone
    TAKE_OVER = auto()  # the holder's stream ends, once this link has shown that it is current
    GIVE_UP = auto()
    WAIT = auto()


def claim_of(asker: Proxy | None, holder: Proxy | None, same_reply: bool) -> Claim:
    if asker is None or holder is None or asker.number == holder.number:
        return Claim.CONTEST
    if not same_reply:
        return Claim.WAIT
    return Claim.GIVE_UP if asker.streaming else Claim.TAKE_OVER


def claim_after_move(taken: bool, since_s: float) -> Claim:
    """For a stream whose reply another cell has asked for. It ends only if that cell says that it has taken it.

    The question may be an old one, which a standby kept until it became the primary. Then nobody takes the reply.
    """
    if taken:
        return Claim.GIVE_UP
    return Claim.WAIT if since_s < TAKEN_WITHIN_S else Claim.CONTEST


def awaited_reply(seat: Seat, served_s: float, now: float) -> bytes | None:
    """The unfinished reply that a seat is kept for, while its phone may be on its way back after a fault or a handover.

    All of her proxies come back at once. If one that was waiting took the seat, her running stream would wait instead.
    """
    session = seat.session
    if seat.lost_at is not None and now < seat.lost_at + PROMISED_RESUME_S:
        if session is None:
            return seat.inherited_session
        return None if session.finish else session.id
    if session is not None and seat.running and seat.ticket >= HANDED and served_s < PROMISED_RESUME_S:
        return session.id
    return None


class Proxies:
    """Owns what each proxy's link last said of itself."""

    def __init__(self) -> None:
        self._said: dict[PhoneConnection, Proxy] = {}

    def heard(self, connection: PhoneConnection, proxy: Proxy) -> None:
        self._said[connection] = proxy

    def forget(self, connection: PhoneConnection) -> None:
        self._said.pop(connection, None)

    def of(self, connection: PhoneConnection) -> Proxy | None:
        return self._said.get(connection)

    def claim(self, asker: PhoneConnection, seat: Seat, holder: PhoneConnection, same_reply: bool) -> Claim:
        """A handover gives the reply to any link of her name. That link holds it only once it says that it streams."""
        holding = self.of(holder)
        if holding is not None and seat.ticket >= HANDED and not holding.streaming:
            holding = None
        return claim_of(self.of(asker), holding, same_reply)
