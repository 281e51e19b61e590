"""No single wrong date spares an earlier reply, even on a virtual machine that is frozen with both of its clocks."""

import pytest
from sim.test_erasures_spread import put
from sim.test_expiry_by_line import QUIET, holders
from sim.test_later_replies import EARLIER, LATER, reply, stamped
from simulated import Probe, running

from draftcell.protocol import phone as wire

PAUSED_S = 60


def erased_in_a_pause(sim, machines, stopped="both", erasure=None, paused_s=PAUSED_S):
    """Returns what wakes those machines, and the erasure."""
    wake = sim.faults.inject_into("pause", machines)
    sim.run_for(1)
    put(sim.store, erasure := erasure or stamped(sim))
    sim.run_for(paused_s - 1)
    for machine in machines:
        if stopped != "neither":
            machine.process.jump(-paused_s)
        if stopped == "both":
            put_date_on(machine, -paused_s)
    return wake, erasure


def put_date_on(machine, seconds):
    for process in machine.process, *machine.process.children:
        process.date_error_s += seconds


def with_an_earlier_reply(**keys):
    sim = running(QUIET, for_s=4, **keys)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    return sim


def assert_erased(sim, erasure):
    sim.run_until(lambda: all(erasure in each.node.erasures for each in sim.machines.values()), 30, "the erasure")
    sim.run_for(15)
    assert holders(sim, EARLIER) == []


@pytest.mark.parametrize("stopped", ["neither", "steady", "both"])
def test_an_erasure_takes_an_earlier_reply_whichever_clocks_stood_still_in_a_pause(stopped):
    sim = with_an_earlier_reply()
    wake, erasure = erased_in_a_pause(sim, list(sim.machines.values()), stopped)
    wake()
    assert_erased(sim, erasure)


@pytest.mark.parametrize("teller", ["a server that ran on", "the command"])
def test_frozen_servers_that_cannot_read_the_store_spare_no_earlier_reply_either(teller):
    sim = with_an_earlier_reply(servers=4)
    frozen = sim.members()
    (other,) = (each for each in sim.machines.values() if each not in frozen)
    rejoin = sim.faults.inject("partition", other)
    wake, erasure = erased_in_a_pause(sim, frozen)
    for machine in frozen:
        sim.faults.cut_from_records(machine)
    wake()
    if teller == "the command":
        sim.call(frozen[0], lambda: frozen[0].node.erasures.add(erasure))
    rejoin()
    assert_erased(sim, erasure)


@pytest.mark.parametrize("paused_s", [12, PAUSED_S])
@pytest.mark.parametrize("ahead_s", [-3600, 0, 30, 3600])
def test_a_date_that_was_wrong_before_the_freeze_spares_no_earlier_reply(ahead_s, paused_s):
    sim = running(QUIET, for_s=4)
    for machine in sim.machines.values():
        put_date_on(machine, ahead_s)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    erasure = stamped(sim, after_s=1)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure, paused_s=paused_s)
    wake()
    assert_erased(sim, erasure)


def test_a_date_that_was_ahead_spares_no_earlier_reply_for_being_put_right_at_the_thaw():
    sim, ahead_s = running(QUIET, for_s=4), 30
    for machine in sim.machines.values():
        put_date_on(machine, ahead_s)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    erasure = stamped(sim, after_s=1)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure)
    for machine in sim.machines.values():
        put_date_on(machine, PAUSED_S - ahead_s)
    wake()
    assert_erased(sim, erasure)


def late_in_an_outage(*riders, servers=3, ahead_s=0):
    sim = running(*riders or [QUIET], servers=servers, for_s=4)
    for machine in sim.machines.values():
        put_date_on(machine, ahead_s)
    heal = sim.store.cut_off(None)
    sim.run_for(2 * PAUSED_S)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    return sim, heal, stamped(sim, after_s=1)


@pytest.mark.parametrize("ahead_s", [0, PAUSED_S])
def test_an_erasure_takes_an_earlier_reply_although_the_freeze_came_late_in_an_outage_of_the_store(ahead_s):
    sim, heal, erasure = late_in_an_outage(ahead_s=ahead_s)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure)
    heal()
    wake()
    assert_erased(sim, erasure)


@pytest.mark.parametrize("put_right", [False, True])
def test_a_reply_from_after_the_thaw_is_spared_whether_or_not_the_date_has_been_put_right(put_right):
    sim, heal, erasure = late_in_an_outage()
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure)
    wake()
    for machine in sim.machines.values():
        put_date_on(machine, PAUSED_S if put_right else 0)
    sim.run_for(5)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    assert_erased(sim, erasure)
    assert len(holders(sim, LATER)) == 3


@pytest.mark.parametrize("restarted", ["s0", "s1"])
def test_a_server_that_starts_after_the_thaw_is_not_misled_by_those_that_were_frozen(restarted):
    sim = with_an_earlier_reply()
    erasure = stamped(sim, after_s=1)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure)
    heal = sim.store.cut_off(None)
    for name in sim.machines.keys() - {restarted}:  # so it is the first to hear
        sim.store.cut_off(name)
    wake()
    sim.faults.inject("kill", sim.machines[restarted])()  # with the right date
    sim.run_for(10)
    heal()
    assert_erased(sim, erasure)


def test_a_reply_that_moves_out_of_a_cell_which_was_frozen_is_no_younger_for_it():
    sim, heal, erasure = late_in_an_outage(QUIET, QUIET | {"cell": 1}, servers=4)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), erasure=erasure)
    wake()
    put_date_on(sim.primary(1), PAUSED_S)
    sim.run_for(5)
    (probe := Probe(sim, cell=1)).resume(EARLIER, 0, from_cell=0)
    probe.finish()
    heal()
    assert_erased(sim, erasure)
    name = wire.session_id("probe", EARLIER)
    assert not any(each.node.copies[1].table.get(name) for each in sim.machines.values())


SITE = ["s0", "s0-disk"]


def earlier_goes_at_a_cut_off_site(before_the_cut=lambda sim: None, in_the_cut=lambda sim: None):
    """Returns whether a later reply stays."""
    sim = running(QUIET, servers=4, for_s=4, stations=[{"server": 0, "site_disk": True}])
    before_the_cut(sim)
    sim.run_for(60)
    heal = sim.faults.inject_into("backhaul_cut", [sim.machines["s0"]])
    sim.run_for(5)
    in_the_cut(sim)
    sim.run_for(10)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, erasure := stamped(sim))
    sim.run_for(20)
    sim.watch.erased.add(reply(sim, wire.Ask(1, LATER)).all(wire.Admit)[0].session)
    heal()
    assert_erased(sim, erasure)
    return len(holders(sim, LATER)) >= 3


def wrong(names, error_s):
    def put_wrong(sim):
        sim.store.date_error_s = error_s if "etcd" in names else 0
        for machine in (sim.machines[name] for name in names if name != "etcd"):
            put_date_on(machine, error_s)

    return put_wrong


@pytest.mark.parametrize("names", [["s0"], ["s0-disk"], SITE, ["etcd"], ["s0", "etcd"]], ids=" ".join)
@pytest.mark.parametrize("moment", ["before_the_cut", "in_the_cut"])
def test_a_date_that_is_ahead_spares_no_earlier_reply_and_takes_no_later_one(names, moment):
    assert earlier_goes_at_a_cut_off_site(**{moment: wrong(names, 3600)})


BEHIND = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="erasure-takes-later-replies.md")


@pytest.mark.parametrize(
    ("name", "behind_s"), [("s0", 3600), ("s0-disk", 3600), ("etcd", 15), pytest.param("etcd", 3600, marks=BEHIND)]
)
def test_nor_does_one_that_is_behind(name, behind_s):
    if not earlier_goes_at_a_cut_off_site(before_the_cut=wrong([name], -behind_s)):
        pytest.fail("the later reply was taken")


def restart_with(names, error_s):
    def restart(sim):
        for name in names:
            sim.machines[name].date_error_s = error_s
        sim.faults.inject_into("power_loss", [sim.machines[name] for name in SITE])()

    return restart


@pytest.mark.parametrize("names", [["s0"], ["s0-disk"], SITE], ids=" ".join)
def test_nor_one_with_which_a_machine_starts_after_the_cut_off_site_has_lost_power(names):
    assert earlier_goes_at_a_cut_off_site(in_the_cut=restart_with(names, 3600))


@BEHIND
def test_nor_one_that_is_behind_then():
    if not earlier_goes_at_a_cut_off_site(in_the_cut=restart_with(["s0-disk"], -3600)):
        pytest.fail("the later reply was taken")


def cut_off_with_both_dates_ahead(ahead_s=3600):
    """Returns the fleet, what ends the cut, and an erasure that came after the site's reply."""
    sim = running(
        QUIET, QUIET | {"cell": 1}, servers=4, for_s=4, stations=[{"server": 0, "site_disk": True}, {"server": 1}]
    )
    heal = sim.faults.inject_into("backhaul_cut", [sim.machines["s0"]])
    sim.run_for(5)
    restart_with(SITE, ahead_s)(sim)
    sim.run_for(10)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    put(sim.store, erasure := stamped(sim))
    sim.run_for(20)
    return sim, heal, erasure


@pytest.mark.parametrize(
    "then",
    [wrong(SITE, -3600), restart_with(SITE, 3600), restart_with(SITE, 0)],
    ids=["they are put right", "it restarts with them", "it restarts with right ones"],
)
def test_nor_do_both_whatever_becomes_of_those_dates_before_the_cut_ends(then):
    sim, heal, erasure = cut_off_with_both_dates_ahead()
    then(sim)
    sim.run_for(15)
    heal()
    assert_erased(sim, erasure)


def test_mending_that_takes_no_later_reply_from_another_cell():
    sim, heal, erasure = cut_off_with_both_dates_ahead()
    (probe := Probe(sim, cell=1)).send(wire.Ask(1, LATER))
    probe.finish()
    heal()
    assert_erased(sim, erasure)
    name = wire.session_id("probe", LATER)
    assert sum(each.node.copies[1].table.get(name) is not None for each in sim.machines.values()) >= 3


NO_TRACE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="two-wrong-dates-spare-erased-text.md")


@pytest.mark.parametrize(
    "then",
    [wrong(SITE, 0), wrong(SITE, -40), pytest.param(restart_with(SITE, 0), marks=NO_TRACE)],
    ids=["they stay", "they are put right", "it restarts with right ones"],
)
def test_nor_do_dates_that_were_ahead_by_less_than_the_cut_lasted(then):
    sim, heal, erasure = cut_off_with_both_dates_ahead(ahead_s=40)
    then(sim)
    sim.run_for(60)
    heal()
    assert_erased(sim, erasure)


def test_nor_does_a_command_on_etcds_machine_that_reaches_no_server_after_that_date_was_put_back():
    sim = with_an_earlier_reply()
    sim.store.date_error_s = -3600
    put(sim.store, erasure := stamped(sim, after_s=-3600))
    assert_erased(sim, erasure)


def test_nor_one_machine_with_etcd_and_every_server_whose_date_is_put_back_while_those_are_down():
    sim = with_an_earlier_reply()
    sim.store.date_error_s = -3600
    for machine in sim.machines.values():
        machine.date_error_s = -3600
    start = sim.faults.inject_into("power_loss", list(sim.machines.values()))
    put(sim.store, erasure := stamped(sim, after_s=-3600))
    start()
    assert_erased(sim, erasure)
