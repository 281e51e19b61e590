"""A server's workers: the real owner of the verifier, and a real `Node` for each. They live and die together."""

from collections import ChainMap
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.lab.sim.world import Process
from draftcell.models.base import Verifier
from draftcell.ports import Acceptor, Disk, Link, Receiver, Stored
from draftcell.protocol.admin import ServerStatus, StoredSession
from draftcell.protocol.greeting import greetings
from draftcell.protocol.packed import read_phone
from draftcell.protocol.workers import Workers
from draftcell.settings import Fleet
from draftcell.verifier.messages import Demand, Slice
from draftcell.verifier.owner import Owner
from draftcell.verifier.shared import Facts, SharedVerifier

HOP_S = 0.0001  # between two processes of one machine


class ToOwner:
    """Fills `OwnerPort`."""

    def __init__(self, owner: Owner, verifier: Verifier, number: int, process: Process) -> None:
        self._owner = owner
        self._number = number
        self._hop = partial(process.run_after, HOP_S, self)
        self.share = SharedVerifier(self, verifier, Facts.of(verifier), owner.terms(number, Demand()), process)
        owner.join(number, lambda verified: self._hop(partial(self.share.verified, verified)))

    def submit(self, given: Slice) -> None:
        self._hop(partial(self._owner.submit, self._number, given))

    def demand(self, demand: Demand) -> None:
        self._hop(lambda: self._hop(partial(self.share.adopt, self._owner.terms(self._number, demand))))


class DiskPart:
    """Fills `Disk`, with one worker's cells."""

    def __init__(self, disk: Disk, loaded: dict[int, Stored]) -> None:
        self._disk = disk
        self._loaded = loaded

    def load(self) -> dict[int, Stored]:
        return self._loaded

    def __getattr__(self, name: str) -> Any:
        return getattr(self._disk, name)


class Routed:
    """A receiver that is chosen by the link's first message."""

    def __init__(self, choose: Callable[[bytes], Acceptor], link: Link) -> None:
        self._choose = choose
        self._link = link
        self._chosen: Receiver | None = None

    def received(self, data: bytes) -> None:
        self._chosen = self._chosen or self._choose(data)(self._link)
        self._chosen.received(data)

    def closed(self, reason: str) -> None:
        if self._chosen is not None:
            self._chosen.closed(reason)


class Nodes:
    """As much of one `Node` as a scenario needs. A storm looks further inside, and so has no workers."""

    def __init__(self, nodes: list[Node], workers: Workers) -> None:
        self.cells = ChainMap(*(node.cells for node in nodes))
        self.accept_peer = partial(Routed, lambda first: nodes[greetings.decode(first).to_worker].accept_peer)
        self.accept_phone = partial(Routed, lambda first: self._of(getattr(read_phone(first), "cell", 0)).accept_phone)
        self.resources = nodes[0].resources
        self._nodes = nodes
        self._workers = workers

    def status(self) -> ServerStatus:
        return replace(self._nodes[0].status(), cells=[cell.status() for cell in self.cells.values()])

    def stored(self, cell: int) -> list[StoredSession] | None:
        return self._of(cell).stored(cell)

    def reload(self, fleet: Fleet) -> None:
        for node in self._nodes:
            node.reload(fleet)

    def drain(self, stopping: bool = False) -> None:
        for node in self._nodes:
            node.drain(stopping)

    def drained(self) -> bool:
        return all(node.drained() for node in self._nodes)

    def running_out(self) -> bool:
        return any(node.running_out() for node in self._nodes)

    def _of(self, cell: int) -> Node:
        return self._nodes[self._workers.of(cell)]
