"""Stop strings, as every verifier applies them."""

from collections.abc import Callable

from draftcell.models.base import Job, Verdict
from draftcell.protocol.phone import Finish


def cut_at_stop(job: Job, verdict: Verdict, piece: Callable[[int], bytes]) -> Verdict:
    """End the verdict with the first token that completes a stop string, which may have begun in earlier batches.

    It keeps no state, so a new primary finds the same place.
    """
    stops = [stop.encode() for stop in job.request.stop]
    reach = max(map(len, stops), default=0)
    text, position = b"", job.position
    while position and len(text) < reach:
        position -= 1
        text = piece(job.tokens[position]) + text
    for count, token in enumerate(verdict.tokens, start=1):
        text += piece(token)
        if any(stop in text for stop in stops):
            return Verdict(verdict.tokens[:count], Finish.STOP_STRING)
    return verdict
