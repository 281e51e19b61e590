"""The one budget of a wait. A decision that could make a turn start again elsewhere is made only if this fits:

the wait so far + noticing the loss + the running batch, with its prefill + its own batch + the save <= 2 s
"""

from draftcell.protocol.limits import PROMISED_WAIT_S

SAVE_S = 0.1


def most_waited_s(noticing_s: float, batch_s: float, chunk_s: float) -> float:
    """The longest wait so far that fits, which is negative if none does. A batch cannot be cut short."""
    return PROMISED_WAIT_S - noticing_s - (batch_s + chunk_s) - batch_s - SAVE_S
