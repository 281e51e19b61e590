"""The orders of phones that draft trees. A phone stops when its next step would earn less than its profit."""

import numpy as np

from draftcell.control.estimates.crowd import Crowd, Floats, Uplink
from draftcell.control.flow.market import Market
from draftcell.control.flow.plans import Plan
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.packed import SHAPE_BYTES
from draftcell.protocol.phone import TreeOrder

LEAST_TREE_TOKENS = 3  # in a message that is worth its overhead; heavier tokens go as a chain, piece by piece
TREE_BYTES = 150  # a usual message, with its headers
UPLOAD_DELAY = 0.6  # the part of a longer upload by which the turn comes later
SENT_PRICE = 0.8  # a token that is worth this part of the going price is sent, since the price varies
HURRY = 1.25  # a phone stops a little early, since it keeps some of what it drafts ahead
HASTY_PRICES = 1.0, 1.2
MOST_RIPE = 0.98
LONGEST_RUN = 2.5  # a tree that stays promising may take this many times the planned steps
TOP_UP_TOKENS = 0.1  # the least gain that is worth another message
FILLER_LEAST = 0.02


def plan_trees(
    plans: list[Plan], crowd: Crowd, trusts: list[tuple[float, float]], uplink: Uplink, shares: Floats, market: Market
) -> None:
    """Turn plans that were made for chains into plans for trees."""
    price, pace_s = market.token_price, crowd.pace_s
    length, profit, slow = np.array([(plan.length, plan.profit, plan.slow) for plan in plans]).T
    byte_s = 1 / (uplink.bytes_s * shares * crowd.channel)
    # A token must pay for its check, and for the time by which its upload delays the turn.
    least = SENT_PRICE * price + UPLOAD_DELAY * np.maximum(profit, 1) * (uplink.token_bytes + SHAPE_BYTES) * byte_s
    # Where a slot is worth less than a token, nobody queues, and a top-up would come too late.
    tops_up, top_up = market.slot_price > 1, TOP_UP_TOKENS + price + market.message_price
    # A step yields its leaf's worth times the chance that some guess is right, which lies between the agreement and 1.
    # The server's guesses carry on from it, so it yields more, and the length planned for a chain says less.
    carried = 1 + market.guessed
    # But as the slot price falls towards that of a turn with no draft, slots go to phones that are halfway through a
    # tree, which is then lost. Shorter trees fill those slots better.
    haste = np.interp(market.slot_price, HASTY_PRICES, (carried, 1))
    ripe = HURRY * haste * profit * pace_s / np.sqrt(crowd.agreement * carried) + price / crowd.agreement
    # A slow upload is followed by its count of tokens, so that phone drafts a fixed number of steps.
    ripe = np.minimum(ripe, MOST_RIPE) * (1 - slow)
    in_time = (market.patience_s - crowd.round_trip_s - TREE_BYTES * byte_s) / pace_s
    longest = np.minimum(LONGEST_RUN * carried * length, in_time) * ((profit > 0) | (carried > 1)) * (1 - slow)
    send_at = np.maximum(length, longest).clip(max=MAX_DRAFT_TOKENS // 2).astype(int)
    draft_max = send_at + 2 + ((crowd.round_trip_s + market.turn_s + 3 * market.beat_s) / pace_s).astype(int)
    columns = (column.tolist() for column in (send_at, draft_max, least, ripe))
    for plan, trust, steps, most, worth, whole in zip(plans, trusts, *columns, strict=True):
        if plan.slow and uplink.padded:
            continue  # each piece of a chain is a sign of life
        if plan.length:
            step = plan.order.step if tops_up and not plan.slow else 0
            plan.order = TreeOrder(steps, step, MAX_DRAFT_TOKENS, most, worth, whole, top_up, *trust)
        if (filler := plan.filler_order).send_at:
            lengths = filler.send_at, filler.step, MAX_DRAFT_TOKENS, filler.draft_max
            plan.filler_order = TreeOrder(*lengths, max(worth, FILLER_LEAST), 0.0, top_up, *trust)
