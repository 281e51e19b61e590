"""Writing acks. A phone that is not drafting does not need each token at once, so its acks are gathered."""

from draftcell.control.estimates.uploads import Uploads
from draftcell.engine.outbox import Outbox
from draftcell.engine.seating.seat import Seat
from draftcell.protocol.phone import NO_DRAFT, Ack, Order, stamp
from draftcell.uplink.bucket import UNORDERED_S

GATHER_S = 0.05  # shorter than anyone can see, and ten batches of a fast verifier


class Acks:
    """Owns the acks that are being gathered, and how far each seat has been sent."""

    def __init__(self, outbox: Outbox, uploads: Uploads) -> None:
        self._uploads = uploads
        self._outbox = outbox
        self._owed: dict[Seat, None] = {}

    def gained(self, seats: list[Seat], orders: list[Order], now: float) -> None:
        at = stamp(now)
        for seat, order in zip(seats, orders, strict=True):
            if order.draft_max or now >= seat.gather_until or seat.session is None or seat.session.finish:
                self.write(seat, order, now, at)
            else:
                self._owed[seat] = None

    def write(self, seat: Seat, order: Order, now: float, at: int) -> None:
        """Show the phone all that it lacks, with the next write. `at` is the stamp for `now`."""
        if seat.gather_until:
            self._owed.pop(seat, None)
        session, position = seat.session, seat.sent
        if session is not None and seat.connection is not None:
            if (throttle := seat.connection.throttle) is not None and throttle.account.owed_s(now) > UNORDERED_S:
                order = NO_DRAFT  # so a phone that knows nothing of shares keeps to its own
            if self._uploads.padded and order.send_at:
                self._uploads.allowed(seat.number, order.send_max, now)
            tokens = session.tokens[position:].tolist()
            self._outbox.add_message(seat.connection, Ack(seat.ticket, position, tokens, session.finish, at, order))
            seat.sent = position + len(tokens)
            seat.gather_until = now + GATHER_S if tokens and not order.draft_max else 0.0

    def write_due(self, now: float) -> None:
        for seat in [seat for seat in self._owed if now >= seat.gather_until]:
            self.write(seat, NO_DRAFT, now, stamp(now))

    def forget(self, seat: Seat) -> None:
        self._owed.pop(seat, None)
        seat.gather_until = 0.0
