"""What a primary does when no running process can vouch for the cell: it hears from every server that might hold it.

No server can tell an old disk from a current one. So each is merged, which also makes it refuse earlier epochs. Then
each of those processes must answer once more, since a disk could have been restored while the others were merged. At
the moment of that roll call the primary had every token that is left, and no other could acknowledge one.

An epoch's first census may leave out one silent server. That one can acknowledge nothing alone, but may have tokens
that no other has (`doubt`). A term that a `site` begins by itself leaves out all the rest.
"""

from collections.abc import Callable, Iterable
from math import inf

from draftcell.protocol.peer import Member, PreVote, Record
from draftcell.replication.claims import EpochClaim
from draftcell.replication.context import Context
from draftcell.replication.holders import holders
from draftcell.replication.timing import ABSENT_S, HEARTBEAT_S


class Census:
    """Owns the list of processes that this epoch has merged, and the roll call."""

    def __init__(self, context: Context, claim: EpochClaim, records: Callable[[], Iterable[Record]] = tuple) -> None:
        """`records` are those that a successor might now find in the store."""
        self.without = claim.without  # left out of the first census, since this epoch is past any of theirs
        self.taken_at = -inf  # when the last roll call that everyone answered began
        self.left_out: tuple[str, ...] = ()  # of that roll call
        self.present: tuple[Member, ...] = ()  # at it
        self.recalled: dict[str, tuple[str, ...]] = {}  # former candidates, by the server that has returned with them
        self._context = context
        self._off_site = claim.record.unmerged if claim.on_site else ()
        self._records = records
        self._former = claim.former  # as the others remembered them, for the first census
        self._merged: dict[str, Member] = {}
        self._after: float | None = None
        self._poll = 0  # negative, unlike an election's
        self._called_at: float | None = None
        self._repeat_at = -inf
        self._present: set[str] = set()

    @property
    def to_merge(self) -> list[str]:
        return [name for name in self._roll() if name not in self._merged]

    @property
    def awaited(self) -> list[str]:
        absent = [name for name in self._roll() if name not in self._present]
        return absent if self._called_at is not None else self.to_merge or absent

    def want(self, after: float | None, now: float, silent: Callable[[str], bool] | None = None) -> None:
        """Work towards a roll call that begins after that moment. None means that none is needed.

        If `silent` is given, it may leave out one server: one that is so, or one that ignores the roll call.
        """
        self._after = None if after is None or self.taken_at > after else after
        unmerged = self.to_merge
        ready = not unmerged or (len(unmerged) == 1 and silent is not None and silent(unmerged[0]))
        if self._after is None or not ready or now <= self._after:
            self._called_at = None
            return
        if self._called_at is None or self._called_at <= self._after:
            self._poll, self._called_at, self._repeat_at, self._present = self._poll - 1, now, now, set()
        awaited, ignored = self.awaited, self.ignored(now)
        if not awaited or (len(awaited) == 1 and silent is not None and self._present and (unmerged or ignored)):
            self.left_out, self._off_site = (*awaited, *self._off_site), ()
            self.present = tuple(member for name, member in self._merged.items() if name in self._present)
            self.taken_at, self._after, self.without, self._former = self._called_at, None, frozenset(), ()
            self.recalled = {}
        elif now >= self._repeat_at:
            self._repeat_at = now + HEARTBEAT_S
            for name in filter(self._merged.__contains__, awaited):
                self._context.send(name, PreVote(self._context.cell, self._poll))

    def ignored(self, now: float) -> bool:
        """Whether a roll call is under way, and those who have not answered it have had their time."""
        if self._called_at is None:
            return False
        return now > self._called_at + ABSENT_S + self._context.longest_round_trip_s(self.awaited)

    def merged(self, member: Member) -> None:
        if self._merged.get(member.name) != member:
            self._merged[member.name], self._called_at = member, None

    def answered(self, member: Member, poll: int) -> None:
        if poll != self._poll or self._called_at is None:
            return
        if self._merged.get(member.name) == member:
            self._present.add(member.name)
        else:
            self._merged.pop(member.name, None)
            self._called_at = None

    def _roll(self) -> list[str]:
        if self._after is None:
            return []
        context, former = self._context, sum(self.recalled.values(), self._former + self._context.former())
        names = holders([*self.left_out, *context.candidates], self._records(), former, context.in_fleet)
        return [name for name in names if name != context.me.name and name not in (*self.without, *self._off_site)]
