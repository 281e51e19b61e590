"""The one rule for who checks a session: it stays where it is cached, and else goes where it would be cached soonest.

So after a loss every helper prefills a part of the cold text, and goes on checking that part. After a handover or a
rider's move, the verifier that checked a session goes on doing so. A copy that is nearly whole draws a session away
from a verifier that is leaving, as soon as its wait allows. A whole copy draws it to or from home, if its turns
would come sooner there.
"""

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.control.estimates.forecast import Loss, slack_s, wait_s
from draftcell.engine.lending.overflow import ROUND_S
from draftcell.engine.prefill.state import REFRESH_EVERY_S
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.bounds import MOVE_S
from draftcell.engine.recovery.holdings import Holdings
from draftcell.engine.recovery.placement import NOWHERE, Placement
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.replication.timing import HEARTBEAT_S

WORK_WEIGHT = 3  # a text goes where more of it is warm, unless that verifier's queue is much the longest
TURNS = 4  # that a session takes from its host's prefill during a recovery
NEARLY_WHOLE = 4  # top-ups, which is one batch's time
NEVER = 1e6
MOVED = Loss(REFRESH_EVERY_S + HEARTBEAT_S)


def rehost(placement: Placement, holdings: Holdings, now: float) -> None:
    seats, host, cold, pace = holdings.seats, holdings.host, holdings.cold, placement.prefill.pace
    little = np.minimum(pace.top_up, holdings.whole - 1)  # one that has none of a text may lack its prefix too
    checkable = cold <= np.minimum(holdings.top_ups[:, None], holdings.whole - 1)  # each verifier has its own limit
    passed_on = placement.passed_on()[seats]
    _level(placement, holdings, checkable & ~passed_on, now)
    columns = np.arange(len(seats))
    # Many short texts wait as long as one long one. One that lacks only its last few tokens is best left in line.
    in_line = holdings.admitted & ~placement.ready[seats] & (cold[0] > little)
    waiting = np.where(host > 0, ~placement.hosted[seats], (host == 0) & (in_line | (cold[0] > pace.top_up)))
    ordered = (host == 0) | (holdings.rank[host, columns] <= Rank.NEW)
    staying = holdings.staying
    nearest = cold[staying].min(axis=0, initial=NEVER)
    drawn = holdings.leaving[host] & (nearest <= NEARLY_WHOLE * pace.top_up) & (nearest < holdings.whole)
    if drawn.any():
        drawn = _in_time(holdings, drawn, placement.waits_s(seats, now))
    loose = (host == NOWHERE) | (waiting & (~ordered | (checkable[staying].any(axis=0) & holdings.admitted))) | drawn
    loose |= passed_on & (host == 0)
    loose |= (shed := _shed(placement, holdings, now))
    if not (loose.any() or waiting.any()):
        return
    waiting &= ~loose
    deadlines = placement.deadlines(seats, now)
    # Sessions that are due within the usual wait go ahead of another cell's resumes.
    others = holdings.urgent * ((deadlines[waiting | loose] > now + LONGEST_WAIT_S).mean() > 1 / 2)
    ahead = waiting & holdings.admitted  # a newcomer's prompt holds up no reply, since it is prefilled after them all
    queued = np.maximum(others, np.bincount(host[ahead], cold[host, columns][ahead], len(cold))) + holdings.prefixes
    rates = holdings.speeds * pace.rates(holdings.running)  # and no verifier admits one during a recovery
    loose |= _overflow(holdings, rates, ahead, deadlines, queued, pace.chunk_s)

    cached = checkable & ~(holdings.leaving[:, None] & drawn)
    favour = np.where(cached, -NEVER * (2 - holdings.leaving[:, None]), NEVER * holdings.leaving[:, None])
    favour[~(holdings.checkers[:, None] | (holdings.rows(placement.stand_ins)[:, None] & passed_on))] = np.inf
    favour[0, shed] = 2 * NEVER
    for row, helper in enumerate(holdings.helpers, start=1):
        if barred := placement.barred(helper):
            favour[row, np.isin(seats, barred)] = np.inf
    favour[0, ~holdings.admitted & ~holdings.leaving[0]] = -3 * NEVER  # nothing says that its copies would suffice
    turn_s = np.array([wait_s(server, MOVED) for server in holdings.servers])
    slower_s = turn_s[0] - turn_s[staying].min(initial=turn_s[0])
    if slower_s + cold[0, loose].sum() / holdings.rates[0] <= MOVE_S / 2 and not (
        holdings.leaving[0] or holdings.urgent[0]
    ):
        favour[0] -= 1 + queued[0] / holdings.rates[0] + WORK_WEIGHT * MOVE_S / 2 * ~drawn  # not worth a loan
    favour[:, passed_on] += holdings.running[:, None]  # the riders that a crash would hold up
    favour[0, passed_on] = np.inf  # it is still the first of equals, if no other may check them
    room, chosen = holdings.room.copy(), np.flatnonzero(loose)
    # Newcomers last. Otherwise by deadline, then those that are warm somewhere, then the longest.
    keys = -holdings.whole, nearest > holdings.whole // 2, deadlines, ~holdings.admitted
    order = np.lexsort([key[chosen] for key in keys])
    for column in chosen[order].tolist():
        whole, lacks = holdings.whole[column], cold[:, column]
        overload_s = holdings.overload_s(newcomers=not holdings.admitted[column])
        done_s = turn_s + (queued + WORK_WEIGHT * lacks) / rates + NEVER / 2 * ((room < whole) + overload_s)
        row = int((done_s + favour[:, column]).argmin())
        placement.texts[seat := int(seats[column])].deadline = float(deadlines[column])
        placement.assign(seat, holdings.helpers[row - 1] if row else None, cached[row, column])
        if waiting[column] and row != host[column]:
            holdings.planned[host[column], column] = whole
        host[column], holdings.planned[row, column] = row, 0
        queued[row] += lacks[row] + TURNS * pace.slot_tokens
        room[row] -= whole
        holdings.sessions[row] += 1


def _level(placement: Placement, holdings: Holdings, copied: Flags, now: float) -> None:
    """Moving to a whole copy costs nothing, so it follows the same rule as a new session."""
    host, seats = holdings.host, holdings.seats
    if holdings.leaving[0]:
        return
    quicker = holdings.staying & [False, *(h in placement.invited and placement.quicker(h) for h in holdings.helpers)]
    for column in np.flatnonzero(copied[0] & (host != 0)).tolist():
        seat, row = int(seats[column]), host[column]
        if row > 0 and holdings.staying[row] and not placement.belongs_at_home(holdings.helpers[row - 1]):
            continue
        if placement.at_home < placement.most_at_home and placement.nearly_home(seat):
            placement.assign(seat, None)
            host[column] = 0
    rows = np.flatnonzero(quicker & (holdings.urgent == 0) & (copied & (host == 0)).any(axis=1)).tolist()
    free = holdings.admitted & (placement.waits_s(seats, now) <= REFRESH_EVERY_S if rows else False)
    for row in rows:
        helper = holdings.helpers[row - 1]
        for column in np.flatnonzero(copied[row] & free & placement.ready[seats]).tolist():
            seat, needed = int(seats[column]), holdings.whole[column] + holdings.to_come[column]
            if not placement.quicker(helper) or holdings.room[row] < needed + placement.prefill.budget.kept:
                break
            if seat not in placement.barred(helper):
                placement.assign(seat, helper, cached=True)
                host[column] = row
                holdings.room[row] -= needed


def _shed(placement: Placement, holdings: Holdings, now: float) -> Flags:
    """Inherited sessions that this verifier has cached but has no turns for, while they have the time to move."""
    shed, others = np.zeros_like(holdings.admitted), holdings.staying & (np.arange(len(holdings.rates)) > 0)
    turns = (np.floor(ROUND_S * holdings.turns_s) - holdings.running)[others].clip(0).sum()
    if (count := int(min(placement.at_home - holdings.starting[0] - placement.most_at_home, turns))) > 0:
        patient = placement.deadlines(holdings.seats, now) > now + PROMISED_WAIT_S
        columns = np.flatnonzero(patient & holdings.admitted & placement.ready[holdings.seats])
        shed[columns[holdings.cold[others][:, columns].min(axis=0).argsort()[:count]]] = True
    return shed


def _in_time(holdings: Holdings, drawn: Flags, waits_s: Floats) -> Flags:
    """Those whose next turns fit the budget on their new hosts. The others stay until they have had a turn."""
    rows, queued, fitting = np.flatnonzero(holdings.staying), holdings.urgent.copy(), drawn.copy()
    columns = np.flatnonzero(drawn)
    for column in columns[waits_s[columns].argsort()].tolist():
        lacks = holdings.cold[:, column]
        row = rows[lacks[rows].argmin()]
        cold = queued[row] + lacks[row]
        most_s = slack_s(holdings.servers[row], MOVED, prefill_s=cold / holdings.rates[row])
        if lacks[row] <= holdings.top_ups[row]:  # it needs no queue, so just after a turn is the best moment
            most_s = max(most_s, REFRESH_EVERY_S)
        fitting[column] = waits_s[column] <= most_s
        queued[row] += lacks[row] * fitting[column]
    return fitting


def _overflow(
    holdings: Holdings, rates: Floats, waiting: Flags, deadlines: Floats, queued: Floats, slack_s: float
) -> Flags:
    """Take the last texts out of each queue that outlasts the others, unless their prefill has begun.

    The first division cannot foresee another cell's recovery on the same verifiers, or a rider who moves in.
    """
    taken, staying = np.zeros_like(waiting), holdings.staying
    level_s = queued[staying].sum() / max(rates[staying].sum(), 1)
    for row in np.flatnonzero(staying & (queued / rates > level_s + slack_s)).tolist():
        columns: Ints = np.flatnonzero(waiting & (holdings.host == row) & (holdings.cold[row] >= holdings.whole))
        columns = columns[np.lexsort((-holdings.whole[columns], deadlines[columns]))[::-1]]
        columns = columns[holdings.cold[row, columns].cumsum() <= queued[row] - level_s * rates[row]]
        taken[columns] = True
        queued[row] -= holdings.cold[row, columns].sum()
    return taken
