"""One price for a slot, across workers.

Each cell's auction finds the price at which its own riders fill its slices. Slots move from workers where that price is
low to those where it is high, until all pay the same, as they would in one auction. What a drafted token must be worth
follows from that price, so drafts go where they pay most too.
"""

from collections.abc import Sequence
from math import exp

from draftcell.verifier.messages import Demand

GAIN = 1.0  # a second. A cell's price follows its supply in about that time.
LEAST_TILT, MOST_TILT = 0.4, 4.0
SAFE_ROUND_S = 0.5  # bids leave a worker a turn for each session this often, so admission has room to spare


class Bids:
    """Owns each worker's *tilt*: its slots, over those that its sessions alone would earn it."""

    def __init__(self, workers: int) -> None:
        self._tilts = [1.0] * workers
        self._at = [0.0] * workers

    def follow(self, worker: int, demands: Sequence[Demand], now: float) -> None:
        """That worker has just named its price."""
        elapsed_s, self._at[worker] = min(now - self._at[worker], 1 / GAIN), now
        if (price := demands[worker].price) is None:
            self._tilts[worker] **= exp(-GAIN * elapsed_s)
            return
        bidders = [(each.price, each.sessions) for each in demands if each.price is not None]
        mean = sum(price * count for price, count in bidders) / max(sum(count for _, count in bidders), 1)
        tilt = self._tilts[worker] * exp(GAIN * elapsed_s * min(max((price - mean) / max(mean, 1.0), -1), 1))
        self._tilts[worker] = min(max(tilt, LEAST_TILT), MOST_TILT)

    def shares(self, shares: Sequence[float], demands: Sequence[Demand], turns_s: float) -> list[float]:
        """The time of the workers that lead riders, divided afresh. As the verifier fills, bids count for less."""
        leading = [worker for worker, demand in enumerate(demands) if demand.sessions]
        whole, tilted = sum(shares[w] for w in leading), {w: shares[w] * self._tilts[w] for w in leading}
        wanted = {w: each * whole / sum(tilted.values()) for w, each in tilted.items()}
        needed = {w: (demands[w].sessions + demands[w].guests) / turns_s / SAFE_ROUND_S for w in leading}
        parts = [max(shares[w] - needed[w], 0) / (shares[w] - wanted[w]) for w in leading if wanted[w] < shares[w]]
        part = min([1.0, *parts])
        return [share + part * (wanted.get(worker, share) - share) for worker, share in enumerate(shares)]
