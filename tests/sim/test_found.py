"""The bugs that the simulator found, each as a script. A seed's run shifts with every change to the code."""

import msgspec
import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, doubts, events, flowing, running, scenario, stored, target
from warm import shared

from draftcell.cell.peers import Peers
from draftcell.lab.scenario.spec import fleet_for
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.watch import lengths_on_disk
from draftcell.protocol import peer
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings


def test_a_recovery_on_an_empty_disk_expires_nothing():
    sim = running(servers=2, standbys=1, for_s=2)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    repair = sim.faults.inject("power_cut")
    sim.machines["s0"].folder.contents = {}
    sim.faults.cut_from_records(sim.machines["s1"])
    repair()
    sim.run_until(lambda: sim.machines["s0"].process.alive, 1, "a restart", step_s=0.001)
    sim.faults.clock_jump(sim.machines["s0"])  # as if its machine had been up an hour longer
    sim.run_until(sim.serving, 4, "a recovery")
    sim.run_for(3)
    assert sim.primary().name == "s0"
    assert stored(sim, LONG)[: len(probe.tokens())] == probe.tokens()


def test_a_recovery_lists_nobody_until_its_own_disk_has_the_merge():
    sim = shared(running)
    repair = sim.faults.inject("power_cut")
    sim.machines["s0"].folder.contents = {}
    for name in ("s1", "s2"):
        sim.faults.cut_from_records(sim.machines[name])
    unstick = sim.faults.full_disk(sim.machines["s0"])
    repair()
    sim.run_for(4)
    assert (sim.primary().name, sim.record(0).quorum) == ("s0", 3)
    unstick()
    sim.run_until(sim.serving, 1, "the cell to be served")


@pytest.mark.parametrize("lost", [peer.Compare, peer.Holdings, peer.Fill, peer.Filled])
def test_a_catch_up_starts_again_when_one_of_its_messages_is_lost(lost, monkeypatch):
    sim = running()
    send, dropped = Peers.send, []

    def drop_one(peers, name, message):
        if isinstance(message, lost) and not dropped:
            dropped.append(message)
        else:
            send(peers, name, message)

    monkeypatch.setattr(Peers, "send", drop_one)
    sim.faults.inject("wipe", sim.members()[1])()
    sim.run_for(0.1)
    sim.run_until(sim.whole, 2, "the standby to be listed again")
    assert dropped


def test_a_cell_whose_servers_are_all_draining_is_served():
    sim = running(servers=2, standbys=1)
    standby = sim.members()[1]
    sim.faults.inject("kill", standby)()
    sim.run_until(lambda: standby.process.alive, 1, "a restart", step_s=0.0001)
    for machine in sim.machines.values():
        machine.node.drain()
    assert len(flowing(sim)) == 6
    assert sim.whole()


def test_nobody_takes_a_new_cell_from_its_founder():
    sim = running(1, 1, 1, station_round_trip_ms=200, for_s=1)
    assert [sim.record(cell).epoch for cell in range(3)] == [1, 1, 1]


@pytest.mark.parametrize("damage", ["lose", "roll back"])
def test_a_deposed_primary_cannot_write_a_damaged_record_again(damage):
    sim = shared(running, servers=6)  # so that one is not even the successor's reserve, and never hears of it
    old, first = sim.primary(), sim.store.values[0]
    sim.faults.inject("kill", sim.members()[1])()
    sim.run_for(0.1)
    sim.run_until(lambda: sim.whole() and set(sim.record(0).names) == {"s0", "s1", "s2"}, 5, "s1 to be back")
    sim.faults.cut([path for name in ("s1", "s2", "s3", "s4") for path in (("s0", name), (name, "s0"))])
    reconnect = sim.faults.cut_from_records(old)
    reach_s5 = sim.faults.cut([("s0", "s5"), ("s5", "s0")])  # or its swap that lists s5 could land before the takeover
    sim.run_for(1.5)
    reach_s5()
    sim.run_for(4.5)
    assert set(sim.record(0).names) == {"s1", "s2", "s3"}
    assert old.node.cells[0].service.primary.in_sync.followers["s5"].confirming
    assert old.status(0).role == "primary"
    epoch = sim.record(0).epoch
    sim.faults.cut_from_records(sim.primary())
    sim.faults.lose_record(0)
    if damage == "roll back":
        sim.store.values[0] = first
    reconnect()
    sim.run_for(4)
    assert not old.status(0).serving
    assert sim.record(0).epoch == epoch


def test_a_deposed_primary_saves_what_it_had_yet_to_write():
    sim = shared(running)
    old, probe = sim.primary(), Probe(sim)
    probe.send(wire.Ask(1, LONG))
    table, session = old.node.cells[0].context.copy.table, wire.session_id("probe", LONG)
    sim.run_until(lambda: session in table.sessions, 1, "the ask", step_s=0.0001)
    old.node.cells[0].replica.deposed("the script says so")
    sim.run_until(lambda: sim.record(0).epoch > 1 and sim.whole(), 5, "a new epoch")
    assert stored(sim, LONG) == []
    assert [session in lengths_on_disk(machine, 0) for machine in sim.members()] == [True] * 3


def test_standbys_that_gave_way_do_not_take_over_when_the_record_is_rolled_back():
    sim = running(servers=5)
    first, servers = sim.store.values[0], sim.fleet.servers
    sim.reload(replace(sim.fleet, servers=(servers[0], *reversed(servers[1:]))))
    sim.run_until(lambda: set(sim.record(0).names) == {"s0", "s3", "s4"}, 2, "new standbys")
    sim.run_for(0.05)
    sim.faults.cut([("s0", "s1"), ("s0", "s2"), ("s3", "s1"), ("s3", "s2"), ("s4", "s1"), ("s4", "s2")])
    sim.store.values[0], sim.store.tampered = first, True
    sim.conclude()
    assert sim.record(0).epoch == 1


@pytest.mark.parametrize("dark_s", [0.2, 0.9, 2.0, 3.5])
def test_phones_resume_in_time_after_a_power_cut_that_closes_no_link(dark_s):
    sim = shared(running, 14, servers=6)
    repair = sim.faults.inject("blackout")
    sim.run_for(dark_s)
    repair()
    sim.conclude()


def test_a_phone_that_missed_its_last_ack_keeps_its_share_through_two_epochs():
    sim = shared(running, servers=4)
    probe = Probe(sim)
    probe.ask(replace(LONG, max_tokens=3))
    probe.finish()  # and never says so, as if the ack were lost
    for for_s in (4, 1):
        sim.faults.inject("kill")
        sim.run_for(for_s)
    assert len({msgspec.json.decode(value)["epoch"] for value in sim.store.versions[0]}) == 3
    assert "probe" in sim.stations[0].table.shares


def test_a_swap_that_only_the_primary_knows_of_is_rolled_back():
    """Seed 25110. The late standby's confirmations let acks out just as the swap is answered."""
    sim = shared(running, servers=4)
    first, primary, late = sim.store.values[0], sim.primary(), sim.machines["s2"]
    wake = sim.faults.pause(late)
    sim.run_until(lambda: "s2" not in sim.record(0).names, 1, "the swap to land", step_s=0.0001)
    unmute = sim.faults.mute(primary)
    sim.run_for(0.1)
    restart = sim.faults.kill(primary)
    sim.store.values[0], sim.store.tampered = first, True
    heal = sim.faults.cut([("s0", "s2")])
    for end in list(late.host.ends):
        end.broken()
        end.far.broken()
    sim.faults.full_disk(late)
    wake()
    doubts(sim, "s0")
    assert "s2" not in sim.record(0).names
    for repair in (heal, unmute, restart):
        repair()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_many_jumps_of_the_clock_expire_nothing_early():
    """Seed 20700."""
    sim = running(1, retention_s=15)
    probe = Probe(sim)
    probe.ask(replace(LONG, max_tokens=3))
    probe.finish()
    probe.send(wire.Leave())
    for _ in range(28):
        sim.faults.inject("clock_jump")
        sim.run_for(0.5)
    assert stored(sim, replace(LONG, max_tokens=3)) == probe.tokens()


def test_a_drain_that_was_given_up_kills_nobody_later():
    """Seed 20358: the first of two drains of one server gave up, and the second went on to kill it."""
    sim = running(servers=2, standbys=1)
    primary = sim.primary()
    sim.faults.drain(primary)()
    sim.run_for(3)
    sim.faults.drain(primary)()
    process = primary.process
    sim.run_for(30)
    assert process.alive
    assert not primary.node.resources.draining


def test_when_every_server_drains_every_drain_is_given_up():
    """The last was killed as the primary, since the others had stopped draining a moment before."""
    sim = running(3, 3, 3)
    processes = [machine.process for machine in sim.machines.values()]
    for machine in sim.machines.values():
        sim.faults.drain(machine)()
        sim.run_for(0.01)
    sim.run_for(30)
    assert all(process.alive for process in processes)
    sim.conclude()


def test_a_shaper_that_is_killed_while_it_starts_stays_down_until_that_repair():
    sim = running({"count": 6, "reply_tokens": 3000})
    sim.faults.inject("restart_shaper")()
    sim.run_for(sim.hardware.launch_s / 2)
    since_s, repair = sim.now_s, sim.faults.inject("restart_shaper")
    sim.run_for(2)
    assert not events(sim, "shares", since_s)
    repair()
    sim.run_for(5)
    assert events(sim, "shares", since_s)[0]["whole"]
    sim.conclude()


def test_a_cell_that_has_used_spare_slots_does_not_pay_for_them_when_its_neighbour_fills_up():
    slow = {"cell": 0, "count": 40, "draft_tokens_s": 3, "agreement": 0.9, "reply_tokens": 3000}
    crowd = {"cell": 0, "count": 500, "join_s": [10, 10.5], "reply_tokens": 3000}
    few = {"cell": 1, "count": 10, "draft_tokens_s": 60, "reply_tokens": 3000}
    plan, control = scenario(slow, crowd, few, max_batch=64, fixed_ms=100), ControlSettings()
    fleet = fleet_for(plan, control)
    fleet = replace(fleet, cells=tuple(replace(cell, home="s0") for cell in fleet.cells))
    sim = Trial(plan, control, Hardware(), 1, fleet)
    sim.run_for(11)
    sim.primary(1).node.cells[1].service.scheduler.turns_due += 20  # as after a long time of that
    sim.run_for(3)
    sim.conclude()


def test_a_swap_that_timed_out_is_older_than_the_one_that_took_its_place():
    """It can still land if the store is rolled back, and its standby must then not pass for a listed one."""
    sim = running(servers=4, standbys=1)
    store, swaps = sim.store, []
    before, mend = store.values[0], sim.faults.etcd_down()
    records = sim.primary().node.cells[0].context.records
    records.swap = lambda *swap: (swaps.append(swap[:3]), vars(records).pop("swap"), swap[4]("it timed out"))
    restart = sim.faults.kill(sim.members()[1])
    sim.run_until(lambda: swaps, 2, "a swap to time out", step_s=0.002)
    restart()
    sim.run_for(3)
    mend()
    sim.settle()
    late = msgspec.json.decode(swaps[0][2], type=peer.Record)
    assert sim.record(0).names != late.names
    assert sim.record(0).newer_than(late)
    store.values[0], store.tampered = before, True
    assert store.swap(0, before, swaps[0][2])
    restart = sim.faults.inject("kill")
    doubts(sim, "s0")
    restart()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_a_request_to_take_over_is_spent_once_the_cell_has_a_new_primary():
    """The server was asked twice, and its first read of the record came back after it had won."""
    sim = shared(running)
    old, new = sim.members()[:2]
    replica, reads = new.node.cells[0].replica, []
    record, read = replica.context.stored, replica.context.stored.read

    def hold_the_elections_first(*callbacks):
        if replica.election is None or reads:
            read(*callbacks)
        else:
            reads.append(callbacks)

    record.read = hold_the_elections_first
    sim.faults.cut_from_records(sim.members()[2])
    sim.faults.full_disk(old)
    sim.run_until(lambda: sim.primary() is new, 4, "a handover")
    sim.run_for(1)
    epoch = sim.record(0).epoch
    read(*reads[0])
    sim.run_for(2)
    assert sim.record(0).epoch == epoch


def test_acks_skip_no_standby_that_could_take_over_with_the_reserve_of_the_record_before():
    """Those two have not heard of the new reserve, and a rolled-back store would not tell them."""
    sim = shared(running, servers=6)
    before, (_, standby, _) = sim.store.values[0], sim.members()
    reserve = sim.machines[sim.record(0).reserve.name]
    side = {standby.name, reserve.name}
    paths = [(one, other) for one in sim.machines for other in sim.machines if (one in side) != (other in side)]
    sim.faults.cut([path for path in paths if reserve.name in path])
    sim.run_until(lambda: sim.store.values[0] != before, 5, "a new reserve", step_s=0.0005)
    sim.faults.cut(paths)
    sim.run_for(0.1)
    sim.store.values[0], sim.store.tampered = before, True
    sim.run_for(6)
    assert sim.record(0).epoch == 1
    assert "the record store may have been restored" in standby.status(0).waiting_for


def test_a_round_does_not_wait_for_a_draft_that_it_already_holds():
    """A turn that was called early had matched the draft's first token, and the rest was all that the reply needed."""
    sim = running({"count": 1, "join_s": 900}, fixed_ms=200, control=ControlSettings(policy="naive"))
    request, probe = replace(LONG, max_tokens=4), Probe(sim)
    probe.ask(request)
    sim.run_for(0.1)
    controller = sim.primary().node.cells[0].service.scheduler.controller
    controller.pace_s = lambda: (0.0, 0.0)
    sim.run_for(0.05)
    del controller.pace_s
    probe.draft(0, target(request)[:3])
    sim.run_for(1)
    assert probe.tokens() == target(request)


def test_a_spare_that_a_late_swap_has_listed_does_not_keep_the_others_waiting():
    sim, late = running(), []
    s0, s1, s2 = sim.machines.values()
    start_s2 = sim.faults.kill(s2)
    sim.run_for(2)
    records = s0.node.cells[0].context.records
    swap = records.swap

    def late_if_it_lists_s2(cell, old, new, done, failed):
        if "s2" in msgspec.json.decode(new, type=peer.Record).names:
            late.append((cell, old, new))
        else:
            swap(cell, old, new, done, failed)

    records.swap = late_if_it_lists_s2
    start_s2()
    sim.run_until(lambda: late, 10, "a swap that would list s2")
    restarts = [sim.faults.inject("kill", machine) for machine in (s0, s1)]
    sim.run_for(0.5)
    assert s2.node.cells[0].replica.election.spare_since is not None
    assert sim.store.swap(*late[0])
    for repair in restarts:
        repair()
    sim.run_until(sim.serving, 3, "a takeover")
    sim.conclude()


@pytest.mark.parametrize("fault", ["partition", "pause"])
@pytest.mark.parametrize("retention_s", [30, 900])
def test_a_standby_that_was_away_neither_revives_nor_renews_a_session(fault, retention_s):
    sim, request = running(1, retention_s=retention_s, duration_s=2000), replace(LONG, max_tokens=3)
    probe = Probe(sim)
    session = probe.ask(request)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(20)
    table = sim.primary().node.cells[0].context.copy.table
    touched = table.get(session).touched
    repair = getattr(sim.faults, fault)(sim.members()[1])
    sim.run_for(20)
    repair()
    sim.run_for(5)
    assert table.get(session) is None if retention_s == 30 else table.get(session).touched == touched
