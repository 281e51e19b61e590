"""Who may hold a cell's text. Polls and censuses ask all of them, and take silence for no answer.

An edit of the fleet file can leave a copy on a server that is no longer a candidate. So the record lists the
candidates, and keeps each that leaves until all that it was sent has expired. The store and every copy hold that list.

If all of those are restored, the list can lack a server. That one then offers its copy, and the primary merges it.
An edit may make it a candidate again first, so the record also says which candidates no primary has merged.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from draftcell.protocol.peer import Record
from draftcell.replication.context import Context
from draftcell.replication.timing import AUDIT_S
from draftcell.sessions import lines


def holders(
    candidates: Iterable[str], records: Iterable[Record], remembered: Iterable[str], in_fleet: Callable[[str], bool]
) -> list[str]:
    """A server that an edit has removed is gone by its operator's word, unless a record still counts on it."""
    counted, former = list(candidates), []
    for record in records:
        counted += record.holders
        former += record.all_candidates
    return list(
        dict.fromkeys([*counted, *(name for name in (*former, *remembered) if name in counted or in_fleet(name))])
    )


def added(last: Record, candidates: Iterable[str]) -> tuple[str, ...]:
    """For a record that follows `last` with no census. A founding names no candidates, but has asked them all."""
    new = (name for name in candidates if last.candidates and name not in (*last.holders, *last.all_candidates))
    return tuple(dict.fromkeys([*last.added, *new]))


def accounted_for(record: Record) -> set[str]:
    """The servers whose copies the cell has merged, or is in doubt of."""
    return {*record.holders, *record.all_candidates}.difference(record.added)


class Former:
    """Owns one primary's list of the servers that have left the cell, and the offers of those that it lacks."""

    def __init__(self, context: Context, record: Record, given_up: frozenset[str]) -> None:
        self.heard = {context.me.name, *given_up}  # so this primary lacks nothing of theirs
        self._context = context
        self._left_in = dict(record.former)  # by name: a stamp
        self._offered_at: dict[str, float] = {}
        self._merged: set[str] = set()

    def to_merge(self, now: float) -> list[str]:
        """An offer is repeated until the record names its server, so one that has stopped need not be called."""
        return [name for name, at in self._offered_at.items() if now < at + 2 * AUDIT_S]

    def offered(self, name: str, now: float) -> None:
        if name not in self._merged:
            self._offered_at[name] = now

    def clogged(self, name: str, now: float) -> None:
        """That server has a copy which it cannot clean. An earlier process of its may have been merged already."""
        self._offered_at[name] = now

    def merged(self, name: str) -> None:
        """The standbys have all that the server gave."""
        self._merged.add(name)
        self.heard.add(name)
        if self._offered_at.pop(name, None) is not None:
            self._left_in[name] = self._context.copy.table.clock

    def named_in(self, wanted: Record, last: Record) -> Record:
        """The record that follows `last`."""
        context, table = self._context, self._context.copy.table
        present = {*context.candidates, *wanted.names}
        left_in = self._left_in | {
            name: self._left_in.get(name, table.clock) for name in (*last.candidates, *last.names)
        }
        self._left_in = {
            name: stamp
            for name, stamp in left_in.items()
            if name not in present and not lines.expired(stamp, table.marks) and context.in_fleet(name)
        }
        wanted = replace(wanted, candidates=tuple(context.candidates), former=tuple(self._left_in.items()))
        self._merged.intersection_update(wanted.all_candidates)
        unheard = (name for name in added(last, context.candidates) if name not in self.heard)
        return replace(wanted, added=tuple(name for name in unheard if name in wanted.all_candidates))
