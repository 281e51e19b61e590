"""A server's workers: the real owner of the verifier, and a process and a real `Node` for each."""

from collections import ChainMap
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Self

from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.engine.seating.board import Board
from draftcell.lab.sim.disk import Folder
from draftcell.lab.sim.links import LOST
from draftcell.lab.sim.world import Callback, Process
from draftcell.models.base import Verifier
from draftcell.ports import Acceptor, Compaction, Link, Network, Receiver, Stored
from draftcell.protocol.admin import ServerStatus, StoredSession
from draftcell.protocol.greeting import greetings
from draftcell.protocol.packed import read_phone
from draftcell.protocol.workers import Workers
from draftcell.server.front.shared import RESTARTING
from draftcell.settings import Fleet
from draftcell.verifier.messages import Slice, WorkerDemand
from draftcell.verifier.owner import VerifierOwner
from draftcell.verifier.shared import Facts, SharedVerifier

HOP_S = 0.0001  # between two processes of one machine


class ToOwner:
    """Fills `OwnerPort`. The owner runs in the `parent`, if that is a process of its own."""

    def __init__(
        self, owner: VerifierOwner, verifier: Verifier, number: int, process: Process, parent: Process | None = None
    ) -> None:
        self._owner, self._number = owner, number
        self._process, self._parent = process, parent or process
        self.down = partial(process.run_after, HOP_S, self)
        self.share = SharedVerifier(self, verifier, Facts.of(verifier), owner.terms(number, WorkerDemand()), process)
        owner.join(number, partial(self._tell, self.share.verified), partial(self._tell, self.share.invite))

    def submit(self, given: Slice) -> None:
        self._up(partial(self._owner.submit, self._number, given))

    def demand(self, demand: WorkerDemand) -> None:
        self._up(lambda: self.down(partial(self.share.adopt, self._owner.terms(self._number, demand))))

    def _tell(self, method: Callable[[Any], object], news: object) -> None:
        self.down(partial(method, news))

    def _up(self, call: Callback) -> None:
        self._parent.run_after(HOP_S, self, lambda: self._process.alive and call())


class SimWorker:
    """One life of one worker. It fills `Network`, `Disk` and `ErasureFile` from its server's own."""

    node: Node

    def __init__(self, parent: "Nodes", number: int, process: Process) -> None:
        self.process = process
        self.links: dict[WorkerLink, None] = {}
        self.writes: set[Callback] = set()  # that have not landed
        self.parent, self.number = parent, number
        self.port = ToOwner(parent.owner, parent.verifier, number, process, parent.process)
        self.archive, self.load_erasures = parent.folder.archive, parent.folder.load_erasures

    def kill(self) -> None:
        self.process.kill()
        self.writes.difference_update(self.parent.folder.abandon(self.writes))
        for link in list(self.links):
            link.close(LOST)
        self.parent.owner.leave(self.number)

    def dial(self, url: str, receiver: Receiver) -> "WorkerLink":
        link = WorkerLink(self)
        link.receiver, link.end = receiver, self.parent.network.dial(url, link)
        return link

    def load(self) -> dict[int, Stored]:
        logs = self.parent.folder.load()
        return {cell: log for cell, log in logs.items() if self.parent.plan.of(cell) == self.number}

    def append(self, cell: int, entries: list[bytes], done: Callback) -> None:
        self.parent.folder.append(cell, entries, self._written(done))

    def compact(self, cell: int, entries: list[bytes], compaction: Compaction, done: Callback) -> None:
        self.parent.folder.compact(cell, entries, compaction, self._written(done))

    unread = False

    @property
    def strays(self) -> list[str]:
        return []

    def give_up_unread(self, cell: int) -> None:
        self.parent.folder.give_up_unread(cell)

    def lacks_room(self, cell: int) -> bool:
        return self.parent.folder.lacks_room(cell)

    def sweep(self, older_than_s: float, done: Callback, unread_s: float) -> None:
        self.parent.folder.sweep(older_than_s, self._written(done), unread_s)

    def save_erasures(self, packed: bytes, done: Callback) -> None:
        self.parent.folder.save_erasures(packed, self._written(done))
        for other in self.parent.running():
            other.port.down(partial(other.node.erasures.add, packed))

    def _written(self, done: Callback) -> Callback:
        def landed() -> None:
            self.writes.remove(landed)
            self.process.run(self.parent.folder, done)

        self.writes.add(landed)
        return landed


class WorkerLink:
    """Fills `Link` for a worker, and `Receiver` for its host's end of that link."""

    end: Link
    receiver: Receiver

    def __init__(self, worker: SimWorker) -> None:
        self._worker = worker
        worker.links[self] = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self.end, name)

    def accept(self, end: Link, accept: Acceptor) -> "WorkerLink":
        self.end = end
        self._run(lambda: setattr(self, "receiver", accept(self)))
        return self

    def ping(self, answered: Callback) -> None:
        self.end.ping(partial(self._run, answered))

    def close(self, reason: str = "") -> None:
        self._worker.links.pop(self, None)
        self.end.close(reason)

    def received(self, data: bytes) -> None:
        self._run(lambda: self.receiver.received(data))

    def closed(self, reason: str) -> None:
        def tell() -> None:
            del self._worker.links[self]
            self.receiver.closed(reason)

        self._run(tell)

    def _run(self, callback: Callback) -> None:
        self._worker.process.run(self, lambda: self in self._worker.links and callback())


class Routed:
    """A receiver that is chosen by the link's first message."""

    def __init__(self, choose: Callable[[bytes], SimWorker], accept: str, link: Link) -> None:
        self._choose, self._accept = choose, accept
        self._link = link
        self._chosen: Receiver | None = None

    def received(self, data: bytes) -> None:
        if self._chosen is None and not (worker := self._choose(data)).process.alive:
            self._link.close(RESTARTING)
            return
        self._chosen = self._chosen or WorkerLink(worker).accept(self._link, getattr(worker.node, self._accept))
        self._chosen.received(data)

    def closed(self, reason: str) -> None:
        if self._chosen is not None:
            self._chosen.closed(reason)


class Nodes:
    """The parent, which stands for one `Node` as far as scenarios and storms look."""

    fleet: Fleet  # in force

    def __init__(self, plan: Workers, process: Process, verifier: Verifier, folder: Folder, network: Network) -> None:
        self.plan, self.process, self.verifier, self.folder, self.network = plan, process, verifier, folder, network
        self.owner = VerifierOwner(verifier, process, plan.count)
        self.workers: dict[int, SimWorker] = {}
        self.draining = False
        self.accept_peer = partial(Routed, lambda first: self.workers[greetings.decode(first).to_worker], "accept_peer")
        self.accept_phone = partial(
            Routed, lambda first: self.of(getattr(read_phone(first), "cell", 0)), "accept_phone"
        )

    @property
    def cells(self) -> ChainMap[int, Any]:
        return ChainMap(*(each.node.cells for each in self.running()))

    @property
    def copies(self) -> dict[int, Any]:
        return {cell: copy for each in self.running() for cell, copy in each.node.copies.items()}

    @property
    def resources(self) -> Self:
        """Only for `draining`."""
        return self

    def running(self) -> list[SimWorker]:
        return [each for each in self.workers.values() if each.process.alive]

    def of(self, cell: int) -> SimWorker:
        return self.workers[self.plan.of(cell)]

    def status(self) -> ServerStatus:
        return replace(self.workers[0].node.status(), cells=[cell.status() for cell in self.cells.values()])

    def board(self, cell: int) -> Board | None:
        return worker.node.board(cell) if (worker := self.of(cell)).process.alive else None

    def stored(self, cell: int) -> list[StoredSession] | None:
        return self.of(cell).node.stored(cell)

    def reload(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self._tell(lambda node: node.reload(fleet))

    def drain(self, stopping: bool = False) -> None:
        self.draining = True
        self._tell(lambda node: node.drain(stopping))

    def undrain(self) -> None:
        self.draining = False
        self._tell(Node.undrain)

    def recover(self, cell: int, without: Iterable[str]) -> None:
        if (worker := self.of(cell)).process.alive and not worker.process.paused:
            worker.node.recover(cell, without)

    def discard(self) -> None:
        self._tell(Node.discard)

    def drained(self) -> bool:
        """A worker that does not answer may still be needed."""
        return self.answering and all(each.node.resources.draining and each.node.drained() for each in self.running())

    @property
    def answering(self) -> bool:
        return all(each.process.alive and not each.process.paused for each in self.workers.values())

    def _tell(self, command: Callable[[Node], object]) -> None:
        for each in self.running():
            each.process.run(self, partial(command, each.node))

    def running_out(self) -> bool:
        return any(each.node.running_out() for each in self.running())
