"""How far each phone's confidence can be believed, learnt from how its guesses have fared."""

import numpy as np

from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.trees import chances
from draftcell.sessions.drafts import HeldDraft

# A guess of confidence c is right with the chance scale * c ** power. At a power of 0, confidence says nothing.
POWERS = (0.0, 0.2, 0.35, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0, 1.15, 1.3, 1.5, 1.8, 2.2, 3.0)
SCALES = (0.05, 0.15, 0.25, 0.4, 0.55, 0.7, 0.8, 0.9, 1.0, 1.1)
TRUSTS = [(power, scale) for power in POWERS for scale in SCALES]
POWER_SPREAD, SCALE_SPREAD, MOST_SURPRISE = 0.35, 0.07, 4.0  # of the prior, which is centred on an honest phone
MEMORY_TRIALS = 2000.0
SAMPLE_TRIALS = 16  # taken from each seat that has as many; a fast phone has more than it takes to know it

# A row for each trial as a held draft notes it, and a column for each trust.
_RIGHT = np.array([chances(*trust) for trust in TRUSTS]).T.clip(1e-3, 0.98)
_LIKELIHOODS = np.log(np.ascontiguousarray(np.concatenate([1 - _RIGHT, _RIGHT])))
_SURPRISES = (np.log(np.add(TRUSTS, (1e-3, 0))) / (POWER_SPREAD, SCALE_SPREAD)) ** 2 / 2
_PRIOR = -np.minimum(_SURPRISES, MOST_SURPRISE).sum(axis=1)


class Trust:
    """Owns the trials of each seat's guesses, and keeps the likeliest trust in its held draft."""

    def __init__(self, drafts: list[HeldDraft]) -> None:
        self.ranked = np.zeros(MAX_SEATS, dtype=bool)  # whether the seat's drafts have come with confidences
        self.trusts = [(1.0, 1.0)] * MAX_SEATS
        self._drafts = drafts
        self._scores = np.zeros((MAX_SEATS, len(TRUSTS)))  # log likelihoods

    def reset(self, seat: int) -> None:
        self.ranked[seat] = False
        self._scores[seat] = 0
        self._drafts[seat].trials.clear()
        self._set(seat, (1.0, 1.0))

    def refresh(self) -> None:
        drafts = self._drafts
        seats = [seat for seat in np.flatnonzero(self.ranked).tolist() if len(drafts[seat].trials) >= SAMPLE_TRIALS]
        if not seats:
            return
        trials: list[int] = []
        for seat in seats:
            trials += drafts[seat].trials[:SAMPLE_TRIALS]
            drafts[seat].trials.clear()
        fresh = _LIKELIHOODS[np.reshape(trials, (-1, SAMPLE_TRIALS))].sum(axis=1)
        scores = self._scores[seats] = self._scores[seats] * (1 - SAMPLE_TRIALS / MEMORY_TRIALS) + fresh
        for seat, best in zip(seats, (scores + _PRIOR).argmax(axis=1).tolist(), strict=True):
            if TRUSTS[best] != self.trusts[seat]:
                self._set(seat, TRUSTS[best])

    def _set(self, seat: int, trust: tuple[float, float]) -> None:
        self.trusts[seat], self._drafts[seat].chances = trust, chances(*trust)
