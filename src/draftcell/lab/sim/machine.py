"""One station's server: a host, a data folder, and the real `Node` for as long as a process lives."""

from collections.abc import Container
from functools import partial
from typing import cast

from msgspec import Struct
from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.engine.batch_event import batch_event
from draftcell.guess.load import load_corpus
from draftcell.lab.phones.rider import Recorder
from draftcell.lab.sim.cpu import BusyProcess, Cores
from draftcell.lab.sim.disk import Folder
from draftcell.lab.sim.links import NetworkStack, Port, Tap
from draftcell.lab.sim.network import Backhaul, Dialler
from draftcell.lab.sim.records import RecordClient, RecordStore
from draftcell.lab.sim.verifier import Accelerator, Waver
from draftcell.lab.sim.workers import Nodes, SimWorker
from draftcell.lab.sim.world import Process, World
from draftcell.models.absent import NoVerifier
from draftcell.models.base import Job, Verified
from draftcell.net.credentials import Audience, Credentials
from draftcell.protocol.access import Grant
from draftcell.protocol.admin import CellStatus
from draftcell.protocol.peer import Member
from draftcell.server.crowding import EVERY_S
from draftcell.server.hub.plan import plan_workers
from draftcell.settings import Fleet, ServerSettings
from draftcell.verifier.packing import untagged

DISKS_FROM = 1000  # site disks' numbers, which no scenario's servers reach


class Hardware(Struct, frozen=True, kw_only=True):
    """How long things take. The defaults are those of a bench run on one machine, but computing takes no time."""

    hop_s: float = 0.0002  # one way between servers, besides the scenario's distance between stations
    jitter_s: float = 0.0005
    sync_s: float = 0.002
    record_s: float = 0.003
    launch_s: float = 0.6
    call_s: float = 0.0  # each function call of the core; about 2e-6 on a real core
    cores: int = 1  # with more, a hub has workers
    workers: int | None = None  # as `serve --workers`
    clock_error: float = 0.0  # the most that a server's clock runs fast or slow, as a fraction
    clock_offset_s: float = 0.0  # the most that it is ahead


class Names(Credentials):
    """Simulated phones show only their names, so these stand for tokens that mark staff."""

    def __init__(self, staff: Container[str]) -> None:
        super().__init__(None)
        self._staff = staff

    def grant(self, audience: Audience, credential: str) -> Grant:
        return super().grant(audience, credential)._replace(staff=credential in self._staff)


class Machine:
    node: Node

    def __init__(
        self, settings: ServerSettings, hardware: Hardware, backhaul: Backhaul, store: RecordStore, record: Recorder
    ) -> None:
        self.name = settings.name
        self.number = int(settings.name.removeprefix("s").partition("-")[0]) + DISKS_FROM * settings.disk_only
        self.host = NetworkStack(backhaul.world, self.name)
        self.folder = Folder(backhaul.world, hardware.sync_s)
        self.process = Process(backhaul.world)
        self.process.kill()
        self.tap: Tap | None = None  # on its phones' links
        self.peer_tap: Tap | None = None  # on those that other servers have opened
        self.date_error_s = 0.0  # from its next start
        self.parent: Nodes | None = None  # if it has workers
        self.staff: Container[str] = ()
        self.waver: Waver | None = None
        self._last_verifier: Accelerator | None = None
        self._settings = settings
        self._hardware = hardware
        self._backhaul = backhaul
        self._store = store
        self._record = record

    def __repr__(self) -> str:
        return self.name

    def start(self, fleet: Fleet) -> None:
        backhaul, hardware, world = self._backhaul, self._hardware, self._backhaul.world
        rate = 1 + hardware.clock_error * world.rng.uniform(-1, 1)
        clock = world, rate, hardware.clock_offset_s * world.rng.random()
        workers = plan_workers(fleet, self.name, hardware.cores, hardware.workers)
        self._cores = Cores(world, hardware.cores)
        process = self.process = self._new_process(*clock) if workers.count == 1 else Process(*clock)
        self.host.process, self.host.powered = process, True
        process.date_error_s = self.date_error_s
        self.folder.mount(process)
        self.member = Member(self.name, world.rng.randrange(1, 2**48))
        self._prefixes = fleet.prefixes
        self.verifier = Accelerator(fleet.model_of(self.name), world, self.name, process, self._batch)
        self.verifier.follow(self._last_verifier)
        self.verifier.waver, self._last_verifier = self.waver, self.verifier
        network = Dialler(backhaul, self.host)
        self.parent = None
        if workers.count == 1:
            ports = process, network, self.folder, self.folder, RecordClient(self._store, self.name, process)
            verifier = NoVerifier() if self._settings.disk_only else self.verifier
            former = self.folder.former_candidates()
            self.node = Node(self.name, self.member.start, fleet, *ports, verifier, Names(self.staff), former=former)
        else:
            self.parent = Nodes(workers, process, self.verifier, self.folder, network)
            self.node, self.parent.fleet = cast("Node", self.parent), fleet
            for number in range(workers.count):
                self._start_worker(self.parent, number)
            self._follow_crowding(self.parent, 0.0)
        self.load_corpus(fleet)
        backhaul.listen(fleet.phone_url(self._settings), Port(self.host, self.node.accept_phone, self.tap))
        backhaul.listen(fleet.peer_url(self._settings), Port(self.host, self.node.accept_peer, self.peer_tap))

    def replace_worker(self, worker: SimWorker) -> None:
        """As its parent does, once the worker's writer has finished."""
        parent = worker.parent

        def start() -> None:
            if worker.writes:
                parent.process.run_after(self._hardware.sync_s, self, start)
            else:
                self._start_worker(parent, worker.number)
                self.load_corpus(parent.fleet)

        if worker.process.alive:
            worker.kill()
            parent.process.run_after(self._hardware.launch_s, self, start)

    def _start_worker(self, parent: Nodes, number: int) -> None:
        parent.process.adopt(process := self._new_process(self._backhaul.world, 1.0, 0.0))
        worker, start = SimWorker(parent, number, process), self.member.start + len(parent.process.children) - 1
        ports = process, worker, worker, worker, RecordClient(self._store, self.name, process), worker.port.share
        former, place = self.folder.former_candidates(), (parent.plan, number)
        worker.node = Node(self.name, start, parent.fleet, *ports, Names(self.staff), former=former, worker=place)
        parent.workers[number] = worker
        if parent.draining:
            worker.node.drain()

    @property
    def nodes(self) -> list[Node]:
        return [each.node for each in self.parent.running()] if self.parent else [self.node]

    def load_corpus(self, fleet: Fleet) -> None:
        for node in self.nodes:
            node.resources.corpus = load_corpus(fleet.corpus, self.verifier.text)

    def node_for(self, cell: int) -> Node:
        return self.parent.of(cell).node if self.parent else self.node

    def process_for(self, cell: int) -> Process:
        return self.parent.of(cell).process if self.parent else self.process

    def member_for(self, cell: int) -> Member:
        return self.node_for(cell).me

    @property
    def members(self) -> list[Member]:
        """Its running processes."""
        return [node.me for node in self.nodes] if self.process.alive else []

    def kill(self, lose_power: bool = False) -> None:
        if self.process.alive:
            self.process.kill()
            self.folder.crash()
            self.host.process, self.host.powered = None, not lose_power
            self.host.break_links(quietly=lose_power)

    def status(self, cell: int) -> CellStatus | None:
        rows = self.node.status().cells if self.process.alive else []
        return next((row for row in rows if row.cell == cell), None)

    def _new_process(self, world: World, rate: float, offset_s: float) -> Process:
        call_s = self._hardware.call_s
        return BusyProcess(world, rate, offset_s, call_s, self._cores) if call_s else Process(world, rate, offset_s)

    def _follow_crowding(self, parent: Nodes, before_s: float) -> None:
        busy_s = sum(each.busy_s for each in parent.process.children)
        for node in self.nodes:
            node.crowded = min((busy_s - before_s) / EVERY_S / self._cores.count, 1.0)
        parent.process.run_after(EVERY_S, self, partial(self._follow_crowding, parent, busy_s))

    def _batch(self, jobs: list[Job], verified: Verified) -> None:
        if self.parent:
            jobs = [replace(job, session=untagged(job.session)) for job in jobs]
        if (event := batch_event(self.verifier, self._prefixes, jobs, verified)) is not None:
            self._record(verified.start, "batch", server=self.number, end=verified.end, **event)
