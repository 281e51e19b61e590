"""The one budget of a wait. A decision that could make a turn start again elsewhere is made only if this fits:

    the wait so far + noticing the loss + the running batch, with its prefill
        + cold tokens / the rate of prefill that is achieved + its own batch + the save + slack
    <= 2 s, or 5 s if a primary is lost

Each caller asks for the one term that it chooses. The answer is negative if the other terms have spent the budget.
"""

from math import inf

from draftcell.protocol.limits import PROMISED_WAIT_S

SAVE_S = 0.1
PREFILL_SLACK = 1.15  # a rate of prefill is an estimate, and a text cannot be divided among verifiers


def most_waited_s(
    noticing_s: float,
    batch_s: float,
    chunk_s: float,
    cold_tokens: float = 0.0,
    tokens_s: float = inf,
    promised_s: float = PROMISED_WAIT_S,
) -> float:
    """The longest wait so far that fits. The times and the rate are those of the verifier that would give the turn.

    `noticing_s` lasts until that verifier has the turn, so for a planned move it is the move's own gap.
    """
    prefill_s = PREFILL_SLACK * cold_tokens / tokens_s
    return promised_s - noticing_s - (batch_s + chunk_s) - prefill_s - batch_s - SAVE_S


def most_prefill_s(
    waited_s: float, noticing_s: float, batch_s: float, chunk_s: float, promised_s: float = PROMISED_WAIT_S
) -> float:
    """The most cold text that fits, as seconds at the rate that is achieved."""
    return (most_waited_s(noticing_s, batch_s, chunk_s, promised_s=promised_s) - waited_s) / PREFILL_SLACK
