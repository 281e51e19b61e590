"""The one rule for who checks a session: it stays where it is cached, and else goes where it would be cached soonest.

So after a loss every helper prefills a part of the cold text, and goes on checking that part. After a handover or a
rider's move, the verifier that checked a session goes on doing so. A copy that is nearly whole draws a session away
from a verifier that is leaving, as soon as the forecast fits. A whole copy draws it wherever its turns would come
sooner.
"""

from typing import NamedTuple

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.pool.forecast import HELPER_LOST, MARGIN, MOVE_S, ROUND_S, slack_s, wait_s
from draftcell.pool.snapshot import HOME, NOWHERE, Snapshot
from draftcell.protocol.lending import Rank
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.replication.timing import LATE_S

WORK_WEIGHT = 3  # a text goes where more of it is warm, unless that verifier's queue is much the longest
NEVER = 1e6


class Move(NamedTuple):
    column: int
    row: int
    cached: bool = True


def checkable(pool: Snapshot) -> Flags:
    """A verifier that has none of a text may lack its prefix too, so that never counts as little."""
    cached: Flags = (pool.cold <= np.minimum(pool.top_ups[:, None], pool.whole - 1)) & ~pool.barred
    return cached


def level(pool: Snapshot, rows: Flags) -> list[Move]:
    """Sessions that have just had a turn go to whole copies on these verifiers, if their turns would come sooner.

    Other cells may be doing the same, so each move counts twice, and one between helpers must gain a batch.
    """
    moves, sessions, needs = [], pool.sessions.copy(), np.tile(pool.whole + pool.to_come, (len(rows), 1))
    room, needs[HOME] = pool.room - pool.kept, pool.cold[HOME]
    room[HOME], turns = pool.with_checks, pool.most_at_home - pool.hosted[HOME]
    free = pool.served & pool.admitted & (pool.waited_s <= LATE_S) & ~pool.leaving[pool.host] & ~pool.suspect
    extra_s = np.outer(pool.rows > HOME, pool.host > HOME) * pool.speeds[HOME].batch_s
    extra_s[~(checkable(pool) & rows[:, None] & free)] = np.inf
    sooner = (pool.turn_s(sessions + 2)[:, None] + extra_s).min(axis=0) < pool.turn_s(sessions)[pool.host]
    for column in np.flatnonzero(sooner).tolist():
        there_s = np.where(needs[:, column] <= room, pool.turn_s(sessions + 2) + extra_s[:, column], np.inf)
        there_s[HOME] += NEVER * (turns < 1)
        if there_s[row := int(there_s.argmin())] < pool.turn_s(sessions)[host := pool.host[column]]:
            moves.append(Move(column, row))
            sessions[[host, row]] += -2, 2
            room[row], turns = room[row] - needs[row, column], turns - (row == HOME)
    return moves


def rehost(pool: Snapshot) -> list[Move]:
    """For the sessions that have no host, or cannot stay with theirs."""
    host, cold, cached, home = pool.host, pool.cold, checkable(pool), pool.speeds[HOME]
    nearest, at = pool.least(cold, pool.staying), (host, pool.columns)
    waiting = (host != NOWHERE) & ~pool.served & ~((host == HOME) & cached[HOME])  # those few tokens are best left
    unordered = (host > HOME) & (pool.rank[at] > Rank.NEW)
    loose = (host == NOWHERE) | pool.barred[at] | (shed := _shed(pool))
    loose |= waiting & (unordered | (cached[pool.staying].any(axis=0) & pool.admitted))
    drawn = pool.leaving[host] & ~loose & (nearest <= home.batch_s * home.tokens_s) & (nearest < pool.whole)
    drawn &= ~_outnumbered(pool)
    if not (loose | drawn | waiting).any():
        return []
    # Sessions that are due within the usual wait go ahead of another cell's resumes. Newcomers hold up nobody.
    others = pool.urgent * ((pool.left_s[loose | drawn | waiting] > LONGEST_WAIT_S).mean() > 1 / 2)
    ahead = waiting & ~loose & ~drawn & pool.admitted
    queued = np.maximum(others, np.bincount(host[ahead], cold[at][ahead], len(cold))) + pool.prefixes
    loose |= _overflow(pool, ahead, queued)

    cached &= ~(pool.leaving[:, None] & drawn)
    favour = np.where(cached, -NEVER * (2 - pool.leaving[:, None]), NEVER * pool.leaving[:, None])
    favour[HOME, shed] = 2 * NEVER
    favour[HOME, ~pool.admitted & pool.staying[HOME]] = -3 * NEVER  # nothing says that its copies would suffice
    base_s = np.array([wait_s(speed, HELPER_LOST) for speed in pool.speeds])
    home_s = base_s[HOME] - base_s[pool.staying].min(initial=NEVER) + cold[HOME, loose].sum() / pool.rates[HOME]
    if home_s <= MOVE_S / 2 and pool.staying[HOME] and not pool.urgent[HOME]:  # not worth a prefill elsewhere
        nearer = cached[HOME + 1 :].any(axis=0) & (cold[HOME] > 0)  # a helper could give its turn at once
        favour[HOME, loose & ~nearer] -= 1 + queued[HOME] / pool.rates[HOME] + WORK_WEIGHT * MOVE_S / 2
    alone_s = (queued[HOME] + cold[HOME, loose & pool.admitted].sum()) / pool.rates[HOME]
    if not pool.spreads and pool.staying[HOME]:
        favour[HOME, loose & ~shed & (alone_s <= MARGIN * pool.left_s)] = -3 * NEVER
    favour[:, pool.suspect] += pool.running[:, None]  # the riders that a crash would hold up
    favour[pool.barred | ~((pool.lenders | (pool.rows == HOME))[:, None] | pool.barred[HOME])] = np.inf

    moves, room, running, chosen = [], pool.room.copy(), pool.running.copy(), np.flatnonzero(loose | drawn)
    # Newcomers last. Otherwise by deadline, then those that are warm somewhere, then the longest.
    keys = -pool.whole, nearest > pool.whole // 2, pool.left_s, ~pool.admitted
    for column in chosen[np.lexsort([key[chosen] for key in keys])].tolist():
        whole, lacks = pool.whole[column], cold[:, column]
        # A cache that has the text and may later be too full is better than a turn that is sure to be late.
        in_time = (queued + lacks) / pool.rates <= MARGIN * pool.left_s[column]
        needs = whole if ((room >= whole) & in_time & (favour[:, column] < np.inf)).any() else lacks
        full = (room < (needs if loose[column] and pool.admitted[column] else whole)).astype(float)
        full += pool.overload_s(running + (pool.sessions - pool.running) * ~pool.admitted[column])
        done_s = base_s + (queued + WORK_WEIGHT * lacks) / pool.rates + NEVER / 2 * full
        speed = pool.speeds[row := int((done_s + favour[:, column]).argmin())]
        if not loose[column]:  # it can stay. With no queue to wait in, just after a turn is the best moment to go.
            least_s = 0.0 if cached[row, column] else speed.batch_s + speed.chunk_s  # a queue takes a whole batch
            most_s = slack_s(speed, HELPER_LOST, prefill_s=max((queued[row] + lacks[row]) / pool.rates[row], least_s))
            if row == host[column] or pool.waited_s[column] > max(most_s, LATE_S if cached[row, column] else -NEVER):
                continue
        moves.append(Move(column, row, bool(cached[row, column])))
        turns = PROMISED_RESUME_S / LONGEST_WAIT_S  # that it takes from its host's prefill during a recovery
        queued[row] += lacks[row] + turns * speed.tokens_s / speed.turns_s
        room[row] -= whole
        running[row] += 1
    return moves


def _outnumbered(pool: Snapshot) -> Flags:
    """Admission counted on every verifier, but in a change of model few may have a session's engine. Until those that
    stay have the turns for all of its sessions, none leaves the others: each cell would fill the same free turns."""
    able = ~pool.barred
    lacking = pool.running @ able > (ROUND_S * pool.turns_s * pool.staying) @ able
    outnumbered: Flags = lacking & pool.barred[pool.staying].any(axis=0)
    return outnumbered


def _shed(pool: Snapshot) -> Flags:
    """Inherited sessions that the primary has cached but has no turns for, while they have the time to move."""
    shed, others, here = np.zeros_like(pool.admitted), pool.staying & pool.lenders, (pool.host == HOME) & pool.admitted
    turns = (np.floor(ROUND_S * pool.turns_s) - pool.running)[others].clip(0).sum()
    if (count := int(min(np.count_nonzero(here) - pool.most_at_home, turns))) > 0:
        columns = np.flatnonzero(here & pool.served & (pool.left_s > PROMISED_WAIT_S))
        shed[columns[pool.least(pool.cold, others)[columns].argsort()[:count]]] = True
    return shed


def _overflow(pool: Snapshot, waiting: Flags, queued: Floats) -> Flags:
    """Take the last texts out of each queue that outlasts the others, unless their prefill has begun.

    The first division cannot foresee another cell's recovery on the same verifiers, or a rider who moves in.
    """
    taken, staying, rates = np.zeros_like(waiting), pool.staying, pool.rates
    level_s = queued[staying].sum() / max(rates[staying].sum(), 1)
    for row in np.flatnonzero(staying & (queued / rates > level_s + pool.speeds[HOME].chunk_s)).tolist():
        columns = np.flatnonzero(waiting & (pool.host == row) & (pool.cold[row] >= pool.whole))
        columns = columns[np.lexsort((-pool.whole[columns], pool.left_s[columns]))[::-1]]
        columns = columns[pool.cold[row, columns].cumsum() <= queued[row] - level_s * rates[row]]
        taken[columns] = True
        queued[row] -= pool.cold[row, columns].sum()
    return taken
