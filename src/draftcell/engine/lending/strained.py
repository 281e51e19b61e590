"""The one rule for a helper that is short of CPU, or whose batches are slow: a cell spares it if it can do without it.

A cell whose own verifier has the helper's engine always can. For any other, a slow verifier is better than none.
See journal/shedding.md.
"""

from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from draftcell.protocol.lending import Strain

OTHERS_FOR_EACH = 2  # helper that rests. With fewer, those others would be crowded, or one would have no heir.


class Use(Enum):
    STAYING = auto()  # like any helper
    LEAVING = auto()  # its guests go as others have room for them
    LOST = auto()  # its guests go at once


class Alternative(NamedTuple):
    """Another working helper of the same engine."""

    strain: Strain
    leaving: bool
    spare_turns: float  # in sessions


def use_of(
    strain: Strain, guests: int, engine_at_home: bool, others: Sequence[Alternative], recovering: bool = False
) -> Use:
    """What a cell makes of a helper with that strain, which checks so many of its sessions.

    While it is `recovering` from a loss, it needs every verifier that its forecast may have counted on.
    """
    if strain is Strain.NONE or (recovering and strain is not Strain.STALLING):
        return Use.STAYING
    if strain is Strain.RESTING and not engine_at_home and not _may_rest(others):
        return Use.STAYING
    if strain is Strain.STALLING and (engine_at_home or _would_take(guests, others)):
        return Use.LOST
    return Use.LEAVING


def is_needed(guests: int, engine_at_home: bool, others: Sequence[Alternative]) -> bool:
    """Whether a cell goes on with a helper whose batches have become slow or late. The `others` are not slow."""
    return not (engine_at_home or _would_take(guests, others))


def _may_rest(others: Sequence[Alternative]) -> bool:
    sound = sum(each.strain is Strain.NONE and not each.leaving for each in others)
    resting = 1 + sum(each.strain is Strain.RESTING for each in others)
    return sound >= OTHERS_FOR_EACH * resting


def _would_take(guests: int, others: Sequence[Alternative]) -> bool:
    spare_turns = [each.spare_turns for each in others if each.strain <= Strain.RESTING and not each.leaving]
    return bool(spare_turns) and sum(spare_turns) >= guests
