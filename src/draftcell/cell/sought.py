"""Replies that riders wait for in one cell, while another may hold them.

That other cell may hear nothing of it, if the two are cut apart, or a restored disk has forgotten where the reply went.
So such requests also go into short lists in the record store: one for each cell, and one that every server reads for
replies that could be anywhere. Third servers carry them too, since either cell may lack the store. A cell that hears of
a new one keeps the reply as if the rider had asked it.
"""

from collections.abc import Callable, Mapping
from functools import partial
from itertools import accumulate, islice
from math import inf

import msgspec

from draftcell.cell.cell import Cell
from draftcell.cell.messengers import Messengers
from draftcell.cell.service import Service
from draftcell.ports import Clock, Reading, Records
from draftcell.protocol.peer import Member, Seeking, encode
from draftcell.replication.timing import ABSENT_S, AUDIT_S, GIVE_UP_S
from draftcell.sessions.lines import draw
from draftcell.sessions.waits import SOUGHT, SOUGHT_AT, Sought

LOOKS_A_RETENTION = 30
CELLS_LOOKS_A_RETENTION = 120  # so that one cell's list carries more requests than another can have waiting
MOST_LISTED = 400  # etcd keeps 50,000 old values in 2 GiB
MOST_A_WRITE = MOST_LISTED // 4  # so that other servers get a turn

Batch = tuple[int, list[Sought]]  # one write's, with a number that no other has
_batches = msgspec.msgpack.Decoder(list[Batch])


def listed(value: bytes | None) -> list[Batch]:
    """The latest first. A value that was spoiled by hand counts as empty, and the next write mends it."""
    try:
        return _batches.decode(value or b"")
    except msgspec.DecodeError:
        return []


class SoughtReplies:
    """Owns one server's lists: the common one, those of the cells that it leads, and those that it has requests for."""

    def __init__(
        self, me: Member, records: Records, clock: Clock, cells: Mapping[int, Cell], messengers: Messengers
    ) -> None:
        self._open = partial(SoughtList, me, records, clock)
        self._clock = clock
        self._cells = cells
        self._messengers = messengers
        self._common = self._open(SOUGHT, partial(self._heard, None))
        self._lists: dict[int, SoughtList] = {}
        self._untold: dict[int, dict[Sought, float]] = {}  # since the messengers last went, with when each last came
        self._sorted_at = self._told_at = clock.time()

    def tick(self, now: float, retention_s: int) -> None:
        if now >= self._sorted_at + ABSENT_S / 2:
            self._sorted_at = now
            self._sort()
        self._common.tick(now, every_s := max(ABSENT_S, retention_s / LOOKS_A_RETENTION))
        for each in self._lists.values():
            each.tick(now, max(ABSENT_S, retention_s / CELLS_LOOKS_A_RETENTION))
        if now >= self._told_at + every_s:
            untold, self._untold, self._told_at = self._untold, {}, now
            for cell, requests in untold.items():
                if waiting := [each for each, at in requests.items() if now < at + AUDIT_S]:
                    self._messengers.send(Seeking(cell, encode([(0, waiting)])))

    def told(self, seeking: Seeking) -> None:
        self._heard(seeking.cell, [each for _, batch in listed(seeking.requests) for each in batch])

    def _sort(self) -> None:
        led = [number for number, cell in self._cells.items() if cell.service is not None]
        self._lists = {number: each for number, each in self._lists.items() if each.line or number in led}
        for number in led:
            self._list_of(number)
        for cell in self._cells.values():
            for request, at in cell.context.sought.items():
                source = request.from_cell
                self._common.line[request] = at  # since that cell may have handed it on
                if source is not None and source != request.at_cell and self._messengers.holders(source):
                    self._list_of(source).line[request] = at
                    self._untold.setdefault(source, {})[request] = at
            cell.context.sought.clear()

    def _list_of(self, cell: int) -> "SoughtList":
        if cell not in self._lists:
            self._lists[cell] = self._open(SOUGHT_AT - cell, partial(self._heard, cell))
        return self._lists[cell]

    def _heard(self, only: int | None, requests: list[Sought]) -> None:
        for number, cell in self._cells.items():
            if only in (None, number) and cell.service is not None and cell.service.session_manager.ready:
                _keep(cell.service, number, requests, self._clock.time())


class SoughtList:
    """Owns one server's calls about one list."""

    def __init__(
        self, me: Member, records: Records, clock: Clock, key: int, heard: Callable[[list[Sought]], object]
    ) -> None:
        self.line: dict[Sought, float] = {}  # of all its cells, each with when it last came
        self._me = me
        self._records = records
        self._clock = clock
        self._key = key
        self._heard = heard
        self._every_s = inf
        self._asked_at = clock.time()
        self._read_at = -inf  # when the last read that was answered began
        self._seen: set[int] = set()

    def tick(self, now: float, every_s: float) -> None:
        self._every_s = every_s
        if now >= self._asked_at + every_s:
            self._asked_at = now
            self._records.read(self._key, partial(self._read, now), lambda reason: None)

    def _read(self, asked_at: float, reading: Reading) -> None:
        """A batch has no date, so it counts only if a recent reading lacked it."""
        now, batches = self._clock.time(), listed(reading.value)
        recent = now - 2 * self._every_s - GIVE_UP_S
        news = [each for number, batch in batches if number not in self._seen for each in batch]
        if self._read_at >= recent:
            self._heard(news)
        self._seen, self._read_at = {number for number, _ in batches}, asked_at
        self.line = {each: at for each, at in self.line.items() if at >= recent}
        room = max(MOST_LISTED - len(news), 0)  # other servers may have yet to read those
        if own := list(islice(self.line, min(room, MOST_A_WRITE))):
            batches.insert(0, (draw(self._me, now), own))
            fitting = sum(total <= MOST_LISTED for total in accumulate(len(batch) for _, batch in batches))
            value, written = encode(batches[:fitting]), partial(self._written, own)
            self._records.swap(self._key, reading.of_record(), value, written, lambda reason: None)

    def _written(self, own: list[Sought], landed: bool) -> None:
        """Those whose riders ask again go to the back of the line."""
        if not landed:
            self._asked_at = -inf
        for each in own if landed else ():
            self.line.pop(each, None)


def _keep(service: Service, cell: int, requests: list[Sought], now: float) -> None:
    table, doubt = service.primary.table, service.primary.doubt
    for request in (each for each in requests if each.at_cell != cell):
        session = table.get(request.session)
        session = session if session is not None and request.by(session.head.phone) else None
        if session is not None and session.left and request.from_cell != cell:
            continue  # a prefix that her reply left on its way
        if session is not None and doubt.whole(session):
            service.scheduler.touch(session)
        elif session is not None or (doubt.missing and request.from_cell == cell):
            doubt.save(request, has_copy=session is not None)
    service.scheduler.outbox.flush_soon(now)
