"""The batch-wide rule of TETRIS and DSpark: `fifo`, checking the batch's most valuable tokens whoever drafted them."""

from draftcell.control.estimates.crowd import Ints
from draftcell.control.rivals.fifo import Fifo


class Tetris(Fifo):
    """Checks the count that gives the most tokens a second. Where tokens take no time, that is all that fit."""

    def _count_tokens(self, seats: Ints, lengths: Ints, most: int) -> Ints:
        return self._share_out(*self._worths(seats, lengths), most)
