"""What an operator is told: the worst true thing, with its cause, and nothing while all is well."""

from functools import partial

import pytest
from msgspec.structs import replace
from sim.test_prefill import running as prefilling
from simulated import LONG, Probe, flowing, running
from warm import shared

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.overview import overview
from draftcell.cli import status
from draftcell.lab.sim import switching
from draftcell.protocol import phone as wire


def causes(sim, name="s0"):
    return [concern.cause for concern in sim.machines[name].node.concerns()]


def state(sim):
    """As `draftcell status` shows the first cell."""
    answers = {n: m.node.status() if m.process.alive else AdminError("down") for n, m in sim.machines.items()}
    return overview(sim.fleet, answers).cells[0]


def test_a_new_primary_shows_its_goodput_from_its_first_acks():
    sim = shared(running)
    sim.faults.inject("kill")
    sim.run_for(0.7)
    assert sim.primary().name != "s0" and state(sim).goodput_tokens_s > 0


def test_a_healthy_fleet_has_no_concern_at_any_time():
    sim = running(12, 3, 3, servers=5, lend=True, for_s=0)
    for _ in range(80):
        sim.run_for(0.5)
        assert [causes(sim, name) for name in sim.machines] == [[]] * 5
    assert (state(sim).serving, state(sim).note) == (True, "")


def lines(sim):
    answers = {n: m.node.status() if m.process.alive else AdminError("down") for n, m in sim.machines.items()}
    return overview(sim.fleet, answers).causes


def test_each_cause_is_one_line_however_many_servers_see_it():
    sim = running(*[1] * 6, servers=6)
    assert lines(sim) == []
    sim.faults.kill(sim.machines["s3"])
    sim.run_for(8)
    assert sum("peer" in causes(sim, name) for name in sim.machines) > 1
    assert lines(sim) == ["no answer from s3: down"]
    sim.store.cut_off(None)
    sim.run_for(8)
    assert [line.partition(", as")[0] for line in lines(sim)[1:]] == ["on s0, s1, s2, s4, s5: no failover is possible"]


def other_fleet_file(sim):
    sim.machines["s2"].node.reload(replace(sim.fleet, retention_s=600))
    return lambda: sim.machines["s2"].node.reload(sim.fleet)


@pytest.mark.parametrize(
    ("harm", "on", "cause", "words"),
    [
        (lambda sim: sim.faults.etcd_down(), "s0", "records", "no failover is possible"),
        (lambda sim: sim.faults.cut_from_records(sim.machines["s2"]), "s2", "records", "on s2: no failover"),
        (lambda sim: sim.faults.cut([("s1", "s2"), ("s2", "s1")]), "s1", "peer", "s2 cannot be reached"),
        (lambda sim: sim.faults.cut([("s1", "shaper0")]), "s1", "shaper", "shaper of cell 0 cannot be reached"),
        (lambda sim: sim.faults.cut([("s0", "shaper0")]), "s0", "shaper", "has not answered"),
        (lambda sim: sim.faults.kill(sim.machines["s2"]), "s0", "peer", "1 of 2 standbys, but on s0: s2 cannot"),
        (lambda sim: sim.faults.stutter(sim.machines["s2"]), "s2", "stalls", "1 of 2 standbys"),
        (other_fleet_file, "s0", "settings", "fleet file of s2 differs in retention_s"),
    ],
)
def test_what_would_make_the_next_failover_fail_is_told_while_the_cell_serves(harm, on, cause, words):
    sim = shared(running)
    repair = harm(sim)
    sim.run_until(lambda: cause in causes(sim, on) and words in state(sim).note, 20, "the concern", step_s=0.25)
    assert state(sim).serving
    assert not sim.primary().node.status().problem
    repair()
    sim.run_until(lambda: not any(causes(sim, name) for name in sim.machines), 25, "all to be well", step_s=0.25)


def test_a_standby_that_no_phone_can_reach_is_told_of():
    sim = running({"count": 12, "join_s": 7, "reply_tokens": 3000})
    sim.faults.cut_from_phones(sim.machines["s2"])
    sim.run_for(35)
    assert "no phone of cell 0 has a spare link to s2" in state(sim).note


def test_standbys_that_have_no_room_for_the_cell_are_told_of():
    sim = running(14, max_batch=2, fixed_ms=120, for_s=8)
    assert "no standby has room" not in state(sim).note
    for standby in sim.members()[1:]:
        standby.node.resources.cost.fixed_s *= 2
    sim.run_for(1)
    assert "no standby has room" in state(sim).note


def test_stations_that_lend_need_no_standby_with_room_for_a_whole_cell():
    sim = running(14, 14, 14, 14, servers=4, lend=True, max_batch=2, fixed_ms=120, for_s=8)
    service = sim.primary().node.cells[0].service
    assert max(each.condition.room for each in service.handover.successors.listed) < service.scheduler.running
    assert "room" not in causes(sim)
    sim.faults.inject("kill")
    sim.run_for(8)
    sim.conclude()


def test_busy_stations_that_do_not_lend_seat_only_what_one_heir_could_carry():
    sim = running(14, 14, 14, max_batch=2, fixed_ms=120, for_s=6)
    seated = []
    for _ in range(8):
        sim.run_for(0.25)
        seated.append([sim.primary(cell).status(cell).phones for cell in range(3)])
    for counts in zip(*seated, strict=True):  # a seat is empty for a moment whenever a waiting phone's turn comes
        assert max(counts) == sorted(counts)[3] == 12 and min(counts) >= 11
    sim.faults.inject("kill")
    sim.run_for(8)
    sim.conclude()


def test_a_cell_that_no_other_verifier_could_inherit_is_told_of():
    sim = prefilling(50)
    assert "room" not in causes(sim)
    repairs = [sim.faults.hang_verifier(machine) for machine in sim.members()[1:]]
    sim.run_for(8)
    told = " / ".join(concern.text for concern in sim.primary().node.concerns() if concern.cause == "room")
    assert "no other verifier is working and has room for the text of cell 0" in told
    assert "s of prefill, and the 5 s allow for 2.9 s" in told
    for repair in repairs:
        repair()
    sim.run_until(lambda: "room" not in causes(sim), 20, "the standbys to be warm again", step_s=0.25)


def test_a_frozen_shaper_is_named_as_the_reason_that_nobody_is_served():
    sim = shared(running)
    repair = sim.faults.inject("pause_shaper")
    for seconds in 6, 15:
        sim.run_for(seconds)
        assert not state(sim).serving
        assert "the shaper of cell 0 has not answered" in state(sim).note
        assert "no phone gets through" in sim.primary().node.status().problem
    repair()
    sim.run_for(12)
    assert (state(sim).serving, state(sim).note) == (True, "")


def test_a_primary_that_phones_did_not_reach_says_so_after_handing_over():
    sim = shared(running)
    sim.faults.inject("cut_from_phones")
    sim.run_for(18)
    assert causes(sim) == ["unreached"]
    assert "phones of cell 0 do not reach this server" in state(sim).note


def test_denials_are_a_concern_only_while_every_phone_meets_one():
    sim = shared(running)

    def deny(phone):
        spec = replace(sim.riders[0]._spec, phone=phone)
        link = sim.stations[0].dial(spec, sim.fleet.phone_url(sim.fleet.server("s0")), Probe(sim, sim.machines["s1"]))
        link.send(wire.encode(wire.Hello(wire.VERSION, 0, phone, tokenizer=77)))
        link.send(wire.encode(wire.Ask(1, LONG)))
        sim.run_for(0.5)

    for _ in range(3):
        deny("stranger")
    assert causes(sim) == []
    deny("second")
    deny("third")
    assert "every phone is being denied (5 in a row): the phone's tokenizer" in state(sim).note
    Probe(sim).ask(LONG)
    assert causes(sim) == []


def test_a_cell_that_turns_phones_away_says_so():
    sim = running({"count": 8, "reply_tokens": 3000}, max_batch=1, fixed_ms=300)
    assert "full" in causes(sim)


@pytest.mark.parametrize("for_s", [1.2, 6])
def test_a_primary_that_was_deposed_while_paused_counts_no_wait_for_that_time(for_s):
    sim = shared(running, 20)
    old = sim.primary()
    meter = old.node.cells[0].meter
    for _ in range(5):
        long_waits = sum(meter.waits.counts[7:])
        sim.run_until(lambda: old.node.cells[0].service.primary.held_s(old.process.time()), 1, "a write", 0.0005)
        sim.world.after(for_s, sim.faults.pause(old))
        sim.run_for(for_s + 1)
        assert sim.primary() is not old
        assert max(meter.worst_s.values(), default=0) < 1
        assert sum(meter.waits.counts[7:]) == long_waits
        sim.settle()
        sim.run_for(4)


def test_a_wait_that_phones_really_had_is_counted():
    sim = shared(running, 20)
    repairs = [sim.faults.full_disk(standby) for standby in sim.members()[1:]]
    sim.run_for(0.6)
    for repair in repairs:
        repair()
    sim.run_for(1)
    assert max(sim.primary().node.cells[0].meter.worst_s.values()) > 0.6


def test_a_spare_does_not_call_a_served_cell_leaderless_while_the_record_store_is_down():
    sim = running(3, servers=6)
    sim.faults.etcd_down()
    sim.run_for(15)
    assert state(sim).serving
    assert [causes(sim, name) for name in sim.machines] == [["records"]] * 6


@pytest.mark.parametrize(("standbys", "lost"), [(1, "s0 s1"), (1, "s0 s2"), (2, "s0 s1 s2")])
def test_a_cell_that_has_lost_too_many_servers_names_them_and_the_way_on(standbys, lost):
    sim = running(servers=5, standbys=standbys, for_s=3)
    for name in lost.split():
        sim.faults.inject("kill", sim.machines[name])
    assert not flowing(sim, 3)
    assert f"`draftcell recover --without {lost}`" in state(sim).note
    for machine in sim.machines.values():
        if machine.process.alive:
            sim.call(machine, partial(machine.node.recover, 0, lost.split()))
    sim.run_for(4)
    assert len(flowing(sim)) == 6 and state(sim).serving


def test_so_does_one_whose_primary_and_standbys_do_not_return_from_a_power_cut():
    sim = running(servers=5, for_s=3)
    for start in [sim.faults.kill(machine) for machine in sim.machines.values()][3:]:
        start()
    sim.run_for(3)
    assert "`draftcell recover --without s0 s1 s2`" in state(sim).note


def test_no_recovery_is_advised_while_a_standby_can_take_over():
    sim = shared(running)
    sim.faults.inject("pause")
    answers = {name: machine.node.status() for name, machine in sim.machines.items()} | {"s0": AdminError("silent")}
    assert overview(sim.fleet, answers).cells[0].note == "its primary, s0, does not answer"


def test_status_exits_with_3_while_a_server_that_answers_is_catching_up(monkeypatch):
    async def statuses(*_):
        return {name: machine.node.status() for name, machine in sim.machines.items()}

    def exit_code(**options):
        with pytest.raises(SystemExit) as stopped:
            status.status(**options)
        return stopped.value.code

    sim = running()
    monkeypatch.setattr(status, "current_fleet", lambda _, trusting: sim.fleet)
    monkeypatch.setattr(AdminClient, "statuses", statuses)
    behind = sim.machines["s2"]
    sim.faults.inject("kill", behind)()
    sim.run_until(lambda: behind.process.alive, 2, "its start", step_s=0.0001)
    assert behind.status(0).role == "catching up"
    assert [exit_code(), exit_code(without=["s1"]), exit_code(without=["s2"])] == [3, 3, 0]
    sim.run_for(3)
    assert exit_code() == 0


def test_a_link_that_has_gone_idle_since_an_edit_shows_no_difference_of_settings():
    sim = running(1, servers=4)
    sim.reload(replace(sim.fleet, cells=(replace(sim.fleet.cells[0], home="s3"),)))
    sim.run_until(lambda: sim.primary().name == "s3", 20, "the move")
    sim.run_for(5)
    assert not any("settings" in causes(sim, name) for name in sim.machines)


def test_a_cell_with_no_verifier_in_reach_does_not_pass_for_served():
    sim = running(1, stations=[{"server": each, "verifier": {"absent": True}} for each in (0, 1)])
    assert state(sim).serving
    sim.faults.kill(sim.machines["s2"])
    sim.run_for(4)
    assert state(sim).note == "not served: cell 0 has no verifier in reach"


def bare_station():
    return running(2, servers=5, lend=True, stations=[{"server": n, "verifier": {"absent": True}} for n in range(3)])


def test_a_cell_with_no_verifier_in_reach_offers_no_seats():
    sim = bare_station()
    assert state(sim).ridership.seats_left > 0
    for name in "s3", "s4":
        sim.faults.kill(sim.machines[name])
    sim.run_for(4)
    assert (state(sim).serving, state(sim).ridership.seats_left, state(sim).ridership.limit) == (False, 0, "verifier")


def test_a_station_with_no_verifier_names_a_helper_whose_engine_no_other_has():
    sim = bare_station()
    assert "engine" not in causes(sim)
    switching.apply(sim, replace(sim.fleet.model, seed=2))
    switching.restart(sim, [sim.machines["s4"]])
    assert {each.about for each in sim.machines["s0"].node.concerns() if each.cause == "engine"} == {"s3", "s4"}
