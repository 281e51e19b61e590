"""Long requests that are still on their way.

Without a share a phone gets 1% of the uplink at most. On a thin one, a long request would take minutes. So a phone says
that it has begun one, and is given a seat and its share for the upload.
"""

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.desk import Desk
from draftcell.engine.seating.seat import STARTING, Seat


class LongRequests:
    """Owns the links that have announced one, each with the seat that is held for it once there is one."""

    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._seats = desk.scheduler.seats
        self._links: dict[PhoneConnection, Seat | None] = {}

    def announced(self, connection: PhoneConnection) -> None:
        if self._desk.scheduler.controller.reserves.thin:
            self._links.setdefault(connection, None)

    def withdraw(self, connection: PhoneConnection) -> None:
        if (seat := self._links.pop(connection, None)) is not None:
            self._seats.end_request(seat)

    def review(self, now: float) -> None:
        desk, seats = self._desk, self._seats
        for connection in [link for link, seat in self._links.items() if seat is None]:
            phone, seat = connection.phone, seats.by_phone.get(connection.phone)
            if seat is not None and (seat.running or seat.state is STARTING):
                del self._links[connection]
            elif not (desk.closing or desk.admission.ask(phone, bool(seat), now, connection.grant.staff)):
                self._links[connection] = seat = seat or seats.take(phone, now)
                seats.await_request(seat)
