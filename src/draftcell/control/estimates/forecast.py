"""The one forecast of a rider's worst wait. Nothing is admitted, hosted, lent, moved or handed over unless it fits:

the wait so far + noticing the loss + the running batch, with its prefill
    + cold tokens / the rate of prefill that is achieved + its own batch + the process's own delays + the save
<= 2 s, or 5 s if a primary is lost
"""

from typing import NamedTuple

from draftcell.protocol.limits import PROMISED_WAIT_S

SAVE_S = 0.1
PREFILL_SLACK = 1.15  # a rate of prefill is an estimate, and a text cannot be divided among verifiers
STEPS = 5  # at which a turn waits for the process: its draft, its batch, its verdict, its write and its ack


class Speed(NamedTuple):
    """Of one server, as it has measured itself."""

    batch_s: float  # full, with no drafts
    chunk_s: float = 0.0  # of prefill, that a running batch may also hold
    late_s: float = 0.0  # for which work waits until the process gets to it


class Loss(NamedTuple):
    """What is supposed to happen. For a planned move, `noticing_s` is the move's own gap."""

    noticing_s: float = 0.0  # until the next verifier has the turn
    promised_s: float = PROMISED_WAIT_S


def wait_s(server: Speed, loss: Loss, waited_s: float = 0.0, prefill_s: float = 0.0) -> float:
    """If the turn is given by that server, after so much prefill."""
    batches_s = server.batch_s + server.chunk_s + PREFILL_SLACK * prefill_s + server.batch_s
    return waited_s + loss.noticing_s + batches_s + STEPS * server.late_s + SAVE_S


def slack_s(server: Speed, loss: Loss, waited_s: float = 0.0, prefill_s: float = 0.0) -> float:
    """What that wait leaves of the promise. It is negative if the forecast does not fit."""
    return loss.promised_s - wait_s(server, loss, waited_s, prefill_s)


def most_prefill_s(server: Speed, loss: Loss, waited_s: float = 0.0) -> float:
    """The most cold text that fits, as seconds at the rate that is achieved."""
    return slack_s(server, loss, waited_s) / PREFILL_SLACK
