"""A primary is judged by what its phones get. It hands over when that helps, and only then."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from simulated import by_two_ways, epochs, events, flowing, longest_gap_s, running, scenario, tokens_s, without_relays

from draftcell.cell.cell import Cell
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.lab.scenario.spec import fleet_for
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings


def without_shaper(*groups):
    """The phones still go through a radio, but no server talks to it. So no checker can judge the shares."""
    plan = scenario(*groups, max_batch=64, fixed_ms=30)
    fleet = fleet_for(plan, ControlSettings())
    fleet = replace(fleet, cells=tuple(replace(cell, shaper=None) for cell in fleet.cells))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1, fleet=fleet)
    sim.run_for(6)
    return sim


@pytest.fixture(params=["that ask for relays", "that do not"])
def any_phones(request, monkeypatch):
    if request.param == "that do not":
        without_relays(monkeypatch)


@pytest.mark.parametrize("phones", [1, 100])
def test_a_primary_that_phones_cannot_reach_hands_over_and_stays_out_until_they_can(phones, any_phones):
    sim = without_shaper({"count": phones, "reply_tokens": 3000})
    home, since_s = sim.primary(), sim.now_s
    repair = sim.faults.cut_from_phones(home)
    sim.run_for(5)
    record = sim.record(0)
    assert record.primary.name != home.name
    sim.run_for(25)
    assert sim.record(0).epoch == record.epoch
    assert len(flowing(sim)) == phones
    assert longest_gap_s(sim, since_s) < 5
    since_s = sim.now_s
    repair()
    sim.settle()
    sim.run_for(3)
    assert longest_gap_s(sim, since_s) < 2


def test_so_does_one_that_only_a_few_phones_reach(monkeypatch):
    without_relays(monkeypatch)
    by_two_ways(monkeypatch, lambda phone: phone % 5 == 0)
    sim = without_shaper({"count": 100, "reply_tokens": 3000})
    since_s = sim.now_s
    sim.faults.cut_from_phones(sim.primary())
    sim.run_for(1)
    assert len(flowing(sim, 1)) == 20
    sim.run_for(8)
    assert len(flowing(sim)) == 100
    assert longest_gap_s(sim, since_s) < 5


def test_so_does_one_whose_shaper_still_answers(any_phones):
    sim = running(20)
    repair = sim.faults.inject("cut_from_phones")
    sim.run_for(8)
    repair()
    sim.settle()
    sim.conclude()


def test_the_first_phone_of_the_day_is_served_although_it_cannot_reach_the_primary(any_phones):
    sim = without_shaper({"count": 1, "join_s": 8})
    sim.faults.cut_from_phones(sim.primary())
    sim.run_until(lambda: events(sim, "ack"), 12, "a token")


def test_a_phone_that_was_idle_when_the_primary_went_out_of_reach_is_served(any_phones):
    sim = without_shaper({"count": 1, "reply_tokens": 250, "draft_tokens_s": 5, "think_s": 15})
    sim.run_until(lambda: sim.riders[0].phone.session is None, 10, "the reply to end")
    sim.run_for(1)
    since_s = sim.now_s
    sim.faults.cut_from_phones(sim.primary())
    sim.run_until(lambda: events(sim, "ack", since_s), 15, "the next reply")


@pytest.mark.parametrize("phones", [10, 700])
def test_a_primary_that_runs_in_short_bursts_hands_over(phones):
    sim = running({"count": phones, "join_s": [0, 2]}, max_batch=64, fixed_ms=30, for_s=8)
    slow = sim.primary()
    repair = sim.faults.inject("stutter", slow)
    sim.run_until(lambda: sim.primary() is not slow, 4, "a handover")
    epoch = sim.record(0).epoch
    sim.run_for(8)
    assert sim.record(0).epoch == epoch
    repair()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("servers", [3, 5])
def test_a_standby_that_runs_in_short_bursts_stays_unlisted_until_it_is_well(servers):
    sim = running({"count": 100, "reply_tokens": 3000}, max_batch=64, fixed_ms=30, servers=servers)
    phones, slow = flowing(sim), sim.members()[2]
    usual = tokens_s(sim, phones)
    repair = sim.faults.stutter(slow)
    sim.run_for(5)
    assert tokens_s(sim, phones, 10) > 0.95 * usual
    assert slow.name not in sim.record(0).names
    repair()
    sim.run_until(lambda: slow.name in sim.record(0).names, 8, "it to be listed again")
    sim.conclude()


def wary(sim, monkeypatch):
    """The standbys put up with the longest silence, so that it is for the primary to hand over."""
    monkeypatch.setattr("draftcell.replication.silence.LEAST_S", 1.5)
    return sim


def test_stalls_are_not_mistaken_for_a_stalled_disk(monkeypatch):
    sim = wary(running(30, hardware=Hardware(sync_s=0.06)), monkeypatch)
    slow = sim.primary()
    sim.faults.stutter(slow)
    sim.run_until(lambda: sim.primary() is not slow, 1.7, "a handover at the second stall")
    assert sim.primary().node.cells[0].service.primary.request.reason == "its process keeps stalling"


def test_no_handover_is_made_when_every_server_is_as_slow():
    sim = running(30)
    for machine in sim.members()[1:]:
        sim.faults.stutter(machine)
    sim.run_for(3.5)
    sim.faults.stutter(sim.primary())
    sim.run_for(15)
    assert epochs(sim) == 1


@pytest.mark.parametrize("for_s", [0.3, 0.7])
def test_one_short_pause_is_not_slowness(for_s, monkeypatch):
    sim = running(100) if for_s < 0.4 else wary(running(100), monkeypatch)
    sim.world.after(for_s, sim.faults.pause(sim.primary()))
    sim.run_for(6)
    assert epochs(sim) == 1


@pytest.mark.parametrize("for_s", [3, 21])
def test_a_frozen_shaper_starts_no_handover(for_s, any_phones):
    sim = running(30)
    repair = sim.faults.inject("pause_shaper")
    sim.run_for(for_s)
    repair()
    sim.run_for(8)
    assert epochs(sim) == 1
    assert len(flowing(sim)) == 30


def test_phones_that_all_vanish_start_no_handover(any_phones):
    sim = running(30)
    sim.faults.cut([("phones0", name) for name in sim.machines])
    sim.run_for(20)
    assert epochs(sim) == 1


def test_a_planned_handover_waits_until_its_successor_is_ready(monkeypatch):
    sim = running()
    old, lacking, asked = sim.primary(), ["its cache is cold"], []

    def get_ready(cell):
        asked.append(cell.context.me.name)
        return lacking[0]

    monkeypatch.setattr(Cell, "_lacking", get_ready)
    old.node.drain()
    sim.run_for(5)
    assert sim.primary() is old
    assert "its cache is cold" in old.node.cells[0].service.handover.held
    lacking[0] = ""
    sim.run_until(lambda: sim.primary() is not old, 1, "a handover")
    assert sim.primary().name == asked[-1]
    sim.conclude()


def test_a_primary_whose_verifier_becomes_slow_hands_over_and_takes_no_cell_until_it_is_quick():
    sim = running({"count": 80, "reply_tokens": 3000})
    slow, usual = sim.primary(), sim.primary().verifier._settings
    slow.verifier._settings = replace(usual, fixed_ms=400)
    sim.run_until(lambda: sim.primary() is not slow, 3, "a handover")
    sim.run_for(40)
    assert epochs(sim) == 2
    assert "s0 is not ready: its verifier is slow" in sim.primary().node.cells[0].service.handover.held
    slow.verifier._settings = usual
    since_s = sim.now_s
    sim.settle()
    sim.conclude(waits_from_s=since_s)


def test_a_cell_goes_home_after_a_cut_from_phones_that_their_links_outlast(monkeypatch):
    without_relays(monkeypatch)
    monkeypatch.setattr("draftcell.client.links.SILENCE_S", 60)  # so that the cut need not be timed exactly
    sim = running({"count": 6, "reply_tokens": 3000})
    home = sim.primary()
    before = [link for each in home.node.cells[0].connections.values() for link in each]
    repair = sim.faults.inject("cut_from_phones")
    sim.run_until(lambda: sim.primary() is not home, 4, "a handover")
    repair()
    sim.settle()
    assert before == [link for each in home.node.cells[0].connections.values() for link in each]
    sim.conclude()


def test_a_cell_goes_home_after_its_server_has_twice_been_stalling(monkeypatch):
    sim = wary(running(30), monkeypatch)
    for _ in range(2):
        repair = sim.faults.inject("stutter")
        sim.run_for(2.3)  # one handover in ten comes only after the third stall
        repair()
        assert 4 < sim.settle() < 12
        sim.run_for(1)
    sim.conclude()


@pytest.mark.parametrize("policy", ["flow", "cohorts", "lockstep", "loose"])
def test_a_planned_handover_among_slow_drafters_keeps_the_usual_wait(policy):
    riders = {"count": 200, "draft_tokens_s": [3, 8], "agreement": [0.8, 0.9], "reply_tokens": 3000}
    sim = running(riders, max_batch=64, control=ControlSettings(policy=policy))
    old = sim.primary()
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 10, "a handover")
    since_s = sim.now_s - 0.4
    sim.run_for(0.1)  # for acks that are on their way
    assert len({row["phone"] for row in events(sim, "ack", since_s) if row["epoch"] == 1}) == 200
    sim.conclude()


def test_a_successor_first_serves_the_phones_that_had_tokens_between_two_stalls():
    riders = {"count": 200, "reply_tokens": 3000}
    sim = running(riders, max_batch=16, fixed_ms=90, hardware=Hardware(record_s=0.1))
    repair = sim.faults.inject("stutter")
    sim.run_for(4)
    repair()
    sim.conclude()


@pytest.mark.parametrize("record_s", [0.003, 0.1])  # so that it is called before or after it has stalled again
@pytest.mark.parametrize("servers", [3, 4])
def test_a_successor_does_not_wait_for_the_stalling_primary_that_it_replaces(servers, record_s):
    sim = running(30, servers=servers, max_batch=64, hardware=Hardware(record_s=record_s))
    slow = sim.primary()
    sim.faults.stutter(slow)
    sim.run_until(lambda: sim.primary() is not slow, 4, "a handover")
    since_s = sim.now_s
    sim.run_for(1)
    acks = [row for row in events(sim, "ack", since_s) if row["epoch"] > 1]  # the old one may send some as it wakes
    times = [*(row["t"] for row in acks), sim.start_s + sim.now_s]
    assert max(later - earlier for earlier, later in pairwise(times)) < 0.25
    due_at = sim.start_s + since_s + 0.2 + 2 * record_s  # it hears of its claim, and a standby reads it
    assert len({row["phone"] for row in acks if row["tokens"] and row["t"] < due_at}) == 30
    assert longest_gap_s(sim, since_s) < 0.4


@pytest.mark.parametrize("after_s", [0.0, 0.02, 0.04, 0.06, 0.08])
def test_a_jump_of_the_clock_is_not_a_hung_verifier_or_a_stalled_disk(after_s):
    sim = running(20, fixed_ms=150, hardware=Hardware(sync_s=0.12))
    sim.run_for(after_s)
    sim.faults.inject("clock_jump")
    sim.run_for(3)
    assert epochs(sim) == 1


def test_a_successor_serves_every_session_before_it_waits_for_a_round_of_drafts():
    riders = {"count": 20, "draft_tokens_s": [1, 2], "reply_tokens": 3000}
    sim = running(riders, max_batch=64, control=ControlSettings(policy="naive"), for_s=15)
    old = sim.primary()
    sim.faults.inject("kill")
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 2, "a takeover")
    sim.run_for(0.5)
    assert len({row["phone"] for row in events(sim, "ack", sim.now_s - 0.5) if row["tokens"]}) == 20


def test_a_full_cell_with_slow_saves_is_thinned_before_a_planned_handover():
    riders = {"count": 700, "join_s": [0, 3], "round_trip_ms": [10, 100], "reply_tokens": [10, 150]}
    hardware = Hardware(jitter_s=0.08, sync_s=0.05, record_s=0.1)
    sim = running(riders, max_batch=64, fixed_ms=120, station_round_trip_ms=60, hardware=hardware)
    old = sim.primary()
    old.node.drain()
    service = old.node.cells[0].service
    sim.run_until(lambda: service.handover.unsafe, 1, "the move to be found too long")
    since_s, seated = sim.now_s, len(service.scheduler.seats)
    took_s = sim.run_until(lambda: sim.primary() is not old, 26, "replies to end, and then a handover")
    # The time follows noisy estimates of the move, and is 17 to 22 s in six seeds. Its two factors are steadier.
    left = len(service.scheduler.seats)
    assert (seated - left) / took_s > 10.5 and left > seated / 2
    assert not events(sim, "admit", since_s + 1)
    assert sim.conclude().waits.longest_without_fault_s < 1.5


def test_after_a_jump_of_the_clock_the_longest_waits_go_first():
    """Every phone resumes, and those on slow links do so last."""
    riders = {"count": 600, "join_s": [0, 3], "channel": [0.1, 1], "draft_tokens_s": [3, 20], "reply_tokens": 3000}
    uplink = {"capacity_mbit_s": 40, "bytes_per_draft_token": 500}
    fleet = {"servers": 6, "lend": True, "uplink": uplink, "hardware": Hardware(jitter_s=0.03)}
    sim = running(riders, max_batch=64, fixed_ms=120, for_s=9, **fleet)
    sim.faults.inject("clock_jump")
    sim.conclude()


def test_a_session_that_is_shown_saved_tokens_as_it_resumes_goes_behind_those_that_are_not():
    sim = running({"count": 70, "reply_tokens": 3000}, max_batch=8, fixed_ms=100)
    for machine in sim.members()[1:]:
        sim.faults.cut([(machine.name, sim.primary().name)])  # so the last batches are saved, and never shown
    sim.run_for(0.3)
    sim.faults.inject("kill")
    since_s = sim.now_s
    sim.run_until(lambda: len({row["phone"] for row in events(sim, "ack", since_s) if row["tokens"]}) == 70, 3, "all")
    shown = [row["phone"] for row in events(sim, "ack", since_s) if row["tokens"]]
    assert len(shown) < 70 + 12


CROWD = {"join_s": [0, 3], "draft_tokens_s": [3, 20], "reply_tokens": 3000}


def test_a_stalling_primary_of_a_full_cell_starts_no_wait_that_its_successor_cannot_end():
    fleet = {"servers": 5, "lend": True, "hardware": Hardware(jitter_s=0.03, sync_s=0.05, record_s=0.003)}
    sim = running(CROWD | {"count": 700, "round_trip_ms": [10, 100]}, max_batch=64, fixed_ms=100, for_s=4.5, **fleet)
    sim.faults.inject("stutter")
    assert sim.conclude().waits.longest_without_fault_s < 1.6


def test_cohorts_serve_overdue_phones_first_after_a_standby_has_held_up_a_save():
    riders = CROWD | {"count": 400, "channel": [0.1, 1]}
    sim = running(riders, max_batch=64, fixed_ms=120, for_s=5, control=ControlSettings(policy="cohorts"))
    sim.faults.inject("pause", sim.members()[1])
    sim.conclude()


def test_a_stalling_primary_hands_over_to_a_standby_with_a_little_less_room():
    sim = running({"count": 100, "reply_tokens": 3000}, fixed_ms=90)
    slow = sim.primary()
    for standby in sim.members()[1:]:
        standby.node.resources.cost.seats = lambda round_s=None: 120 if round_s else 96
    sim.faults.stutter(slow)
    sim.run_until(lambda: sim.primary() is not slow, 2, "a handover")


def test_a_verifier_that_falls_behind_in_the_last_round_puts_off_a_planned_handover():
    sim = running({"count": 80, "reply_tokens": 3000}, max_batch=8, fixed_ms=60)
    old = sim.primary()
    handover = old.node.cells[0].service.handover
    old.node.drain()
    sim.run_until(lambda: handover.leaving, 5, "the last round", step_s=0.002)
    repair = sim.faults.inject("hang_verifier", old)
    sim.run_for(0.5)
    repair()
    sim.run_until(lambda: sim.primary() not in (old, None), 4, "a handover", step_s=0.002)
    moved_at = sim.start_s + sim.now_s
    sim.run_for(0.03)  # for the acks that are in the air
    last_acks = {row["phone"]: row["t"] for row in events(sim, "ack") if row["tokens"] and row["epoch"] == 1}
    assert moved_at - min(last_acks.values()) < 0.6  # a round
    sim.conclude()


def test_a_cell_goes_home_although_hellos_are_timed_from_before_their_links_were_taken_up(monkeypatch):
    """A real server's front times each message, and its main process hears of both the link and the hello later."""
    received = PhoneConnection.received

    def early(link, data):
        received(link, data, None if link.phone else link.heard_at - 0.001)

    monkeypatch.setattr(PhoneConnection, "received", early)
    sim = running(1)
    home = sim.primary()
    repair = sim.faults.inject("kill")
    sim.run_for(2)
    repair()
    sim.run_until(lambda: sim.primary() is home, 10, "the return home")
    sim.conclude()
