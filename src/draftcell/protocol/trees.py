"""The arithmetic of a draft tree, which phone and server must do alike."""

from functools import lru_cache
from math import exp, log

from draftcell.protocol.limits import MAX_DRAFT_TOKENS

CHAIN = tuple(range(-1, MAX_DRAFT_TOKENS - 1))  # the parents in a draft that does not branch
CODES = 256
CODES_A_NAT = 32  # a confidence c travels as the byte nearest to -32 ln c
LEAST_CONFIDENCE = exp((1 - CODES) / CODES_A_NAT)


def confidence_code(confidence: float) -> int:
    if not confidence > LEAST_CONFIDENCE:
        return CODES - 1
    return int(0.5 - CODES_A_NAT * log(confidence)) if confidence < 1 else 0


@lru_cache(maxsize=512)
def chances(power: float, scale: float) -> tuple[float, ...]:
    """For each code, the chance that such a guess is right, when the phone is trusted this far."""
    return tuple(min(scale * exp(-power * code / CODES_A_NAT), 1.0) for code in range(CODES))
