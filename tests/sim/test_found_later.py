"""Faults that once took a storm of others to find: claims on a rolled-back record, and a rider behind newcomers."""

from copy import deepcopy

import pytest
from msgspec.structs import replace
from simulated import LONG, MODEL_SEED, Probe, flowing, running, scenario, stored, target

from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.watch import lengths_on_disk
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Filled
from draftcell.replication.catch_up import Adopted, CatchUp
from draftcell.settings import ControlSettings


def dropped_in_a_split(standbys):
    """A standby and a witness are cut off, and never hear that the primary goes on with others."""
    sim = running(servers=3 + standbys, standbys=standbys)
    probe, listing, dropped = Probe(sim), sim.store.values[0], sim.members()[1]
    probe.ask(LONG)
    side = [dropped.name, sim.record(0).reserve.name if standbys > 1 else "s3"]
    repairs = [sim.faults.inject("cut_from_records", sim.machines[name]) for name in side]
    heal = sim.faults.cut(
        [(one, other) for one in sim.machines for other in sim.machines if (one in side) != (other in side)]
    )
    sim.run_until(lambda: dropped not in sim.members(), 3, "it to be dropped")
    sim.run_for(1)

    def roll_back():
        sim.store.values[0], sim.store.tampered = listing, True

    def reconnect():
        for repair in repairs:
            repair()

    return sim, probe, dropped, reconnect, roll_back, heal


def all_is_well(sim, probe):
    sim.settle()
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("standbys", [1, 2])
def test_a_standby_that_has_read_of_its_dropping_does_not_believe_an_older_record(standbys):
    sim, probe, _, reconnect, roll_back, heal = dropped_in_a_split(standbys)
    reconnect()
    sim.run_for(2.5)
    roll_back()
    sim.run_for(7)
    assert sim.record(0).epoch == 1
    heal()
    all_is_well(sim, probe)


@pytest.mark.parametrize("standbys", [1, 2])
def test_a_standby_that_cannot_know_of_its_dropping_waits_for_the_servers_that_it_lacks(standbys):
    sim, probe, dropped, reconnect, roll_back, heal = dropped_in_a_split(standbys)
    mend = sim.faults.cut_from_records(sim.primary())  # or it would write the record again
    roll_back()
    reconnect()
    sim.run_for(7)
    assert sim.record(0).epoch == 1
    assert "s0" in dropped.status(0).awaited
    mend()
    heal()
    all_is_well(sim, probe)


def test_a_rider_who_moves_in_takes_the_cache_from_requests_that_are_not_yet_admitted():
    verifier = VerifierSpec(max_batch=8, fixed_ms=60, prefill_token_ms=2, cache_tokens=4000)
    quiet = {"count": 1, "prompt_bytes": 10, "reply_tokens": 10, "think_s": 100}
    plan = replace(scenario(quiet, quiet, servers=6, lend=False), verifier=verifier)
    plan = replace(plan, phones=(plan.phones[0], replace(plan.phones[1], cell=3)))
    sim = Trial(plan, ControlSettings(), Hardware(), MODEL_SEED)
    sim.run_for(4)
    rider, request = Probe(sim), wire.Request("r" * 2000, LONG.seed, 400)
    rider.send(wire.Ask(1, request))
    sim.run_until(rider.tokens, 8, "its first tokens")
    rider.send(wire.Leave())
    newcomers = [Probe(sim, name=f"new {n}", cell=3) for n in range(3)]
    for n, newcomer in enumerate(newcomers):
        newcomer.send(wire.Ask(1, wire.Request(str(n) * 3200, LONG.seed, 300)))
    sim.run_for(0.3)
    assert not any(newcomer.all(wire.Admit | wire.Refuse) for newcomer in newcomers)
    moved = Probe(sim, cell=3)
    moved.resume(request, len(rider.tokens()), from_cell=0)
    sim.run_until(lambda: moved.tokens() or moved.all(wire.Refuse), 5, "an answer")
    assert not moved.all(wire.Refuse | wire.Wait)
    assert sum(bool(newcomer.all(wire.Refuse)) for newcomer in newcomers) == 1


def test_tokens_adopted_from_another_copy_are_logged_after_those_that_were_waiting_for_a_write():
    sim = running(for_s=1)
    probe, cell = Probe(sim), sim.primary().node.cells[0]
    session = cell.context.copy.table.get(probe.ask(LONG))
    probe.send(wire.Leave())
    sim.run_for(0.5)
    reply, written = target(LONG), len(session.tokens)
    session.tokens.append(reply[written])
    cell.service.scheduler.outbox.add_piece(session.piece(written))
    theirs, primary = deepcopy(session), cell.service.primary
    theirs.tokens.extend(reply[written + 1 : written + 5])
    catch_up = CatchUp(step := (0, primary.epoch, 0), True, pytest.fail)
    primary._streams._take(catch_up, Filled(*step, [theirs.piece(written + 1)]), cell.context.clock.time(), 0.001)
    sim.run_for(0.5)
    assert [lengths_on_disk(machine, 0)[session.id] for machine in sim.members()] == [written + 5] * 3


def test_a_round_does_not_wait_for_ever_on_replies_that_a_full_cache_holds_back():
    """The long replies outgrow the forecast, so only the short one may run ahead. It is in their round."""
    once = {"join_s": 0, "draft_tokens_s": 100, "think_s": 100}
    short = once | {"count": 1, "prompt_bytes": 2400, "reply_tokens": 60, "agreement": 0.01}
    long = once | {"count": 3, "prompt_bytes": 40, "reply_tokens": 200, "agreement": 0.99}
    verifier = VerifierSpec(max_batch=8, fixed_ms=20, prefill_token_ms=0.1, cache_tokens=1100)
    sim = Trial(replace(scenario(short, long), verifier=verifier), ControlSettings(policy="naive"), Hardware(), 1)
    sim.run_until(lambda: sim.primary().node.resources.prefill.budget.may_grow < 200, 10, "the cache to fill")
    assert len(flowing(sim, for_s=3)) == 4


def test_the_watch_allows_acks_to_skip_a_standby_but_never_the_primary():
    sim = running(servers=4, for_s=1)
    sim.faults.inject("slow_disk")
    sim.primary().node.cells[0].context.copy.synced = 2**60
    with pytest.raises(ViolationError, match="has not synced itself"):
        sim.run_for(0.4)


def test_a_cell_is_whole_when_a_second_restore_has_undone_a_stale_swap():
    sim = running(for_s=1)
    store, founded = sim.store, dict(sim.store.values)
    sim.faults.inject("kill")()
    sim.run_for(1)
    sim.settle()
    current = dict(store.values)
    store.restore(founded)
    assert not sim.whole()
    assert store.swap(0, founded[0], founded[0].replace(b'"version":', b'"version":1'))
    store.restore(current)
    assert sim.whole()


@pytest.mark.parametrize("policy", ["naive", "fifo"])
def test_a_baseline_waits_for_no_draft_while_sessions_resume(policy):
    sim = running({"count": 3, "draft_tokens_s": 1}, control=ControlSettings(policy=policy))
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary() is not old, 10, "a handover")
    assert [len(flowing(sim, for_s=1.7)) for _ in range(3)] == [3] * 3


def test_a_primary_outlives_the_removal_of_its_cells_old_home():
    sim = running(servers=5, lend=True, for_s=3)
    sim.faults.inject("kill")
    sim.run_for(2)
    fleet, heir = sim.fleet, sim.primary()
    sim.reload(replace(fleet, servers=fleet.servers[1:], cells=(replace(fleet.cells[0], home=heir.name),)))
    assert len(flowing(sim)) == 6
    sim.conclude()


def test_the_seats_of_riders_who_have_left_do_not_hold_up_a_drain():
    sim = running({"count": 5, "reply_tokens": 3000}, {"cell": 1, "count": 1})
    for phone in range(1, 5):
        sim.move(phone, 1)
    sim.run_for(1)
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary() is not old, 2, "a handover")
    sim.conclude()


def test_the_idle_time_between_rounds_is_no_part_of_a_batch():
    """If it were, a cell would seat too few, and a planned move would look too slow ever to be made."""
    sim = running({"count": 8, "reply_tokens": 3000}, control=ControlSettings(policy="naive"), for_s=15)
    assert sim.primary().node.resources.cost.batch_s() == pytest.approx(0.06, abs=0.012)


def test_tokens_that_are_merged_while_a_session_starts_end_the_time_that_a_fault_gave_it(monkeypatch):
    sim = running(for_s=3)
    old = Probe(sim)
    old.ask(LONG)
    sim.faults.inject("kill")
    sim.run_for(1.5)
    cell, probe = sim.primary().node.cells[0], Probe(sim)
    service, session = cell.service, cell.context.copy.table.get(wire.session_id("probe", LONG))
    monkeypatch.setattr(service.guard, "admit", lambda seat, now: False)
    probe.send(wire.Resume(1, session.id, position := len(session.tokens), waited_ms=1500))
    sim.run_for(0.3)
    session.tokens.append(target(LONG)[position])
    service.primary.adopted(Adopted([session.piece(position)], []))
    monkeypatch.undo()
    service.session_manager.starts.advance(now := cell.context.clock.time())
    seats, (_, _, promised_s) = service.scheduler.deadlines.left_s(now)
    assert promised_s[seats == service.scheduler.seats.by_phone["probe"].number] == pytest.approx([1.3], abs=0.01)
