"""How a verifier's time and cache are divided between workers."""

from collections.abc import Sequence

from draftcell.verifier.messages import Demand

ROUND_S = 0.035  # a longer round has fewer plans and saves, and staler drafts. See journal/hub.md.
LEAST_ROUND = 2  # batches, since a slice that comes while one runs must sit that one out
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
    return max(min(max(int(ROUND_S / batch_s), LEAST_ROUND), int(1.1 / max(shares))), 1)


def cache_shares(demands: Sequence[Demand], tokens: int) -> list[int]:
    """What each wants, and an equal part of the rest. If they want too much, all go short by the same part."""
    wanted = [demand.wanted_room for demand in demands]
    if (spare := tokens - sum(wanted)) >= 0:
        return [each + spare // len(wanted) for each in wanted]
    return [each * tokens // sum(wanted) for each in wanted]
