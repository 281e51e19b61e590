"""The fleet as one pool of verifiers: where sessions are checked, and how little text moves."""

from collections import Counter

import pytest
from sim import test_prefill as cached
from simulated import Probe, events, fleet, running
from warm import shared

from draftcell.cell.peers import Peers
from draftcell.protocol import phone as wire
from draftcell.protocol.lending import Warm

FEW = 5  # riders, which fill a batch of four
GROUP = {"join_s": [0, 4], "draft_tokens_s": [3, 10], "reply_tokens": [300, 500]}


def prefilled_s(sim, since_s, sessions):
    """The verifiers' time that went on these sessions' text."""
    jobs = (job for batch in events(sim, "batch", since_s) for job in batch["jobs"])
    return sum(job[1] for job in jobs if job[0] in sessions) * cached.VERIFIER["prefill_token_ms"] / 1000


def live(sim, cell=0):
    return {session.hex() for session in cached.service(sim, cell).scheduler.placement.seats}


def wide():
    sim = cached.running(24, *[FEW] * 11, servers=12, lend=True, for_s=16, max_batch=4, fixed_ms=30, group=GROUP)
    assert cached.live_s(sim) > 4
    return sim


def test_a_wide_fleet_keeps_nothing_warm_and_leaves_most_text_where_a_failover_put_it():
    sim = shared(wide)
    sessions, text_s = live(sim), cached.live_s(sim)
    placement = cached.service(sim).scheduler.placement
    at_home = {session.hex() for session, seat in placement.seats.items() if placement.ready[seat]}
    assert prefilled_s(sim, sim.now_s - 5, at_home) < 0.1 * text_s * len(at_home) / len(sessions)
    assert prefilled_s(sim, sim.now_s - 5, sessions) < 0.2 * text_s  # a long text on a helper has a second copy
    since_s = sim.now_s
    repair = sim.faults.inject("kill")
    sim.run_for(4)
    assert len(cached.checkers(sim, 0, since_s + 0.1)) > 8
    repair()
    sim.run_until(sim.at_home, 15, "the return home")
    sim.run_for(4)
    assert 12 < cached.service(sim).scheduler.placement.away < 24  # some have come home, and more are on their way
    sim.run_for(2)
    # It is 1.9, as the texts go on growing and the longest get second copies. Fetching all of them home makes it 2.8.
    assert prefilled_s(sim, since_s, sessions) < 2.2 * text_s
    assert 12 < cached.service(sim).scheduler.placement.away < 20  # of 24, once the home's batches are full
    assert cached.longest_wait_s(sim, since_s) < 2
    sim.conclude()


def test_a_drain_spreads_its_prefill_and_its_verifier_works_meanwhile():
    sim = shared(wide)
    old, sessions, text_s = sim.primary(), live(sim), cached.live_s(sim)
    since_s = sim.now_s
    old.node.drain()
    sim.run_for(3)
    assert sim.primary() is not old and cached.checkers(sim, 0, since_s + 2)[0] > 50
    assert prefilled_s(sim, since_s, sessions) < 0.6 * text_s
    sim.run_until(old.node.drained, 17, "the drain")
    assert not events(sim, "refuse") + events(sim, "wait") and cached.longest_wait_s(sim, since_s) < 1.5


@pytest.mark.parametrize("lend", [False, True])
def test_the_cell_that_a_crowd_has_left_goes_on_checking_it(lend):
    sim = cached.running(40, 20, servers=4, lend=lend, for_s=16)
    assert cached.live_s(sim) > 5
    since_s = sim.now_s
    for phone in range(1, 40):
        sim.move(phone, 1)
    sim.run_for(3)
    assert cached.longest_wait_s(sim, since_s) < 2
    assert cached.checkers(sim, 0, since_s + 1.5)[0] > 10
    sim.conclude()


def test_an_heir_with_no_cache_spreads_the_turns_that_it_has_no_time_for():
    riders = [{"cell": cell, "count": 52, "draft_tokens_s": 4, "reply_tokens": 400} for cell in range(4)]
    sim = running(*riders, servers=4, lend=True, max_batch=4, fixed_ms=85, for_s=8)
    sim.faults.inject("kill")
    sim.run_for(5)
    since_s = sim.now_s
    sim.run_for(6)
    assert cached.longest_wait_s(sim, since_s) < 1.8


@pytest.mark.parametrize("lend", [False, True])
def test_a_move_that_may_be_under_way_admits_no_long_cold_text(lend):
    sim = cached.running(3, 3, 3, lend=lend, for_s=8)
    guard, old = cached.service(sim).guard, sim.primary()
    sim.run_until(lambda: guard.ready_for("s1", old.process.time()), 5, "the move to be ready")
    probe = Probe(sim)
    probe.send(wire.Ask(1, wire.Request("Where? " * 500, 1, max_tokens=10)))
    placement = cached.service(sim).scheduler.placement
    sim.run_until(lambda: placement.unadmitted.any(), 1, "the request")
    (seat,) = placement.unadmitted.nonzero()[0]
    placement.ready[seat] = True
    assert guard.ready_for("s1", now := old.process.time()) and not guard.admit(seat, now)
    placement.bring_home(seat)
    probe.wait_for(wire.Admit, within_s=5)


def test_a_calm_primary_polls_no_more_in_a_larger_fleet(monkeypatch):
    polls, send = Counter(), Peers.send

    def counted(peers, name, message, **keys):
        if isinstance(message, Warm) and message.cell == 0:
            polls[name] += 1
        send(peers, name, message, **keys)

    monkeypatch.setattr(Peers, "send", counted)
    for servers, helpers in (12, 11), (70, 31):
        sim = cached.running(FEW, FEW, FEW, servers=servers, lend=True, for_s=3, group={"join_s": 0})
        polls.clear()
        sim.run_for(4)
        assert len(polls) == helpers and polls.total() <= 4 * 20


@pytest.mark.parametrize("cells", [(0,), (0, 2)], ids=["one", "two"])
def test_drains_among_full_and_slow_verifiers_keep_every_wait(cells):
    group = {"join_s": [0, 3], "prompt_bytes": [20, 400], "reply_tokens": [2, 60], "draft_tokens_s": [3, 10]}
    costs = {"max_batch": 4, "fixed_ms": 100, "per_sequence_ms": 0, "per_token_ms": 0, "prefill_token_ms": 0.4}
    crowds = 40, 30, 10, 5, 5, 5
    sim = shared(cached.running, *crowds, servers=6, lend=True, for_s=10, group=group, prefix=1200, **costs)
    repairs = [sim.faults.inject("drain", cell=cell) for cell in cells]
    for repair in repairs:
        repair()
    sim.run_for(25)
    sim.conclude()


def test_short_texts_go_back_to_helpers_that_were_out_of_reach_for_a_moment():
    quick = {"per_sequence_ms": 0.05, "per_token_ms": 0.1, "prefill_token_ms": 0.1, "max_batch": 8, "fixed_ms": 100}
    sim = cached.running(70, 30, 30, 4, 4, 4, servers=6, lend=True, for_s=6, group={"join_s": [0, 3]}, **quick)
    sim.faults.inject("kill")
    sim.run_for(2)
    assert cached.service(sim).scheduler.placement.away > 15
    helpers, since_s = cached.service(sim).helpers, sim.now_s
    for name in helpers.all:
        helpers.lost(name)
    sim.run_for(4)
    assert cached.longest_wait_s(sim, since_s) < 2


def test_a_crowded_cell_starts_riders_on_quick_helpers_that_have_free_slots():
    verifier = {"max_batch": 16, "fixed_ms": 25, "prefill_token_ms": 0.05, "cache_tokens": 200_000}
    sim = fleet(verifier, {"count": 30, "join_s": [1, 5], "reply_tokens": 400}, servers=4, lend=True)
    sim.run_for(6)
    assert sim.primary().node.cells[0].service.scheduler.placement.away >= 9
