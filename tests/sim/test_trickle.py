"""A strong verifier is lost, and the one that is left has more text than the weak ones could make up for."""

from itertools import pairwise

import msgspec
import pytest
from simulated import MODEL_SEED, RIDERS, events

from draftcell.engine.lending.trickle import ENDED_FOR_EACH, SHUT_S, Trickle
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import LateError
from draftcell.settings import ControlSettings

WEAK = {"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 2.0, "cache_tokens": 30_000}
STRONG = {"max_batch": 16, "fixed_ms": 20, "prefill_token_ms": 0.1, "cache_tokens": 300_000}
LOST_AT_S, WATCHED_S = 8, 22


def five_servers(verifier, stations, *groups):
    plan = {"seed": MODEL_SEED, "duration_s": 1000, "servers": 5, "lend": True, "uplink": {"capacity_mbit_s": 40}}
    plan |= {"verifier": verifier, "stations": stations, "phones": [RIDERS | group for group in groups]}
    return Trial(msgspec.convert(plan, Scenario), ControlSettings(), Hardware(), seed=1)


def after_the_loss():
    riders = {"count": 70, "prompt_bytes": [30, 300], "reply_tokens": [20, 400]}
    stations = [{"server": server, "verifier": STRONG} for server in (0, 1)]
    sim = five_servers(WEAK, stations, riders | {"cell": 0}, riders | {"cell": 1})
    sim.run_to(LOST_AT_S)
    sim.faults.inject("kill", sim.machines["s0"])
    return sim


def longest_dark_s(sim, cell):
    asked = {row["session"] for row in events(sim, "ask", 0) if row["cell"] == cell}
    acks = (row for row in events(sim, "ack", LOST_AT_S) if row["session"] in asked)
    firsts_s = [row["t"] - sim.start_s for row in acks if row["tokens"] and row["position"] == 0]
    return max(end - start for start, end in pairwise([LOST_AT_S, *firsts_s, sim.now_s]))


def lose_the_heir(sim):
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(6)
    sim.conclude()


def test_newcomers_trickle_into_both_cells_and_the_room_for_another_loss_is_still_won_back():
    sim = after_the_loss()
    sim.run_for(WATCHED_S)
    assert max(longest_dark_s(sim, cell) for cell in (0, 1)) < 10
    lose_the_heir(sim)


@pytest.mark.xfail(strict=True, raises=LateError, reason="more-servers-lost-than-planned-for.md")
def test_replies_resume_in_time_if_the_heir_is_lost_before_that():
    sim = after_the_loss()
    sim.run_for(8)
    lose_the_heir(sim)


def test_a_long_prompt_in_a_quiet_cell_still_waits_for_its_copy_after_a_loss():
    slow = {"max_batch": 16, "fixed_ms": 30, "prefill_token_ms": 1.0, "cache_tokens": 200_000}
    early = {"count": 4, "prompt_bytes": 9000, "reply_tokens": 200, "questions": 1, "join_s": [4, 5]}
    late = {"count": 1, "prompt_bytes": 30_000, "reply_tokens": 2000, "questions": 1, "join_s": 30}
    sim = five_servers(slow, [{"server": 0, "verifier": {"prefill_token_ms": 0.1}}], early, late)
    sim.run_to(3)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.run_to(30)
    sim.run_until(lambda: events(sim, "ack", 30), 30, "her first token")
    sim.run_for(0.5)
    sim.faults.inject("kill")
    sim.run_for(6)
    sim.conclude()


def passes_given(monkeypatch):
    given, take = [], Trickle.take
    monkeypatch.setattr(Trickle, "take", lambda *args: take(*args) and not given.append(args[1]))
    return given


def test_no_pass_is_given_for_a_reply_that_the_heirs_caches_could_not_hold(monkeypatch):
    short = {"count": 20, "prompt_bytes": [30, 60], "reply_tokens": [200, 700], "questions": 1}
    long = {"count": 10, "prompt_bytes": [30, 60], "reply_tokens": [3000, 3300], "join_s": [9, 10]}
    given, small = passes_given(monkeypatch), WEAK | {"prefill_token_ms": 0.3, "cache_tokens": 4000}
    sim = five_servers(small, [{"server": 0, "verifier": STRONG}], short, long)
    sim.run_to(8)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.run_for(20)
    assert events(sim, "refuse", 20) and not given


def test_a_whole_pool_gives_no_pass_however_long_it_keeps_riders_out(monkeypatch):
    shut_out = []
    monkeypatch.setattr(Trickle, "shut_out", lambda trickle, now: shut_out.append(now))
    riders = {"count": 70, "prompt_bytes": 2000, "reply_tokens": 400}
    sim = five_servers(WEAK, [{"server": 0, "verifier": STRONG}], riders)
    sim.run_to(6)
    assert events(sim, "refuse", 3) and not shut_out
    sim.faults.inject("kill", sim.machines["s4"])
    sim.run_for(3)
    assert shut_out


def shut_cell(ended, refusing=True):
    trickle = Trickle()
    for now in range(int(SHUT_S) + 2):
        if refusing:
            trickle.shut_out(now)
        replies = 100 - ended * (now > 0)
        trickle.review(replies, 200 * replies, (), now)
    return trickle


def let_in(trickle, now):
    count = 0
    while trickle.is_open(now) and trickle.take(session := bytes([count]), 50, now):
        trickle.started(session, now)
        count += 1
    return count


@pytest.mark.parametrize(("ended", "newcomers"), [(0, 0), (1, 1), (2 * ENDED_FOR_EACH + 1, 2), (90, 4)])
def test_fewer_enter_than_have_ended_and_never_a_crowd(ended, newcomers):
    assert let_in(shut_cell(ended), SHUT_S - 1) == 0
    assert let_in(shut_cell(ended), SHUT_S + 1) == newcomers


def test_nobody_passes_the_forecast_in_a_cell_that_refuses_nobody_or_still_admits():
    assert let_in(shut_cell(20, refusing=False), SHUT_S + 1) == 0
    trickle = shut_cell(20)
    trickle.started(b"by the forecast", SHUT_S)
    assert let_in(trickle, 3 * SHUT_S) == 0


def test_a_prompt_longer_than_the_texts_that_ended_gets_no_pass():
    trickle = shut_cell(2)
    assert not trickle.take(b"long", 401, SHUT_S + 1)
    assert trickle.take(b"short", 400, SHUT_S + 1)


@pytest.mark.parametrize("later_s", [2, 4])
def test_replies_on_a_strong_verifier_do_not_outrun_their_copies_once_a_weak_helper_is_lost(later_s):
    riders = {"count": 60, "prompt_bytes": [30, 100], "reply_tokens": [200, 400]}
    sim = five_servers(WEAK, [{"server": 0, "verifier": STRONG | {"max_batch": 64}}], riders)
    sim.run_to(8)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.run_for(later_s)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(8)
    sim.conclude()
