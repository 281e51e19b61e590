"""Signs of progress, by which a phone that waits for a long prefill can tell a busy cell from a stuck one."""

from draftcell.engine.lending.helpers import Helpers
from draftcell.engine.recovery.placement import Placement
from draftcell.engine.seating.seat import STARTING
from draftcell.engine.seating.seats import Seats
from draftcell.protocol.limits import STATUS_EVERY_S
from draftcell.protocol.padding import encode_ack
from draftcell.protocol.phone import NO_DRAFT, Ack, Finish, stamp


class Progress:
    """Owns how much each waiting text lacked at the last look. They share one line, so any one's progress counts."""

    def __init__(self, seats: Seats, placement: Placement, helpers: Helpers) -> None:
        self._seats = seats
        self._placement = placement
        self._helpers = helpers
        self._lacked: dict[bytes, int] = {}
        self._look_at = 0.0

    def tick(self, now: float) -> None:
        texts = self._placement.texts
        if now < self._look_at or not texts:
            return
        self._look_at = now + STATUS_EVERY_S
        waiting = [seat for seat in self._seats.by_number.values() if seat.state is STARTING and seat.number in texts]
        before = self._lacked
        self._lacked = {texts[seat.number].entry.key: self._lacks(seat.number) for seat in waiting}
        if any(lacks < before.get(key, lacks) for key, lacks in self._lacked.items()):
            for seat in waiting:
                if seat.connection is not None:
                    sign = Ack(seat.ticket, seat.sent, [], Finish.NOT_YET, stamp(now), NO_DRAFT)
                    seat.connection.send(encode_ack(sign))

    def _lacks(self, seat: int) -> int:
        """It falls whenever this verifier or a helper prefills some of the text."""
        warm = sum(int(helper.warm[seat]) for helper in self._helpers.all.values())
        return self._placement.texts[seat].missing() - warm
