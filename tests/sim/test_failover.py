"""Servers fail in set ways. `conclude` raises unless every promise was kept, waits included."""

from itertools import pairwise

import pytest
from simulated import LONG, Probe, acks_sent, doubts, events, flowing, read_at_once, running, stored, target, waits_for
from warm import shared

from draftcell.lab.sim.machine import Hardware
from draftcell.protocol import phone as wire
from draftcell.replication import catch_up

EVERYONE = set(range(6))


@pytest.mark.parametrize(
    "kind", ["kill", "power_loss", "pause", "partition", "mute", "deafen", "wipe", "rollback", "full_disk", "slow_disk"]
)
@pytest.mark.parametrize("role", ["primary", "standby"])
def test_one_fault_of_one_server(kind, role):
    sim = shared(running)
    primary, standby, _ = sim.members()
    repair = sim.faults.inject(kind, primary if role == "primary" else standby)
    sim.run_for(3)
    assert flowing(sim) == EVERYONE
    if role == "standby":
        assert (sim.primary(), sim.record(0).epoch) == (primary, 1)
    elif kind != "slow_disk":
        assert sim.primary() is not primary
    repair()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize(("source", "sink"), [(0, 1), (1, 0), (1, 2)])
def test_a_cut_in_one_direction_between_two_servers_starts_no_duel(source, sink):
    sim = shared(running)
    heal = sim.faults.cut([(f"s{source}", f"s{sink}")])
    sim.run_for(10)
    assert sim.record(0).epoch == 1
    heal()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("kind", ["power_cut", "blackout"])
def test_every_server_dies_at_once(kind):
    sim = shared(running, hardware=Hardware(sync_s=0.05))
    repair = sim.faults.inject(kind)
    sim.run_for(2)
    repair()
    sim.settle()
    assert sim.record(0).epoch > 1
    sim.conclude()


@pytest.mark.parametrize("bad", ["s0", "s1", "s2"])
@pytest.mark.parametrize("kind", ["wipe", "rollback"])
def test_a_power_cut_with_one_bad_disk(kind, bad):
    sim = shared(running)
    repair = sim.faults.inject("power_cut")
    getattr(sim.faults, kind)(sim.machines[bad])
    sim.run_for(1)
    repair()
    sim.settle()
    sim.conclude()


def test_a_lone_disk_after_a_power_cut_waits_and_says_why():
    sim = shared(running)
    repairs = [sim.faults.kill(machine) for machine in sim.members()]
    repairs[0]()
    sim.run_for(5)
    waits_for(sim, "s1", "s2")
    repairs[2]()
    sim.run_for(1)
    doubts(sim, "s1")
    repairs[1]()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_the_primary_and_a_standby_are_lost_together_and_a_spare_steps_in():
    sim = shared(running, servers=5)
    primary, standby, survivor = sim.members()
    sim.faults.inject("kill", primary)
    sim.faults.inject("kill", standby)
    sim.run_until(sim.whole, 5, "two new standbys")
    assert sim.record(0).names == [survivor.name, "s3", "s4"]
    sim.conclude()


def test_a_server_left_alone_shows_nothing_until_the_others_return():
    sim = shared(running)
    primary, standby, _ = sim.members()
    repair = sim.faults.inject("wipe", primary)
    restart = sim.faults.inject("kill", standby)
    assert not flowing(sim, 4)
    repair()
    doubts(sim, standby.name)
    restart()
    sim.conclude(waits_from_s=sim.now_s + 3)


@pytest.mark.parametrize("second", ["primary", "standby", "newcomer"])
def test_a_second_failure_during_a_catch_up(second):
    sim = shared(running, hardware=Hardware(sync_s=0.03), station_round_trip_ms=30)
    primary, standby, newcomer = sim.members()
    sim.faults.inject("wipe", newcomer)()
    sim.run_until(lambda: (row := newcomer.status(0)) and row.role == "catching up", 3, "a catch-up", step_s=0.002)
    sim.run_for(0.08)
    assert newcomer.member not in sim.record(0).members
    repair = sim.faults.inject("kill", {"primary": primary, "standby": standby, "newcomer": newcomer}[second])
    sim.run_for(2)
    assert flowing(sim) == EVERYONE
    repair()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize(("has_text", "most_s"), [(False, 0.2), (True, 0.25)])
def test_a_long_catch_up_holds_no_ack(has_text, most_s, monkeypatch):
    if not has_text:
        read_at_once(monkeypatch)
    monkeypatch.setattr(catch_up, "CHUNK_SESSIONS", 2)
    riders = {"count": 1, "reply_tokens": 3000}, {"count": 7, "reply_tokens": 2}
    sim = running(*riders, station_round_trip_ms=30)
    newcomer = sim.members()[2]
    sim.faults.inject("wipe", newcomer)()
    sim.run_until(lambda: newcomer.process.alive, 1, "a restart")
    since_s = sim.now_s
    assert sim.run_until(sim.whole, 10, "the catch-up") > 1
    sim.run_for(0.5)
    times = [row["t"] for row in events(sim, "ack", since_s) if row["phone"] == 0]
    assert max(later - earlier for earlier, later in pairwise(times)) < most_s  # a batch takes 0.06 s
    sim.conclude()


@pytest.mark.parametrize("kind", ["kill", "power_loss", "pause", "partition"])
def test_a_lost_standby_is_replaced_by_the_next_server(kind):
    sim = shared(running, servers=5)
    sim.faults.inject(kind, sim.machines["s1"])
    sim.run_until(lambda: sim.record(0).names == ["s0", "s2", "s3"], 4, "a replacement")
    sim.conclude()


@pytest.mark.parametrize("kind", ["kill", "power_loss", "pause", "partition"])
def test_both_standbys_are_lost_at_once_and_the_reserve_steps_in(kind):
    sim = shared(running, servers=5)
    for standby in sim.members()[1:]:
        sim.faults.inject(kind, standby)
    assert sim.conclude().waits.longest_s[0] < 1.5
    assert (sim.record(0).epoch, sim.record(0).names) == (1, ["s0", "s3", "s4"])


def test_a_primary_that_wakes_after_its_successor_has_paused_acks_nothing():
    sim = shared(running)
    first = sim.primary()
    wake_first = sim.faults.inject("pause", first)
    sim.run_until(lambda: sim.primary() is not first and sim.serving(), 3, "a takeover")
    second = sim.primary()
    assert flowing(sim, 1)
    epoch, acks = sim.record(0).epoch, acks_sent(sim, first)
    wake_second = sim.faults.inject("pause", second)
    wake_first()
    sim.run_until(lambda: sim.record(0).epoch > epoch, 5, "a later epoch", step_s=0.001)
    assert acks == []
    sim.run_for(3)
    wake_second()
    sim.settle()
    sim.conclude()


def test_a_hung_verifier_fails_health_and_a_standby_takes_over():
    sim = shared(running)
    hung = sim.primary()
    repair = sim.faults.inject("hang_verifier", hung)
    sim.run_until(lambda: sim.primary() is not hung, 3, "a takeover")
    assert flowing(sim) == EVERYONE
    assert "verifier" in hung.node.status().problem
    sim.run_for(10)
    assert sim.primary() is not hung
    repair()
    sim.settle()
    assert hung.node.status().problem == ""
    sim.conclude()


def test_while_saving_is_stuck_no_reply_shows_an_unsaved_token():
    sim = shared(running)
    primary, *standbys = sim.members()
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    repairs = [sim.faults.full_disk(standby) for standby in standbys]
    sim.run_for(0.2)
    shown, acks = len(probe.tokens()), acks_sent(sim, primary)
    again = Probe(sim, primary)
    again.resume(LONG, 0)
    again.draft(shown, target(LONG)[shown : shown + 8])
    sim.run_for(1)
    assert (acks, again.all(wire.Admit)) == ([], [])
    for repair in repairs:
        repair()
    sim.run_for(1)
    assert len(again.tokens()) > shown
    assert again.tokens() == target(LONG)[: len(again.tokens())]


@pytest.mark.parametrize("name", ["s0", "s1"])
def test_a_clock_jump_expires_nothing_and_stops_nobody(name):
    sim = shared(running)
    sim.faults.inject("clock_jump", sim.machines[name])
    sim.run_for(2)
    assert sim.primary().status(0).phones == len(EVERYONE)
    sim.conclude()


def test_a_restarted_shaper_is_sent_a_whole_table():
    sim = shared(running)
    repair = sim.faults.inject("restart_shaper")
    sim.run_for(1)
    repair()
    sim.run_for(4)
    assert set(sim.stations[0].table.shares) == {str(phone) for phone in EVERYONE}
    assert sim.record(0).epoch == 1
    sim.conclude()


def test_a_healthy_cell_runs_on_while_the_records_are_down():
    sim = shared(running)
    sim.faults.inject("etcd_down")
    sim.run_for(20)
    assert flowing(sim) == EVERYONE
    sim.conclude()


def test_a_second_fault_while_the_records_are_down_stalls_the_cell_and_loses_nothing():
    sim = shared(running)
    repair = sim.faults.inject("etcd_down")
    restart = sim.faults.inject("kill")
    assert not flowing(sim, 5)
    assert "record store" in sim.machines["s1"].status(0).waiting_for
    repair()
    doubts(sim, "s0")
    restart()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_the_record_stores_leader_is_lost_with_the_primary():
    sim = shared(running)
    sim.faults.inject("etcd_leader")
    sim.conclude()
    assert sim.primary().name != "s0"


def test_a_swap_that_timed_out_lands_later():
    sim = shared(running)
    store, standby = sim.store, sim.members()[1]
    before, swaps = store.values[0], []
    store.swap_late = lambda *swap: swaps.append(swap)
    records = sim.primary().node.cells[0].context.records
    swap = records.swap

    def time_out(cell, old, new, done, failed):
        store.vagueness = 1.0
        swaps.append((cell, old, new))
        swap(cell, old, new, done, failed)

    records.swap = time_out
    wake = sim.faults.pause(standby)
    sim.run_until(lambda: swaps, 20, "a swap to time out", step_s=0.002)
    wake()
    sim.run_for(1)
    assert store.values[0] == before
    assert store.swap(*swaps[0])
    store.vagueness = 0.0
    sim.faults.inject("kill")
    sim.conclude(waits_from_s=sim.now_s + 3)


@pytest.mark.parametrize("kind", ["lose_record", "rollback_record"])
def test_a_running_primary_writes_a_damaged_record_again(kind):
    sim = shared(running)
    sim.faults.inject("kill")()
    sim.run_for(2)
    sim.settle()
    getattr(sim.faults, kind)(0)
    assert not sim.whole()
    sim.settle()
    sim.conclude()


def test_a_record_lost_with_the_primary_stops_the_cell_until_an_operator_recovers_it():
    sim = shared(running)
    recover = sim.faults.lose_record(0)
    sim.faults.inject("kill")()
    assert not flowing(sim, 8)
    assert "draftcell recover" in sim.machines["s1"].status(0).waiting_for
    recover()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_a_rolled_back_record_gives_no_epoch_twice_and_no_stale_primary():
    sim = shared(running)
    old, stale = sim.store.values[0], sim.members()[1]
    wake, dated = sim.faults.inject("pause", stale), sim.record(0).dated
    sim.run_for(2)
    sim.store.values[0], sim.store.tampered = old, True
    repair = sim.faults.inject("kill")
    wake()
    doubts(sim, "s0", for_s=4)
    assert sim.record(0).dated > dated  # by a recovery, and no takeover
    repair()
    back_s = sim.now_s
    sim.settle()
    sim.conclude(waits_from_s=back_s + 3)


def test_memory_and_disk_level_off_once_sessions_expire():
    sim = running({"count": 8, "reply_tokens": [5, 30]}, retention_s=15, for_s=0)
    sessions, disk_bytes = [], []
    for _ in range(150):
        sim.run_for(1)
        sessions.append(max(machine.status(0).sessions for machine in sim.members()))
        disk_bytes.append(max(machine.folder.size_bytes for machine in sim.members()))
    assert len(events(sim, "ask")) > 5 * max(sessions)
    assert max(sessions[100:]) < 1.2 * max(sessions[:60])
    assert max(disk_bytes[100:]) < 1.2 * max(disk_bytes[:60])
    sim.conclude()


@pytest.mark.parametrize("stale", ["s0", "s1"])
def test_a_stale_disk_cannot_bring_an_expired_session_back(stale):
    sim = shared(running, retention_s=15)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    backup = sim.machines[stale].folder.copy()
    sim.run_for(1)
    probe.link.close()
    sim.run_until(lambda: stored(sim, LONG) is None, 40, "the session to expire", step_s=1)
    repair = sim.faults.inject("power_cut")
    sim.machines[stale].folder.contents = backup
    repair()
    sim.run_for(1)
    sim.settle()
    late = Probe(sim)
    late.resume(LONG, 0)
    assert late.wait_for(wire.Error).code == "unknown_session"
    assert stored(sim, LONG) is None
    sim.conclude()
