"""Small snapshots of a pool, for tables."""

import numpy as np

from draftcell.pool.snapshot import Snapshot, Surroundings
from draftcell.protocol.lending import Rank, Speed, Stock

# Eight slots. With few riders it prefills 1,000 tokens a second, and a failover has 2.88 s for that.
SPEED = Speed(0.04, 0.11, turns_s=200, tokens_s=1000 * 0.15 / 0.11)
ROOM = 10**6


def verifier(speed=SPEED, **keys):
    return Stock(0, 0, {}, speed, **{"room": ROOM, "free": ROOM, "top_up": 10, "price": 0.0} | keys)


def snapshot(verifiers, whole, host=0, lacks=None, queued=None, barred=(), lend=True, **keys):
    """`verifiers` is a count or a list. Each text is cached on its host alone, but for `lacks` by row and column."""
    stocks = [verifier() for _ in range(verifiers)] if isinstance(verifiers, int) else verifiers
    rows, whole = np.arange(len(stocks)), np.array(whole, int)
    host = np.broadcast_to(host, whole.shape).astype(int)
    cold = np.where(rows[:, None] == host, 0, whole)
    rank, kept_from = np.full_like(cold, Rank.NONE), np.zeros_like(cold, bool)
    for table, changes in (cold, lacks), (rank, queued), (kept_from, dict.fromkeys(barred, True)):
        for place, value in (changes or {}).items():
            table[place] = value
    served = (host >= 0) & (cold[host, np.arange(len(whole))] <= 10)
    by_row = {"trips_s": 0.0, "prefixes": 0.0, "idle": False, "claimed": False}
    by_column = {"to_come": 500, "admitted": True, "served": served, "suspect": False, "waited_s": 0.0, "left_s": 3.0}
    by_column["moments"] = (np.arange(len(whole)) + 0.5) / max(len(whole), 1)
    arrays = {
        name: np.broadcast_to(keys.pop(name, usual), shape).astype(np.asarray(usual).dtype)
        for names, shape in ((by_row, rows.shape), (by_column, whole.shape))
        for name, usual in names.items()
    }
    tables = {"cold": cold, "planned": np.where(rank < Rank.SPARE, 0, cold), "rank": rank, "barred": kept_from}
    names = [f"s{row}" for row in rows[1:]]
    cell = {"standbys": ["s1", "s2"], "lenders": names * lend, "homes": [], "others_s": [], "own": stocks[0]}
    cell |= {"tokens_s": 5.0, "most_sessions": 200, "reserve": True, "on_site": False, "strained": False, "losses": 2}
    cell |= {"zone_of": str, "has_verifier": True}
    around = Surroundings(**{name: keys.pop(name, usual) for name, usual in cell.items()})
    plain = {"successor": "", "with_checks": 100, "kept": 0, "caches": True} | keys
    return Snapshot(around, names, stocks, host=host, whole=whole, **arrays, **tables, **plain)
