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
from draftcell.pool.forecast import LEG_S, SHORTEST_LEG_S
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

    def gained(self, seats: list[Seat], orders: list[Order], now: float, legs: bool) -> None:
        """The `legs` of a run have been gathered by their helper, so they only wait for a regular write."""
        at, save_at = stamp(now), self._outbox.pulse.save_after(now)
        skip_s = SHORTEST_LEG_S if legs else 0.0
        for seat, order in zip(seats, orders, strict=True):
            if order.draft_max or now >= seat.gather_until or seat.session is None:
                self.write(seat, order, now, at, skip_s)
            elif legs and save_at <= seat.gather_until + TICK_S:
                self.write(seat, order, now, at, save_at - now, awaited=False)
            elif legs or seat.session.finish:
                self.write(seat, order, now, at)
            else:
                self._owed[seat] = None

    def write(self, seat: Seat, order: Order, now: float, at: int, skip_s: float = 0.0, awaited: bool = True) -> None:
        """Show the phone all that it lacks, with the next write. `at` is the stamp for `now`.

        Its next ack is gathered for the first regular write after `skip_s`.
        """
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
            self._outbox.add_ack(seat.connection, ack, awaited)
            seat.sent = position + len(tokens)
            if seat.read_until < now:
                seat.read_until = now
            seat.read_until += len(tokens) * TOKEN_S
            seat.gather_until = self._gather_until(seat, now, skip_s) if tokens and not order.draft_max else 0.0

    def write_due(self, now: float) -> None:
        if not self._owed:
            return
        for seat in [seat for seat in self._owed if now >= seat.gather_until]:
            self.write(seat, NO_DRAFT, now, stamp(now))

    def next_at(self) -> float:
        return min([seat.gather_until for seat in self._owed]) if self._owed else inf

    def forget(self, seat: Seat) -> None:
        self._owed.pop(seat, None)
        seat.gather_until = 0.0

    def _gather_until(self, seat: Seat, now: float, skip_s: float) -> float:
        """A phone that hears nothing for 0.25 s doubts its radio, so the usual gap stays well under that."""
        if self.running > SMALL_CELL:
            until = now + LEG_S
        else:
            until = self._outbox.pulse.save_after(now + skip_s + TICK_S / 2) - TICK_S / 10
        has_text = until + DELIVERY_S <= seat.read_until
        moving = self._deadlines.leaving  # which waits for a moment at which all waits are short
        return until if has_text and self._gathers and not moving else now + GATHER_S
