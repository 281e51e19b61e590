"""A rider has a proxy at each gateway that she has called. Each answers, whether or not she is still there."""

from array import array
from itertools import product

import pytest
from msgspec.structs import replace
from sim.test_moves_between_cells import EAST, SESSION, WEST, agree, fleet, held, leave, part
from simulated import LONG, Probe, running

from draftcell.engine.seating.proxies import Claim, claim_of
from draftcell.protocol import phone as wire
from draftcell.sessions.running_hash import hash_of

OTHER = replace(LONG, prompt="A title?", max_tokens=3)


@pytest.mark.parametrize(
    ("asker", "holder", "same_reply", "claim"),
    [
        (None, wire.Proxy(1, True), False, Claim.CONTEST),
        (wire.Proxy(1, False), None, False, Claim.CONTEST),
        (wire.Proxy(1, True), wire.Proxy(1, True), True, Claim.CONTEST),
        (wire.Proxy(1, False), wire.Proxy(1, True), False, Claim.CONTEST),
        (wire.Proxy(2, False), wire.Proxy(1, True), True, Claim.TAKE_OVER),
        (wire.Proxy(2, True), wire.Proxy(1, True), True, Claim.GIVE_UP),
        (wire.Proxy(2, False), wire.Proxy(1, True), False, Claim.WAIT),
        (wire.Proxy(2, True), wire.Proxy(1, True), False, Claim.WAIT),
    ],
)
def test_who_gets_the_seat(asker, holder, same_reply, claim):
    assert claim_of(asker, holder, same_reply) is claim


def proxy(sim, number, cell=0, streaming=False):
    (probe := Probe(sim, cell=cell)).send(wire.Proxy(number, streaming))
    return probe


def stay(sim, probe, for_s, *messages):
    for _ in range(for_s):
        for message in wire.Alive(), *messages:
            probe.send(message)
        sim.run_for(1)
    return probe


def begin(sim):
    (first := proxy(sim, 1)).ask(LONG)
    return stay(sim, first, 1)


def continued(sim, number, cell, for_s=1):
    """By a new connection, which knows only that cell 0 began the reply."""
    (probe := proxy(sim, number, cell)).resume(LONG, 0, from_cell=0 if cell else None)
    return stay(sim, probe, for_s, *[wire.Renew(SESSION, 0)] * bool(cell))


@pytest.mark.parametrize("cell", [0, 4])
def test_the_old_stream_ends_and_stays_ended(cell):
    sim = fleet()
    first = begin(sim)
    second = continued(sim, 2, cell)
    assert bool(first.all(wire.Wait)) == (cell != 0)  # only a reply that has left the cell may yet come back
    if cell != 0:
        first.send(wire.Proxy(1, True))
        first.resume(LONG, len(first.tokens()))
        first.wait_for(wire.Error)
    assert [each.code for each in first.all(wire.Error)] == ["replaced"]

    shown, before = first.tokens(), len(second.tokens())
    unaware = proxy(sim, 1, streaming=True)
    unaware.send(wire.Resume(1, SESSION, len(shown), text_hash=hash_of(array("I", shown))))
    stay(sim, second, 2)
    assert [each.code for each in unaware.all(wire.Error)] == ["replaced"] and not unaware.tokens()
    assert len(second.tokens()) > before and agree(second.tokens(), shown) and not second.all(wire.Wait | wire.Error)


def test_a_stream_outlasts_an_old_question_from_a_cell_that_no_longer_wants_the_reply():
    sim = fleet()
    (first := begin(sim)).send(wire.Proxy(1, True))
    heal = sim.faults.cut(list(product(WEST, EAST)))
    (gone := proxy(sim, 2, 4)).resume(LONG, 0, from_cell=0)
    sim.run_for(0.3)
    leave(sim, gone)
    heal()
    shown = first.tokens()
    first.resume(LONG, len(shown))
    stay(sim, first, 5)
    assert first.all(wire.Wait) and not first.all(wire.Error) and len(first.tokens()) > len(shown)


def test_a_second_request_waits_for_the_first_and_its_holder_is_told():
    sim = running(1)
    first, second = begin(sim), proxy(sim, 2)
    second.send(wire.Ask(1, OTHER))
    assert second.wait_for(wire.Refuse).reason == wire.SEAT_IN_USE
    before = len(first.tokens())
    stay(sim, first, 1)
    assert len(first.all(wire.Wanted)) == 1 and len(first.tokens()) > before and not first.all(wire.Error)
    leave(sim, first)
    second.ask(OTHER)
    assert second.finish()


@pytest.mark.parametrize("fault", ["failover", "lost link"])
@pytest.mark.parametrize("returns", [True, False])
def test_a_waiting_request_does_not_take_the_seat_of_a_stream_that_is_on_its_way_back(fault, returns):
    sim = running(1)
    first = begin(sim)
    if fault == "failover":
        sim.faults.kill(old := sim.primary())
        sim.run_until(lambda: sim.serving() and sim.primary() is not old, 5, "a new primary")
    else:
        first.link.close()
    sim.run_for(0.2)
    (second := proxy(sim, 2)).send(wire.Ask(1, OTHER))
    assert second.wait_for(wire.Refuse | wire.Admit) and not second.all(wire.Admit)
    if returns:
        (back := proxy(sim, 1, streaming=True)).resume(LONG, len(first.tokens()))
        assert stay(sim, back, 2).tokens()
    else:
        sim.run_for(5)
        assert second.ask(OTHER)


def test_a_reply_goes_on_where_it_is_while_its_first_cell_is_out_of_reach():
    sim = fleet()
    leave(sim, begin(sim))
    shown = leave(sim, continued(sim, 2, 4))
    part(sim)
    again = continued(sim, 2, 4).tokens()
    assert len(again) > len(shown) and agree(again, shown)


def test_the_trail_from_the_first_cell_lasts_while_the_reply_is_read_and_no_longer():
    sim = fleet(retention_s=15)
    leave(sim, begin(sim))
    leave(sim, continued(sim, 2, 2))
    shown = leave(sim, continued(sim, 3, 4, for_s=35))
    back = leave(sim, continued(sim, 1, 0))
    assert len(back) > len(shown) and agree(back, shown)
    sim.run_for(35)
    assert not any(sim.primary(cell).node.copies[cell].table.get(SESSION) for cell in (0, 2, 4))


def test_only_an_unfinished_reply_that_is_here_has_a_length_and_only_for_its_rider():
    def length(probe, session=SESSION):
        probe.heard.clear()
        probe.send(wire.Measure(1, session))
        return probe.wait_for(wire.Measured).length

    sim = fleet()
    leave(sim, first := begin(sim))
    assert length(first) == len(held(sim, 0)) > 0
    assert length(Probe(sim, name="another")) is None
    leave(sim, continued(sim, 2, 4))
    assert length(first) is None
    finished = first.ask(OTHER)
    first.finish()
    assert length(first, finished) is None
