"""Writing acks. A phone that is not drafting does not need each token at once, so its acks are gathered.

While its reader has text in hand, they are gathered for up to 0.25 s. In a small cell all of them are then due at the
same regular write, since a write costs three or four servers far more than its tokens do. See journal/calm-servers.md.
"""

from math import inf

from draftcell.control.base import Controller
from draftcell.engine.deadlines import Deadlines
from draftcell.engine.outbox import Outbox
from draftcell.engine.readers import TOKEN_S
from draftcell.engine.seating.seat import Seat
from draftcell.pool.forecast import LEG_S
from draftcell.protocol.phone import NO_DRAFT, Ack, Order, stamp
from draftcell.replication.timing import HEARTBEAT_S, TICK_S
from draftcell.uplink.bucket import UNORDERED_S

GATHER_S = 0.05  # for a reader who has run out of text: shorter than anyone can see, and ten batches of a fast verifier
DELIVERY_S = 2 * HEARTBEAT_S  # that a reader must still have in hand when a gathered ack is written
SMALL_CELL = 64  # sessions. A larger one writes after each batch anyway, and its acks are better spread out.


class Acks:
    """Owns the acks that are being gathered, and how far each seat has been sent."""

    def __init__(self, outbox: Outbox, controller: Controller, deadlines: Deadlines) -> None:
        self.running = 0  # sessions
        self._uploads, self._gathers = controller.uploads, controller.gathers
        self._outbox = outbox
        self._deadlines = deadlines
        self._owed: dict[Seat, None] = {}
        self._now, self._unhurried_until = -inf, -inf

    def gained(self, seats: list[Seat], orders: list[Order], now: float, legs: bool) -> None:
        """The tokens of a helper's `legs` have been gathered there, so they only wait for the next write."""
        at, save_at = stamp(now), self._outbox.pulse.save_after(now)
        for seat, order in zip(seats, orders, strict=True):
            if order.draft_max or now >= seat.gather_until or seat.session is None:
                self.write(seat, order, now, at)
            elif legs:
                self.write(seat, order, now, at, awaited=save_at > seat.gather_until + TICK_S)
            elif seat.session.finish:
                self.write(seat, order, now, at)
            else:
                self._owed[seat] = None

    def write(self, seat: Seat, order: Order, now: float, at: int, awaited: bool = True) -> None:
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
            ack = Ack(seat.ticket, position, tokens, session.finish, at, order)
            add = self._outbox.add_message if awaited else self._outbox.gather
            add(seat.connection, ack)
            seat.sent = position + len(tokens)
            seat.read_until = max(seat.read_until, now) + len(tokens) * TOKEN_S
            seat.gather_until = self._gather_until(seat, now) if tokens and not order.draft_max else 0.0

    def write_due(self, now: float) -> None:
        for seat in [seat for seat in self._owed if now >= seat.gather_until]:
            self.write(seat, NO_DRAFT, now, stamp(now))

    def next_at(self) -> float:
        return min((seat.gather_until for seat in self._owed), default=inf)

    def forget(self, seat: Seat) -> None:
        self._owed.pop(seat, None)
        seat.gather_until = 0.0

    def _gather_until(self, seat: Seat, now: float) -> float:
        if now != self._now:
            regular_at = self._outbox.pulse.save_after(now + GATHER_S) - TICK_S / 10
            self._now, self._unhurried_until = now, regular_at if self.running <= SMALL_CELL else now + LEG_S
        has_text = self._unhurried_until + DELIVERY_S <= seat.read_until
        moving = self._deadlines.leaving  # which waits for a moment at which all waits are short
        return self._unhurried_until if has_text and self._gathers and not moving else now + GATHER_S
