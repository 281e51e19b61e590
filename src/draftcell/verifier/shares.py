"""How a verifier's time and cache are divided between workers."""

from collections.abc import Sequence
from statistics import fmean

from draftcell.protocol.lending import Rank
from draftcell.replication.timing import LATE_S
from draftcell.verifier.messages import WorkerDemand

ROUND_S = 0.035  # a longer round has fewer plans and saves, and staler drafts. See journal/hub.md.
LEAST_PART = 1 / 4  # of an equal share, so that a few riders need not wait out a crowd's whole round
MOST_EXCESS = 2  # see `rest_s`


def time_shares(demands: Sequence[WorkerDemand]) -> list[float]:
    """In proportion to sessions, so that a round of turns takes as long in every cell.

    Those on helpers count too. Otherwise a cell that lent some would lose their slots, and so lend more and more.
    Each worker admits what its own share can carry, and so together they admit what the verifier can. One that leads
    no rider counts on what it would have if all inherited their cells at once: its part of the text that the cache has
    been asked to hold, or else an equal part. If a cell waits to move to it, it counts on that cell's part.
    No time is kept idle for it.
    """
    owed = _at_least([demand.sessions + demand.guests + demand.away for demand in demands])
    weights = [demand.sessions + demand.guests and weight for demand, weight in zip(demands, owed, strict=True)]
    texts = _at_least([demand.wants[1] for demand in demands])
    coming = sum(demand.coming for demand in demands)
    hoped = [
        0.0 if demand.sessions else max(text / sum(texts), demand.coming / max(sum(weights) + coming, 1))
        for demand, text in zip(demands, texts, strict=True)
    ]
    return [max(weight / max(sum(weights), 1), part) for weight, part in zip(weights, hoped, strict=True)]


def _at_least(counts: Sequence[int]) -> list[float]:
    return [max(count, LEAST_PART * sum(counts) / len(counts), 1) for count in counts]


def prefill_speedup(demands: Sequence[WorkerDemand], worker: int, shares: Sequence[float]) -> float:
    """Workers lend the time for prefill that they cannot fill to those that can, as far as their deadlines bear it.
    Otherwise a quiet cell's long prompt would have only that cell's small share."""
    if demands[worker].prefill < 1:
        return 1.0
    parts = list(zip(demands, shares, strict=True))
    lent = max(1 - sum(demand.prefill * share for demand, share in parts), 0.0)
    bearable = min((demand.bears for demand in demands if demand.prefill < 1), default=0.0)
    busy = {each: share for each, share in enumerate(shares) if demands[each].prefill == 1}
    return (1 + bearable * lent / sum(busy.values())) * _in_order(demands, busy)[worker] / shares[worker]


def _in_order(demands: Sequence[WorkerDemand], shares: dict[int, float]) -> dict[int, float]:
    """The time of the workers that can fill theirs, moved towards the order that one queue would have.

    Where a phone waits, workers with the most pressing text even theirs out, and the others give them half. Each gives
    only time that its deadlines leave for prefill, and none that a promise is waiting for.
    """
    first = min(demands[each].rank for each in shares)
    if first > Rank.NEW:
        return shares
    level = fmean(share for each, share in shares.items() if demands[each].rank == first)
    takers = [each for each, share in shares.items() if demands[each].rank == first and share <= level + 1e-9]
    given = {
        each: demands[each].bears * (share / 2 if demands[each].rank > first else share - level)
        for each, share in shares.items()
        if each not in takers and demands[each].rank > Rank.URGENT
    }
    gain = sum(given.values()) / len(takers)
    return {each: share - given.get(each, 0.0) + gain * (each in takers) for each, share in shares.items()}


def rest_s(demands: Sequence[WorkerDemand], worker: int, excess: float, batch_s: float) -> float:
    """Between two of its slices. A slice has whole slots, so on a small verifier it takes `excess` times its share.

    The others count on that time, so it gives it back whenever one of them is behind.
    """
    gives_way = excess > MOST_EXCESS and not demands[worker].behind and any(demand.behind for demand in demands)
    return min(excess * batch_s, LATE_S) * gives_way


def round_batches(shares: Sequence[float], batch_s: float) -> int:
    """The batches in which each worker has one slice. No slice is larger than a batch."""
    return max(min(int(ROUND_S / batch_s), int(1.1 / max(shares))), 1)


def cache_shares(demands: Sequence[WorkerDemand], tokens: int) -> list[int]:
    """Every worker's first want is met before any second one, and so on. The rest is divided equally.

    The smallest of a kind go first. Were all to go a little short, none would have room for a whole new text.
    But room for a new text goes to the worker that has refused the most since it last had any. So each rider has the
    same chance, and the room is soon taken. Before it goes one that has no reply at all, and wants at most half.
    """
    rooms = [0] * len(demands)
    held, claimed, new = zip(*(demand.wants for demand in demands), strict=True)
    dark = [bool(each.refusals) and not each.wants[0] and each.wants[2] <= tokens / 2 for each in demands]
    turns = [(not first, -each.refusals, each.wants[2]) for first, each in zip(dark, demands, strict=True)]
    for wanted, order in (held, held), (claimed, claimed), (new, turns):
        for worker in sorted(range(len(demands)), key=order.__getitem__):
            rooms[worker] += max(min(wanted[worker] - rooms[worker], tokens - sum(rooms)), 0)
    return [room + (tokens - sum(rooms)) // len(rooms) for room in rooms]
