"""An erased session stays erased, whichever disk comes back and whoever leads next."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace
from sim.test_erasures_spread import put
from simulated import Probe, flowing, running, stored, target
from warm import shared

from draftcell.protocol import phone as wire
from draftcell.replication.election import Election
from draftcell.replication.standby import Standby
from draftcell.server.purges import erasing
from draftcell.sessions.erasures import owner

FINISHED = wire.Request("private and finished", seed=1, max_tokens=3)
RUNNING = wire.Request("private and running", seed=2, max_tokens=3000)
KEPT = wire.Request("another rider's", seed=3, max_tokens=3)
FIRST, SECOND = (owner("probe") + bytes([number]) * 8 for number in (1, 2))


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


def erase(sim, *machines, erasure=FIRST):
    """The command reaches only those servers. Returns whether they all say that they are done."""
    sim.erasures.begin("probe")
    begun = [erasing(machine.node, erasure) for machine in machines]
    sim.run_for(0.2)
    return all(done() for done in begun)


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
    assert erase(sim, sim.primary())
    assert (sim.primary().node.copies.erased, holders(sim)) == (2, [])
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
    assert erase(sim, sim.primary())
    assert flowing(sim, 3) == set(range(6))
    assert (sim.store.erasures([FIRST[0]]).packed == FIRST) == (meanwhile != "store outage")
    heal()
    if meanwhile == "kill":
        sim.faults.inject("kill")()
    elif meanwhile == "store rollback":
        sim.store.values, sim.store.tampered = snapshot, True
    sim.run_for(55 if meanwhile == "expiry" else 6)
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


def test_an_erasure_that_only_one_standby_heard_of_spreads_from_it():
    sim, _ = shared(with_sessions)
    old = sim.primary()
    heal, mend = sim.faults.cut([("s0", "s1"), ("s2", "s1")]), sim.store.cut_off(None)
    erase(sim, old)
    repair = sim.faults.inject("wipe", old)
    assert holders(sim) == ["s1"]
    heal()
    mend()
    repair()
    assert_erased(sim)


def test_an_erasure_that_only_a_deposed_primary_heard_of_holds_once_it_is_back():
    sim, _ = shared(with_sessions)
    old = sim.primary()
    heal = sim.faults.inject("partition", old)
    sim.store.cut_off(old.name)
    assert erase(sim, old)
    sim.run_for(3)
    assert holders(sim) == ["s1", "s2"] and sim.primary() is not old
    heal()
    sim.run_until(lambda: not holders(sim), 5, "the erasure to spread", step_s=0.5)


def test_a_server_is_not_done_while_its_disk_is_stuck():
    sim, _ = shared(with_sessions, servers=10)
    for machine in (sim.machines["s1"], sim.machines["s9"]):  # the second has no text, but must remember
        machine.folder.stick()
        assert not erase(sim, machine)
        machine.folder.unstick()
        assert erase(sim, machine)
        assert machine.folder.load_erasures() == FIRST


def test_finishing_an_erasure_spares_a_later_session_and_another_erasure_takes_it():
    sim, _ = shared(with_sessions)
    erase(sim, sim.primary())
    Probe(sim).ask(FINISHED)
    sim.run_for(2)
    assert erase(sim, *sim.members()) and stored(sim, FINISHED) == target(FINISHED)
    assert erase(sim, *sim.members(), erasure=SECOND) and holders(sim) == []


def test_an_erasure_needs_no_primary():
    sim, _ = shared(with_sessions)
    repairs = [sim.faults.inject("kill", sim.machines[name]) for name in ("s0", "s1")]
    sim.run_for(3)
    assert erase(sim, sim.machines["s2"]) and holders(sim) == ["s0", "s1"]
    for repair in repairs:
        repair()
    assert_erased(sim)


@pytest.mark.parametrize("keeper", ["the store", "s0", "s2"])
def test_a_cell_that_was_founded_again_for_the_erasure_does_not_serve_her_from_older_disks(keeper):
    sim, _ = shared(with_sessions)
    backups, snapshot = {name: each.folder.copy() for name, each in sim.machines.items()}, dict(sim.store.values)
    sim.watch.give_up()
    repairs = [sim.faults.wipe(machine) for machine in sim.machines.values()]
    sim.store.restore({})
    for repair in repairs:
        repair()
    sim.run_for(5)
    assert erase(sim, *sim.machines.values())
    sim.run_for(3)
    if backups.pop(keeper, None):
        sim.store.restore(snapshot)
    assert_gone_after_a_restart_on(sim, backups)


def test_a_session_that_moves_to_a_cell_that_has_already_erased_is_not_taken():
    sim = running(1, {"cell": 8, "count": 1}, servers=16)
    Probe(sim).ask(RUNNING)
    sim.store.cut_off(None)
    assert erase(sim, *sim.members(8)) and "s0" in holders(sim)
    moved = Probe(sim, cell=8)
    moved.resume(RUNNING, 0, from_cell=0)
    assert moved.wait_for(wire.Error).code == "unknown_session"
    sim.run_for(1)
    assert (moved.tokens(), holders(sim)) == ([], [])


def test_a_session_that_is_on_its_way_between_cells_does_not_arrive():
    sim = running(1, {"cell": 8, "count": 1}, servers=16, station_round_trip_ms=100)
    Probe(sim).ask(RUNNING)
    moved, arrived = Probe(sim, cell=8), []
    cell = (new := sim.primary(8).node).cells[8]

    def erase_first(sender, message, receive=cell.receive):
        if getattr(message, "piece", None):
            arrived.append(new.erasures.add(FIRST))
        receive(sender, message)

    cell.receive = erase_first
    sim.erasures.begin("probe")
    moved.resume(RUNNING, 0, from_cell=0)
    sim.run_for(4)
    assert (arrived[0], moved.tokens(), holders(sim)) == (FIRST, [], [])


@pytest.mark.parametrize("primary_answers", [True, False])
def test_a_rider_who_moves_cannot_fetch_them_from_a_spare_servers_old_disk(primary_answers):
    sim, _ = shared(with_sessions, 2, 2, servers=6)
    backup, spare = sim.primary().folder.copy()[0], sim.machines["s5"]
    erase(sim, sim.primary(0), sim.primary(1))
    sim.faults.cut([("s0", "s5"), ("s5", "s0")])
    sim.store.cut_off("s5")
    repair = sim.faults.inject("kill", spare)
    spare.folder.contents = {0: backup}
    with patch.object(Election, "_ask_for_marks"):  # or the others would tell it of the erasure
        repair()
        sim.run_for(3)
        assert holders(sim) == ["s5"]
        if not primary_answers:
            sim.faults.cut([("s0", "s1")])
        moved = Probe(sim, cell=1)
        moved.resume(FINISHED, 0, from_cell=0)
        moved.wait_for(wire.Error if primary_answers else wire.Wait)
    assert (moved.tokens(), holders(sim)) == ([], [])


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
    put(sim.store, FIRST)
    assert erase(sim, *machines)
    put_back(sim, fleet, backups)
    sim.run_for(3)
    assert holders(sim) == []


def test_an_erasure_in_a_cell_that_is_out_of_the_fleet_file_outlasts_old_disks():
    sim, _ = with_sessions(1, 1)
    fleet, machines = sim.fleet, list(sim.machines.values())
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(1)
    backups, record = [machine.folder.copy() for machine in machines], sim.record(0)
    put(sim.store, FIRST)
    assert erase(sim, *machines)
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
    assert erase(sim, sim.primary(), reserve)
    assert any(getattr(message, "pieces", None) for *_, message in late)
    for step in late:
        receive(*step)
    sim.run_for(0.2)
    assert not copy.table and reserve.name not in holders(sim)


def test_an_ask_that_the_server_holds_does_not_bring_its_prompt_back():
    sim = running(1, for_s=3)
    (probe := Probe(sim)).ask(RUNNING)
    sim.primary().node.cells[0].connections["probe"][0].account.paid_at = sim.world.now + 8  # overdrawn for 3 s
    probe.send(wire.Ask(1, RUNNING))
    probe.wait_for(wire.Wait)
    erase(sim, *sim.machines.values())
    sim.run_for(5)
    assert probe.all(wire.Error) and holders(sim) == []
