"""The editions that a server knows of and has not taken. What they deny is in force all the same, and is kept."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from draftcell.disk import checked_json
from draftcell.disk.files import write_durably
from draftcell.editions.denials import DenyList, denials_of
from draftcell.editions.edition import Edition, FleetFile, latest
from draftcell.errors import UserError
from draftcell.settings import edition_number

FILE_NAME = "later-settings.json"

Deny = Callable[[DenyList], Awaitable[None]]


class EditionQuestion(Struct):
    """From a node that may have missed an edition."""

    servers: list[str]  # that say that they have a later one
    store: bool  # it answers, after a time in which it did not
    others: dict[str, str] = {}  # by server: the id of its edition, which is an earlier one or a rival


class EditionProgress(Struct):
    obeyed: int  # the number of the latest edition whose denials are in force
    stuck: bool  # it has tried to take one, and cannot
    rivals: list[str] = []  # those of the `others` whose editions it still lacks
    retention_s: int = 0  # the longest in the editions that it knows of and has not taken


class LaterEditions:
    """Owns those editions and their file. Denials have a lock of their own, since a reload can take minutes."""

    deny: Deny

    def __init__(self, folder: Path, file: FleetFile, taken: Edition) -> None:
        self.obeyed = 0
        self._path = folder / FILE_NAME
        self._saved: list[Edition] = []
        with suppress(OSError, ValueError):  # the store and the other servers have them too
            self._saved = checked_json.decode(self._path.read_bytes(), list[Edition])
        self._known, self._taken = self._saved, taken
        self._denying = asyncio.Lock()
        self.rebase(file, taken, None)

    def rebase(self, file: FleetFile, taken: Edition, in_force: DenyList | None) -> None:
        """The server has started or reloaded, with that edition and those denials.

        A new edition ends the rivals of the last, or nothing could undo one that the store has lost since.
        """
        known, self._known = [each for each in self._known if each.follows(taken) or taken.id == self._taken.id], []
        self._file, self._taken, self._in_force = file, taken, in_force
        for edition in known:
            with suppress(UserError):
                self.add(edition)

    def add(self, edition: Edition) -> bool:
        """True if it is news. Raises `UserError` if it makes no sense beside this machine's own keys."""
        if not edition.id or self.knows(edition.id):
            return False
        self._file.fleet(edition)
        self._known = sorted(latest([*self._known, edition]), key=lambda each: -edition_number(each.id))
        return True

    def knows(self, edition: str) -> bool:
        return any(edition == each.id or edition in each.past for each in (self._taken, *self._known))

    @property
    def next(self) -> Edition | None:
        """The one to take. Any other was made with no knowledge of it."""
        return next((each for each in self._known if each.follows(self._taken)), None)

    def denials(self) -> DenyList:
        return denials_of(*map(self._file.fleet, [self.next or self._taken, *self._known]))

    @property
    def retention_s(self) -> int:
        return max((self._file.fleet(each).retention_s for each in self._known), default=0)

    def __bool__(self) -> bool:
        return bool(self._known)

    async def enforce(self) -> None:
        async with self._denying:
            try:
                while (wanted := self.denials()) != self._in_force:
                    self._in_force, number = wanted, self._number  # unless a reload ends meanwhile
                    await self.deny(wanted)
            except UserError:  # a new provider's keys are missing, which only denies more
                self._in_force, self.obeyed = None, number
                raise
            self.obeyed = self._number

    @property
    def _number(self) -> int:
        return max(edition_number(each.id) for each in (self._taken, *self._known))

    async def keep(self) -> None:
        if (known := self._known) != self._saved:
            await asyncio.to_thread(write_durably, self._path, checked_json.encode(known))
            self._saved = known
