"""Any server of the fleet may be the only one that reaches both a waiting rider's cell and her reply's."""

from math import ceil

from draftcell.cell.peers import Peers
from draftcell.cell.service import Resources
from draftcell.protocol.peer import Carried, Seeking

TURNS = 8  # in which every server is asked once


class Messengers:
    """Owns whose turn it is to take word to each cell."""

    def __init__(self, resources: Resources, peers: Peers) -> None:
        self.holders = resources.holders
        self._resources = resources
        self._peers = peers
        self._next: dict[int, int] = {}

    def send(self, seeking: Seeking) -> None:
        others = [each.name for each in self._resources.fleet.servers if each.name != self._peers.greeting.sender.name]
        first = self._next.get(seeking.cell, 0)
        end = first + max(TURNS, ceil(len(others) / TURNS))
        self._next[seeking.cell] = end if end < len(others) else 0
        for name in others[first:end]:
            self._peers.send(name, Carried(seeking.cell, self.holders(seeking.cell), seeking), one_off=True)
