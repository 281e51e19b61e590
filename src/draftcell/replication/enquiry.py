"""Before a cell is founded, every other server of the fleet is asked whether it holds the cell.

A lost record and blank candidates look just like a new cell. Only the rest of the fleet can tell them apart, so all of
it must answer. The exception is a cell that some server saw being added, with the candidates that it still has. Silent
servers are then given a moment only, so that a dead one does not keep a new station from starting.

A recovery asks too if no candidate has a whole copy. Until it finds a disk that has a trace of the cell, it waits as a
founding does. After that the records say who must answer (`holders`), and the rest are given a moment.
"""

from collections.abc import Container
from math import inf

from draftcell.protocol.peer import PreVote, Record, Witness
from draftcell.replication.context import Context
from draftcell.replication.inheritance import FOUNDING
from draftcell.replication.timing import GIVE_UP_S, LATE_S


def latecomers(context: Context, record: Record | None) -> list[str]:
    """Those that a founding has just gone without, and that are no candidates.

    Any but the founder's question would make such a server take on the cell, and so every cell of a new fleet.
    """
    missing = record.unmerged if record and record.version == FOUNDING else ()
    return [name for name in missing if name not in context.candidates]


class Enquiry:
    """Owns what the servers that are no candidates have said. Each is asked only until it answers."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._knowing: set[str] = set()
        self._blank: set[str] = set()
        self._remembered: set[str] = set()  # as former candidates
        self._added = False  # by anyone's word
        self._began_at = inf
        self._asked_at = -inf

    @property
    def holders(self) -> tuple[str, ...]:
        return tuple(sorted(filter(self._context.in_fleet, self._knowing | self._remembered - self._blank)))

    def awaited(self, now: float) -> tuple[str, ...]:
        if self._added and not self.holders and now > self._began_at + GIVE_UP_S:
            return ()
        context = self._context
        return tuple(name for name in context.servers() if name not in self._blank and name not in context.candidates)

    def unheard(self, now: float, but: Container[str]) -> tuple[str, ...]:
        """By a recovery."""
        return tuple(name for name in self.awaited(now) if name != self._context.me.name and name not in but)

    def just_begun(self, now: float) -> bool:
        return now < self._began_at + GIVE_UP_S

    def ask(self, names: tuple[str, ...], now: float) -> None:
        if names and now >= self._asked_at + LATE_S:
            self._began_at, self._asked_at = min(self._began_at, now), now
            for name in names:
                self._context.send(name, PreVote(self._context.cell, int(now * 1000), founding=True))

    def settles(self, name: str, witness: Witness) -> bool:
        """True if the answer is of no further use to the election."""
        candidates = self._context.candidates
        self._added |= list(witness.added_with) == candidates
        if witness.known is not None:
            self._knowing.add(name)
        if witness.known is not None or name in candidates or name in self._blank or self._began_at == inf:
            return False
        self._blank.add(name)
        self._remembered.update(witness.former)
        return True
