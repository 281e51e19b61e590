"""An erased session stays erased, whichever disk comes back and whoever leads next."""

import pytest
from msgspec.structs import replace
from simulated import Probe, flowing, running, stored, target
from warm import shared

from draftcell.cell.erasure import Erasing
from draftcell.protocol import phone as wire
from draftcell.protocol.admin import Erasure
from draftcell.replication import marks
from draftcell.replication.standby import Standby

FINISHED = wire.Request("private and finished", seed=1, max_tokens=3)
RUNNING = wire.Request("private and running", seed=2, max_tokens=3000)
KEPT = wire.Request("another rider's", seed=3, max_tokens=3)


def with_sessions(*groups, **keys):
    """The finished sessions are in the archive, and the running one is in the log."""
    sim = running(*groups, **keys)
    for name, request in (("other", KEPT), ("probe", FINISHED)):
        probe = Probe(sim, name=name)
        probe.ask(request)
        probe.finish()
    archived = sim.primary().folder.contents[0]
    sim.run_until(lambda: wire.session_id("probe", FINISHED) in archived.archived, 60, "a compaction", step_s=0.5)
    probe = Probe(sim)
    probe.ask(RUNNING)
    sim.run_for(1)
    assert set(holders(sim)) >= {machine.name for machine in sim.members()}
    return sim, probe


def erase(sim, *machines):
    """What the first round of the command does."""
    begun = [Erasing(machine.node, Erasure("probe")) for machine in machines]
    for _ in range(200):  # the last acks are still on their way, and the watch looks as soon as the record changes
        sim.run_for(0.001)
        for request in (FINISHED, RUNNING):
            sim.watch.excuse(wire.session_id("probe", request))
    return begun[0]


def holders(sim):
    return [name for name, machine in sim.machines.items() if b"private" in machine.folder.dump()]


def assert_erased(sim):
    sim.run_for(3)
    sim.settle()
    assert holders(sim) == []
    for request in (FINISHED, RUNNING):
        late = Probe(sim)
        late.resume(request, 0)
        assert late.wait_for(wire.Error).code == "unknown_session"
    other = Probe(sim, name="other")
    other.resume(KEPT, 0)
    assert other.wait_for(wire.Ack).tokens == target(KEPT)
    sim.conclude()


def test_a_reply_in_progress_ends_and_other_riders_go_on():
    sim, probe = shared(with_sessions, servers=4)
    erasing = erase(sim, sim.primary())
    assert (erasing.sessions, erasing.unconfirmed, holders(sim)) == (2, set(), [])
    assert "erased" in probe.wait_for(wire.Error).message
    assert flowing(sim) == set(range(6))
    assert_erased(sim)


def test_a_phone_that_missed_the_news_is_told_at_its_first_resume():
    sim, _ = shared(with_sessions)
    erase(sim, sim.primary())
    probe = Probe(sim)
    probe.resume(RUNNING, 0)
    assert probe.wait_for(wire.Error).code == "unknown_session"


def test_the_rider_can_ask_again_and_that_session_is_kept():
    sim, _ = shared(with_sessions)
    erase(sim, sim.primary())
    probe = Probe(sim)
    probe.send(wire.Ask(1, FINISHED))
    assert probe.wait_for(wire.Refuse).reason == "this phone's sessions are being erased"
    sim.run_for(2)
    probe.ask(FINISHED)
    probe.finish()
    sim.faults.inject("power_cut")()
    sim.run_for(1)
    sim.settle()
    assert (stored(sim, FINISHED), stored(sim, RUNNING)) == (target(FINISHED), None)
    sim.conclude()


@pytest.mark.parametrize("fault", ["kill", "power_cut"])
@pytest.mark.parametrize("stale", ["s0", "s1"])
def test_an_old_disk_cannot_bring_the_sessions_back(stale, fault):
    sim, _ = shared(with_sessions)
    backup = sim.machines[stale].folder.copy()
    erase(sim, sim.primary())
    repair = sim.faults.inject(fault, sim.machines[stale])
    sim.machines[stale].folder.contents = backup
    assert holders(sim) == [stale]
    repair()
    assert_erased(sim)


def assert_gone_after_a_restart_on(sim, backups):
    """The rider is not kept out for as long as the disks are old."""
    sim.watch.give_up()
    repair = sim.faults.inject("power_cut")
    for name, backup in backups.items():
        sim.machines[name].folder.contents = backup
    assert holders(sim) == list(backups)
    repair()
    sim.settle()
    assert stored(sim, FINISHED) is stored(sim, RUNNING) is None
    sim.run_for(3)
    assert holders(sim) == []
    for request in (FINISHED, RUNNING):
        late = Probe(sim)
        late.resume(request, 0)
        assert late.wait_for(wire.Error).code == "unknown_session"
    Probe(sim).ask(wire.Request("another question", seed=4, max_tokens=3))


@pytest.mark.parametrize("meanwhile", ["nothing", "kill", "store outage", "store rollback", "expiry"])
def test_a_restart_only_on_old_disks_cannot_bring_the_sessions_back(meanwhile):
    sim, _ = shared(with_sessions, retention_s=45)
    backups = {name: machine.folder.copy() for name, machine in sim.machines.items()}
    sim.run_for(10)
    snapshot = dict(sim.store.values)
    heal = sim.store.cut_off(None if meanwhile == "store outage" else "nobody")
    erasing = erase(sim, sim.primary())
    assert (erasing.recorded == erasing.before) == (meanwhile != "store outage")
    assert flowing(sim) == set(range(6))
    heal()
    if meanwhile == "kill":
        sim.faults.inject("kill")()
    elif meanwhile == "store rollback":
        sim.store.values, sim.store.tampered = snapshot, True
    sim.run_for(55 if meanwhile == "expiry" else 6)
    assert bool(marks.Marks.read(sim.store.values[0]).erasures) == (meanwhile != "expiry")
    assert_gone_after_a_restart_on(sim, backups)


def test_acks_go_on_without_a_standby_while_an_erasure_waits_for_the_record_store():
    sim, _ = shared(with_sessions, servers=4)
    heal = sim.store.cut_off(None)
    erase(sim, sim.primary())
    repair = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(0.5)
    assert flowing(sim) == set(range(6))
    heal()
    repair()
    assert_erased(sim)


def test_an_erasure_waits_for_room_in_a_full_record(monkeypatch):
    monkeypatch.setattr(marks, "MOST_ERASURES", 1)
    sim = running(1, retention_s=15)
    erasings = []
    for name in ("first", "second"):
        erasings.append(Erasing(sim.primary().node, Erasure(name)))
        sim.run_for(5)
    assert [each.recorded == each.before for each in erasings] == [True, False]
    sim.run_for(10)
    assert erasings[1].recorded == erasings[1].before


def test_an_erasure_that_only_one_standby_heard_of_spreads_from_it():
    sim, _ = shared(with_sessions)
    old = sim.primary()
    heal = sim.faults.cut([("s0", "s1")])
    erase(sim, old)
    repair = sim.faults.inject("wipe", old)
    assert holders(sim) == ["s1"]
    heal()
    repair()
    assert_erased(sim)


def test_a_deposed_primary_is_never_confirmed():
    sim, _ = shared(with_sessions)
    old = sim.primary()
    heal = sim.faults.inject("partition", old)
    erasing = erase(sim, old)
    sim.run_for(3)
    heal()
    sim.run_for(3)
    assert erasing.unconfirmed == {0}


@pytest.mark.parametrize("primary_answers", [True, False])
def test_a_rider_who_moves_cannot_fetch_them_from_a_spare_servers_old_disk(primary_answers):
    sim, _ = shared(with_sessions, 2, 2, servers=6)
    backup, spare = sim.primary().folder.copy()[0], sim.machines["s5"]
    erase(sim, sim.primary(0), sim.primary(1))
    sim.faults.cut([("s0", "s5"), ("s5", "s0")])  # or the primary would tell it of the erasure
    repair = sim.faults.inject("kill", spare)
    spare.folder.contents[0] = backup
    repair()
    sim.run_for(3)
    if not primary_answers:
        sim.faults.cut([("s0", "s1")])
    moved = Probe(sim, cell=1)
    moved.resume(FINISHED, 0, from_cell=0)
    moved.wait_for(wire.Error if primary_answers else wire.Refuse)
    assert (moved.tokens(), holders(sim)) == ([], ["s5"])


def put_back(sim, fleet, backups):
    starts = [sim.faults.restore(*each) for each in zip(sim.machines.values(), backups, strict=True)]
    sim.watch.give_up()  # in the other cell
    sim.reload(fleet)
    for start in starts:
        start()
    sim.run_until(sim.serving, 8, "a recovery")


def test_an_erasure_in_a_cell_whose_copies_were_dropped_outlasts_old_disks():
    sim = running(1, 1, retention_s=15)
    probe = Probe(sim)
    probe.ask(FINISHED)
    probe.finish()
    fleet, machines = sim.fleet, list(sim.machines.values())
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(1)
    backups = [machine.folder.copy() for machine in machines]
    sim.run_until(lambda: not holders(sim), 30, "the copies to be dropped", step_s=1)
    assert not erase(sim, *machines).unconfirmed
    put_back(sim, fleet, backups)
    sim.run_for(3)
    assert holders(sim) == []


def test_an_erasure_in_a_cell_that_is_out_of_the_fleet_file_outlasts_old_disks():
    sim, _ = with_sessions(1, 1)
    fleet, machines = sim.fleet, list(sim.machines.values())
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(1)
    backups, record = [machine.folder.copy() for machine in machines], sim.record(0)
    assert not erase(sim, *machines).unconfirmed
    assert sim.record(0) == record
    put_back(sim, fleet, backups)
    sim.run_for(5)
    assert holders(sim) == []


def test_a_write_that_arrives_after_the_erasure_puts_no_text_in_an_empty_copy(monkeypatch):
    sim = running({"count": 1, "reply_tokens": 2, "think_s": 300}, servers=4, retention_s=15)
    sim.run_until(lambda: not any(each.node.copies[0].table for each in sim.members()), 60, "every session to expire")
    reserve, receive, held = sim.machines[sim.record(0).reserve.name], Standby.receive, []
    copy = reserve.node.copies[0]
    monkeypatch.setattr(
        Standby, "receive", lambda *step: held.append(step) if step[0]._copy is copy else receive(*step)
    )
    probe = Probe(sim)
    probe.ask(FINISHED)
    probe.finish()
    late = list(held)
    before = erase(sim, sim.primary()).before
    Erasing(reserve.node, Erasure("probe", before))
    assert any(getattr(message, "pieces", None) for *_, message in late)
    for step in late:
        receive(*step)
    sim.run_for(0.2)
    assert not copy.table and reserve.name not in holders(sim)
