"""In mid-upgrade s0 still runs the last release, which keeps in its record what this one would take out."""

from types import SimpleNamespace

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from simulated import flowing, running

from draftcell.protocol import peer
from draftcell.replication import stored_record, streams
from draftcell.replication.follower import Follower
from draftcell.replication.in_sync import InSyncSet


def keeping(monkeypatch, sim, counts_puts=False, **fields):
    choose, decoded = InSyncSet.choose, stored_record._decoded

    def chosen(in_sync, *arguments):
        record = choose(in_sync, *arguments)
        return replace(record, **fields) if record and record.primary.name == "s0" else record

    def uncounted(value):
        record, puts = decoded(value)
        return record, UNSET if record and record.primary.name == "s0" and not counts_puts else puts

    monkeypatch.setattr(InSyncSet, "choose", chosen)
    monkeypatch.setattr(stored_record, "_decoded", uncounted)
    sim.faults.inject("kill", sim.machines["s2"])()  # so that the record is written again
    sim.run_for(6)


@pytest.mark.parametrize("old", [True, False])
def test_a_drained_reserve_stays_only_for_a_primary_that_will_stop_naming_it(monkeypatch, old):
    sim = running(servers=4, for_s=2)
    reserve = sim.machines["s3"]
    keeping(monkeypatch, sim, counts_puts=not old, reserve=reserve.member)
    assert reserve.status(0).role == "reserve"
    reserve.node.drain()
    sim.run_for(2)
    assert sim.record(0).reserve == reserve.member
    assert (reserve.node.drained(), reserve.status(0).role == "spare") == (old, old)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the dead server's disk may hold more, so the cell waits")
def test_a_cell_that_the_last_release_recovered_without_a_server_outlives_its_primary(monkeypatch):
    sim = running(servers=4, for_s=2)
    sim.faults.inject("kill", sim.machines["s3"])
    keeping(monkeypatch, sim, unmerged=("s3",))
    sim.faults.inject("kill")()
    sim.run_for(3)
    assert flowing(sim)


@pytest.mark.parametrize("only_copy", [False, True])
def test_a_full_disk_gives_its_copy_to_a_recovery_that_the_last_release_leads(monkeypatch, only_copy):
    """Its call does not say that the copy is needed, and it sends sessions to a stalled disk as to any other."""
    sim = running(servers=4, for_s=3)
    full, others = sim.machines["s1"], [sim.machines[name] for name in ("s0", "s2", "s3")]
    make_room = sim.faults.inject("full_disk", full)
    sim.run_for(0 if only_copy else 3)  # the others get ahead of it
    old = SimpleNamespace(**vars(peer) | {"Lead": lambda *fields: peer.Lead(*fields[:-1])})
    monkeypatch.setattr(streams, "peer", old)
    monkeypatch.setattr(Follower, "stalled", False)
    starts = [sim.faults.inject("wipe" if only_copy else "kill", machine) for machine in others]
    sim.run_for(3)
    for start in starts:
        start()
    sim.run_for(4)
    assert len(flowing(sim)) == 6 and full.name not in sim.record(0).names
    make_room()
    sim.run_for(5)
    assert full.status(0).role in ("standby", "reserve")
    sim.conclude(waits_from_s=sim.now_s)
