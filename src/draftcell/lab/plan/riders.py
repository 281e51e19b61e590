"""The largest crowd that gets a given rate, found by simulating crowds of a few sizes."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import accumulate, pairwise

from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.lab.plan.workers import simulate_in_view
from draftcell.lab.scenario import yardstick
from draftcell.lab.scenario.spec import Scenario, draw_phones
from draftcell.models.standin.words import TOKEN_BYTES
from draftcell.protocol.limits import MAX_PROMPT_BYTES
from draftcell.settings import ControlSettings

CLOSE_ENOUGH = 1.05  # between a crowd that is served and one that is not
NEVER_TOKENS_S = 0.001
FLOOR_ABOVE = 1.1  # times the rate, which also counts the wait for each first token. A floor does not.


@dataclass(frozen=True)
class Kind:
    name: str
    ranked: int | None  # a phone's guesses for each step, as in a scenario; None if it does not draft
    corpus: bool = False


NO_DRAFTS = Kind("no drafts", None)
KINDS = (
    NO_DRAFTS,
    Kind("chains", 0),
    Kind("ranked guesses", 4),
    Kind("the server's corpus", None, corpus=True),
    Kind("corpus and chains", 0, corpus=True),
    Kind("corpus and ranked guesses", 4, corpus=True),
)


@dataclass(frozen=True)
class Target:
    rate: float  # of the slowest 5%, with the wait for each first token
    first_token_s: float  # at p99, from the ask
    arrivals_s: float | None = None  # of riders who ask once. Without it, riders stay and ask without pause.


@dataclass(frozen=True)
class Served:
    riders: int = 0
    goodput_tokens_s: float = 0.0
    median_tokens_s: float = 0.0
    slowest_5_percent_tokens_s: float = 0.0
    first_token_s: float = 0.0  # at p99
    in_time: bool = True  # nobody was refused, first tokens met the target, and every promise held


def most_riders(scenario: Scenario, kind: Kind, target: Target, most: int) -> Served:
    """With a rate of arrivals, the riders are all who come in the run, and they are no more than it brings."""
    rate, passing = target.rate, target.arrivals_s is not None

    def serve(riders: int) -> Served:
        crowd = station(scenario, kind, riders, passing)
        control = ControlSettings(floor_tokens_s=FLOOR_ABOVE * rate)
        report = simulate_in_view(f"{riders} riders with {kind.name}", crowd, control)
        rates = report.goodput_tokens_s, report.median_tokens_s, report.slowest_5_percent_tokens_s
        first_s = report.first_token_s.p99
        seated = not (report.refusals or report.put_off)
        return Served(riders, *rates, first_s, report.held and seated and first_s <= target.first_token_s)

    if passing:
        return search(serve, rate, most, most)
    batch = station(scenario, kind, scenario.verifier.max_batch)
    try:
        first = yardstick.figures(batch, draw_phones(batch))["verifier_only"] / rate
    except UserError:
        first = 1
    return search(serve, rate, round(first), most)


def search(serve: Callable[[int], Served], rate: float, first: int, most: int) -> Served:
    """Goodput changes slowly with the crowd, so each run's rate points to the next size. Each narrows the range."""
    best, too_many, riders = Served(), most + 1, min(max(first, 1), most)
    while too_many > max(best.riders + 1, best.riders * CLOSE_ENOUGH) or best.riders < most == too_many - 1:
        served = serve(riders)
        if served.in_time and served.slowest_5_percent_tokens_s >= rate:
            best = served
            riders = round(riders * max(served.slowest_5_percent_tokens_s / rate, CLOSE_ENOUGH))
        else:
            too_many = riders
            riders = int(riders * min(served.slowest_5_percent_tokens_s / rate, 1 / CLOSE_ENOUGH) * served.in_time)
        if too_many > most:
            riders = min(riders, most)
        elif not best.riders < riders < too_many:
            riders = (best.riders + too_many) // 2
        riders = max(riders, best.riders + 1)
    return best


def station(scenario: Scenario, kind: Kind, riders: int, passing: bool = False) -> Scenario:
    """The scenario's first cell with that many riders, who come early, stay and ask without pause.

    Or they are `passing`: each comes at any time, asks once and leaves.
    """
    groups = [group for cell, group in scenario.placed() if cell == scenario.cells[0] and group.count]
    ends = [0, *accumulate(group.count for group in groups)]
    counts = [last - first for first, last in pairwise(round(riders * end / ends[-1]) for end in ends)]
    join_s, questions = (0.0, scenario.duration_s if passing else scenario.warmup_s / 2), 1 if passing else None
    steady = {"cell": 0, "cells": 1, "join_s": join_s, "questions": questions, "stay_s": None, "move_s": None}
    drafts = {"ranked": kind.ranked or 0} | ({"draft_tokens_s": NEVER_TOKENS_S} if kind.ranked is None else {})
    phones = [replace(g, count=n, think_s=0.0, **steady, **drafts) for g, n in zip(groups, counts, strict=True) if n]
    corpus = scenario.corpus if kind.corpus else None
    return replace(scenario, servers=3, lend=False, stations=(), faults=(), phones=tuple(phones), corpus=corpus)


def with_prompts(scenario: Scenario, shared_tokens: int, own_tokens: int) -> Scenario:
    """Every request begins with one text that is prefilled once, and then has its own. 0 leaves either as it is."""
    if (size := TOKEN_BYTES * (shared_tokens + own_tokens)) > MAX_PROMPT_BYTES:
        raise UserError(
            f"the prompt has {size // TOKEN_BYTES} tokens, and can be simulated up to {MAX_PROMPT_BYTES // TOKEN_BYTES}"
        )
    phones = scenario.phones
    if own_tokens:
        phones = tuple(replace(group, prompt_bytes=TOKEN_BYTES * own_tokens) for group in phones)
    if shared_tokens:
        sizes, phones = (
            {"system": TOKEN_BYTES * shared_tokens},
            tuple(replace(each, prefix="system") for each in phones),
        )
        return replace(scenario, phones=phones, prefix_bytes=sizes)
    return replace(scenario, phones=phones)
