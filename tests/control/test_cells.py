"""Whole cells in the simulator, with an eighth of the usual batch so that they are quick."""

from collections import Counter
from functools import cache
from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from draftcell.control.flow.policy import Flow
from draftcell.lab.scenario.spec import draw_phones, fleet_for, load_scenario
from draftcell.lab.scenario.yardstick import figures
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

SCALE = 8
FLOW = ControlSettings(policy="flow")


def small(name, seconds=25, verifier=(), uplink=(), **riders):
    whole = load_scenario(name)
    group = replace(whole.phones[0], **{"count": whole.phones[0].count // SCALE, "join_s": (0, 1), **riders})
    spec = replace(whole.verifier, max_batch=whole.verifier.max_batch // SCALE)
    spec = replace(spec, per_sequence_ms=spec.per_sequence_ms * SCALE, per_token_ms=spec.per_token_ms * SCALE)
    air = replace(whole.uplink, **{"capacity_mbit_s": whole.uplink.capacity_mbit_s / SCALE, **dict(uplink)})
    verifier = replace(spec, **dict(verifier))
    return replace(whole, duration_s=seconds, warmup_s=8, verifier=verifier, uplink=air, phones=(group,))


@cache
def run(scenario, policy="flow", **settings):
    return simulate(scenario, ControlSettings(policy=policy, **settings))


def yardstick(scenario):
    return figures(scenario, draw_phones(scenario))


@pytest.mark.parametrize(("name", "part", "length"), [("rush-hour", 0.91, 6), ("token-cost", 0.89, 2)])
def test_flow_comes_near_the_ceiling_and_beats_its_rivals(name, part, length):
    scenario = small(name)
    # Here the turns are just enough for every reader, and keeping them all in text would cost a tenth of the tokens.
    report = run(scenario, floor_tokens_s=2) if name == "token-cost" else run(scenario)
    assert report.held and report.longest_wait_s < 1.5 and report.slowest_5_percent_tokens_s >= 1.8
    assert report.goodput_tokens_s > part * yardstick(scenario)["ceiling"]
    assert report.goodput_tokens_s > run(scenario, "cohorts").goodput_tokens_s
    assert report.goodput_tokens_s > run(scenario, "fifo", draft_length=length).goodput_tokens_s


def test_where_the_turns_are_just_enough_no_reader_runs_out_of_text():
    """One run counts only about 15 asks, so the riders of four are added up."""
    first = small("token-cost")
    scenarios = [replace(first, seed=first.seed + more) for more in range(4)]
    readers, least_floor = [run(each) for each in scenarios], [run(each, floor_tokens_s=2) for each in scenarios]

    def on_time(reports):
        return sum(each.on_time * each.counted_asks for each in reports) / sum(each.counted_asks for each in reports)

    assert on_time(readers) > 0.95 > 0.85 > on_time(least_floor)
    for ours, theirs in zip(readers, least_floor, strict=True):
        assert ours.slowest_5_percent_tokens_s > 4 and ours.goodput_tokens_s > 0.85 * theirs.goodput_tokens_s


@pytest.mark.parametrize(("policy", "figure"), [("loose", "rounds_own_lengths"), ("lockstep", "rounds_one_length")])
def test_rounds_really_draft_and_come_near_their_own_figures(policy, figure):
    scenario = small("rush-hour")
    report = run(scenario, policy)
    assert report.held and report.verifiers[0].drafted_per_sequence > 0.9
    assert report.goodput_tokens_s > 0.9 * yardstick(scenario)[figure]


def test_choosing_shares_pays_when_drafts_are_heavy():
    scenario = small("heavy-drafts")
    assert run(scenario).goodput_tokens_s > 1.03 * run(scenario, equal_shares=True).goodput_tokens_s


@pytest.mark.parametrize("policy", ["flow", "cohorts", "loose", "lockstep"])
def test_a_heavy_draft_on_the_weakest_channel_costs_no_phone_its_seat(policy):
    report = run(small("heavy-drafts", channel=((0, 0.05), (15, 0.05), (16, 0.8), (100, 1))), policy)
    assert report.held and not report.refusals and not report.put_off


@pytest.mark.parametrize("policy", ["flow", "cohorts", "loose", "lockstep"])
def test_a_slow_verifier_with_all_its_seats_taken_keeps_the_promises(policy):
    slow = (("fixed_ms", 100), ("per_sequence_ms", 10), ("per_token_ms", 12))
    report = run(small("rush-hour", 40, slow, count=40), policy)
    assert report.held and report.refusals


def test_a_higher_floor_lifts_the_slowest_phones():
    scenario = small("token-cost")
    without = run(scenario, floor_tokens_s=0)
    assert without.longest_wait_s > 0.78  # some have only the turn that is due every 0.8 s
    assert without.slowest_5_percent_tokens_s < 2  # 1.6 to 1.9, by the seed
    assert run(scenario, floor_tokens_s=3.5).slowest_5_percent_tokens_s > 3.1


def test_the_default_floor_nears_reading_speed_where_that_is_cheap():
    """The floor costs a cell this small from 0.3% to 4.7% of its goodput, by its draw of phones, so six are summed."""
    scenarios = [replace(small("rush-hour"), seed=seed) for seed in range(1, 7)]
    pairs = [(run(scenario), run(scenario, floor_tokens_s=2)) for scenario in scenarios]
    for default, least in pairs:
        assert default.slowest_5_percent_tokens_s > 4.5 > least.slowest_5_percent_tokens_s + 1
    with_floor, without = np.sum([[report.goodput_tokens_s for report in pair] for pair in pairs], axis=0)
    assert with_floor > 0.971 * without


def test_a_cell_can_seat_only_the_riders_who_can_have_the_floor():
    scenario = small("token-cost", 40, count=110, reply_tokens=8000)
    rates = [phone.tokens_s for phone in run(scenario, admit_to_floor=True, floor_tokens_s=5).phones if phone.tokens_s]
    assert 40 < len(rates) < 100 and np.percentile(rates, 10) > 4.5


def test_in_a_quiet_cell_no_phone_is_slower_than_with_no_drafts_and_a_fast_one_gains():
    scenario = small("rush-hour", count=6, reply_tokens=8000, draft_tokens_s=(20, 90), agreement=0.85)
    rates = [[phone.tokens_s for phone in run(scenario, policy).phones] for policy in ("flow", "verifier-only")]
    gains = np.divide(*rates)
    assert gains.min() > 0.99 and gains.max() > 1.2


def test_three_full_cells_on_one_verifier_keep_the_promises_and_get_equal_turns():
    scenario = small("rush-hour", count=800 // SCALE, cells=3)
    fleet = fleet_for(scenario, FLOW)
    fleet = replace(fleet, cells=tuple(replace(cell, home="s0") for cell in fleet.cells))
    trial = Trial(scenario, FLOW, Hardware(), 1, fleet)
    trial.run_for(6)
    checker = trial.conclude()
    assert {row["server"] for row in trial.rows if row["event"] == "batch" and row["t"] > trial.start_s} == {0}
    assert not checker.tally.refusals and not checker.tally.put_off
    turns, tokens, served_at = Counter(), Counter(), {}
    for row in (row for row in trial.rows if row["event"] == "ack"):
        turns[row["phone"] // 100] += 1
        tokens[row["phone"] // 100] += len(row["tokens"])
        # The rest of the promised 2 s is needed to replace a standby.
        assert row["t"] - served_at.get(row["session"], row["t"]) < 1.5
        served_at[row["session"]] = row["t"]
    assert len(turns) == 3 and min(turns.values()) > 0.97 * max(turns.values())
    assert all(tokens[cell] > 1.6 * turns[cell] for cell in turns), "a cell has almost stopped drafting"


def test_after_a_crash_everyone_is_served_within_one_turn_each():
    trial = Trial(small("rush-hour", count=1000 // SCALE, channel=1.0, reply_tokens=8000), FLOW, Hardware(), 1)
    trial.run_for(8)
    trial.faults.inject("kill", trial.primary())
    killed_at = trial.world.now
    trial.run_for(1.5)
    served = [row["phone"] for row in trial.rows if row["event"] == "ack" and row["t"] > killed_at + 0.05]
    phones = len(trial.riders)
    assert len(set(served)) == phones
    assert len(set(served[:phones])) > 0.85 * phones


def test_lent_slots_raise_goodput():
    alone = small("rush-hour", 14, count=900 // SCALE)
    report = simulate(replace(alone, servers=4, lend=True), FLOW)
    assert report.held and report.goodput_tokens_s > 1.6 * yardstick(alone)["ceiling"]


@pytest.mark.parametrize("prompts", [{}, {"prompt_bytes": 600}], ids=["short", "too long for a loan"])
def test_lent_sessions_keep_to_one_verifier_if_it_has_a_cache(prompts, monkeypatch):
    alone = small("rush-hour", 14, verifier=(("prefill_token_ms", 0.1),), count=900 // SCALE, **prompts)
    places, pick = {}, Flow.pick

    def watched(flow, now, room):
        picked = pick(flow, now, room)
        for seat, _ in picked:
            places.setdefault(seat, []).append(room.verifier)
        return picked

    monkeypatch.setattr(Flow, "pick", watched)
    report = simulate(replace(alone, servers=4, lend=True), FLOW)
    moves = Counter(before != after for seat in places.values() for before, after in pairwise(seat))
    assert report.held and report.goodput_tokens_s > 1.6 * yardstick(alone)["ceiling"]
    assert moves[True] < 0.1 * moves.total()


LIES = {
    "drafts at once": lambda draft: replace(draft, pace_us=0),
    "drafts at once over a crawling link": lambda draft: replace(draft, pace_us=0, held_ms=0),
    "has no round trip": lambda draft: replace(draft, stamp=draft.stamp and draft.stamp + 30),
    "has a far link": lambda draft: replace(draft, stamp=draft.stamp and draft.stamp - 200),
    "never finishes a token": lambda draft: replace(draft, pace_us=2**31 - 1),
}


@cache
def honest_goodput(name, lie):
    """Of nine phones in ten, when each tenth one changes its drafts by `lie`, or has no drafter if that is None."""
    liars, seat_phone, drafted = set(), Flow.seat, Flow.drafted

    def seating(flow, seat, phone, now):
        (liars.add if int(phone) % 10 == 0 else liars.discard)(seat)
        seat_phone(flow, seat, phone, now)

    def lying(flow, seat, now, held, draft, size):
        if lie or seat not in liars:
            drafted(flow, seat, now, held, lie(draft) if seat in liars else draft, size)

    with patch.multiple(Flow, seat=seating, drafted=lying):
        report = simulate(small(name), FLOW)
    assert report.held
    return sum(phone.tokens_s for phone in report.phones if phone.phone % 10)


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("name", ["rush-hour", "heavy-drafts"])
def test_a_phone_that_lies_takes_no_more_from_the_others_than_an_honest_one_could(name, lie):
    goodput, if_honest = honest_goodput(name, LIES[lie]), honest_goodput(name, replace)
    assert goodput > 0.97 * min(if_honest, honest_goodput(name, None))
    # Only this lie amounts to having no drafter, and such a phone is given the slots that are left over.
    if lie != "never finishes a token":
        assert goodput > 0.95 * if_honest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="riders-with-no-drafter-sit-out.md")
def test_riders_who_never_draft_fill_the_batches_of_a_verifier_on_a_cpu():
    on_a_cpu = (("fixed_ms", 22), ("per_sequence_ms", 9.6), ("per_token_ms", 0))
    report = run(small("rush-hour", verifier=on_a_cpu, count=8, draft_tokens_s=0.001))
    assert report.verifiers[0].batch_fill > 0.85
