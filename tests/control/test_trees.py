"""Ranked drafters in small simulated cells, with the real servers and phones."""

import random

import pytest
from control.test_cells import run, small, yardstick
from msgspec.structs import replace

from draftcell.control.estimates import phones
from draftcell.control.estimates.trust import Trust
from draftcell.lab.phones.ranked_drafter import RankedHashDrafter
from draftcell.lab.sim.run import simulate
from draftcell.protocol.trees import CODES, confidence_code
from draftcell.sessions.drafts import HeldDraft
from draftcell.settings import ControlSettings

BATCH_TOKENS = (("max_batch_tokens", 128),)


def ranked(**riders):
    return small("ranked", verifier=BATCH_TOKENS, **riders)


@pytest.mark.parametrize(
    ("scenario", "part", "steps", "tokens"), [(ranked(), 1.1, 7, 16), (small("ranked-token-cost"), 0.96, 4, 8)]
)
def test_flow_passes_the_ceiling_for_chains_and_its_rivals(scenario, part, steps, tokens):
    report = run(scenario, floor_tokens_s=2)  # left to itself, it would spend tokens on keeping every reader in text
    assert report.held and report.slowest_5_percent_tokens_s > 1.7
    assert report.goodput_tokens_s > part * yardstick(scenario)["ceiling"]
    for policy in ("fifo", "tetris"):
        rival = run(scenario, policy, draft_length=steps, tree_tokens=tokens)
        assert rival.held and rival.goodput_tokens_s < report.goodput_tokens_s


@pytest.mark.parametrize("scenario", [ranked(), small("ranked-token-cost")])
def test_keeping_every_reader_in_text_costs_the_default_at_most_a_seventh_of_those_tokens(scenario):
    default, least_floor = run(scenario), run(scenario, floor_tokens_s=2)
    assert default.held and default.goodput_tokens_s > 6 / 7 * least_floor.goodput_tokens_s


def test_the_rivals_gain_from_trees_and_from_choosing_across_the_batch():
    assert (
        run(ranked(), "fifo", draft_length=7, tree_tokens=16).goodput_tokens_s
        > 1.1 * run(ranked(), "fifo", draft_length=6).goodput_tokens_s
    )
    costly, trees = small("ranked-token-cost"), {"draft_length": 4, "tree_tokens": 8}
    assert run(costly, "tetris", **trees).goodput_tokens_s > 1.1 * run(costly, "fifo", **trees).goodput_tokens_s


def test_the_rivals_gain_from_filling_slots_and_from_drafting_ahead():
    few, many = small("rush-hour", count=20), small("rush-hour")
    assert run(few, "fifo", fill_slots=True).goodput_tokens_s > 1.2 * run(few, "fifo").goodput_tokens_s
    ahead = run(many, "loose", draft_ahead=True)
    assert ahead.held and ahead.goodput_tokens_s > 1.1 * run(many, "loose").goodput_tokens_s


def test_a_tight_limit_on_a_batchs_tokens_is_kept_and_spent_on_the_best():
    tight = small("ranked", verifier=(("max_batch_tokens", 32),))
    report = run(tight)
    assert report.held and report.verifiers[0].drafted_per_sequence == pytest.approx(3, abs=0.1)
    assert report.goodput_tokens_s > 1.05 * run(tight, "fifo", draft_length=6).goodput_tokens_s


@pytest.mark.parametrize("policy", ["lockstep", "loose", "cohorts", "naive"])
def test_a_ranked_drafter_obeys_plain_orders(policy):
    """Measured over enough rounds that one more or less is well within the margin."""
    report = run(ranked(seconds=28), policy)
    plain = run(ranked(seconds=28, ranked=0), policy)
    assert report.held and report.goodput_tokens_s == pytest.approx(plain.goodput_tokens_s, rel=0.08)


@pytest.mark.parametrize(
    "claim",
    [lambda sure: 1.0, lambda sure: sure**0.3, lambda sure: 1 - sure, lambda sure: 0.0, lambda sure: float("nan")],
    ids=["certain", "boastful", "backwards", "modest", "broken"],
)
def test_a_phone_that_lies_about_its_confidence_gains_nothing(claim, monkeypatch):
    honest = ranked(confidence_bias=1)
    (group,) = honest.phones
    scenario = replace(honest, phones=(replace(group, count=15, confidence_bias=1.0001), replace(group, count=60)))
    guesses = RankedHashDrafter._guesses

    def lying(drafter, state):
        return [(token, claim(sure) if drafter._bias > 1 else sure) for token, sure in guesses(drafter, state)]

    def rates(report):
        assert report.held
        return [sum(phone.tokens_s for phone in some) for some in (report.phones[:15], report.phones[15:])]

    liars, others = rates(run(scenario))
    monkeypatch.setattr(RankedHashDrafter, "_guesses", lying)
    liars_after, others_after = rates(simulate(scenario, ControlSettings()))
    assert liars_after < liars and others_after > 0.97 * others


@pytest.mark.parametrize(
    ("claim", "trust"), [(lambda p: p, (1, 1)), (lambda p: p**2, (0.5, 1)), (lambda p: p**0.55, (1.8, 1))]
)
def test_trust_learns_what_a_confidence_stands_for(claim, trust):
    rng, draft = random.Random(1), HeldDraft()
    learner = Trust([draft])
    learner.ranked[0] = True
    for _ in range(100):
        chances = [rng.random() for _ in range(20)]
        draft.trials += [confidence_code(claim(chance)) + CODES * (rng.random() < chance) for chance in chances]
        learner.refresh()
    assert learner.trusts[0] == pytest.approx(trust, rel=0.15)
    assert draft.chances[confidence_code(claim(0.5))] == pytest.approx(0.5, abs=0.06)


def test_hopeful_estimates_do_not_run_away_with_the_prices(monkeypatch):
    usual = run(small("ranked-token-cost")).goodput_tokens_s
    monkeypatch.setattr(phones, "OPTIMISM", 1.0)
    assert simulate(small("ranked-token-cost"), ControlSettings()).goodput_tokens_s > 0.93 * usual
