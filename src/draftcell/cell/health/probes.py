"""A standby uses the record store, the other standbys and the shaper only at a failover, so it tries them first."""

from collections.abc import Mapping
from math import inf

from draftcell.cell.cell import Cell
from draftcell.ports import Link, Network, Records
from draftcell.protocol.peer import PreVote
from draftcell.protocol.phone import encode
from draftcell.protocol.shaper import Shares
from draftcell.replication.timing import ANSWER_S, PROBE_EVERY_S
from draftcell.settings import Fleet
from draftcell.uplink.shares import ANSWER_WITHIN_S

SHAPER_WITHIN_S = (
    ANSWER_WITHIN_S - ANSWER_S
)  # less than a primary allows, so that a standby which passes would do better


class ShaperProbe:
    """One empty change of epoch 0, which a shaper refuses. Any answer will do."""

    def __init__(self, network: Network, url: str, cell: int, last_failure: str) -> None:
        self.failure, self._open = last_failure, True
        self._link: Link = network.dial(url, self)
        self._link.send(encode(Shares(cell, 0, 0, False, {})))

    def received(self, data: bytes) -> None:
        self.closed("")

    def closed(self, reason: str) -> None:
        if self._open:
            self.failure, self._open = reason, False
            self._link.close()


class Probes:
    """Owns the probes that are under way, and the failures that the last ones met. `Peers` keeps those of servers."""

    def __init__(self, network: Network, records: Records) -> None:
        self.records_failure = ""
        self.shapers: dict[int, ShaperProbe] = {}
        self._network = network
        self._records = records
        self._began_at = -inf
        self._probing = False

    def tick(self, now: float, cells: Mapping[int, Cell], fleet: Fleet) -> None:
        if now > self._began_at + SHAPER_WITHIN_S:
            for probe in self.shapers.values():
                probe.closed("no answer in time")
        if now < self._began_at + PROBE_EVERY_S:
            return
        self._began_at, before, self.shapers = now, self.shapers, {}
        for number, cell in cells.items():
            context, record = cell.context, cell.replica.record
            if cell.service is None and record is not None and context.me in record.standbys:
                # This also keeps the links open that a takeover will need. No election counts an answer to poll 0.
                for member in record.standbys:
                    if member.name != context.me.name:
                        context.send(member.name, PreVote(number, 0))
                if shaper := cell.settings.shaper:
                    failure = before[number].failure if number in before else ""
                    cell.unshaped_at = now if failure else cell.unshaped_at
                    self.shapers[number] = ShaperProbe(self._network, fleet.url(shaper), number, failure)
        if not self._probing:
            self._probing = True
            self._records.probe(self._probed)

    def _probed(self, failure: str) -> None:
        self.records_failure, self._probing = failure, False
