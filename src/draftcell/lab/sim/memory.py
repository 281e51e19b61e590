"""What one disk's copy of a cell is sure to know of the past. The judge keeps it, and no server can read it.

It goes wherever the copy goes: into a backup, and away with a wiped disk. No design can act on what no disk remembers,
so this is what tells a fault from an excuse.
"""

from collections.abc import Iterable
from typing import NamedTuple, Self


class DiskKnowledge(NamedTuple):
    pasts: frozenset[int] = frozenset([0])  # each a set of served slots. There are several once two forks have met.
    erasures: frozenset[object] = frozenset()  # only of the file of erasures

    @classmethod
    def of_all(cls, memories: Iterable[Self]) -> Self:
        pasts = frozenset().union(*(memory.pasts for memory in memories))
        longest = (past for past in pasts if not any(past != other and past & other == past for other in pasts))
        return cls(frozenset(longest))

    def after(self, slot: int) -> Self:
        return self._replace(pasts=frozenset(past | slot for past in self.pasts))

    def reaches(self, next_slot: int) -> bool:
        """Whether it saw that slot, or the one before."""
        return not next_slot or any(past >> next_slot - 1 & 0b11 for past in self.pasts)

    def through(self, next_slot: int) -> list[int]:
        """The pasts that include the moment before that slot."""
        around = 0b11 << next_slot >> 1
        return [past for past in self.pasts if past & around == around]
