"""The one test for a new request: yes or no, at once, from plain values.

A newcomer gets a seat if all of these hold, and is otherwise told which did not, and when to ask again:

1. The cell is taking new requests.
2. A seat is free, beside those that are kept for replies that resume, for staff, and for riders who go before her.
3. Some verifier could start her within a second.

Riders who ask for the first time go first, since only they can still be on time. Those who were refused have what is
left, the longest waiting first, and after a long wait one seat in five however many others come.
See journal/the-door.md.
"""

from math import ceil
from typing import NamedTuple

from draftcell.engine.limits import Limit
from draftcell.pool.line import LINE_S
from draftcell.protocol.lending import Backlog

FIRST_ASK_S = 1.0  # a rider who has waited no longer can still be on time
SENIOR = 0.75  # of the longest wait
LONG_WAIT_S = 15.0  # that it counts as, at least. Each seat that such a rider is owed makes a first ask late instead.
LEAST_PART, MOST_PART, OWED_PART = 0.3, 0.8, 1.3  # of the usual line, that a rider who was refused may join
KEPT_S = 0.25  # of first asks, for which such a rider leaves seats
MOST_KEPT_PART = 0.1  # of the seats

RETRY_S, LONGEST_RETRY_S = 1.0, 8.0
TRIES = 3  # asks by waiting riders for each seat that comes free, so that one of the longest waiting can have it
LEAST_TRIES_S = 20


class Door(NamedTuple):
    """A cell, as a newcomer finds it."""

    closed: Limit | None  # why it takes no new request at all
    seats: int  # that it may fill
    free: int  # of those, less the ones that replies are about to resume in
    seats_limit: Limit  # what sets their number
    for_staff: int  # of the free ones
    line: Backlog  # at the verifier that could start her soonest
    first_asks_s: float  # from riders who have no seat
    longest_wait_s: float  # of the riders who were refused and will ask again. It is 0 if there are none.
    owes: bool  # the next seat is theirs


class Newcomer(NamedTuple):
    waited_s: float  # since she first asked
    had_turn: bool = False  # she has just had a reply, and still has its seat
    staff: bool = False


def refusal(door: Door, rider: Newcomer) -> Limit | None:
    """The limit that keeps her out, or None if she may have a seat."""
    if door.closed is not None:
        return door.closed
    if rider.staff:
        return None if door.free > 0 else door.seats_limit
    if door.free <= door.for_staff + _seats_to_leave(door, rider):
        return door.seats_limit
    if door.line.wait_s > _part_of_line(door, rider) * LINE_S:
        return limit_of(door.line)
    return None


def limit_of(line: Backlog) -> Limit:
    return Limit.PREFILL if line.prefill_s >= line.room_s else Limit.FAILOVER


def retry_s(waiting: int, seated_s: float, rider: Newcomer) -> float:
    """The mean time after which she should ask again, if so many wait, and so many get seats each second.

    The longer the backlog, the less often each asks. So refusals cost a cell about as much however long it grows.
    """
    backlog_s = waiting / max(TRIES * seated_s, LEAST_TRIES_S)
    soonest_s = RETRY_S / 2 if rider.waited_s < FIRST_ASK_S / 2 and not rider.had_turn else RETRY_S
    return min(max(backlog_s, soonest_s), LONGEST_RETRY_S)


def ahead_s(waited_s: float) -> float:
    """By how much a newcomer passes others in the line of prompts. One who can still be on time keeps her place."""
    return waited_s if waited_s <= FIRST_ASK_S + LINE_S / 2 else 0.0


def is_first_ask(door: Door, rider: Newcomer) -> bool:
    """A rider who has just had a reply takes her turn with those who wait."""
    return rider.waited_s <= FIRST_ASK_S and not (rider.had_turn and door.longest_wait_s)


def is_owed(door: Door, rider: Newcomer) -> bool:
    return door.owes and not rider.had_turn and _seniority(door, rider) >= SENIOR


def _seniority(door: Door, rider: Newcomer) -> float:
    """From 0 to 1, among the riders who wait."""
    return min(rider.waited_s / max(door.longest_wait_s, LONG_WAIT_S), 1.0) if door.longest_wait_s else 1.0


def _seats_to_leave(door: Door, rider: Newcomer) -> int:
    if is_first_ask(door, rider) or is_owed(door, rider):
        return 0
    if rider.had_turn:
        return 1
    first_asks = door.first_asks_s * KEPT_S * (2 - _seniority(door, rider))
    return min(ceil(first_asks) - 1, int(MOST_KEPT_PART * door.seats)) if first_asks else 0


def _part_of_line(door: Door, rider: Newcomer) -> float:
    if is_first_ask(door, rider):
        return 1.0
    if is_owed(door, rider):
        return OWED_PART
    return LEAST_PART + (MOST_PART - LEAST_PART) * _seniority(door, rider)
