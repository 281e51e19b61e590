"""How the traffic between servers, the use of the record store and failover time grow with the fleet."""

from msgspec import Struct

from draftcell.lab.report.report import assess
from draftcell.lab.scenario.spec import Group, Scenario, UplinkSpec, VerifierSpec, fleet_for
from draftcell.lab.sim.cluster import Cluster, as_events
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.machine import Hardware
from draftcell.settings import ControlSettings

PHONES_A_CELL = 2  # enough to keep each verifier busy, and messages follow batches
QUIET_FROM_S, QUIET_TO_S = 3.0, 8.0
DOWN_S = 3.0
STEP_S = 8.0  # from one fault to the next
FAILURES = ("one server", "a tenth", "all")


class FailoverCost(Struct):
    what: str
    record_writes: int  # from the fault until the fleet is whole again
    resume_s: float  # of the slowest phone


class Growth(Struct):
    cells: int
    held: bool
    messages_s: float  # that a server sends to other servers and to its shaper
    links: int  # the most that any server has, besides those of phones
    record_reads_s: float  # for each server
    record_writes_s: float  # in all, with nothing failing
    failures: list[FailoverCost]


def measure(cells: int) -> Growth:
    """One server a cell and no spares. Kills one server, then every tenth at once, and then all of them.

    Verifiers have caches and lend, so a server's links grow until the fleet is as large as a pool.
    """
    scenario = _scenario(cells)
    cluster = Cluster(scenario, fleet_for(scenario, ControlSettings()), Hardware(record_s=0.01), scenario.seed)
    faults, backhaul, store = Faults(cluster), cluster.backhaul, cluster.store
    cluster.begin()
    cluster.run_to(QUIET_FROM_S)
    backhaul.messages.clear()
    store.reads = store.swaps = 0
    cluster.run_to(QUIET_TO_S)
    server_s = cells * (QUIET_TO_S - QUIET_FROM_S)
    growth = Growth(
        cells=cells,
        held=False,
        messages_s=sum(backhaul.messages[name] for name in cluster.machines) / server_s,
        links=max(
            sum(not end.far.host.name.startswith("phones") for end in machine.host.ends)
            for machine in cluster.machines.values()
        ),
        record_reads_s=store.reads / server_s,
        record_writes_s=store.swaps / (QUIET_TO_S - QUIET_FROM_S),
        failures=[],
    )
    writes = []
    for kind, struck in (("kill", [1]), ("kill", list(range(5, cells, 10))), ("power_cut", [0])):
        store.swaps = 0
        for repair in [faults.inject(kind, cell=cell) for cell in struck]:
            cluster.world.after(DOWN_S, repair)
        cluster.run_for(STEP_S)
        cluster.settle()
        writes.append((cluster.now_s, store.swaps))
    scenario = cluster.end()
    report = assess(as_events(cluster.history()), scenario, "flow")
    growth.held = report.held
    from_s = 0.0
    for what, (to_s, swaps) in zip(FAILURES, writes, strict=True):
        resume_s = max(fault.resume_s.max for fault in report.faults if from_s <= fault.at_s + 0.001 < to_s)
        growth.failures.append(FailoverCost(what, swaps, resume_s))
        from_s = to_s
    return growth


def _scenario(cells: int) -> Scenario:
    crowd = (
        Group(
            cell=cell,
            count=PHONES_A_CELL,
            draft_tokens_s=10,
            agreement=0.7,
            channel=(0.35, 1),
            round_trip_ms=(10, 40),
            prompt_bytes=100,
            reply_tokens=8000,
        )
        for cell in range(cells)
    )
    return Scenario(
        seed=1,
        duration_s=QUIET_TO_S,
        servers=cells,
        station_round_trip_ms=2,
        lend=True,
        verifier=VerifierSpec(max_batch=64, fixed_ms=30, prefill_token_ms=0.1),
        uplink=UplinkSpec(capacity_mbit_s=40),
        phones=tuple(crowd),
    )
