"""The operator's side of an erasure: what to send next, and whether it is done.

Each primary names the second before which its cell erases, and a further round takes those seconds to every copy. That
alone proves nothing. A rider can take a session from a cell that has not erased it to one that has, and a copy that is
apart from its primary may have a later clock. So the erasure is done only after a round that began with every second
known, and in which no server had any session of the rider left. A cell that had one names a new second.
"""

from draftcell.protocol.admin import Erased, Erasure


class ErasureRounds:
    """Owns the seconds that have been named, and what each server last said."""

    def __init__(self, phone: str, servers: list[str], cells: list[int]) -> None:
        self._phone = phone
        self._servers = servers
        self._cells = cells
        self._sessions = 0
        self._before: dict[int, int] = {}
        self._sent: dict[int, int] = {}  # in this round
        self._recorded: dict[int, int] = {}
        self._failures: dict[str, str] = {}
        self._left: dict[int, list[str]] = {}  # by cell: the servers that still had a session, in this round
        self._removed: dict[int, set[bool | None]] = {}  # likewise: what they said of a removed cell's record

    @property
    def has_news(self) -> bool:
        """A second was named in this round, so the next must follow at once."""
        return self._before != self._sent

    def begin(self) -> tuple[list[str], Erasure]:
        """The next round: whom to ask, and what. Each of them must have answered or failed before the one after."""
        names = [name for name in self._servers if not (self.has_news and name in self._failures)]
        if not (self.has_news or self._failures or self._unserved()):
            self._before = {cell: second for cell, second in self._before.items() if cell not in self._left}
        self._sent, self._left, self._removed = dict(self._before), {}, {}
        return names, Erasure(self._phone, self._sent)

    def answered(self, server: str, erased: Erased) -> None:
        self._failures.pop(server, None)
        self._sessions += erased.sessions
        for ours, theirs in ((self._before, erased.before), (self._recorded, erased.recorded)):
            ours.update({cell: max(second, ours.get(cell, 0)) for cell, second in theirs.items()})
        for cell in erased.left:
            self._left.setdefault(cell, []).append(server)
        for cell in erased.removed.keys() - self._cells:
            self._removed.setdefault(cell, set()).add(erased.removed[cell])

    def failed(self, server: str, reason: str) -> None:
        self._failures[server] = reason

    @property
    def summary(self) -> str:
        reached = len(self._servers) - len(self._failures)
        return f"sessions erased: {self._sessions}; cells: {len(self._before)}; servers: {reached}"

    @property
    def problems(self) -> list[str]:
        """The erasure is done once a round that has no news leaves none."""
        unrecorded = [cell for cell, second in sorted(self._before.items()) if self._recorded.get(cell, 0) < second]
        left = {cell: ", ".join(sorted(names)) for cell, names in self._left.items() if cell not in self._unserved()}
        return [
            *(
                f"cell {cell} has no serving primary, so nothing was erased there: run this again"
                for cell in self._unserved()
            ),
            *(
                f"the record store has not taken cell {cell}'s erasure, so old disks could undo it: run this again"
                for cell in unrecorded
            ),
            *(
                f"cell {cell} is out of the fleet file and its record cannot take the erasure, so old disks could undo "
                "it: put the cell back, and run this again once it is served"
                for cell, answers in sorted(self._removed.items())
                if answers - {None} != {True}
            ),
            *(
                f"cell {cell} still has a session of the rider on {names}: run this again once that has caught up with "
                "the cell's primary, and revoke the name first if the rider keeps asking"
                for cell, names in sorted(left.items())
            ),
            *(
                f"{reason}; its disk may still hold the text: run this again once it is up"
                for reason in self._failures.values()
            ),
        ]

    def _unserved(self) -> list[int]:
        return [cell for cell in self._cells if cell not in self._before]
