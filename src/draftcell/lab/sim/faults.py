"""Every fault that a scenario can name, and some that only the simulator can inject. Each returns its repair.

Those that are injected may overlap: a server stays down, or paused, until the last that holds it so is repaired.
"""

import random
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import product
from math import inf

from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.lab.check.events import KILLS, KILLS_ALL
from draftcell.lab.scenario.spec import Fault
from draftcell.lab.scenario.struck import cells_backed, cells_struck, station_of
from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.disk import Contents
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.world import Process
from draftcell.server.hub.crew import HUNG_S
from draftcell.server.stopping import Stopping
from draftcell.settings import Fleet, ServerSettings

Repair = Callable[[], object]

ROLLBACK_S = 5
STUTTER_RUNS_S, STUTTER_STOPS_S = 0.05, 0.7
SLOW_SYNC_S = 0.5
SLOW_BATCH_MS = 600
FORGETS_WITHIN_S = 0.5
STRANDED_S = 20.0
JUMP_S = 3600.0
ELECTION_S = 1.5  # how long etcd goes without a leader
LOOK_EVERY_S = 0.1
REJOINS_S = 5.0  # from giving up its drain until a server could have taken over another's work
MOST_SERVERS = 7
ADDED_PORTS_FROM = 9200
OF_A_CELL = (
    "drop_phones",
    "dead_air",
    "new_address",
    "restart_shaper",
    "pause_shaper",
    "lose_record",
    "rollback_record",
    "late_and_listed",
)
OF_A_WORKER = ("kill_worker", "hang_worker")
OF_THE_FLEET = ("power_cut", "blackout", "etcd_down", "vague_records", "restore_records")


class Faults:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._backups: deque[dict[str, Contents]] = deque(maxlen=ROLLBACK_S + 1)
        self._undrained_at: dict[str, float] = {}
        self._down: Counter[Process] = Counter()  # the injected faults that keep each from having a successor
        self._paused: Counter[Machine] = Counter()  # by the scenario's faults
        self._unrepaired: list[Repair] = []  # of those

    def keep_backups(self) -> None:
        """Copy every folder each second from now on, for `rollback`."""
        self._backups.append({name: machine.folder.copy() for name, machine in self._cluster.machines.items()})
        self._world.after(1, self.keep_backups)

    def plan(self, fault: Fault) -> None:
        def strike() -> None:
            cluster = self._cluster
            if fault.servers:
                machines = [cluster.machines[f"s{number}"] for number in fault.servers]
            else:
                members = [each for each in cluster.members(fault.cell) if each.name in cluster.fleet.ring]
                machines = [members[fault.target == "standby"]]
            paused = machines if fault.kind == "pause" else []
            self._paused.update(paused)
            kind = fault.kind
            undo = self.inject_into(kind, machines) if fault.servers else self.inject(kind, machines[0], fault.cell)
            self._unrepaired.append(repair := _together([undo, *(partial(self._unpause, each) for each in paused)]))
            self._world.after(fault.for_s, partial(self._repair, repair))

        self._world.call_at(self._cluster.start_s + fault.at_s, strike)

    def end(self) -> None:
        """Repair the planned faults that outlast the run, so that the sessions can be read back."""
        for repair in list(self._unrepaired):
            self._repair(repair)

    def _repair(self, repair: Repair) -> None:
        if repair in self._unrepaired:
            self._unrepaired.remove(repair)
            repair()

    def _unpause(self, machine: Machine) -> None:
        self._paused[machine] -= 1
        self._resume(machine, machine.process)

    def inject(self, kind: str, machine: Machine | None = None, cell: int = 0) -> Repair:
        """Start a fault, and put it and its repair in the history. The machine is the cell's primary unless given."""
        cluster = self._cluster
        machine = machine or cluster.primary(cell)
        leads = [each.id for each in cluster.fleet.cells if cluster.members(each.id)[:1] == [machine]]
        if kind in OF_A_WORKER:  # the other workers' cells get no extra time
            leads = [each for each in leads if machine.process_for(each) is machine.process_for(cell)]
        backs = self._backed_by([machine.name])
        target = "primary" if cell in leads else "standby" if cell in backs else "other"
        keys: dict[str, object] = {"kind": kind, "target": target, "cell": cell, "server": machine.number}
        cluster.note(self._world.now, "fault", **keys, leads=[] if kind in OF_A_CELL else leads, backs=backs)
        repaired = partial(self._note_repair, keys)
        if kind == "drain":
            return self.drain(machine, repaired)
        if kind in OF_A_WORKER:
            return _together([repaired, getattr(self, kind)(machine, cell)])
        undo = getattr(self, kind)(*(() if kind in OF_THE_FLEET else (cell,) if kind in OF_A_CELL else (machine,)))
        if kind in (*KILLS, "etcd_leader"):
            undo = self._hold_down(self._servers() if kind in KILLS_ALL else [machine])
        return _together([repaired, undo])

    def inject_into(self, kind: str, machines: list[Machine]) -> Repair:
        """One fault of exactly these servers."""
        cluster, names = self._cluster, [machine.name for machine in machines]
        primaries = {cell.id: cluster.primary(cell.id).name for cell in cluster.fleet.cells}
        up = [name for name, machine in cluster.machines.items() if machine.process.alive]
        keys: dict[str, object] = {"kind": kind, "servers": [machine.number for machine in machines]}
        leads = cells_struck(cluster.fleet, kind, names, primaries, up)
        cluster.note(self._world.now, "fault", **keys, leads=leads, backs=self._backed_by(names))
        undo = [getattr(self, "kill" if kind == "power_cut" else kind)(machine) for machine in machines]
        return _together([partial(self._note_repair, keys), *([self._hold_down(machines)] if kind in KILLS else undo)])

    def _backed_by(self, names: list[str]) -> list[int]:
        records = {cell.id: self._cluster.record(cell.id) for cell in self._cluster.fleet.cells}
        backers = {cell: [member.name for member in record.backers] for cell, record in records.items() if record}
        return cells_backed(names, backers)

    def _hold_down(self, machines: list[Machine]) -> Repair:
        self._down.update(processes := [machine.process for machine in machines])
        launches = (partial(self._launch, machine, unless_held=True) for machine in machines)
        return _together([partial(self._down.subtract, processes), *launches])

    def _note_repair(self, keys: dict[str, object]) -> None:
        self._cluster.note(self._world.now, "repair", **keys)

    def kill(self, machine: Machine) -> Repair:
        machine.kill()
        return partial(self._launch, machine)

    def kill_worker(self, machine: Machine, cell: int) -> Repair:
        """Its station replaces it unasked."""
        if machine.parent is not None:
            machine.replace_worker(machine.parent.of(cell))
        return _together([])

    def hang_worker(self, machine: Machine, cell: int) -> Repair:
        """Unless it wakes in time, its parent replaces it."""
        if (parent := machine.parent) is None:
            return _together([])
        (worker := parent.of(cell)).process.pause()
        parent.process.run_after(
            HUNG_S, self, lambda: machine.replace_worker(worker) if worker.process.paused else None
        )
        return partial(parent.process.run, self, worker.process.resume)

    def power_loss(self, machine: Machine) -> Repair:
        machine.kill(lose_power=True)
        return partial(self._launch, machine)

    def power_cut(self) -> Repair:
        return _together([self.kill(machine) for machine in self._servers()])

    def blackout(self) -> Repair:
        return _together([self.power_loss(machine) for machine in self._servers()])

    def wipe(self, machine: Machine) -> Repair:
        return self.restore(machine, {})

    corrupt = wipe  # a folder that fails its checksums loads as empty

    def rollback(self, machine: Machine) -> Repair:
        old = self._backups[0].get(machine.name, {})
        return self.restore(machine, {cell: held.copy() for cell, held in old.items()})

    def restore(self, machine: Machine, contents: Contents) -> Repair:
        repair = self.kill(machine)
        machine.folder.contents = contents
        return repair

    def drain(self, machine: Machine, repaired: Repair = bool) -> Repair:
        """SIGTERM: the process stops once its work has moved, and starts again when that and the repair are done."""
        process, node, stopping = machine.process, machine.node, Stopping(machine.node, self._world.now)
        waiting, signalled = ["to stop", "to be repaired"], False
        self._down[process] += 1

        def passed() -> None:
            waiting.pop()
            if not waiting:
                repaired()
                self._down[process] -= 1
                self._launch(machine, unless_held=True)

        def signal() -> None:
            nonlocal signalled
            signalled = True
            node.drain()

        def look() -> None:
            if signalled and process.alive and not process.paused and not node.resources.draining:
                passed()  # an earlier drain of this server was given up, and this one with it
                return
            idle = signalled and not process.paused and node.drained()
            if process.alive and not idle and not stopping.overdue(self._world.now):
                self._world.after(LOOK_EVERY_S, look)
                return
            staying = [each for each in self._servers() if not each.node.resources.draining]
            able = sum(self._world.now > self._undrained_at.get(each.name, -inf) + REJOINS_S for each in staying)
            if process.alive and not idle and able < 2:  # no two servers could take the work, so the operator gives up
                self._undrained_at[machine.name] = self._world.now
                self._cluster.call(machine, node.undrain)
            elif process.alive:
                machine.kill()
            passed()

        self._cluster.call(machine, signal)
        look()
        return passed

    def edit_fleet(self, machine: Machine) -> Repair:
        """A reload that reaches this server first, and the others only with the repair."""
        cluster, seed = self._cluster, self._world.rng.random()
        cluster.call(machine, partial(machine.node.reload, _edited(cluster.fleet, random.Random(seed))))
        return lambda: cluster.reload(_edited(cluster.fleet, random.Random(seed)))

    def pause(self, machine: Machine) -> Repair:
        machine.process.pause()
        return partial(self._resume, machine, machine.process)

    def _resume(self, machine: Machine, process: Process) -> None:
        if not self._paused[machine]:
            process.resume()

    def stutter(self, machine: Machine) -> Repair:
        """It runs only in short bursts, as on a throttled host, but is never silent for long enough to seem lost."""
        process, going = machine.process, [True]

        def switch(stop: bool) -> None:
            if going:
                (process.pause if stop else process.resume)()
                self._world.after(STUTTER_STOPS_S if stop else STUTTER_RUNS_S, partial(switch, not stop))

        switch(True)
        return _together([going.clear, process.resume])

    def clock_jump(self, machine: Machine) -> Repair:
        machine.process.jump(JUMP_S)
        return _together([])

    def hang_verifier(self, machine: Machine) -> Repair:
        machine.verifier.hang()
        return machine.verifier.wake

    def slow_verifier(self, machine: Machine) -> Repair:
        machine.verifier.slow_to(SLOW_BATCH_MS)
        return partial(machine.verifier.slow_to, self._cluster.fleet.model_of(machine.name).fixed_ms)

    def lose_guests(self, machine: Machine) -> Repair:
        """It keeps forgetting the text that it holds for other cells, most often in the middle of a batch."""
        process, going = machine.process, [True]

        def forget() -> None:
            for node, cell in product(machine.nodes, self._cluster.stations):
                node.lender.texts.forget_cell(cell, process.time())
            if going:
                process.run_after(self._world.rng.uniform(0, FORGETS_WITHIN_S), self, forget)

        self._cluster.call(machine, forget)
        return going.clear

    def full_disk(self, machine: Machine) -> Repair:
        machine.folder.stick()
        return machine.folder.unstick

    def slow_disk(self, machine: Machine) -> Repair:
        machine.folder.sync_s = SLOW_SYNC_S
        return partial(setattr, machine.folder, "sync_s", self._cluster.hardware.sync_s)

    def partition(self, machine: Machine) -> Repair:
        return _together([self.mute(machine), self.deafen(machine)])

    def backhaul_cut(self, machine: Machine) -> Repair:
        cluster = self._cluster
        inside = station_of(cluster.fleet, machine.name)
        hosts = [*cluster.machines, *(f"{part}{cell}" for cell in cluster.stations for part in ("shaper", "phones"))]
        paths = [(one, other) for one in hosts for other in hosts if (one in inside) != (other in inside)]
        return _together([self.cut(paths), *(cluster.store.sever(name) for name in hosts if name in inside)])

    def lossy(self, machine: Machine, loss: float = 0.3) -> Repair:
        """Its links to other servers and to shapers lose packets."""
        losses = self._cluster.backhaul.losses
        losses[machine.name] = loss
        return partial(losses.pop, machine.name, None)

    def split(self, machine: Machine) -> Repair:
        """It and about a third of the other servers lose touch with the rest."""
        names = self._cluster.machines
        side = [name for name in names if name == machine.name or self._world.rng.random() < 1 / 3]
        return self.cut([(one, other) for one in names for other in names if (one in side) != (other in side)])

    def mute(self, machine: Machine) -> Repair:
        return self.cut([(machine.name, other) for other in self._cluster.machines])

    def deafen(self, machine: Machine) -> Repair:
        return self.cut([(other, machine.name) for other in self._cluster.machines])

    def cut_one_way(self, machine: Machine) -> Repair:
        """It cannot reach one other server or shaper, or that cannot reach it."""
        others = [*self._cluster.machines, *(f"shaper{cell}" for cell in self._cluster.stations)]
        path = machine.name, self._world.rng.choice(others)
        return self.cut([self._world.rng.choice((path, (path[1], path[0])))])

    def cut_from_phones(self, machine: Machine) -> Repair:
        """Phones cannot reach it, but other servers and the shapers can."""
        return self._cut_both_ways(machine, [f"phones{cell}" for cell in self._cluster.stations])

    def isolate(self, machine: Machine) -> Repair:
        """Its cable is pulled. What was sent meanwhile arrives up to as long again after the repair."""
        shapers = self._cut_both_ways(machine, [f"shaper{cell}" for cell in self._cluster.stations])
        others = self.partition(machine), self.cut_from_phones(machine), self.cut_from_records(machine)
        return _together([shapers, *others])

    def stall_links(self, machine: Machine) -> Repair:
        """Its open links carry nothing while new ones work, so old messages of every type arrive after newer ones."""
        stall, stalls = (machine.name, self._world.now), self._cluster.backhaul.stalls
        stalls.append(stall)
        return partial(stalls.remove, stall)

    def _cut_both_ways(self, machine: Machine, others: list[str]) -> Repair:
        return self.cut([path for other in others for path in ((machine.name, other), (other, machine.name))])

    def cut(self, paths: list[tuple[str, str]]) -> Repair:
        self._cluster.backhaul.cut(paths)
        return partial(self._cluster.backhaul.heal, paths)

    def break_links(self, machine: Machine) -> Repair:
        """About half of its connections are reset, losing whatever was on its way."""
        for end in list(machine.host.ends):
            if self._world.rng.random() < 0.5:
                end.broken()
                end.far.broken()
        return _together([])

    def drop_phones(self, cell: int) -> Repair:
        station = self._cluster.stations[cell]
        station.go_dark()
        return station.restore

    def dead_air(self, cell: int) -> Repair:
        """A blackout of the radio, which closes no link. TCP backs off as it does without the listener's options."""
        air = f"phones{cell}"
        return self.cut([path for each in self._cluster.fleet.servers for path in ((each.name, air), (air, each.name))])

    def new_address(self, cell: int) -> Repair:
        """The phones' open links carry nothing until after both ends have given them up, and new ones work."""
        stall, stalls = (f"phones{cell}", self._world.now), self._cluster.backhaul.stalls
        stalls.append(stall)
        self._world.after(STRANDED_S, partial(stalls.remove, stall))
        return _together([])

    def restart_shaper(self, cell: int) -> Repair:
        station = self._cluster.stations[cell]
        station.kill()
        return partial(self._world.after, self._cluster.hardware.launch_s, station.restart)

    def pause_shaper(self, cell: int) -> Repair:
        station = self._cluster.stations[cell]
        station.pause()
        return station.resume

    def etcd_down(self) -> Repair:
        return self._cluster.store.stop()

    def etcd_leader(self, machine: Machine) -> Repair:
        """The record store's leader dies together with the server."""
        self._world.after(ELECTION_S, self._cluster.store.cut_off(None))
        return self.kill(machine)

    def cut_from_records(self, machine: Machine) -> Repair:
        """This server alone cannot reach the record store."""
        return self._cluster.store.cut_off(machine.name)

    def late_and_listed(self, cell: int) -> Repair:
        """A standby fails while its primary cannot reach the record store, so acks must skip it."""
        primary, *standbys = self._cluster.members(cell)
        rng, store = self._world.rng, self._cluster.store
        fault = rng.choice((self.pause, self.partition, self.deafen, self.full_disk, self.kill))
        return _together([store.cut_off(rng.choice((None, primary.name))), fault(rng.choice(standbys))])

    def vague_records(self) -> Repair:
        self._cluster.store.vagueness = 0.5
        return partial(setattr, self._cluster.store, "vagueness", 0.0)

    def lose_record(self, cell: int) -> Repair:
        """The repair is the operator's `draftcell recover`."""
        self._cluster.store.values.pop(cell, None)
        self._cluster.store.tampered = True
        return partial(self._recover, cell)

    def rollback_record(self, cell: int) -> Repair:
        store = self._cluster.store
        store.restore(store.values | {cell: self._world.rng.choice(store.versions[cell][:-1] or store.versions[cell])})
        return _together([])

    def restore_records(self) -> Repair:
        """The whole store goes back to a snapshot, taken at any time since the fleet began. See `lose_record`."""
        store = self._cluster.store
        store.restore(self._world.rng.choice(store.snapshots))
        return _together([partial(self._recover, cell) for cell in store.versions if cell not in store.values])

    def go_on_without(self, *names: str) -> None:
        """The operator's `draftcell recover --without`, for every cell."""
        for cell in self._cluster.stations:
            self._recover(cell, names)

    def _recover(self, cell: int, without: tuple[str, ...] = ()) -> None:
        cluster = self._cluster
        holders = [each for each in self._servers() if each.process.alive and cell in each.node.cells]
        awaited = {name for each in holders for name in each.node.cells[cell].replica.awaited}
        if cell not in cluster.store.values or awaited & set(without):
            for machine in holders:
                cluster.call(machine, partial(_try_to_recover, machine.node, cell, without))
            self._world.after(1, partial(self._recover, cell, without))

    def _servers(self) -> list[Machine]:
        return [self._cluster.machines[server.name] for server in self._cluster.fleet.servers]

    def _launch(self, machine: Machine, unless_held: bool = False) -> None:
        def start() -> None:
            if not (machine.process.alive or (unless_held and self._down[machine.process] > 0)):
                machine.start(self._cluster.fleet)
                if self._paused[machine]:
                    machine.process.pause()

        self._world.after(self._cluster.hardware.launch_s * self._world.rng.uniform(0.9, 1.1), start)


def _edited(fleet: Fleet, rng: random.Random) -> Fleet:
    """Perhaps a new server, and then another order, number of standbys and home for one cell."""
    servers, cells = list(fleet.servers), list(fleet.cells)
    if rng.random() < 0.3 and (number := len(fleet.ring)) < MOST_SERVERS:
        port = ADDED_PORTS_FROM + 3 * number
        servers.append(ServerSettings(name=f"s{number}", port=port, peer_port=port + 1, admin_port=port + 2))
    rng.shuffle(servers)
    ring = [server.name for server in servers if not server.disk_only]
    disk = f"{(home := rng.choice(ring))}-disk"
    cells[0] = replace(cells[0], home=home, site_disk=disk if fleet.server(disk) else None)
    return replace(fleet, servers=tuple(servers), cells=tuple(cells), standbys=min(rng.randint(1, 3), len(ring) - 1))


def _try_to_recover(node: Node, cell: int, without: tuple[str, ...]) -> None:
    with suppress(UserError):  # it no longer holds the cell
        node.recover(cell, without)


def _together(repairs: list[Repair]) -> Repair:
    return lambda: [repair() for repair in repairs]
