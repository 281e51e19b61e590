"""Who is admitted to a cell. A seat holds a share of the uplink and one session at a time.

Sessions that resume in a full cell get seats without shares, and then the next shares that come free.
"""

from collections.abc import Mapping
from math import inf

from draftcell.control.base import Controller
from draftcell.control.estimates.uploads import LONGEST_EXCUSE_S, SILENT_S
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.protocol.limits import (
    FLOOR_SHARE,
    MAX_ADMITTED,
    MAX_SEATS,
    PROMISED_RESUME_S,
    PROMISED_WAIT_S,
    SEAT_KEPT_S,
    WHOLE_UPLINK,
)
from draftcell.uplink.shares import HEADROOM_SEATS, RETURNING_SHARE, ShareTable, allot

UPLOAD_WITHIN_S = 120.0  # for which a seat is held for a long request
JOINING_SHARE = WHOLE_UPLINK // 10  # left unshared meanwhile, since phones open their links on idle airtime
CROWD = 3  # phones that come back between two reviews


class Seats:
    """Owns the cell's seats, and gives each its share of the uplink."""

    def __init__(self, controller: Controller, table: ShareTable) -> None:
        self.by_phone: dict[str, Seat] = {}
        self.by_number: dict[int, Seat] = {}
        self.served_s = 0.0  # the serving clock: it stands still while the primary cannot serve, or the radio is down
        self.heard_at = -inf  # from any phone
        self.silent = False  # that was long ago
        self.ended = 0  # as of the last review, the seats whose replies need no more turns
        self.table = table
        self.controller = controller
        # By a hash of the phone that last had each, and the longest free first. So one that returns gets its own again.
        self._free = {number: number for number in range(MAX_SEATS)}
        self._unshared: dict[str, Seat] = {}  # in the order that they came
        self._wishes: Mapping[int, float] = {}
        self._uploading: set[Seat] = set()
        self._returning: list[str] = []
        self._lost: dict[Seat, float] = {}  # as of the last review
        self._crowd_back_at = -inf
        self._began_at = inf  # to serve
        self._stood_s: dict[tuple[Seat, float], float] = {}  # what the clock has not counted towards each `until`
        self._inherited = table.inherited

    def __len__(self) -> int:
        return len(self.by_phone)

    def tick(self, now: float, elapsed_s: float, retention_s: float) -> None:
        """When a whole crowd is silent, the radio is down. Nobody is asking for their seats, so they keep them.

        They go before their sessions are due to expire, since a seat would keep the text for longer.
        A new primary that has yet to hear any phone counts the silence from when it began to serve.
        """
        self._began_at = min(self._began_at, now)
        self.silent = now - self.heard_at > SILENT_S
        silent_s = now - max(self.heard_at, self._began_at)
        if SILENT_S < silent_s < min(LONGEST_EXCUSE_S, retention_s / 2):
            seats = self.by_phone.values()
            if sum(seat.connection is not None or seat.lost_at is not None for seat in seats) > CROWD:
                keys = ((seat, seat.until) for seat in seats if seat.state is not STARTING)
                self._stood_s = {key: self._stood_s.get(key, 0.0) + elapsed_s for key in keys}
                return
        self.served_s += elapsed_s

    def crowded(self, most_seats: int) -> bool:
        """One more phone would get no seat, or no share."""
        return len(self) >= min(most_seats, MAX_ADMITTED)

    def overstayed(self, other_than: str) -> Seat | None:
        """A seat that is kept only because the clock stood still. Its crowd may have left, so it yields to a resume."""
        for (seat, until), stood_s in self._stood_s.items():
            due = self._unrenewed(seat, until) and until + self._excused_s(seat) <= self.served_s + stood_s
            if due and seat.phone != other_than:
                return seat
        return None

    def unclaimed(self) -> Seat | None:
        """The inherited seat whose phone is likeliest to have left."""
        seats = [seat for seat in reversed(self.by_phone.values()) if seat.guessed]
        return min(seats, key=lambda seat: (seat.phone in self.table.inherited, seat.inherited_reply), default=None)

    def _unrenewed(self, seat: Seat, until: float) -> bool:
        return seat.until == until and self.by_number.get(seat.number) is seat

    def reserve(self, phone: str, now: float) -> Seat:
        """Keep a seat for a phone. It has no share until the next call of `share_out`."""
        number = self._free.pop(hash(phone) if hash(phone) in self._free else next(iter(self._free)))
        seat = self.by_phone[phone] = Seat(number, phone, self.served_s + SEAT_KEPT_S)
        self.by_number[seat.number] = seat
        self.controller.seat(seat.number, phone, now)
        if len(self) - len(self._unshared) > MAX_ADMITTED:
            self._unshared[phone] = seat
        return seat

    def take(self, phone: str, now: float) -> Seat:
        seat = self.reserve(phone, now)
        if phone not in self._unshared:
            self._give_floor(phone)
            seat.share_serial = self.table.serial
        return seat

    def await_request(self, seat: Seat) -> None:
        seat.until, seat.guessed = self.served_s + UPLOAD_WITHIN_S, False
        self._uploading.add(seat)
        self.controller.asking(seat.number, True)

    def end_request(self, seat: Seat) -> None:
        if seat in self._uploading:
            seat.until = min(seat.until, self.served_s + SEAT_KEPT_S)
            self._uploading.remove(seat)
            self.controller.asking(seat.number, False)

    def came_back(self, seat: Seat) -> None:
        """One with no share takes that of an inherited seat whose phone is not known to have been admitted."""
        if seat.phone in self._unshared:
            guessed = (each for each in self.by_phone.values() if each.session is None and each.lost_at is not None)
            for other in guessed:
                if other.phone not in self._unshared and other.phone not in self.table.inherited:
                    self._unshared[other.phone] = other
                    self.table.remove(other.phone)
                    self._give_floor(self._unshared.pop(seat.phone).phone)
                    return

    def _give_floor(self, phone: str) -> None:
        if not self.table.add(phone):
            self.share_out(WHOLE_UPLINK - HEADROOM_SEATS * FLOOR_SHARE)

    def free(self, seat: Seat, now: float) -> None:
        self.end_request(seat)
        del self.by_phone[seat.phone], self.by_number[seat.number]
        self._free[hash(seat.phone)] = seat.number
        self.controller.unseat(seat.number, now)
        self.table.remove(seat.phone)
        if self._unshared.pop(seat.phone, None) is None and self._unshared:
            self._give_floor(self._unshared.pop(next(iter(self._unshared))).phone)

    def review(self, now: float) -> list[Seat]:
        """Move the spare uplink to the phones that are not back yet. Returns the seats whose time is up."""
        served_s = self.served_s
        self._stood_s = {key: stood_s for key, stood_s in self._stood_s.items() if self._unrenewed(*key)}
        seats = [seat for seat in self.by_phone.values() if not seat.running or seat.until <= served_s]
        self.ended = sum([bool(seat.session.finish) if seat.session else seat.inherited_end for seat in seats])
        lost, self._lost = self._lost, {seat: seat.lost_at for seat in seats if seat.lost_at is not None}
        if sum(seat.lost_at is None for seat in lost) > CROWD:
            self._crowd_back_at = now  # the radio is back, so the others' time starts now
        due_s = now - PROMISED_RESUME_S  # a phone that has lost its link gets the spare uplink for so long
        returning = [seat.phone for seat, lost_at in self._lost.items() if max(lost_at, self._crowd_back_at) > due_s]
        if returning != self._returning or self._inherited is not self.table.inherited:
            self._returning, self._inherited = returning, self.table.inherited
            self.share_out()
        due = [seat for seat in seats if seat.until <= self.served_s]
        return [seat for seat in due if seat.until + self._excused_s(seat) <= self.served_s]

    def return_shares(self, now: float) -> None:
        """A new primary learns only from the shaper which phones of an overfull cell held its shares."""

        def claim(seat: Seat) -> tuple[bool, ...]:
            return seat.phone in self.table.inherited, seat.connection is not None, seat.phone not in self._unshared

        lacking = sorted(self.by_phone.values(), key=claim)[: max(len(self) - MAX_ADMITTED, 0)]
        self._unshared = {seat.phone: seat for seat in reversed(lacking)}
        self.review(now)

    def follow_controller(self) -> None:
        if (wishes := self.controller.shares()) is not None:
            self.controller.estimates.links.shaper_s = self.table.delay_s
            self._wishes = wishes
            self.share_out()

    def _excused_s(self, seat: Seat) -> float:
        return self.controller.excused_s(seat.number) if seat.running or seat.lost_at is not None else 0.0

    def share_out(self, capacity: int = WHOLE_UPLINK) -> None:
        wishes = {phone: self._wishes.get(seat.number, 0.0) for phone, seat in self.by_phone.items()}
        for phone in self._unshared:
            del wishes[phone]
        returning = [phone for phone in self._returning if phone in wishes]
        if self.served_s < PROMISED_RESUME_S and self._inherited:
            wishes |= {phone: self._inherited.get(phone, 0) / WHOLE_UPLINK for phone in returning}
        if self._uploading and 2 * len(self) <= self.controller.reserves.most_seats:
            capacity = min(capacity, WHOLE_UPLINK - JOINING_SHARE)
        # A move may catch a weak newcomer with no spare link. On a thin uplink, the usual boost is too slow for that.
        moved = self.controller.reserves.thin and self.served_s < PROMISED_WAIT_S
        self.table.replace(allot(wishes, returning, capacity, capacity if moved else RETURNING_SHARE))
