"""A standby uses the record store, the other standbys and the shaper only at a failover, so it tries them first."""

from collections.abc import Callable, Mapping
from math import inf

from draftcell.cell.cell import Cell
from draftcell.ports import Link, Network
from draftcell.protocol.peer import PreVote
from draftcell.protocol.phone import encode
from draftcell.protocol.shaper import Shares
from draftcell.settings import Fleet

EVERY_S = 4.0  # a probe that is not answered by the next round has failed


class ShaperProbe:
    """One empty change of epoch 0, which a shaper refuses. Any answer will do."""

    def __init__(self, network: Network, url: str, cell: int, done: Callable[[str], object]) -> None:
        self._done: Callable[[str], object] | None = done
        self._link: Link = network.dial(url, self)
        self._link.send(encode(Shares(cell, 0, 0, False, {})))

    def received(self, data: bytes) -> None:
        self.closed("")

    def closed(self, reason: str) -> None:
        done, self._done = self._done, None
        if done is not None:
            self._link.close()
            done(reason)


class Probes:
    """Owns the probes that are under way, and the failures that the last ones met. `Peers` keeps those of servers."""

    def __init__(self, cells: Mapping[int, Cell], network: Network) -> None:
        self.records_failure = ""
        self.shaper_failures: dict[int, str] = {}
        self._cells = cells
        self._network = network
        self._due_at = -inf
        self._reading = False
        self._shapers: dict[int, ShaperProbe] = {}

    def tick(self, now: float, fleet: Fleet) -> None:
        if now < self._due_at:
            return
        self._due_at = now + EVERY_S
        standing_by = {number: cell for number, cell in self._cells.items() if cell.standing_by}
        self.shaper_failures = {number: why for number, why in self.shaper_failures.items() if number in standing_by}
        for cell in standing_by.values():
            self._call_members(cell)
            if cell.settings.shaper:
                self._call_shaper(cell.settings.id, fleet.url(cell.settings.shaper))
        if self._cells and not self._reading:
            self._reading = True
            next(iter(self._cells.values())).context.read_record(lambda *_: self._read(""), self._read)

    def _read(self, failure: str) -> None:
        self._reading, self.records_failure = False, failure

    def _call_members(self, cell: Cell) -> None:
        """This also keeps the links open that a takeover will need. No election counts an answer to poll 0."""
        context, record = cell.context, cell.replica.record
        for member in record.standbys if record else ():
            if member.name != context.me.name:
                context.send(member.name, PreVote(context.cell, 0))

    def _call_shaper(self, cell: int, url: str) -> None:
        if cell in self._shapers:
            self._shapers[cell].closed("no answer in time")
        self._shapers[cell] = ShaperProbe(
            self._network, url, cell, lambda why: self.shaper_failures.update({cell: why})
        )
