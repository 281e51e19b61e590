"""A cell's radio, as a model of time alone: it says when each message arrives, and never touches its bytes.

Work is counted in airtime, the seconds that a packet would take with the whole uplink to itself. A phone with a
share works it off at that share. The phones without one all get the same fraction, which changes whenever anyone
starts or stops sending, so their packets end at marks on one common meter and no change has to visit them.

Events are replayed at their exact times, so a late timer delays an arrival but never costs a phone airtime.
"""

from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from heapq import heapify, heappop, heappush
from math import inf
from random import Random

from draftcell.ports import Clock, Timer
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.settings import CellSettings

PACKET_BYTES = 1400
MOST_WITHOUT_SHARE = 0.01
FADE_S = 2.0

Arrival = Callable[[], object]


def _in_order(first: Arrival, second: Arrival) -> None:
    first()
    second()


class Fading:
    """The part of its own channel that a phone has. It is drawn again every 2 s, on the phone's own phase."""

    __slots__ = ("_depth", "_first_s", "_seed", "part", "until_s")

    def __init__(self, depth: float, seed: int, start_s: float) -> None:
        self._depth = depth
        self._seed = seed
        self._first_s = start_s - Random(seed).random() * FADE_S
        self.part = 1.0
        self.until_s = -inf

    def move_to(self, now: float) -> None:
        if now >= self.until_s:
            period = int((now - self._first_s) / FADE_S + 1e-6)
            self.part = 1 - self._depth * Random(self._seed << 32 | period).random()
            self.until_s = self._first_s + (period + 1) * FADE_S


class Pipe:
    """One connection of one phone. Arrivals keep their order in each direction."""

    __slots__ = ("airtime_per_byte_s", "closed", "delay_s", "fading", "phone", "queue", "sent_bytes", "uplink")

    def __init__(
        self, uplink: "RadioUplink", phone: str, airtime_per_byte_s: float, delay_s: float, fading: Fading | None
    ) -> None:
        self.uplink = uplink
        self.fading = fading
        self.phone = phone
        self.airtime_per_byte_s = airtime_per_byte_s
        self.delay_s = delay_s
        self.queue: deque[tuple[int, Arrival]] = deque()
        self.sent_bytes = 0  # of the first message in the queue
        self.closed = False

    def up(self, size_bytes: int, arrive: Arrival) -> None:
        """Send a message from the phone. Its size includes its framing, but not the overhead of its packets."""
        self.uplink.send(self, size_bytes, arrive)

    def down(self, arrive: Arrival) -> None:
        """Call back after half the round trip. This works on a closed pipe too, to carry the news of the close."""
        self.uplink.delay(self.delay_s, arrive)

    def finish(self, arrive: Arrival) -> None:
        """The phone has closed its socket. As in TCP, what it had sent still goes up, and the news follows that."""
        self.uplink.finish(self, arrive)

    def close(self) -> None:
        """The connection broke, so drop what is waiting to go up. What has wholly left the phone still arrives."""
        self.uplink.close(self)


class _Sender:
    """A phone while it has something to send. The first of its pipes has a packet on the air."""

    __slots__ = ("end", "part", "pipes", "share", "turn")

    def __init__(self, share: int, pipe: Pipe) -> None:
        self.share = share
        self.pipes = [pipe]
        self.part = 1.0  # of its channel, for the packet on the air
        self.end = 0.0  # a time, or without a share a mark on the meter
        self.turn = 0  # names its one live entry in the heaps


class RadioUplink:
    def __init__(self, cell: CellSettings, clock: Clock) -> None:
        self._cell = cell
        self._clock = clock
        self._shares: dict[str, int] = {}
        self._pipes: Counter[str] = Counter()  # open ones, by phone
        self._senders: dict[str, _Sender] = {}
        self._start = self._now = clock.time()
        self._fades: list[tuple[float, str]] = []  # when the channels of phones that have been sending change
        self._fading: set[str] = set()  # the phones in that heap
        self._turn = 0
        self._ends: list[tuple[float, int, _Sender]] = []
        self._marks: list[tuple[float, int, _Sender]] = []
        self._arrivals: list[tuple[float, int, Arrival]] = []
        self._in_use = 0  # the shares of the phones that are sending
        self._without_share = 0  # how many are sending without one
        self._meter_s = 0.0  # the airtime that each of those has had
        self._timer: Timer | None = None
        self._wake_at = inf

    def open(self, phone: str, channel: float, round_trip_ms: float, fading: float = 0.0, seed: int = 0) -> Pipe:
        self._pipes[phone] += 1
        fade = Fading(fading, seed, self._start) if fading else None
        return Pipe(self, phone, 8 / (self._cell.capacity_mbit_s * 1e6 * channel), round_trip_ms / 2000, fade)

    def locate(self, addresses: dict[str, str], whole: bool) -> list[str]:
        return [phone for phone, address in addresses.items() if address and not self._pipes[phone]]

    def when_in_force(self, callback: Callable[[str], object]) -> None:
        callback("")

    def set_shares(self, changes: dict[str, int]) -> None:
        """Take effect now, also for packets on the air. `ControlPort` has checked that the shares fit."""
        self._advance()
        for phone, share in changes.items():
            if share:
                self._shares[phone] = share
            else:
                self._shares.pop(phone, None)
            sender = self._senders.get(phone)
            if sender is not None and sender.share != share:
                left_s = self._left_s(sender)
                self._count(sender, -1)
                sender.share = share
                self._count(sender, 1)
                self._schedule(sender, left_s)
        self._sweep()
        self._arm()

    def send(self, pipe: Pipe, size_bytes: int, arrive: Arrival) -> None:
        if pipe.closed:
            return
        self._advance()
        pipe.queue.append((size_bytes, arrive))
        if len(pipe.queue) == 1:
            sender = self._senders.get(pipe.phone)
            if sender is None:
                sender = self._senders[pipe.phone] = _Sender(self._shares.get(pipe.phone, 0), pipe)
                self._count(sender, 1)
                self._next_packet(sender, pipe.phone)
            else:
                sender.pipes.append(pipe)
        self._arm()

    def delay(self, delay_s: float, arrive: Arrival) -> None:
        when = self._clock.time() + delay_s
        self._turn += 1
        heappush(self._arrivals, (when, self._turn, arrive))
        if when < self._wake_at:
            self._arm()

    def finish(self, pipe: Pipe, arrive: Arrival) -> None:
        self._advance()
        self._take_no_more(pipe)
        if pipe.queue:
            size_bytes, last = pipe.queue[-1]
            pipe.queue[-1] = size_bytes, partial(_in_order, last, arrive)
        else:
            self.delay(pipe.delay_s, arrive)
        self._arm()

    def close(self, pipe: Pipe) -> None:
        self._advance()
        self._take_no_more(pipe)
        if pipe.queue:
            pipe.queue.clear()
            sender = self._senders[pipe.phone]
            on_air = sender.pipes[0] is pipe
            sender.pipes.remove(pipe)
            if on_air:
                self._next_packet(sender, pipe.phone)
        self._sweep()
        self._arm()

    def _take_no_more(self, pipe: Pipe) -> None:
        if not pipe.closed:
            self._pipes[pipe.phone] -= 1
            if not self._pipes[pipe.phone]:
                del self._pipes[pipe.phone]
        pipe.closed = True

    def _left_s(self, sender: _Sender) -> float:
        """The airtime that its packet still needs."""
        return (sender.end - self._now) * sender.share / WHOLE_UPLINK if sender.share else sender.end - self._meter_s

    def _channel_part(self, pipe: Pipe) -> float:
        if pipe.fading is None:
            return 1.0
        pipe.fading.move_to(self._now)
        if pipe.phone not in self._fading:
            self._fading.add(pipe.phone)
            heappush(self._fades, (pipe.fading.until_s, pipe.phone))
        return pipe.fading.part

    def _fade(self, phone: str) -> None:
        self._fading.remove(phone)
        if sender := self._senders.get(phone):
            before, sender.part = sender.part, self._channel_part(sender.pipes[0])
            self._schedule(sender, self._left_s(sender) * before / sender.part)

    def _count(self, sender: _Sender, sign: int) -> None:
        if sender.share:
            self._in_use += sign * sender.share
        else:
            self._without_share += sign

    def _schedule(self, sender: _Sender, airtime_s: float) -> None:
        sender.turn = self._turn = self._turn + 1
        if sender.share:
            sender.end = self._now + airtime_s * WHOLE_UPLINK / sender.share
            heappush(self._ends, (sender.end, sender.turn, sender))
        else:
            sender.end = self._meter_s + airtime_s
            heappush(self._marks, (sender.end, sender.turn, sender))

    def _next_packet(self, sender: _Sender, phone: str) -> None:
        if sender.pipes:
            pipe = sender.pipes[0]
            size_bytes = min(pipe.queue[0][0] - pipe.sent_bytes, PACKET_BYTES) + self._cell.packet_overhead_bytes
            sender.part = self._channel_part(pipe)
            self._schedule(sender, size_bytes * pipe.airtime_per_byte_s / sender.part)
        else:
            sender.turn = 0
            self._count(sender, -1)
            del self._senders[phone]

    def _packet_sent(self, sender: _Sender) -> None:
        pipe = sender.pipes.pop(0)
        pipe.sent_bytes += PACKET_BYTES
        if pipe.sent_bytes >= pipe.queue[0][0]:
            pipe.sent_bytes = 0
            self._turn += 1
            heappush(self._arrivals, (self._now + pipe.delay_s, self._turn, pipe.queue.popleft()[1]))
        if pipe.queue:
            sender.pipes.append(pipe)
        self._next_packet(sender, pipe.phone)

    def _spare(self) -> float:
        """The fraction of the uplink that each sender without a share has at this moment."""
        return min(MOST_WITHOUT_SHARE, (WHOLE_UPLINK - self._in_use) / WHOLE_UPLINK / self._without_share)

    def _next_mark(self, spare: float) -> float:
        return self._now + max(self._marks[0][0] - self._meter_s, 0) / spare if spare else inf

    def _advance(self) -> None:
        """End every packet and change every channel that is due, in order."""
        now, ends = self._clock.time(), self._ends
        heap: list[tuple[float, int, _Sender]] | None
        while True:
            heap, when = ends, ends[0][0] if ends else inf
            if self._fades and self._fades[0][0] < when:
                heap, when = None, self._fades[0][0]
            if self._without_share:
                spare = self._spare()
                if (mark := self._next_mark(spare)) < when:
                    heap, when = self._marks, mark
                self._meter_s += spare * (min(when, now) - self._now)
            if when > now:
                self._now = now
                return
            self._now = when
            if heap is None:
                self._fade(heappop(self._fades)[1])
                continue
            _, turn, sender = heappop(heap)
            if turn == sender.turn:
                self._packet_sent(sender)

    def _sweep(self) -> None:
        """Superseded entries usually drop out as their time comes, but a starved sender's might never."""
        for heap in (self._ends, self._marks):
            if len(heap) > 4 * len(self._senders) + 64:
                heap[:] = [entry for entry in heap if entry[1] == entry[2].turn]
                heapify(heap)

    def _arm(self) -> None:
        when = self._ends[0][0] if self._ends else inf
        if self._without_share:
            when = min(when, self._next_mark(self._spare()))
        if len(self._senders) == 1:
            # Nothing can arrive before the only sender's packet does, so its end is replayed then.
            (sender,) = self._senders.values()
            when += min(pipe.delay_s for pipe in sender.pipes)
        if self._arrivals and self._arrivals[0][0] < when:
            when = self._arrivals[0][0]
        if self._fades and self._fades[0][0] < when:
            when = self._fades[0][0]
        if when < self._wake_at:
            if self._timer is not None:
                self._timer.cancel()
            self._wake_at = when
            self._timer = self._clock.call_at(when, self._wake)

    def _wake(self) -> None:
        self._timer, self._wake_at = None, -inf  # arrivals may send, and one timer at the end covers them all
        try:
            self._advance()
            arrivals, now = self._arrivals, self._now
            while arrivals and arrivals[0][0] <= now:
                heappop(arrivals)[2]()
        finally:
            self._wake_at = inf
            self._arm()
