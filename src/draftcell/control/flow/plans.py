"""Each phone's standing plan under `flow`: the order that its acks carry, and what its time is worth."""

from functools import lru_cache

import numpy as np
from msgspec import Struct

from draftcell.control.estimates.crowd import Crowd, Flags, Floats, Ints, Uplink
from draftcell.control.flow.market import Market
from draftcell.control.flow.options import Choice
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import NO_DRAFT, Order

TOP_UP_BEATS = 1.0  # how long a phone goes on sending while it waits for a batch
LEAST_TOP_UP = 0.12  # the tokens that a further message must be expected to earn
LEAST_GAP_S = 0.012  # between a phone's messages
# Where slots are cheaper, a phone that is too slow to be timed between its turns is too slow to draft.
PROBE_ABOVE_PRICE = 0.3
OUTRUN_MARGIN = 1.5

_order = lru_cache(maxsize=8192)(Order)


class Plan(Struct, gc=False):
    order: Order = NO_DRAFT
    filler_order: Order = NO_DRAFT  # for a phone that is in every batch that it can be
    length: int = 0
    useful: int = 0  # tokens beyond this are not worth checking
    profit: float = 0.0
    agreement: float = 0.5
    pace_s: float = 1.0
    token_s: float = 1.0  # between the arrivals of tokens, which the upload may slow
    arrives_s: float = 0.0  # from the ack until the planned length is in hand
    slow: bool = False  # a stale upload would hold up the next
    probe: bool = False  # its draft is waited for, so that it can be timed
    timed: bool = False  # its drafter's pace is known
    tokens: float = 1.0  # from a turn


def make_plans(
    crowd: Crowd, timed: Flags, uplink: Uplink, shares: Floats, choice: Choice, market: Market, granted: bool
) -> list[Plan]:
    """With `granted` shares, a phone sends just what it is ordered to, so that its upload can be foreseen."""
    pace_s, beat_s, away_s = crowd.pace_s, market.beat_s, crowd.round_trip_s + market.turn_s

    def upload_s(tokens: Ints) -> Floats:
        return uplink.draft_airtime_s(tokens) / (shares * crowd.channel)

    # A phone that has not been timed drafts one token, which is the surest to arrive and tell its pace.
    length = np.where(timed, choice.lengths, 1)
    useful = _whole(np.log(market.token_price) / np.log(crowd.agreement)).clip(length)
    piece = length.clip(1, uplink.piece_tokens)
    step = _whole(np.ceil(np.maximum(1.2 * upload_s(np.ones(1, np.int64)), LEAST_GAP_S) / pace_s))
    step = np.where(piece < length, piece, np.minimum(step, uplink.piece_tokens))
    step_s, piece_s = upload_s(step), upload_s(piece)
    token_s = np.maximum(pace_s, step_s / step)
    tops_up = timed & (step_s < away_s) & (not granted)
    top_ups = _whole(np.rint(TOP_UP_BEATS * market.gap_s / (step * token_s))) * tops_up
    # A top-up earns only if all before it matched and the batch has not yet left. Most would only cost a message.
    fade = step * (token_s / beat_s - np.log(crowd.agreement))
    top_ups = np.minimum(top_ups, _whole(np.log(step * crowd.agreement**length / LEAST_TOP_UP).clip(0) / fade))
    send_max = np.minimum(length + top_ups * step, useful)
    ahead = 2 + _whole((away_s + 3 * beat_s) / pace_s)
    send_at = (length - 1) % piece + 1
    orders = np.stack([send_at, step, send_max, _whole(send_max + ahead)]) * (length > 0)
    probe = ~timed & (uplink.padded or market.slot_price > PROBE_ABOVE_PRICE)
    slow = probe | timed & (~tops_up | (upload_s(length) > length * pace_s + away_s))

    # A filler's draft is of use only if it outruns the verifier, and then only from where it catches up.
    # Where nobody is passed over, it is of no other use. Acks with no order are gathered, so a near thing does not pay.
    spare = market.slot_price < PROBE_ABOVE_PRICE and not uplink.padded
    outruns = tops_up & (token_s * (OUTRUN_MARGIN if spare else 1) < market.turn_s) & (useful > 1)
    caught_up = np.minimum(1 + _whole(crowd.round_trip_s / beat_s), useful)
    racing = np.stack([caught_up, step, useful, _whole(useful + ahead)])
    filler_orders = np.where(outruns, racing, orders * (~timed | ~slow & (step_s < beat_s) & (not spare)))
    if market.prefers_runs:
        filler_orders *= ~timed

    arrives_s = crowd.round_trip_s + np.maximum(length * pace_s + piece_s, piece * pace_s + piece_s * length / piece)
    columns = length, useful, choice.profit, crowd.agreement, pace_s, token_s, arrives_s, slow, probe, timed
    both = map(_order, *orders.tolist()), map(_order, *filler_orders.tolist())
    return list(map(Plan, *both, *(column.tolist() for column in (*columns, choice.tokens))))


def _whole(tokens: Floats | Ints) -> Ints:
    return np.minimum(tokens, MAX_DRAFT_TOKENS).astype(np.int64)
