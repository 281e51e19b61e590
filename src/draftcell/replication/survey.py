"""Which servers may hold tokens that the primary lacks.

Normally none does. But a recovery may have merged disks that were rolled back, and a record store that was restored
may have hidden a whole line of later primaries. So each primary asks every candidate, and merges whatever copy it has.
"""

from collections.abc import Callable

from draftcell.protocol.peer import PreVote, Record, Witness
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S, ANSWER_S

Settled = Callable[[list[str]], object]


class Survey:
    """Owns the list of copies that are still to be merged, and says when a missing session is really missing."""

    def __init__(self, context: Context, record: Record) -> None:
        self.to_merge: set[str] = set()  # they answered, and have a copy
        self._context = context
        self._leader = (record.epoch, record.primary)
        self._founding = record.epoch == 1
        self._names = [*(member.name for member in record.backers), *record.unmerged]
        self._former = set(context.copy.record.names if context.copy.record else ())
        self._unmerged = set(record.unmerged)
        self._merged: set[str] = set()  # or found empty
        self._silent_since: dict[str, int] = {}  # by the cell's clock
        self._round = 0
        self._asked_at = -float("inf")
        self._open: set[str] = set()  # not yet ruled out in this round
        self._waiting: list[Settled] = []  # for this round
        self._next: list[Settled] = []
        self._logged: list[str] = []

    @property
    def unmerged(self) -> tuple[str, ...]:
        """The disks that a new primary did without. Each may be the only good copy."""
        return tuple(sorted(self._unmerged))

    def doubt(self, names: list[str]) -> None:
        self._unmerged |= set(names) - self._merged

    def settle(self, settled: Settled) -> None:
        """Ask the candidates afresh. `settled` gets those that may hold more than this server: usually none."""
        self._next.append(settled)

    def tick(self, now: float) -> None:
        waited_s = now - self._asked_at - self._context.longest_round_trip_s(self._open)
        if self._waiting and waited_s > ANSWER_S:
            self._answer(self._suspects())
        if self._next and not self._waiting:
            self._waiting, self._next = self._next, []
            self._ask(self._others(), now)
        elif not self._waiting and not self._founding and waited_s > ABSENT_S:
            self._ask([name for name in self._others() if name not in self._merged], now)

    def witnessed(self, name: str, witness: Witness) -> None:
        if witness.poll != self._round:
            return
        known = witness.known
        self._silent_since.pop(name, None)
        if not witness.holds or (name in self._merged and known and (known.epoch, known.primary) == self._leader):
            self.merged(name)
        else:
            self.to_merge.add(name)

    def merged(self, name: str) -> None:
        self._merged.add(name)
        for names in (self.to_merge, self._unmerged, self._open):
            names.discard(name)
        if self._waiting and not self._suspects():
            self._answer([])

    def _others(self) -> list[str]:
        context = self._context
        return [name for name in dict.fromkeys([*self._names, *context.candidates]) if name != context.me.name]

    def _ask(self, names: list[str], now: float) -> None:
        context, table = self._context, self._context.copy.table
        self._round, self._asked_at = self._round - 1, now  # negative, unlike an election's
        for name in names:
            context.send(name, PreVote(context.cell, self._round))
        # Whatever a server held when it fell silent has expired once the mark has passed that time.
        self._open = {name for name in names if self._silent_since.setdefault(name, table.clock) >= table.mark}
        self._unmerged &= self._open

    def _suspects(self) -> list[str]:
        """A token is shown only once two servers have it, so one server alone hides nothing but a disk's loss.

        A stranger to the record that was taken over is waited for even so: a restored store may have forgotten that it
        led, and then nothing shows whether its standby has lost a disk since.
        """
        strangers = not self._founding and self._open - self._merged - self._former
        return sorted(self._open) if len(self._open) > 1 or self._unmerged or strangers else []

    def _answer(self, suspects: list[str]) -> None:
        if suspects and suspects != self._logged:
            self._context.log(f"a resume must wait for the copy of {' or '.join(suspects)}, which may hold its session")
        waiting, self._waiting, self._logged = self._waiting, [], suspects
        for settled in waiting:
            settled(suspects)
