"""What one steady cell could deliver, worked out from its phones' true parameters.

The figures assume one cell on one verifier, phones that are always asking, constant agreement and no faults.
They charge a draft for its token ids, its padding and one packet's overhead, which is a little less than the wire.
They are for plain chains, and charge for prefilling each prompt once. Jitter, fading and the token limits are left out.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil
from typing import Protocol

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import coo_array

from draftcell.control.estimates.crowd import FLOOR, Crowd, Floats, Uplink
from draftcell.control.rivals.windows import LENGTHS, Round, one_length, own_lengths
from draftcell.errors import UserError
from draftcell.lab.scenario.spec import Scenario, Spread, VerifierSpec, points

TOKEN_ID_BYTES = 2
PROMPT_TOKEN_BYTES = 4
PROMISED_WAIT_S = 2.0
LONGEST_WINDOW_S = 30.0


class TruePhone(Protocol):
    """A phone as drawn from a scenario, or as listed in a report."""

    @property
    def cell(self) -> int: ...
    @property
    def draft_tokens_s(self) -> float: ...
    @property
    def agreement(self) -> float: ...
    @property
    def channel(self) -> float: ...
    @property
    def round_trip_ms(self) -> float: ...


def figures(scenario: Scenario, phones: Sequence[TruePhone]) -> dict[str, float]:
    """Tokens a second for one cell's phones: the ceiling, the paper's two kinds of round, and no drafts."""
    verifier = _verifier(scenario, phones[0].cell)
    per_sequence_s = (verifier.per_sequence_ms + verifier.per_token_ms) / 1000
    verify_s = ceil(len(phones) / verifier.max_batch) * verifier.fixed_ms / 1000 + len(phones) * per_sequence_s
    crowd = _crowd(phones)
    rounds = Round(crowd, _uplink(scenario), verify_s, verifier.per_token_ms / 1000, verify_s + LONGEST_WINDOW_S)
    batch = min(verifier.max_batch, len(phones))
    without_prefill = {
        "rounds_own_lengths": rounds.goodput(own_lengths(rounds, np.geomspace(_least_window_s(crowd), 4.0, 60))),
        "rounds_one_length": rounds.goodput(one_length(rounds)),
        "verifier_only": batch / max(verifier.fixed_ms / 1000 + batch * per_sequence_s, 1e-9),
    }
    prefill_s = _prefill_s(scenario, phones[0].cell)
    rest = {name: rate / (1 + rate * prefill_s) for name, rate in without_prefill.items()}
    return {"ceiling": ceiling(scenario, phones), **rest}


def ceiling(
    scenario: Scenario, phones: Sequence[TruePhone], longest_wait_s: float = PROMISED_WAIT_S, floor_tokens_s: float = 0
) -> float:
    """The most that any schedule of single-chain drafts could give: full batches, no queues and free saving.

    A linear program. Its unknowns are each phone's turns a second at each length, and then each phone's share.
    """
    crowd, verifier, count = _crowd(phones), _verifier(scenario, phones[0].cell), len(phones)
    fixed_s = verifier.fixed_ms / 1000
    tokens = crowd.tokens(LENGTHS)
    broken = 1 - crowd.agreement ** (LENGTHS + 1)
    phone_s = (LENGTHS > 0) * (LENGTHS * crowd.pace_s + broken * (crowd.round_trip_s + fixed_s))
    verifier_ms = (
        verifier.fixed_ms / verifier.max_batch + verifier.per_sequence_ms + verifier.per_token_ms * (LENGTHS + 1)
    )
    each_phone: list[tuple[Floats | float, float]] = [  # what a turn uses up, and the most for each second
        (_uplink(scenario).draft_airtime_s(LENGTHS) / crowd.channel, 0.0),  # less its share, which is added below
        (phone_s, 1.0),
        (fixed_s, 1.0),
        (-longest_wait_s, -1.0),
        (-tokens, -floor_tokens_s),
    ]
    turns, shares = np.arange(tokens.size), tokens.size + np.arange(count)
    whole_cell = len(each_phone) * count
    entries = [(kind * count + turns % count, turns, use) for kind, (use, _) in enumerate(each_phone)]
    entries.append(
        (np.full(tokens.size, whole_cell), turns, verifier_ms / 1000 + _prefill_s(scenario, phones[0].cell) * tokens)
    )
    entries = [(rows, columns, np.broadcast_to(use, tokens.shape).ravel()) for rows, columns, use in entries]
    entries.append((np.arange(count), shares, np.full(count, -1.0)))
    entries.append((np.full(count, whole_cell + 1), shares, np.ones(count)))
    rows, columns, values = (np.concatenate(part) for part in zip(*entries, strict=True))
    answer = linprog(
        np.concatenate([-tokens.ravel(), np.zeros(count)]),
        A_ub=coo_array((values, (rows, columns))),
        b_ub=np.append(np.repeat([most for _, most in each_phone], count), [1.0, 1.0]),
        bounds=[(0, None)] * tokens.size + [(FLOOR, 1)] * count,
    )
    if not answer.success:
        raise UserError(f"there is no ceiling: this verifier and uplink cannot keep the promises for {count} phones")
    return float(-answer.fun)


def _verifier(scenario: Scenario, cell: int) -> VerifierSpec:
    return scenario.verifiers[scenario.homes[cell]]


def _prefill_s(scenario: Scenario, cell: int) -> float:
    """The verifier's time spent on prompts, for each token of a reply."""
    groups = [group for place, group in scenario.placed() if place == cell]
    prompt_tokens = sum(group.count * _mean(group.prompt_bytes) for group in groups) / PROMPT_TOKEN_BYTES
    reply_tokens = sum(group.count * _mean(group.reply_tokens) for group in groups)
    return _verifier(scenario, cell).prefill_token_ms / 1000 * prompt_tokens / max(reply_tokens, 1)


def _mean(spread: Spread | None) -> float:
    return sum((x1 - x0) * (y0 + y1) for (x0, y0), (x1, y1) in pairwise(points(spread))) / 200


def _crowd(phones: Sequence[TruePhone]) -> Crowd:
    rows = [(min(p.agreement, 1 - 1e-9), 1 / p.draft_tokens_s, p.round_trip_ms / 1000, p.channel) for p in phones]
    return Crowd(*np.array(rows).T)


def _uplink(scenario: Scenario) -> Uplink:
    spec = scenario.uplink
    token_bytes = TOKEN_ID_BYTES + spec.bytes_per_draft_token
    return Uplink(spec.capacity_mbit_s * 1e6 / 8, token_bytes, spec.packet_overhead_bytes, 0)


def _least_window_s(crowd: Crowd) -> float:
    """Every phone must at least hear that the round has begun, and be heard."""
    return max(float(crowd.round_trip_s.max()), 0.02)
