"""Telling a phone that its request cannot be served now."""

from draftcell.engine.seating.admission import Refusal
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.contests import PHONE_TRIP_S
from draftcell.engine.seating.desk import Desk
from draftcell.engine.seating.proxies import CONTINUED_ELSEWHERE, SEAT_WAIT_S
from draftcell.engine.seating.seat import Seat
from draftcell.protocol.limits import TOO_OFTEN
from draftcell.protocol.phone import (
    REPLACED,
    Error,
    NamingRefuse,
    Refuse,
    Wait,
)
from draftcell.sessions.session import Session

MAYBE_LATE = "two cells have different texts for this session; resume it again if the phone is still here"
NO_ENGINE = "no verifier in reach has the model of this reply; wait, or ask with a new seed"


class Answers:
    """An admitted reply is told to wait, and is tried again. Any other request is refused."""

    def __init__(self, desk: Desk) -> None:
        self._send = desk.scheduler.outbox.send
        self._scheduler = desk.scheduler
        self._requests = desk.requests

    def refuse(self, connection: PhoneConnection, ticket: int, refusal: Refusal, now: float) -> None:
        connection.account.refused(refusal[0], now)
        self._scheduler.meter.refused(refusal[1])
        if refusal[1] == TOO_OFTEN:  # that wait is of the phone's own making, and must raise no alert
            self._scheduler.meter.asks.left(connection.phone, connection)
        else:
            self._scheduler.meter.asks.queued(connection.phone, now + refusal[0])
        self._send(connection, self.put_off(connection, ticket, refusal, now))

    def wait_for_own(self, connection: PhoneConnection, ticket: int, reason: str, now: float) -> None:
        """She is waiting for a request of her own, and not for the cell, so that raises no alert."""
        connection.account.refused(SEAT_WAIT_S, now)
        self._scheduler.meter.asks.left(connection.phone, connection)
        self._send(connection, self.put_off(connection, ticket, (SEAT_WAIT_S, reason), now))

    def end_stream(self, connection: PhoneConnection, ticket: int) -> None:
        self._send(connection, Error(ticket, REPLACED, CONTINUED_ELSEWHERE))

    def put_off(self, connection: PhoneConnection, ticket: int, refusal: Refusal, now: float) -> Wait | Refuse:
        if self._requests.hold(connection, now + refusal[0], now):
            return Wait(ticket, reason=refusal[1])
        return NamingRefuse(ticket, int(refusal[0] * 1000), refusal[1], self._scheduler.scribe.id_of(connection))

    def ask_again(self, seat: Seat, link: PhoneConnection, ticket: int, session: Session | None, reason: str) -> None:
        """Have the phone repeat its request, if it still uses this link. It does so at an admission, on any link.

        The seat's own session is not refused even before that, since its admission could overtake the refusal.
        """
        held = self._requests.is_owed(link)
        if session is None or not (held or session is seat.session):
            self._send(link, Refuse(ticket, int(PHONE_TRIP_S * 1000), reason))
            return
        if held or seat.running:
            self._scheduler.admit(link, ticket, session)
        self._send(link, Wait(ticket, reason=reason))

    def dismiss(self, seat: Seat, reason: str) -> None:
        """The seat is about to be taken from its link, which may be the one that the phone is using."""
        if seat.connection is not None and seat.running:
            self._send(seat.connection, Wait(seat.ticket, reason=reason))
        elif seat.connection is not None:
            self.ask_again(seat, seat.connection, seat.ticket, seat.session, reason)
