"""The one forecast of a rider's worst wait. Nothing is admitted, hosted, lent, moved or handed over unless it fits:

the wait so far + noticing the loss + the running batch, with its prefill
    + cold tokens / (MARGIN x the rate of prefill) + its own batch + the process's own delays + the save
<= 2 s, or 5 s if a primary is lost
"""

from bisect import bisect_left
from math import ceil, inf
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from draftcell.control.estimates.cost import LONGEST_WAIT_S, TURNS_PART
from draftcell.control.estimates.crowd import Flags, Ints
from draftcell.protocol.lending import Speed
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.replication.timing import ABSENT_S, HEARTBEAT_S, LATE_S

MARGIN = 0.8  # of any estimate, that is counted on
STEPS = 5  # at which a turn waits for the process: its draft, its batch, its verdict, its write and its ack
ROUND_S = TURNS_PART * LONGEST_WAIT_S  # for one turn each, which is the longest that admission allows in calm
MOVE_S = 0.6  # of prefill, that a planned handover may leave to do
SHORT_PART = 1 - MARGIN  # of a budget of uncopied text. Copies keep that much of it free for a newcomer.
COPY_GAIN = 2.5  # times its prefill, that a copy must save, since it is also kept up to date
GUEST_COPY_GAIN = 4.0  # the same for a guest's. Its prefill keeps another guest out of the verifier that holds it.
LONGEST_RUN_S = 1.0  # for which a helper may go on with a loan, with no word from its primary
LEG_S = 0.2  # of a run, between two of its answers
SHORTEST_LEG_S = LEG_S / 4  # a run's first leg is cut or stretched, to end when its cell's other legs do
ROOMY_PART = 0.75  # of a helper's slots. With more sessions it would soon stop running them on.
DUE_EVERY_S = 0.35  # a guest's turn, which is the soonest due of any
LEAST_HOSTING_S = 0.45  # with less, early turns and copies take much of a helper's time
SHUT_HOSTING_S = LEAST_HOSTING_S / 2  # which is worth it only to a cell that would otherwise admit nobody


class Loss(NamedTuple):
    """What is supposed to happen. For a planned move, `noticing_s` is the move's own gap."""

    noticing_s: float = 0.0  # until the next verifier has the turn
    promised_s: float = PROMISED_WAIT_S


PRIMARY_LOST = Loss(ABSENT_S, PROMISED_RESUME_S)  # to notice that, elect another, and share out its texts
HELPER_LOST = Loss(LATE_S + HEARTBEAT_S)


def wait_s(server: Speed, loss: Loss, waited_s: float = 0.0, prefill_s: float = 0.0) -> float:
    """If the turn is given by that server, after so much prefill. A save takes a heartbeat at most."""
    batches_s = server.batch_s + server.chunk_s + prefill_s / MARGIN + server.batch_s
    return waited_s + loss.noticing_s + batches_s + STEPS * server.late_s + HEARTBEAT_S


def slack_s(server: Speed, loss: Loss, waited_s: float = 0.0, prefill_s: float = 0.0) -> float:
    """What that wait leaves of the promise. It is negative if the forecast does not fit."""
    return loss.promised_s - wait_s(server, loss, waited_s, prefill_s)


def failover_s(heir: Speed) -> float:
    """The prefill that a failover has time for. The batch with the turn has a chunk of it too."""
    return MARGIN * max(slack_s(heir, PRIMARY_LOST, heir.chunk_s), 0.0)


def hosting_slack_s(host: Speed, heir: Speed) -> float:
    """A helper's loss earns no time, and a turn may first have waited there for a running batch and its own."""
    return slack_s(heir, HELPER_LOST, 2 * (host.batch_s + host.chunk_s + host.late_s))


def may_host(host: Speed, heir: Speed, least_s: float = LEAST_HOSTING_S) -> bool:
    """If not, a helper checks a session alone only because the session's own verifier is lost, leaving or full."""
    return hosting_slack_s(host, heir) >= least_s


def too_slow_to_lose(host: Speed) -> bool:
    """Its guests would be late on a like verifier, however warm their text and however prompt the processes."""
    prompt = replace(host, late_s=0.0)
    return hosting_slack_s(prompt, prompt) < 0


def hosting(host: Speed, heir: Speed, round_s: float = 0.0, least_s: float = LEAST_HOSTING_S) -> tuple[float, float]:
    """For sessions that only a helper can check: the wait at which a turn is sent, and the prefill that they may need.

    The wait gets less of the slack, since early turns cost less than copies. A full helper has no quicker pace than its
    own round, so that takes from the prefill. A batch's time of it is left, since copies always trail their texts.

    A quick helper with a slot for everyone keeps nobody waiting for that pace. Its guests are then spread through
    their legs, and those that have waited longest are prefilled first, so half of a leg and a batch is allowed for.
    """
    left_s = max(hosting_slack_s(host, heir), least_s)
    after_s = max(MARGIN * left_s / 2.5, min(round_s, ROUND_S) - 2 * host.batch_s)
    prefill_s = max(MARGIN * (left_s - after_s), min(left_s / 2, host.batch_s))
    if runs_on(host) and 0 < round_s <= host.batch_s:
        waited_s = (LEG_S + host.batch_s + host.chunk_s) / 2 + 2 * host.late_s
        prefill_s = max(prefill_s, MARGIN * slack_s(heir, HELPER_LOST, waited_s))
    return after_s, prefill_s


def runs_on(helper: Speed) -> bool:
    """Whether its batches are so short that a leg has several. It then writes faster than drafts and loans would."""
    return 4 * helper.batch_s <= LEG_S


def loan_s(helper: Speed, round_trip_s: float, guests: float, sessions: float, round_s: float = 0.0) -> float:
    """What a loan adds to a turn: its travel, and a batch. A helper's first guests must gain more than that, since
    few of their turns share a message. The longer its round, the fewer do.

    A quick helper that has room for its `sessions` runs them on, and their tokens do not travel one by one.
    """
    if runs_on(helper) and sessions < ROOMY_PART * slots(helper):
        return helper.batch_s
    first_s = max(helper.batch_s, round_s - 4 * helper.batch_s)
    return round_trip_s + helper.batch_s + first_s * max(1 - 2 * guests / slots(helper), 0)


def turn_s(server: Speed, sessions: float) -> float:
    """What verifiers are compared by: a batch, after one turn for each session.

    Prefill counts, as a small verifier may spend most of its time on a hub's copies. On a full one it yields to turns.
    """
    round_s = sessions / server.turns_s
    return server.batch_s + server.late_s + max(round_s, min(server.stretch * round_s, ROUND_S))


def prefill_rate(server: Speed, sessions: float, full: bool = False, calm: bool = False) -> float:
    """In tokens a second, beside a turn for each session. To be `full`, a round takes whole batches less one slot.

    While all is `calm`, every session may be in every batch. A recovery gives only the turns that are due.
    With one slot, a chunk cannot share the fixed cost of a turn's batch.
    """
    round_s = ceil(sessions / max(slots(server) - 1, 1)) * server.batch_s if full else sessions / server.turns_s
    checked = sessions if calm else sessions * min((server.batch_s + server.chunk_s) / DUE_EVERY_S, 1)
    batch_s = server.batch_s * (1 - server.turns_part * max(1 - checked / slots(server), 0))
    chunks, free = server.chunk_s / (server.chunk_s + batch_s), 1 - round_s / LONGEST_WAIT_S
    return server.tokens_s * min(max(free if slots(server) > 1 else chunks * free, 1 - TURNS_PART), chunks or 1.0)


def most_sessions(server: Speed, rate: float) -> float:
    """With which it prefills at that rate though it is full, or as fast as it can. Endless if it always does."""
    rate, checks = min(rate, prefill_rate(server, 0)), max(slots(server) - 1, 1)
    rounds = range(2 * checks, ceil(LONGEST_WAIT_S / server.batch_s + 2) * checks, checks)
    slower = bisect_left(rounds, True, key=lambda sessions: prefill_rate(server, sessions, full=True) < rate - 1e-6)
    return rounds[slower] - checks if slower < len(rounds) else inf


def worth_copying(heir: Speed, budget: float, whole: Ints, cold: Ints, to_come: Ints, gain: float = COPY_GAIN) -> Flags:
    """Whether each text's copy seats more than it costs, where `budget` tokens in all may stay uncopied.

    A copy costs a second prefill. It makes room for one more such session in every batch, which then shares the
    batch's fixed cost with more others. So it pays for short prompts and long replies, and on a verifier whose budget
    leaves its batches nearly empty. It must save `gain` times its prefill.
    """
    in_a_batch = np.clip(budget / whole, 1, slots(heir))
    gain_s = to_come * heir.batch_s * (1 - heir.turns_part) / in_a_batch
    worth: Flags = gain_s >= gain * cold / heir.tokens_s
    return worth


def slots(server: Speed) -> int:
    return max(round(server.turns_s * server.batch_s), 1)
