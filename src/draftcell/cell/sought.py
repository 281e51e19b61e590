"""Replies that riders wait for in one cell, while another may hold them.

That other cell may hear nothing of it, if the two are cut apart, or a restored disk has forgotten where the reply went.
So such requests also go into one short list in the record store, which every server reads. A cell that finds a new one
there keeps the reply as if the rider had asked it.
"""

from collections.abc import Mapping
from functools import partial
from itertools import accumulate, islice
from math import inf

import msgspec

from draftcell.cell.cell import Cell
from draftcell.cell.service import Service
from draftcell.ports import Clock, Reading, Records
from draftcell.protocol.peer import Member, encode
from draftcell.replication.timing import ABSENT_S, GIVE_UP_S
from draftcell.sessions.lines import draw
from draftcell.sessions.waits import SOUGHT, Sought

LOOKS_A_RETENTION = 30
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
    """Owns one server's calls about that list."""

    def __init__(self, me: Member, records: Records, clock: Clock, cells: Mapping[int, Cell]) -> None:
        self._me = me
        self._records = records
        self._clock = clock
        self._cells = cells
        self._every_s = inf
        self._asked_at = clock.time()
        self._read_at = -inf  # when the last read that was answered began
        self._seen: set[int] = set()
        self._line: dict[Sought, float] = {}  # of all its cells, each with when it last came

    def tick(self, now: float, retention_s: int) -> None:
        self._every_s = max(ABSENT_S, retention_s / LOOKS_A_RETENTION)
        if now >= self._asked_at + self._every_s:
            self._asked_at = now
            self._records.read(SOUGHT, partial(self._read, now), lambda reason: None)

    def _read(self, asked_at: float, reading: Reading) -> None:
        """A batch has no date, so it counts only if a recent reading lacked it."""
        now, batches = self._clock.time(), listed(reading.value)
        recent = now - 2 * self._every_s - GIVE_UP_S
        news = [each for number, batch in batches if number not in self._seen for each in batch]
        for number, cell in self._cells.items() if self._read_at >= recent else ():
            if cell.service is not None and cell.service.session_manager.ready:
                _keep(cell.service, number, news, now)
        self._seen, self._read_at = {number for number, _ in batches}, asked_at
        for cell in self._cells.values():
            self._line |= cell.context.sought
            cell.context.sought.clear()
        self._line = {each: at for each, at in self._line.items() if at >= recent}
        room = max(MOST_LISTED - len(news), 0)  # other servers may have yet to read those
        if own := list(islice(self._line, min(room, MOST_A_WRITE))):
            batches.insert(0, (draw(self._me, now), own))
            fitting = sum(total <= MOST_LISTED for total in accumulate(len(batch) for _, batch in batches))
            value, written = encode(batches[:fitting]), partial(self._written, own)
            self._records.swap(SOUGHT, reading.of_record(), value, written, lambda reason: None)

    def _written(self, own: list[Sought], landed: bool) -> None:
        """Those whose riders ask again go to the back of the line."""
        if not landed:
            self._asked_at = -inf
        for each in own if landed else ():
            self._line.pop(each, None)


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
