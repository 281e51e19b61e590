"""The rate that `flow` gives every phone. Unless the operator names one, it is reading speed.

A verifier that lacks the capacity for that gives as much of it as comes cheap. While there are turns enough for every
reader, as in a surge, one who is about to run out of text is due whatever the floor, and those who are ahead yield.
"""

import numpy as np

from draftcell.control.estimates.crowd import Floats
from draftcell.protocol.limits import MAX_SEATS
from draftcell.settings import LEAST_FLOOR_TOKENS_S, ControlSettings

READING_TOKENS_S = 5.0
READING_FLOOR = 1.2 * READING_TOKENS_S  # a rider also waits for each first token, and a floor forgives old debts
ROOMY_TOKENS_S = 1.5 * READING_TOKENS_S, 1.7 * READING_TOKENS_S  # the mean rates between which it rises to that
READERS_TOKENS_S = 1.1 * READING_TOKENS_S  # the mean rate from which no reader need wait, though the floor is lower
MOST_COST = 0.01  # of the goodput
FLOOR_SLOTS = 0.85  # the most of the slots that the floor may take
FLOOR_MATCHES = 0.7  # the most of the matched tokens that it may count on
STARVED_TOKENS = 1.5  # that each turn would have to yield for the floor
SMOOTHING, MOST_STEP = 1.2, 0.7  # of the way to the floor that is wanted: in a second, and at one review
MOST_RISE = 0.45  # tokens a second in a second, since a new cell's prices start low and make any floor look cheap
FLOORS = np.linspace(LEAST_FLOOR_TOKENS_S, READING_TOKENS_S, 7)
TRUSTED = np.linspace(0.2, 1.0, len(FLOORS))  # where even a small rise is dear, it costs several times the estimate


def cheap_floor(rates: Floats, tokens: Floats, losses: Floats, most_loss_s: float) -> float:
    """The highest floor that loses no more than so many tokens a second, beyond what the least floor loses.

    Phones would have `rates` with no floor. Each further turn gives one of them `tokens`, and costs the cell `losses`.
    """
    lost = (np.maximum(FLOORS[:, None] - rates, 0) / tokens) @ losses
    spent = np.maximum.accumulate((lost - lost[0]) / TRUSTED)
    return READING_TOKENS_S if spent[-1] <= most_loss_s else float(np.interp(most_loss_s, spent, FLOORS))


class RateFloor:
    """Owns the floor in force, and how many phones could have the one that is wanted."""

    def __init__(self, settings: ControlSettings, padded: bool) -> None:
        self.tokens_s = settings.least_floor_tokens_s
        self.readers = settings.floor_tokens_s is None and not padded  # each has a turn before she runs out of text
        self.starved = False  # turns are so few that nearly every phone is behind the floor
        self.level = np.inf  # sessions on the verifier at home if its pool were even, if it may borrow
        self._named = settings.floor_tokens_s
        self._limits_seats = settings.admit_to_floor and settings.policy == "flow"
        self.seats = 1 if self._limits_seats and self._named != 0 else MAX_SEATS
        self._padded = padded

    def review(
        self,
        rates: Floats,
        tokens: Floats,
        losses: Floats,
        slots_s: float,
        matched: float,
        elapsed_s: float,
        turns_s: float,
    ) -> None:
        """The floor is lowered evenly if the slots cannot pay for it. A turn has lately matched so many tokens.

        `turns_s` is the mean for one session, of all that share the cell's verifiers.
        """
        wanted = READING_TOKENS_S if self._named is None else self._named
        affordable = FLOOR_SLOTS * slots_s / float(np.sum(1 / tokens))
        if self._padded:  # plans may promise more than the uplink carries, and nobody waits for a draft while behind
            affordable = min(affordable, (FLOOR_SLOTS + FLOOR_MATCHES * matched) * slots_s / len(tokens))
        if self._limits_seats and wanted:
            # A seat cannot be taken back, so this counts on no more than turns have really given.
            tokens_s = min(len(tokens) * affordable, FLOOR_SLOTS * slots_s * (1 + FLOOR_MATCHES * matched))
            self.seats = int(min(tokens_s / wanted, MAX_SEATS))
        elif self._named is None:
            self.readers = turns_s * (1 + matched) >= READERS_TOKENS_S and not self._padded
            roomy = float(np.interp(turns_s * (1 + matched), ROOMY_TOKENS_S, (LEAST_FLOOR_TOKENS_S, READING_FLOOR)))
            wanted = max(cheap_floor(rates, tokens, losses, MOST_COST * slots_s * (1 + matched)), roomy)
        step = min(SMOOTHING * elapsed_s, MOST_STEP) * (min(wanted, affordable) - self.tokens_s)
        self.tokens_s += min(step, MOST_RISE * elapsed_s) if self._named is None and not self._limits_seats else step
        self.tokens_s = min(self.tokens_s, affordable) if self._padded else self.tokens_s
        self.starved = not self._padded and STARVED_TOKENS * slots_s < wanted * len(tokens)
