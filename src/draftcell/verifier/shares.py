"""How a verifier's time and cache are divided between workers."""

from collections.abc import Sequence

from draftcell.verifier.messages import Demand

ROUND_S = 0.035  # a longer round has fewer plans and saves, and staler drafts. See journal/hub.md.
LEAST_PART = 1 / 4  # of an equal share, so that a few riders need not wait out a crowd's whole round


def time_shares(demands: Sequence[Demand]) -> list[float]:
    """In proportion to sessions, so that a round of turns takes as long in every cell.

    Each worker admits what its own share can carry, and so together they admit what the verifier can. One that leads
    no rider counts on an equal share at least, since all may inherit a cell at once. None is kept idle for it.
    """
    equal = 1 / len(demands)
    sessions = [demand.sessions + demand.guests for demand in demands]
    weights = [count and max(count, LEAST_PART * equal * sum(sessions)) for count in sessions]
    shares = [weight / max(sum(weights), 1) for weight in weights]
    return [share if demand.sessions else max(share, equal) for share, demand in zip(shares, demands, strict=True)]


def round_batches(shares: Sequence[float], batch_s: float) -> int:
    """The batches in which each worker has one slice. No slice is larger than a batch."""
    return max(min(int(ROUND_S / batch_s), int(1.1 / max(shares))), 1)


def cache_shares(demands: Sequence[Demand], tokens: int) -> list[int]:
    """Every worker's first want is met before any second one, and so on. The rest is divided equally.

    The smallest of a kind go first. Were all to go a little short, none would have room for a whole new text.
    """
    rooms = [0] * len(demands)
    for wanted in zip(*(demand.wants for demand in demands), strict=True):
        for worker in sorted(range(len(demands)), key=wanted.__getitem__):
            rooms[worker] += max(min(wanted[worker] - rooms[worker], tokens - sum(rooms)), 0)
    return [room + (tokens - sum(rooms)) // len(rooms) for room in rooms]
