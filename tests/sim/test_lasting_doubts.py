"""What a doubt still keeps once the cell has been served for the whole retention, and when it ends by itself."""

import pytest
from msgspec.structs import replace
from sim.test_differing import resume
from sim.test_holders import keeps_asking
from sim.test_notices import CLOSED, OPEN, publish
from sim.test_notices_in_doubt import told
from sim.test_scripted_histories import RETENTION_S, SESSION
from sim.test_site_disk import cut, sited
from sim.test_vouching import Doubted
from simulated import LONG, Probe, flowing, running

from draftcell.protocol import phone as wire


def remove(sim, name):
    """Returns what puts its entry back."""
    fleet = sim.fleet
    sim.reload(replace(fleet, servers=tuple(each for each in fleet.servers if each.name != name)))
    return lambda: sim.reload(fleet)


def in_doubt_of_a_removed_server():
    sim = running(2, servers=5, retention_s=RETENTION_S, for_s=3)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged, 5, "a doubt")
    remove(sim, "s4")
    return sim


def recovers_without(sim, name):
    sim.faults.inject("kill", sim.machines[name])
    sim.faults.inject("power_cut")()
    return flowing(sim, 5) and sim.record(0).unmerged == (name,)


def test_a_removed_server_is_doubted_for_the_retention_and_does_not_stop_a_later_recovery():
    sim = in_doubt_of_a_removed_server()
    sim.run_for(RETENTION_S - 1)
    epoch = sim.record(0).epoch
    assert sim.record(0).unmerged
    sim.run_for(5)
    assert not sim.record(0).unmerged and sim.record(0).epoch == epoch
    assert recovers_without(sim, "s3")


def test_a_candidate_that_has_died_since_is_awaited_and_an_operator_can_give_up_both():
    sim = in_doubt_of_a_removed_server()
    sim.run_for(3)
    sim.faults.inject("kill", sim.machines["s3"])
    sim.run_for(RETENTION_S + 5)
    assert flowing(sim) and sim.primary().status(0).awaited == ["s3", "s4"]
    sim.faults.go_on_without("s3", "s4")
    sim.run_for(3)
    assert flowing(sim) and not sim.record(0).unmerged


@pytest.mark.parametrize("published", [True, False])
def test_nor_does_a_server_that_is_no_candidate_and_missed_the_founding(published):
    sim = running(1, servers=9, retention_s=RETENTION_S, for_s=0)
    starts = [sim.faults.inject("wipe", machine) for machine in sim.machines.values()]
    sim.faults.inject("lose_record")
    for start in starts[:8]:
        start()
    sim.run_until(lambda: sim.record(0) and sim.record(0).unmerged == ("s8",) and sim.serving(), 10, "a doubt")
    if published:
        publish(sim, OPEN)
    sim.run_for(RETENTION_S + 5)
    assert recovers_without(sim, "s7")


def test_the_notice_stops_waiting_for_that_server_once_it_starts():
    sim = running(1, servers=9, retention_s=RETENTION_S, for_s=0)
    starts = [sim.faults.inject("wipe", machine) for machine in sim.machines.values()]
    sim.faults.inject("lose_record")
    for start in starts[:8]:
        start()
    sim.run_until(lambda: sim.record(0) and sim.record(0).lapsed == ("s8",), 3 * RETENTION_S, "the doubt to end")
    assert told(sim) is None
    starts[8]()
    sim.run_for(5)
    assert told(sim) == "" and not sim.record(0).lapsed


@pytest.mark.parametrize("blank", [False, True])
def test_a_waiting_rider_gets_her_text_from_a_removed_server_that_is_put_back(blank):
    history = Doubted().lose(blank)
    publish(history.sim, OPEN)
    put_back = remove(history.sim, "s3")
    history.keeps_waiting(2 * RETENTION_S)
    put_back()
    history.ends_by_itself()


@pytest.mark.parametrize("until", ["published", "returns", "returns empty", "given up"])
def test_a_removed_server_that_may_have_the_latest_notice_holds_back_only_that(until):
    sim = (history := Doubted()).sim
    publish(sim, CLOSED)
    sim.run_for(1)
    history.power_cut(folders={})
    put_back = remove(sim, "s3")
    sim.run_for(2 * RETENTION_S)
    assert told(sim) is None and not sim.record(0).unmerged
    history.power_cut(away=("s2", "s3"))
    history.start("s2")
    sim.run_for(2 * RETENTION_S)
    assert told(sim) is None and sim.primary().status(0).awaited == ["s3"]
    if until == "published":
        publish(sim, OPEN)
    elif until == "given up":
        sim.faults.go_on_without("s3")
    else:
        if until == "returns empty":
            sim.machines["s3"].folder.contents = {}
        put_back()
        history.start("s3")
    sim.run_for(5)
    assert told(sim) == {"published": OPEN, "returns": CLOSED}.get(until, "") and not sim.record(0).lapsed


def admitted_by_the_missing_server(cells=1):
    history = Doubted(cells)
    folders = history.backups()
    (probe := Probe(history.sim)).ask(LONG)
    probe.link.close()
    history.sim.run_for(0.5)
    history.power_cut(folders=folders)
    return history


def moved(sim):
    (probe := Probe(sim, cell=1)).send(wire.Resume(1, SESSION, 0, from_cell=0, admitted=True))
    return probe


def waits_out_the_retention(sim, ask=lambda sim: resume(sim, [])):
    for _ in range(RETENTION_S + 5):
        probe = ask(sim)
        assert not keeps_asking(sim, probe, 1) and not probe.all(wire.Admit)
        probe.link.close()


@pytest.mark.parametrize("removed", [False, True])
def test_an_admitted_reply_with_no_tokens_waits_for_as_long_as_its_phone_asks(removed):
    history = admitted_by_the_missing_server()
    put_back = remove(history.sim, "s3") if removed else bool
    waits_out_the_retention(history.sim)
    put_back()
    history.start("s3")
    assert not keeps_asking(history.sim, probe := resume(history.sim, []), 4) and probe.tokens()


def test_so_does_one_whose_rider_has_moved():
    history = admitted_by_the_missing_server(cells=2)
    waits_out_the_retention(history.sim, moved)
    history.start("s3")
    assert not keeps_asking(history.sim, probe := moved(history.sim), 4) and probe.tokens()


def test_the_same_request_in_full_is_served_after_the_retention():
    history = admitted_by_the_missing_server()
    waits_out_the_retention(history.sim)
    assert history.request(0) == "served"


def test_only_an_operator_gives_up_a_candidate():
    sim = running(2, servers=5, retention_s=RETENTION_S, for_s=3)
    assert recovers_without(sim, "s4")
    sim.run_for(RETENTION_S + 5)
    assert sim.record(0).unmerged == ("s4",)


def test_or_two_servers_that_could_serve_by_themselves():
    sim = sited(2, retention_s=RETENTION_S)
    heal = cut(sim)
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.serving(), 10, "the site to serve")
    for name in "s3", "s4":
        sim.faults.inject("kill", sim.machines[name])
        remove(sim, name)
    heal()
    publish(sim, OPEN)
    sim.run_for(RETENTION_S + 10)
    assert {"s3", "s4"} <= set(sim.record(0).unmerged)
