"""One review's decisions: who checks each session, what is copied, and how many more sessions there is room for."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import compress
from math import inf

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.pool import risks
from draftcell.pool.copies import LEAVE_WITHIN_S, Copies
from draftcell.pool.forecast import LEAST_HOSTING_S, MARGIN, MOVE_S, failover_s, most_sessions
from draftcell.pool.hosts import Move, level, rehost
from draftcell.pool.risks import Risk
from draftcell.pool.room import HostedText, PoolRoom, room_of
from draftcell.pool.snapshot import HOME, Snapshot
from draftcell.protocol.lending import Rank
from draftcell.protocol.limits import MAX_REPLY_TOKENS, STATUS_EVERY_S

COPY_ROOM = 1.5  # times its length, that is kept for a copy, since replies grow unevenly and a copy cannot be divided
AMPLE_ROOM = 4 * MAX_REPLY_TOKENS
FEW_TEXTS = 4  # that may come or go in any cell, before its plan is out of date
SPARE_ORDER_S = 0.00025  # the least prefill for which a copy that no promise needs is worth the two servers' CPU
STRAINED_ORDER_S = 0.001  # the same, if the primary has little to spare


@dataclass
class PoolPlan:
    moves: list[Move]
    orders: dict[tuple[int, int], Rank]  # of copies, by row and column
    hurried: Flags  # the copies that go ahead of new prompts
    invited: Flags  # new sessions may start there
    slow: Flags  # a standby that should let the other take over
    most_sessions: Floats  # for all cells, with which each heir would still prefill this one in time
    most_peak: float  # of the primary's cache, with which the pool would still have room for the copies
    outgrown: bool  # replies are outrunning their copies, so they have only due turns
    failover: Risk
    move: Risk  # with no heirs unless one is wanted
    lost: dict[int, Risk]  # of helpers, by row
    outrun: set[int]  # those whose loss would stop fitting before more copies were made, so they give only due turns
    room: PoolRoom
    with_standby: list[Risk]  # the primary's loss, together with that of each
    spare_tokens: float = 0.0  # of new text, that would fit in the margin of any loss. None do while text is moving.

    def lost_with(self, risk: Risk) -> int:
        """The room that the standby's own texts need, for one of `with_standby`."""
        return sum(stock.peak for stock in compress(risk.pool.stocks, self.failover.heirs & ~risk.heirs))

    @property
    def idle(self) -> bool:
        """The cell has no sessions, and the caches are so large that old figures would do for its next."""
        pool = self.failover.pool
        return not len(pool.host) and bool((pool.room[pool.staying] > AMPLE_ROOM).all())

    def holds(self, texts: int) -> bool:
        """Too little has changed for another review to be needed within a second."""
        pool = self.failover.pool
        grown = sum(self.failover.newcomers) + texts * max(pool.cell.tokens_s, 1) * STATUS_EVERY_S
        return grown <= self.spare_tokens and abs(texts - len(pool.host)) <= max(texts / 10, FEW_TEXTS)


def make_plan(before: Snapshot) -> PoolPlan:
    moves = rehost(before)
    pool = _moved(before, moves)
    slow, heirs = _heirs(pool)
    failover, move = (
        risks.primary_lost(pool, heirs),
        risks.planned_move(pool, heirs if pool.spreads else pool.lenders & ~pool.leaving),
    )
    lost, second = risks.helpers_lost(pool), risks.heirs_lost(pool, heirs)
    exposed = np.array([row in lost and not lost[row].fits for row in range(len(pool.rows))])
    safe = pool.staying & (~exposed & ~exposed[HOME] | (pool.rows == HOME))
    invited = safe & pool.lenders & (pool.may_host | pool.leaving[HOME]) & (pool.overload_s(pool.sessions) == 0)

    copies, left_s = Copies(pool), [stock.leaving_s or 0.0 for stock in pool.stocks]
    late = left_s[HOME] < MARGIN**2 * LEAVE_WITHIN_S and not (move.heirs.any() and move.fits)
    for row in np.flatnonzero(pool.leaving).tolist() if pool.staying.any() else ():
        copies.drain(row, late=row == HOME and late)
    primary = failover, *(both := risks.standby_lost_too(failover))
    paced = pool.leaving[HOME] and pool.staying.any()
    for risk in [*sorted(lost.values(), key=lambda risk: -risk.prefill_s), *[move] * (not paced), *primary, *second]:
        copies.cover(risk)
        # A drain needs the same time and room, and goes first while it lasts. A return home can wait.
        if risk.pressing and max(left_s) <= 0 and (risk is not move or pool.leaving[HOME]):
            copies.hurry(risk, every=risk is failover or risk is move)
    order_s = STRAINED_ORDER_S if pool.cell.strained else SPARE_ORDER_S
    for row in np.flatnonzero(pool.idle & pool.standbys & ~pool.leaving).tolist():
        behind = pool.planned[row] >= order_s * pool.speeds[row].tokens_s
        copies.cover(Risk(pool, behind, pool.rows == row, inf, pool.speeds[row].batch_s), Rank.SPARE)
    copies.fill_home()

    # With no lender, a drain waits for the copies. If they do not catch up in time, it waits for replies to end.
    draining = left_s[HOME] > 0 and not pool.staying.any() and move.prefill_s > MARGIN**2 * MOVE_S
    outrun = (
        failover.pressing
        and pool.cell.has_verifier
        and pool.cell.tokens_s * pool.admitted.sum() > MARGIN * failover.rates.sum()
    )
    outgrown, limits = bool(draining or (pool.survivable and outrun)), _limits(pool, failover)
    growth = MOVE_S * pool.turns_s * pool.hosted / pool.sessions.clip(1)
    fast = {row for row, risk in lost.items() if (risk.most_s - risk.prefill_s) * risk.rates.sum() < growth[row]}
    fast = {row for row in fast if lost[row].pressing and pool.may_host[row] and not pool.leaving.any()}
    placed, free = {move.column for move in moves}, safe & ((pool.urgent == 0) | (pool.rows == HOME))
    orders, room = copies.orders, room_of(pool, heirs)
    sooner = [each for each in level(pool, free) if each.column not in placed]
    moves += _with_room(pool, room, sooner) if pool.caches else sooner
    plan = PoolPlan(
        moves, orders, copies.hurried, invited, slow, *limits, outgrown, failover, move, lost, fast, room, both
    )
    pressing = any(risk.pressing for risk in (failover, *lost.values()))
    # Cells learn of each other's claims only by their polls, so scarce room needs fresh ones.
    long = max((text.most for text in room.texts), default=0)
    scarce = any(max(stock.owed, long) > stock.room / 2 for stock in pool.stocks)
    if not (moves or pressing or scarce or pool.leaving.any() or pool.urgent.any()):
        needed = any(rank < Rank.SPARE for rank in copies.orders.values())
        spare_s = 0.0 if needed else (1 - MARGIN) * LEAST_HOSTING_S
        if pool.cell.strained and not pool.host.any():  # only the primary can be lost, so all of that margin counts
            spare_s = (MARGIN * failover.most_s - failover.prefill_s) / (1 + len(pool.cell.others_s))
        dear = pool.cell.strained or pool.lenders.any()  # a review of two standbys costs little
        plan.spare_tokens = spare_s * float(failover.rates.sum() * dear)
    return plan


def _with_room(pool: Snapshot, room: PoolRoom, moves: list[Move]) -> Iterator[Move]:
    """A move that only makes turns come sooner may take no room that is kept for a loss."""
    for move in moves:
        owed, column = pool.stocks[move.row].owed, move.column
        after = room.moving(
            HostedText(int(pool.whole[column]), int(pool.to_come[column]), int(pool.host[column])), move.row
        )
        if (not owed or after.rooms[move.row] >= owed) and (after.fits or not room.fits):
            room = after
            yield move


def _moved(pool: Snapshot, moves: list[Move]) -> Snapshot:
    host, planned, rank = pool.host.copy(), pool.planned.copy(), pool.rank.copy()
    for column, row, cached in moves:
        if host[column] >= HOME and not pool.served[column]:
            planned[host[column], column] = pool.whole[column]  # which is told to drop it
        host[column], planned[row, column], rank[row, column] = row, 0, rank[row, column] if cached else Rank.NEW
    return replace(pool, host=host, planned=planned, rank=rank) if moves else pool


def _heirs(pool: Snapshot) -> tuple[Flags, Flags]:
    """The standbys that are slow, and those that would inherit the text: all lenders, or else one standby.

    A lack of room counts against a standby only beside another that could prefill in time. With lending, the choice
    matters only if one of them has nearly everything. The one that is kept warm stays so until another is much quicker.
    """
    rows = pool.standbys & ~pool.leaving if (pool.standbys & ~pool.leaving).any() else pool.standbys
    most_s = failover_s(pool.speeds[HOME])
    lenders = pool.lenders & ~pool.leaving & ~pool.together[HOME] & bool(pool.cell.standbys) & pool.spreads
    seconds = np.array([Risk(pool, pool.whole > 0, pool.rows == n).prefill_s if rows[n] else inf for n in pool.rows])
    in_time = seconds <= max(most_s, seconds.min() + MOVE_S)
    costs = np.where(in_time, seconds + most_s * (pool.room < pool.stocks[HOME].peak), inf)
    slow = rows & (costs > costs.min() + MOVE_S) & (not pool.spreads or costs.min() <= MOVE_S)
    chosen = (rows & ~slow) & (pool.rows == ((rows & ~slow) * (1 + pool.claimed)).argmax())
    return slow, lenders if lenders.any() else chosen


def _limits(pool: Snapshot, failover: Risk) -> tuple[Floats, float]:
    """An heir's new sessions slow its prefill, and copies are made as replies grow. So admission must leave the time
    and the room: all but the cold tokens that a failover has time for need a copy on another verifier."""
    most, most_s = np.full(len(pool.rows), inf), max(risks.failover_time_s(pool), MOVE_S)
    if not (pool.survivable and failover.heirs.any()):
        return most, inf
    spent = (failover.prefill_s + sum(pool.cell.others_s)) / most_s
    for row in np.flatnonzero(failover.heirs).tolist():
        most[row] = most_sessions(pool.speeds[row], spent * failover.whole_rates[row]) - failover.each
    rows, cold = pool.standbys | pool.lenders | (pool.rows == HOME), most_s * float(failover.rates.sum())
    peaks = np.array([stock.peak for stock in pool.stocks])[rows]
    spare = pool.room[rows].sum() - COPY_ROOM * np.maximum(peaks - cold, 0).sum()
    return np.maximum(most, failover.kept), max(float(peaks[HOME] + spare / (1 + COPY_ROOM)), cold)
