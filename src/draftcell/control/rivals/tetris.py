"""The batch-wide rule of TETRIS and DSpark: `fifo`, checking the batch's most valuable tokens whoever drafted them."""

import numpy as np

from draftcell.control.estimates.crowd import Ints
from draftcell.control.rivals.fifo import Fifo


class Tetris(Fifo):
    """Checks the count that gives the most tokens a second. Where tokens take no time, that is all that fit."""

    def _count_tokens(self, seats: Ints, lengths: Ints, most: int) -> Ints:
        worths, owners = self._rank_tokens(seats, lengths)
        tokens = len(seats) + np.concatenate([[0.0], worths[:most].clip(0).cumsum()])
        seconds = self.cost.predict(len(seats), 0) + self.cost.per_token_s * np.arange(len(tokens))
        return np.bincount(owners[: (tokens / seconds).argmax()], minlength=len(seats))
