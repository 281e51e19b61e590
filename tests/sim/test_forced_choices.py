"""Pairs of histories that look the same to the servers that must act.

The first of each pair breaks a promise. The second is ordinary, and any rule that mends the first breaks that one.
"""

from functools import partial

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, ask_and_leave, holders
from sim.test_former_candidates import at_home
from sim.test_moves_between_cells import SESSION, begin, fleet, leave, part, resume
from sim.test_site_disk import leaders
from simulated import Probe, flowing, running

RETENTION_S = 15


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def cut_off(sim, side):
    """From the other servers and the store. Phones still reach them."""
    for name in side:
        sim.faults.cut_from_records(sim.machines[name])
    sim.faults.cut([(a, b) for a in sim.machines for b in sim.machines if (a in side) != (b in side)])


def two_serve(sim):
    sim.watch._short = lambda *_: ""  # it goes by the store's record, which knows of only one side
    sim.run_for(15)
    return len(leaders(sim)) > 1


@known("given-up-servers-go-on.md")
def test_two_servers_that_were_given_up_while_they_ran_stop_serving():
    sim = running(2, servers=5)
    cut_off(sim, side := ("s0", "s1", "s3"))
    sim.run_for(8)
    for machine in sim.machines["s2"], sim.machines["s4"]:
        sim.call(machine, partial(machine.node.recover, 0, side))
    assert not two_serve(sim)


def test_they_serve_on_if_the_store_and_the_others_are_down():
    sim = running(2, servers=5)
    sim.store.cut_off(None)
    sim.faults.inject_into("pause", [sim.machines["s2"], sim.machines["s4"]])
    sim.run_for(23)
    assert len(flowing(sim)) == 2


def restored_beside_the_new_candidates(wipe):
    """An edit takes the cell to s8, s9 and s10, which are then cut off. All else is put back to before that edit."""
    sim = running(1, servers=12, retention_s=30, for_s=4)
    records, folders = dict(sim.store.values), {name: each.folder.copy() for name, each in sim.machines.items()}
    first, side = sim.fleet, ("s8", "s9", "s10")
    sim.reload(at_home(first, "s8"))
    sim.run_until(lambda: sim.serving() and sim.record(0).names == list(side), 90, "the cell to move")
    sim.run_for(2)
    cut_off(sim, side)
    others = [each for name, each in sim.machines.items() if name not in side]
    starts = [sim.faults.restore(each, {} if wipe else folders[each.name]) for each in others]
    sim.fleet = first
    sim.store.restore(records)
    sim.watch.give_up()
    for start in starts:
        start()
    return sim


@pytest.mark.parametrize("wipe", [True, pytest.param(False, marks=known("two-primaries-after-a-restore.md"))])
def test_a_restore_gives_no_second_primary_beside_servers_that_it_has_forgotten(wipe):
    assert not two_serve(restored_beside_the_new_candidates(wipe))


def test_a_power_cut_ends_although_servers_that_never_held_the_cell_stay_off():
    sim = running(1, servers=12, for_s=4)
    starts = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    for name in sorted(starts.keys() - {"s8", "s9", "s10"}):
        starts[name]()
    sim.run_for(5)
    assert flowing(sim)


def after_two_retentions_in_a_whole_cut(asking):
    """What the first cell has of a reply. No server and no store reaches both it and the other."""
    sim = fleet(retention_s=RETENTION_S)
    shown, waiting, table = leave(sim, begin(sim)), Probe(sim, cell=4), sim.primary(0).node.copies[0].table
    sim.store.cut_off(None)
    part(sim)
    for _ in range(RETENTION_S):
        if asking:
            resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    return table.get(SESSION)


@known("expired-while-asking.md")
def test_a_reply_is_kept_while_its_rider_asks_beyond_a_whole_cut():
    assert after_two_retentions_in_a_whole_cut(asking=True) is not None


def test_it_expires_if_she_has_gone_home():
    assert after_two_retentions_in_a_whole_cut(asking=False) is None


def holders_after_two_retentions_alone(lengthened):
    """The cell's servers are cut off from the store and from s4, which alone hears of any edit."""
    sim = running(QUIET, servers=5, retention_s=RETENTION_S)
    ask_and_leave(sim)
    cut_off(sim, ("s0", "s1", "s2", "s3"))
    if lengthened:
        longer = replace(sim.fleet, edition="2-b", retention_s=10 * RETENTION_S)
        sim.call(sim.machines["s4"], lambda: sim.machines["s4"].node.reload(longer))
    sim.run_for(2 * RETENTION_S)
    return holders(sim)


@known("longer-retention-unheard.md")
def test_a_cut_off_cell_keeps_text_for_a_retention_that_was_lengthened():
    assert holders_after_two_retentions_alone(lengthened=True)


def test_it_deletes_the_text_if_there_was_no_edit():
    assert not holders_after_two_retentions_alone(lengthened=False)
