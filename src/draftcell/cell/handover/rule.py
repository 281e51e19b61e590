"""The one rule for unplanned handovers.

A cell moves when its deadlines are being missed or are about to be, and the successor passes the admission test and
would do better. Long waits alone prove nothing: a crowd, a cold cache or a fault that every server shares would go with
the cell. So both servers are judged by their **lag**, which is what the machine adds to a wait, whatever its load.
The one crowd that would not go with the cell is more than this verifier has turns for, where the successor has them.

Lag shows only in a server that has the work. So to leave a slow verifier or disk, a cell also needs `evidence`.
"""

from collections.abc import Sequence
from math import ceil
from statistics import fmean
from typing import NamedTuple

from draftcell.cell.handover import evidence
from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.pool.forecast import STEPS, Loss, wait_s
from draftcell.protocol.lending import Speed
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.protocol.peer import Batches, Condition, HandoverRequest
from draftcell.replication.timing import ANSWER_S, HEARTBEAT_S, LATE_S, PROBE_EVERY_S

TOO_LONG_S = PROMISED_WAIT_S - ANSWER_S  # a move itself adds that much: the swap, the merge and the phones' resumes
STALLED_S = TOO_LONG_S / 2  # a delay that is enough for a primary to be failing
LONGEST_COOLDOWN_S = 600.0
MOVE_TRIPS = 5
UNSHAPED_S = 2 * PROBE_EVERY_S + ANSWER_S  # by which every standby that lacks the shaper has said so
UNPLANNED_STEPS = 2
FAR_SLOWER = 10  # times. A late process does more at each visit to a link, by which that is measured.
QUICKER = 4  # times the turns. A standby's estimate may be twice what it would achieve.

HUNG = "its verifier has hung"
STALLING = "its process keeps stalling"
SWAMPED = "its process is short of CPU"
SLOW_VERIFIER = "its verifier has become slow"
OUTPACED = "its verifier would resume the replies too late"
OVERFULL = "its verifier has too few turns for its sessions"
SLOW_DISK = "its disk is slow"
STUCK_DISK = "its disk has stalled"
UNCONFIRMED = "its standbys confirm its writes late"
# A primary that is merely slow still serves. Its successor can show how it copes with one cell before it takes another.
MERELY_SLOW = (SWAMPED, SLOW_VERIFIER, OUTPACED, OVERFULL, SLOW_DISK)


class Load(NamedTuple):
    """The turns that one verifier gives."""

    slots: int = 1
    batch_s: float = 0.0
    own: int = 0  # to this cell's sessions
    all: int = 0  # to those of every cell

    def round_s(self, sessions: int) -> float:
        return max(sessions / self.slots, sessions > 0) * self.batch_s

    def longest_wait_s(self, gap_s: float, their_round_s: float = 0.0) -> float:
        """Through a well timed planned move. Some of its gap passes while other cells would have had their turns.

        Those are the other cells here, or the successor's own round if that is longer.
        """
        own_s = self.own / self.slots * self.batch_s
        all_s = max(self.round_s(self.all), own_s + their_round_s)
        return max(self.round_s(self.own) + gap_s, all_s + (gap_s * own_s / all_s if own_s else 0.0))


class Plight(NamedTuple):
    """How a primary's phones are doing, and how much of that is its own fault."""

    sessions: int
    wait_s: float  # the longest in progress
    delay_s: float = 0.0  # the hold-up that is going on, or that keeps coming back
    lag_s: float = 0.0  # that, or all the time lately in which the process was not run
    reason: str = ""
    load: Load = Load()
    unreached: bool = False  # most phones are silent, and cannot ask for a relay
    relays: Sequence[str] = ()  # a standby for each reply that goes through one
    stopping: bool = False  # a drain has had its last call
    pooled: bool = False  # other verifiers may take its turns
    hosts: Sequence[Load] = ()  # the helpers that do
    swamped: bool = False  # its process is short of CPU, and it is this cell's turn to go
    turns_s: float = 0.0  # that its process gives, plus what punctual ticks would cost, if its own work holds it up
    second: bool = False  # another of its cells is leaving, which may be enough
    unshaped: bool = False  # the shaper has long been silent, so no phone can be given a share
    may_pass: bool = False  # it is short of CPU, but is getting by, or crawls only while its host stops it
    batches: Batches = Batches()
    sync_s: float = 0.0
    verifiers: Sequence[str] = ()  # the cell's pool, if this server has no verifier of its own
    stranded: bool = False  # none of those is in reach, so no turn can be given


def failing(own: Plight) -> bool:
    """One more such delay would leave no time for a move."""
    return max(own.wait_s, own.delay_s) + own.delay_s > TOO_LONG_S


def overfull(own: Plight) -> bool:
    """The waits are long, and will stay so: one turn for each session takes more than is promised.

    A pool may give the turns that this verifier cannot, and then it would be the move that broke the promise.
    """
    slots, batch_s, sessions, every = own.load
    long_s = PROMISED_WAIT_S if own.pooled else TOO_LONG_S
    return sessions > 0 and not own.second and own.wait_s > long_s and ceil(every / slots) * batch_s > PROMISED_WAIT_S


def rides_out(late_s: float, lost_s: float, round_s: float, rest_s: float) -> bool:
    """A process that is short of CPU keeps its cells while its late steps and a round of turns fit the longest wait.

    Its standbys are often short too, which shows only once they lead, and a move among those takes seconds.
    The part of a round that its sessions rest for is its own choice. `lost_s` is what its host took of the last 2 s.
    """
    return max(STEPS * late_s + max(round_s - rest_s, 0.0), lost_s) <= LONGEST_WAIT_S


def far_slower(own: Condition, successor: Condition) -> bool:
    """At the same work for each phone. An idle standby has more turns to spare even if it is no quicker."""
    return own.resumes_s * successor.phones > FAR_SLOWER * successor.resumes_s * own.phones


def better(own_lag_s: float, their_lag_s: float) -> bool:
    """By more than the move costs. A standby has less to do than it would as the primary, so its lag counts twice."""
    return own_lag_s > 2 * their_lag_s + ANSWER_S


def quicker(own: Plight, successor: Condition) -> bool:
    """The primary's own work would go with the cell, so if that holds it up, the successor must do it faster."""
    if own.reason in (SLOW_VERIFIER, OUTPACED):
        return evidence.quicker_batches(own.batches, successor.batches, own.sessions)
    if own.reason in (SLOW_DISK, STUCK_DISK):
        return evidence.quicker_syncs(own.delay_s, own.sync_s, successor.sync_s)
    if own.reason == UNCONFIRMED:  # which their own disks may explain, with no fault in this server's links
        return evidence.stuck(own.delay_s, successor.sync_s)
    return quicker_process(own, successor)


def quicker_process(own: Plight, successor: Condition) -> bool:
    """One whose host withholds CPU takes that time for spare."""
    if not own.turns_s:
        return True
    return not successor.starved and successor.lag_s < LATE_S and successor.turns_s >= QUICKER * own.turns_s


def has_the_turns(own: Plight, successor: Condition) -> bool:
    """Its room follows from a fit of all its batches, so its recent ones must bear that out."""
    if not (successor.willing and successor.batches.recent):
        return False
    return evidence.longest_round_s(own.sessions, successor.batches) <= PROMISED_WAIT_S


def suspects_its_verifier(own: Plight) -> bool:
    """Whether idle standbys should be measured. That starts at the first late batch, so that no move waits for it."""
    if own.batches.most_s > own.load.batch_s + LATE_S:
        return True
    return own.reason in (SLOW_VERIFIER, OUTPACED) or overfull(own)


def lagging(own: Plight, successor: Condition) -> bool:
    """One that limps is a successor only to a hung verifier, and once that has stopped the cell any lag is better."""
    last_resort = successor.limping and own.delay_s > TOO_LONG_S
    return last_resort or (failing(own) and better(own.lag_s, successor.lag_s) and quicker(own, successor))


def worth_taking(request: HandoverRequest, own: Condition) -> bool:
    """The successor's side of `lagging`, by its own news of itself, which is fresher than the primary's."""
    last_resort = own.limping and request.reason == HUNG and request.lag_s > TOO_LONG_S
    return last_resort or not request.lag_s or better(request.lag_s, own.lag_s)


def relieves(own: Plight, successor: Condition) -> bool:
    """A swamped primary's riders will be late, so it need not wait for a deadline to be in danger."""
    busy = successor.starved or successor.lacks(own.sessions * max(successor.cells, 1))
    return not busy and own.lag_s > 2 * successor.lag_s and quicker_process(own, successor)


def resumes_s(own: Plight, successor: Condition) -> float:
    """The successor's CPU for those of its phones that are owed tokens."""
    return successor.resumes_s * min(own.sessions / max(successor.phones, 1), 1)


def too_late(own: Plight, successor: Condition) -> bool:
    """A primary that is short of CPU may yet be in time, as after one bad second, and the move would not be.

    In an unplanned one the successor must also tell each phone, and read its answer.
    """
    move_s = HEARTBEAT_S + own.load.batch_s + UNPLANNED_STEPS * resumes_s(own, successor)
    return own.may_pass and own.wait_s < PROMISED_WAIT_S < own.wait_s + move_s


def should_move(own: Plight, successor: Condition, reached: bool, cooling: bool) -> bool:
    """`reached` says that the silent phones answer the successor.

    A primary that has stopped altogether is worse than a crowded successor, and than one more futile move.
    """
    if own.unreached and reached and not cooling:
        return True
    stopped = own.delay_s > TOO_LONG_S
    roomy = not (cooling or successor.lacks(own.sessions) or too_late(own, successor))
    if roomy and overfull(own) and has_the_turns(own, successor):
        return True
    return (stopped or roomy) and lagging(own, successor)


def next_cooldown_s(cooldown_s: float, led_s: float, doubling: bool) -> float:
    """The cell's cooldown after a move. If an unplanned one is needed soon after the last, that one did not help.

    A drain, the return home and a move that could not wait for the cooldown only carry it along.
    """
    carried_s = cooldown_s if led_s < cooldown_s + LONGEST_COOLDOWN_S / 10 else 0.0
    return min(max(2 * carried_s, PROMISED_RESUME_S), LONGEST_COOLDOWN_S) if doubling else carried_s


def round_trip_s(recent_s: Sequence[float], swamped: bool) -> float:
    """A planned move's are taken to be the longest of late. A swamped process measures its own delays too, and staying
    would cost as much."""
    return min(recent_s) if swamped else fmean(sorted(recent_s)[-max(MOVE_TRIPS, len(recent_s) // 3) :])


def gap_s(round_trip_s: float, lag_s: float, batch_s: float, running_s: float) -> float:
    """What a planned move adds to each wait. It earns no extra time, so this and a round must fit in the promise.

    The successor has the turns after five round trips between servers, three saves that may lag, and the swap.
    The rest is the budget of any wait, with the successor's batches and no prefill.
    """
    noticing_s = MOVE_TRIPS * round_trip_s + 3 * lag_s + HEARTBEAT_S
    return wait_s(Speed(batch_s, running_s - batch_s), Loss(noticing_s))


def timely(own: Plight, gap_s: float, overdue: bool) -> bool:
    """A planned move is made when waits are at their shortest. If that is `overdue`, it need only break none.

    The gap is an estimate. Waits grow throughout a long batch, so a move in its first half gains slack at no cost.
    """
    shortest = own.wait_s + gap_s <= own.load.longest_wait_s(gap_s) + own.load.batch_s
    slack_s = min(max(own.load.batch_s - HEARTBEAT_S, 0.0) / 2, LATE_S)
    # A helper gets all of its turns back at once. Its round already counts a turn's own batch and save.
    last_s = max((host.longest_wait_s(gap_s - host.batch_s - HEARTBEAT_S) for host in own.hosts), default=0.0)
    breaks = own.wait_s < PROMISED_WAIT_S < max(own.wait_s + gap_s + slack_s, last_s)
    return not (own.sessions or own.wait_s) or ((shortest or overdue) and not breaks)
