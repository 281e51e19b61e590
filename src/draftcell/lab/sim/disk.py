"""A data folder that keeps only what was synced."""

import random
from collections.abc import Callable, Collection
from functools import partial
from typing import NamedTuple, Self, TypeVar

from draftcell.cell.former import Candidates, FormerCandidates
from draftcell.lab.sim.memory import DiskKnowledge
from draftcell.lab.sim.world import Callback, Process, World
from draftcell.ports import ArchiveChange, Compaction, Stored, Totals
from draftcell.protocol.peer import OPERATOR, Piece, Rank, encode
from draftcell.replication import log_format
from draftcell.sessions.archive import Archive
from draftcell.sessions.erasures import owner
from draftcell.sessions.lines import expired, line_of
from draftcell.sessions.session import TOKEN_BYTES, version_of

T = TypeVar("T")


def logged(entries: list[bytes], kind: type[T]) -> list[T]:
    return [entry for entry in map(log_format.decode, entries) if isinstance(entry, kind)]


class Replies:
    """Each session's text as a disk has it, read with none of the servers' merge.

    A log is in the order of the changes, so a piece that differs from the text before it has replaced that, unless
    its request is earlier. One that agrees takes nothing away, unless it ends the reply of a later request.
    """

    def __init__(self, contents: "CellContents | None") -> None:
        self.texts: dict[bytes, bytearray] = {}
        self.lengths: dict[bytes, int] = {}
        self.notices: set[bytes] = set()
        self._makers: dict[bytes, tuple[Rank, int]] = {}  # the request and the engine of each text's last token
        if contents is not None:
            self.add([*contents.archived.values(), *logged(contents.entries, Piece)])

    def add(self, pieces: list[Piece]) -> None:
        for piece in pieces:
            session, start = piece.session, piece.start * TOKEN_BYTES
            if piece.head is not None and session not in self.texts:
                self.texts[session], self.lengths[session] = bytearray(), 0
                self._makers[session] = piece.rank, piece.engine
                if piece.head.phone == OPERATOR:
                    self.notices.add(session)
            if (text := self.texts.get(session)) is None or start > len(text):
                continue
            rank, engine = self._makers[session]
            if piece.rank < rank and piece.head is None and not piece.tokens.startswith(text[start:]):
                continue
            ends = piece.rank > rank and (piece.finish or piece.engine != engine)
            if ends or not text.startswith(piece.tokens, start):
                text[start:] = piece.tokens
                self.lengths[session], self._makers[session] = len(text) // TOKEN_BYTES, (piece.rank, piece.engine)


class CellContents:
    """Owns one cell's logs and archive, and fills `ArchiveReader`."""

    def __init__(self) -> None:
        self.logs: list[list[bytes]] = [[]]
        self.archived: dict[bytes, Piece] = {}
        self.erasures = b""  # only at `ERASURES`
        self.candidates: Candidates = {}  # only at `CANDIDATES`
        self.intact = True
        self.memory = DiskKnowledge()

    @property
    def entries(self) -> list[bytes]:
        return [entry for log in self.logs for entry in log]

    def copy(self) -> Self:
        other = type(self)()
        other.logs, other.archived = [list(log) for log in self.logs], dict(self.archived)
        other.memory, other.intact = self.memory, self.intact
        other.erasures, other.candidates = self.erasures, self.candidates
        return other

    def lose_a_frame(self, rng: random.Random) -> bytes | None:
        """As one bad bit does, most often at an end of the log. Returns the session that was hit, if any was."""
        self.intact, log = False, rng.choice([log for log in self.logs if log])
        if self.archived and rng.random() < 0.3:
            return self.archived.pop(rng.choice(list(self.archived))).session
        pieces = [at for at, entry in enumerate(log) if logged([entry], Piece)]
        entry = log.pop(rng.choice((0, -1, rng.randrange(len(log)), *rng.choices(pieces or [0], k=2))))
        return next((piece.session for piece in logged([entry], Piece)), None)

    def change(self, change: ArchiveChange) -> None:
        for session in change.removed:
            self.archived.pop(session, None)
        rows = () if change.clear else self.archived.items()
        self.archived = {session: piece for session, piece in rows if not expired(piece.touched, change.marks)}
        self.archived |= {piece.session: piece for piece in change.added}

    def find(self, session: bytes) -> Piece | None:
        return self.archived.get(session)

    def totals(self) -> Totals:
        counted = Archive(None)
        for piece in self.archived.values():
            counted.add(piece, version_of(piece))
        return counted.totals

    def touched_in(self, stamps: Collection[int]) -> list[Piece]:
        wanted = set(stamps)
        return [piece for piece in self.archived.values() if piece.touched in wanted]

    def owned_by(self, owners: Collection[bytes], /) -> list[Piece]:
        heads = ((piece, piece.head) for piece in self.archived.values() if piece.head)
        return [piece for piece, head in heads if owner(head.phone) in owners or head.request.user in owners]

    def latest(self, since: int, most: int) -> list[Piece]:
        in_line = (piece for piece in self.archived.values() if line_of(piece.touched) == line_of(since))
        recent = sorted((piece for piece in in_line if piece.touched >= since), key=lambda piece: piece.touched)
        last = {piece.head.phone: piece for piece in recent if piece.head}
        return sorted(last.values(), key=lambda piece: -piece.touched)[:most]


Contents = dict[int, CellContents]
Texts = dict[bytes, list[int]]  # by session
ERASURES = -1  # their file is kept in the place of a cell, so backups and wipes carry it
CANDIDATES = -2  # likewise


def in_step_epoch(contents: CellContents) -> int:
    """A deposed primary may have made the same tokens by itself, without syncing those that were acknowledged."""
    return max((standing.progress[0] for standing in logged(contents.entries, log_format.Standing)), default=0)


class UnsyncedWrite(NamedTuple):
    cell: int
    entries: list[bytes]
    compaction: Compaction | None
    done: Callback


class Folder:
    """Fills `Disk` and `ErasureFile` for each life of a server. It syncs together whatever has queued up."""

    def __init__(self, world: World, sync_s: float) -> None:
        self.contents: Contents = {}
        self.sync_s = sync_s
        self.on_synced: Callable[[int, list[bytes], list[Piece]], object] | None = None  # and what it archived
        self._world = world
        self._process = Process(world)
        self._stuck = 0
        self._queued: list[UnsyncedWrite] = []
        self._syncing: list[UnsyncedWrite] = []

    @property
    def size_bytes(self) -> int:
        return len(self.dump())

    def dump(self) -> bytes:
        return encode([(cell.logs, list(cell.archived.values())) for cell in self.contents.values()])

    def copy(self) -> Contents:
        return {cell: contents.copy() for cell, contents in self.contents.items()}

    def mount(self, process: Process) -> None:
        self._process = process

    def crash(self) -> None:
        """The writes being synced may or may not have reached the platter. Those behind them are lost."""
        if self._world.rng.random() < 0.5:
            for write in self._syncing:
                self._land(write)
        self._queued, self._syncing = [], []

    def abandon(self, writers: Collection[Callback]) -> list[Callback]:
        """One worker has died, and its writes that are not yet being synced are lost. Returns their callbacks."""
        lost = [write.done for write in self._queued if write.done in writers]
        self._queued = [write for write in self._queued if write.done not in writers]
        return lost

    def stick(self) -> None:
        self._stuck += 1

    def unstick(self) -> None:
        self._stuck -= 1
        self._start()

    def load(self) -> dict[int, Stored]:
        return {cell: Stored(held.entries, held.intact) for cell, held in self.contents.items() if held.entries}

    def load_erasures(self) -> bytes:
        return self.contents[ERASURES].erasures if ERASURES in self.contents else b""

    def save_erasures(self, packed: bytes, done: Callback) -> None:
        self.append(ERASURES, [packed], done)

    def former_candidates(self) -> FormerCandidates:
        def keep(known: Candidates) -> None:
            self.archive(CANDIDATES).candidates = known

        return FormerCandidates(self.archive(CANDIDATES).candidates, keep)

    def archive(self, cell: int) -> CellContents:
        return self.contents.setdefault(cell, CellContents())

    def append(self, cell: int, entries: list[bytes], done: Callback) -> None:
        self._queued.append(UnsyncedWrite(cell, entries, None, done))
        self._start()

    def compact(self, cell: int, entries: list[bytes], compaction: Compaction, done: Callback) -> None:
        self._queued.append(UnsyncedWrite(cell, entries, compaction, done))
        self._start()

    unread = False

    @property
    def strays(self) -> list[str]:
        return []

    full = False  # that is why it is stuck, while it is

    def give_up_unread(self, cell: int) -> None:
        """Its reads never fail."""

    def lacks_room(self, cell: int) -> bool:
        return self.full and bool(self._stuck)

    def sweep(self, older_than_s: float, done: Callback, unread_s: float) -> None:
        self._process.call_at(self._process.time(), done)

    def _start(self) -> None:
        if self._queued and not self._syncing and not self._stuck:
            self._syncing, self._queued = self._queued, []
            self._world.after(self.sync_s * self._world.rng.uniform(0.5, 1.5), partial(self._finish, self._syncing))

    def _finish(self, group: list[UnsyncedWrite]) -> None:
        if group is not self._syncing:
            return
        self._syncing = []
        for write in group:
            self._land(write)
        self._start()
        process = self._process
        for write in group:
            process.run(self, write.done)

    def _land(self, write: UnsyncedWrite) -> None:
        contents, compaction = self.contents.get(write.cell) or self.archive(write.cell), write.compaction
        if write.cell == ERASURES:
            contents.erasures += write.entries[0]
            return
        if compaction is not None:
            contents.change(compaction.archive)
            if compaction.rotate:
                contents.logs.append([])
            if compaction.trim:
                contents.logs, contents.intact = contents.logs[-1:], True
        contents.logs[-1].extend(write.entries)
        if self.on_synced is not None:
            self.on_synced(write.cell, write.entries, compaction.archive.added if compaction else [])
