"""The price of a slot on one verifier. Whoever outbids it has a turn there, be it a guest or one of its own riders."""

DEAREST = 50.0  # tokens; only a turn that is due outbids it
STEP = 0.05  # tokens, at a batch with twice the winners that are wanted
WANTED = 1.1  # winners for each slot. Guests come in lumps, so with just one many batches would have room.
MOST_EXCESS = 2.0


def next_price(price: float, winners: int, slots: int) -> float:
    """After a batch that had so many slots, and for which so many had outbid the price."""
    return min(max(price + STEP * min(winners / (WANTED * max(slots, 1)) - 1, MOST_EXCESS), 0.0), DEAREST)
