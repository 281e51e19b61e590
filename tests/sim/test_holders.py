"""A server that may hold the last copy is heard or doubted, whatever the candidates and the store have forgotten."""

import msgspec
import pytest
from msgspec.structs import replace
from sim.test_differing import resume
from sim.test_doubt import reaches_the_mark
from sim.test_former_candidates import at_home, awaited, with_a_reply
from simulated import LONG, Probe, doubts, flowing, running, stored

from draftcell.lab.sim.disk import CANDIDATES
from draftcell.protocol import phone as wire
from draftcell.protocol.peer import Member, Record
from draftcell.replication.holders import holders

A, B = Member("a", 1), Member("b", 1)


@pytest.mark.parametrize(
    ("record", "remembered", "expected"),
    [
        (Record(1, 1, A, (B,)), "", "cab"),
        (Record(1, 1, A, (), candidates=("d",), former=(("e", 1),)), "f", "cadef"),
        (Record(1, 1, A, (), candidates=("x",), former=(("y", 1),)), "z", "ca"),
        (Record(1, 1, A, (Member("x", 1),), unmerged=("y",)), "", "caxy"),
    ],
)
def test_only_a_record_that_counts_on_a_removed_server_makes_it_a_holder(record, remembered, expected):
    assert holders("c", [record], remembered, "abcdef".__contains__) == list(expected)


def test_a_record_of_the_last_release_opens():
    value = b'{"epoch":1,"version":2,"primary":["a",1],"standbys":[["b",1]],"site":[],"retention":[0,0],"puts":2}'
    assert msgspec.json.decode(value, type=Record) == Record(1, 2, A, (B,))


def move_home(sim, old, new):
    sim.reload(at_home(sim.fleet, new))
    sim.run_until(lambda: old not in sim.record(0).holders and sim.primary().name == new, 30, "the cell to move")
    sim.run_for(1)


def with_a_reply_at_a_passing_home(meanwhile=bool):
    """The home goes from s1 to s0 and back. Returns what puts the store and the other folders back to before that."""
    sim = running(1, servers=12, retention_s=30, for_s=1)
    move_home(sim, "s0", "s1")
    sim.run_until(lambda: not sim.machines["s0"].node.copies[0].table, 60, "the first home's copy to expire")
    sim.run_for(3)
    snapshot, folders = dict(sim.store.values), {name: each.folder.copy() for name, each in sim.machines.items()}
    sim.reload(at_home(sim.fleet, "s0"))
    sim.run_until(lambda: sim.serving() and sim.primary().name == "s0", 90, "the cell to move")
    meanwhile(sim)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    probe.link.close()
    move_home(sim, "s0", "s1")
    sim.watch.give_up()  # the other rider's last tokens are gone

    def restore(store=True, wipe=False, dead=()):
        others = [each for name, each in sim.machines.items() if name != "s0"]
        starts = {each.name: sim.faults.restore(each, {} if wipe else folders[each.name]) for each in others}
        if store:
            sim.store.restore(snapshot)
        for name in sorted(starts.keys() - dead):
            starts[name]()

    return sim, probe, restore


@pytest.mark.parametrize("fault", ["pause", "kill", "isolate"])
def test_wiped_candidates_doubt_a_silent_former_home(fault):
    sim, probe = with_a_reply(servers=9)
    move_home(sim, "s0", "s1")
    sim.watch.give_up()  # the other rider's last tokens are gone
    repair = sim.faults.inject(fault, sim.machines["s0"])
    for start in [sim.faults.inject("wipe", sim.machines[f"s{number}"]) for number in range(1, 9)]:
        start()
    doubts(sim, "s0")
    repair()
    reaches_the_mark(sim, probe)


def test_so_do_candidates_whose_whole_copies_are_from_before_it_was_one():
    sim, probe, restore = with_a_reply_at_a_passing_home()
    wake = sim.faults.inject("pause", sim.machines["s0"])
    restore(store=False)
    doubts(sim, "s0")
    wake()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("dead", [(), ("s10",)])
def test_wiped_candidates_do_not_trust_a_restored_record_to_name_it(dead):
    sim, probe, restore = with_a_reply_at_a_passing_home()
    wake = sim.faults.inject("pause", sim.machines["s0"])
    restore(wipe=True, dead=dead)
    if dead:
        assert not flowing(sim, 8) and awaited(sim) == {"s0", *dead}
    else:
        doubts(sim, "s0")
    wake()
    reaches_the_mark(sim, probe)


def with_that_home_off_and_forgotten():
    sim, probe, restore = with_a_reply_at_a_passing_home()
    start = sim.faults.inject("kill", sim.machines["s0"])
    restore()
    sim.watch.forget_epochs([sim.machines["s0"]])
    sim.run_for(6)
    return sim, probe, start


def test_a_server_that_every_list_has_forgotten_offers_its_copy():
    sim, probe, start = with_that_home_off_and_forgotten()
    start()
    sim.run_until(lambda: sim.serving() and stored(sim, LONG), 8, "the reply to be merged")
    reaches_the_mark(sim, probe)


def keeps_asking(sim, probe, for_s):
    for _ in range(2 * for_s):
        probe.send(wire.Alive())
        sim.run_for(0.5)
    return [error.code for error in probe.all(wire.Error)]


def test_until_then_a_phone_that_has_its_text_waits_even_after_a_failover():
    sim, probe, restore = with_a_reply_at_a_passing_home()
    shown = {at: token for ack in probe.all(wire.Ack) for at, token in enumerate(ack.tokens, ack.position)}
    repair = sim.faults.inject("kill", sim.machines["s0"])
    restore()
    sim.watch.forget_epochs([sim.machines["s0"]])
    sim.run_for(6)
    assert not keeps_asking(sim, resume(sim, list(shown.values())), 3)
    start = sim.faults.inject("kill", sim.primary())
    sim.run_for(3)
    again = resume(sim, list(shown.values()))
    assert not keeps_asking(sim, again, 3)
    assert again.all(wire.Wait) and not again.tokens()
    repair()
    assert not keeps_asking(sim, again, 4)
    again.link.close()
    start()
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("dead", [(), ("s19",)])
def test_a_session_is_unknown_once_every_server_has_answered_or_any_copy_would_have_expired(dead):
    sim = running(1, servers=20, retention_s=15, for_s=1)
    for name in dead:
        sim.faults.inject("kill", sim.machines[name])
    probe = resume(sim, [1, 2, 3])
    if dead:
        assert not keeps_asking(sim, probe, 5) and flowing(sim, 12)
        (probe := Probe(sim, name="later")).resume(LONG, 3)
    assert keeps_asking(sim, probe, 2) == ["unknown_session"]


def test_a_phone_that_goes_on_asking_keeps_a_forgotten_servers_text_past_the_retention():
    sim, probe, start = with_that_home_off_and_forgotten()
    for _ in range(7):
        again = resume(sim, probe.tokens()[:1])
        assert not keeps_asking(sim, again, 5)
        again.link.close()
    start()
    sim.run_until(lambda: sim.serving() and stored(sim, LONG), 8, "the reply to be merged")
    reaches_the_mark(sim, probe)


def test_a_dead_server_holds_up_no_repeated_ask_and_an_operator_can_give_it_up():
    sim = running(1, {"cell": 1, "count": 1}, servers=9, for_s=1)
    sim.faults.inject("kill", sim.machines["s8"])
    assert keeps_asking(sim, resume(sim, [], cell=1, from_cell=0), 1) == ["unknown_session"]
    probe, epoch = resume(sim, [1, 2, 3]), sim.record(0).epoch
    assert not keeps_asking(sim, probe, 3)
    assert any("`draftcell recover --without s8`" in each.text for each in sim.primary().node.concerns())
    sim.faults.go_on_without("s8")
    assert keeps_asking(sim, probe, 2) == ["unknown_session"] and sim.record(0).epoch == epoch


def test_a_resume_that_began_to_wait_for_a_dead_server_goes_on_waiting_after_the_retention():
    sim = running(1, servers=9, retention_s=15, for_s=1)
    start = sim.faults.inject("kill", sim.machines["s8"])
    for _ in range(7):
        probe = resume(sim, [1, 2, 3])
        assert not keeps_asking(sim, probe, 5) and probe.all(wire.Wait)
        probe.link.close()
    start()
    assert keeps_asking(sim, resume(sim, [1, 2, 3]), 4) == ["unknown_session"]


def test_a_resume_from_the_start_waits_for_a_forgotten_server_too():
    sim, _, _ = with_that_home_off_and_forgotten()
    assert not keeps_asking(sim, resume(sim, []), 1)


@pytest.mark.parametrize("position", [0, 1])
@pytest.mark.parametrize("fault", ["kill", "power_cut"])
def test_a_wait_for_a_forgotten_server_outlasts_a_failover_after_the_retention(fault, position):
    sim, probe, start = with_that_home_off_and_forgotten()
    for turn in range(9):
        again = resume(sim, probe.tokens()[:position])
        assert not keeps_asking(sim, again, 5)
        again.link.close()
        if turn == 6:
            sim.faults.inject(fault)()
            sim.run_for(6)
    start()
    sim.run_until(lambda: sim.serving() and stored(sim, LONG), 8, "the reply to be merged")
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("home", ["s0", "s6"])  # of which it is a late candidate, so it is never called as a standby
def test_a_wait_for_a_forgotten_server_outlasts_the_edit_that_makes_it_a_candidate_again(home):
    sim, probe, start = with_that_home_off_and_forgotten()
    again = resume(sim, probe.tokens()[:1])
    assert not keeps_asking(sim, again, 2)
    sim.reload(at_home(sim.fleet, home))
    assert not keeps_asking(sim, again, 6)
    sim.faults.inject("kill")()
    sim.run_for(6)
    again = resume(sim, probe.tokens()[:1])
    assert not keeps_asking(sim, again, 2)
    again.link.close()
    start()
    sim.run_until(lambda: sim.serving() and stored(sim, LONG), 8, "the reply to be merged")
    sim.run_for(5)
    reaches_the_mark(sim, probe)


def test_a_server_gives_up_no_other_that_only_its_own_file_lacks():
    sim = running(1, servers=5, for_s=3)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged, 5, "a doubt")
    sim.primary().node.reload(replace(sim.fleet, servers=sim.fleet.servers[:4]))
    sim.primary().node.recover(0)
    sim.run_for(3)
    assert sim.record(0).unmerged == ("s4",)


@pytest.mark.parametrize("lists_survive", [False, True])
def test_a_former_candidate_leaves_the_record_with_its_text_however_often_the_servers_restart(lists_survive):
    sim = running(1, servers=9, retention_s=15)
    move_home(sim, "s0", "s1")
    assert [name for name, _ in sim.record(0).former] == ["s0"]
    for _ in range(4):
        for machine in () if lists_survive else sim.machines.values():
            del machine.folder.contents[CANDIDATES]
        sim.faults.inject("power_cut")()
        sim.run_for(7)
    assert "s0" not in sim.record(0).all_candidates


def retire(sim, *names):
    for name in names:
        sim.machines[name].node.drain()
        sim.run_until(sim.machines[name].node.drained, 10, "the drain")
        sim.faults.inject("kill", sim.machines[name])
        sim.reload(replace(sim.fleet, servers=tuple(each for each in sim.fleet.servers if each.name != name)))
        sim.run_for(3)


@pytest.mark.parametrize("retired", [["s1"], ["s1", "s2"]])
def test_a_recovery_does_not_wait_for_retired_servers_that_only_a_restored_record_lists(retired):
    sim = running(2, servers=5)
    snapshot = dict(sim.store.values)
    retire(sim, *retired)
    repair = sim.faults.inject("power_cut")
    sim.store.restore(snapshot)
    repair()
    sim.run_for(4)
    assert flowing(sim, 1) and not sim.record(0).unmerged


def test_a_census_does_not_wait_for_servers_that_were_retired_in_its_epoch():
    sim = running(2, servers=5)
    retire(sim, "s1", "s2")
    repairs = [sim.store.stop(), *(sim.faults.inject("kill", sim.machines[name]) for name in ("s3", "s4"))]
    sim.run_for(1)
    for repair in repairs:
        repair()
    sim.run_for(4)
    assert flowing(sim, 1)
