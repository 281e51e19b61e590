"""A cell's sessions at rest. They are on disk, and memory holds only a count and a checksum for each second."""

import numpy as np
from msgspec.structs import replace

from draftcell.ports import ArchiveChange, ArchiveReader
from draftcell.protocol.peer import Head, Piece
from draftcell.sessions.moves import MovedReader, Moves, in_order

SUM_MODULUS = 2**61 - 1
SPANS_A_RETENTION = 15
FILTER_SLOTS = 1 << 18
EVERYTHING = 2**62  # a mark that every session is before

Version = tuple[int, int, int]  # of a session: when it was last touched, its length, and the hash of its reply
Sums = dict[int, int]  # by second: a checksum of the sessions that were last touched in it
Totals = dict[int, tuple[int, int]]  # by second: how many sessions were last touched in it, and their checksum


def span_s(retention_s: int) -> int:
    """Sessions expire one span of the cell's clock at a time, and each span has a file to delete."""
    return max(1, retention_s // SPANS_A_RETENTION)


def checksum(session_id: bytes, length_or_hash: int) -> int:
    return int.from_bytes(session_id) * (length_or_hash + 1) % SUM_MODULUS


class Archive:
    """Owns the totals, and the changes that are yet to be written. The totals count a change as soon as it is made."""

    def __init__(self, reader: ArchiveReader | None) -> None:
        self.totals: Totals = {}
        self.text_sums: Sums = {}  # of hashes. A second that a release without them wrote to has none.
        self.count = 0
        self.clearings = 0  # that the disk has yet to finish
        self.moves: Moves = {}  # replaced, and never changed in place
        self._reader = reader
        self._removed: list[tuple[bytes, Head]] = []
        self._added: list[Piece] = []
        self._changed: Totals = {}
        # A new session must be shown not to be here. For each slot that ids hash to, this holds the mark by which all
        # that this process has archived there will have expired. That spares most new sessions a read.
        self._slots_until = np.zeros(FILTER_SLOTS, np.uint32).data
        self._restored_until = 0  # the same, for what an earlier process archived

    @property
    def reader(self) -> ArchiveReader | None:
        """None while there is nothing to read."""
        return self._translated() if self.count and not self.clearings else None

    def restore(self, totals: Totals, text_sums: Sums) -> None:
        self.totals = {second: total for second, total in totals.items() if total[0]}
        self.text_sums = {second: total for second, total in text_sums.items() if second in self.totals}
        self.count = sum(count for count, _ in self.totals.values())
        self._restored_until = max(self.totals, default=-1) + 1

    def recount(self, mark: int) -> bool:
        """Make the totals tell the truth, so that a catch-up fetches what the disk lacks. True if they did not."""
        counts = {second: count for second, (count, _) in self.totals.items()}
        if (reader := self._translated()) is None or not (seconds := reader.miscounted(counts, mark)):
            return False
        wrong = set(seconds)
        totals = {second: total for second, total in self.totals.items() if second not in wrong}
        for session_id, (length, second) in reader.listing(seconds).items():
            count, total = totals.get(second, (0, 0))
            totals[second] = count + 1, (total + checksum(session_id, length)) % SUM_MODULUS
        self.restore(totals, {second: total for second, total in self.text_sums.items() if second not in wrong})
        return True

    def find(self, session_id: bytes, mark: int) -> Piece | None:
        if self._restored_until <= mark and self._slots_until[hash(session_id) % FILTER_SLOTS] <= mark:
            return None
        return reader.find(session_id) if (reader := self.reader) else None

    def confirm_absent(self, session_id: bytes) -> None:
        """Call before a phone is told that its session does not exist."""
        if reader := self.reader:
            reader.confirm_absent(session_id)

    def add(self, piece: Piece, version: Version) -> None:
        self._added.append(piece)
        slot = hash(piece.session) % FILTER_SLOTS
        self._slots_until[slot] = max(self._slots_until[slot], piece.touched + 1)
        self._tally(piece.session, version, 1)

    def remove(self, session_id: bytes, head: Head, version: Version) -> None:
        self._removed.append((session_id, head))
        if version[0] in self.totals:  # or else that version has expired
            self._tally(session_id, version, -1)

    def expire(self, mark: int) -> None:
        for second in [second for second in self.totals if second < mark]:
            self.count -= self.totals.pop(second)[0]
            self.text_sums.pop(second, None)
        self.moves = {old: new for old, new in self.moves.items() if new >= mark}

    def move(self, since: int, by_s: int) -> None:
        """Everything from that second on is now that much later. It reads and writes no session."""
        moving = [second for second in self.totals if second >= since]
        stored = {second: second for second in moving} | self.moves
        self.moves = {old: new + by_s * (new >= since) for old, new in stored.items()}
        totals = {second + by_s: self.totals.pop(second) for second in moving}
        self.text_sums = {second + by_s * (second >= since): total for second, total in self.text_sums.items()}
        self.totals |= totals
        self._changed |= dict.fromkeys(moving, (0, 0)) | totals
        self._restored_until = max(self._restored_until, max(self.totals, default=-1) + 1)

    def take_moved(self, most: int) -> list[Piece]:
        """About that many of the rows that have moved. The next change must remove them."""
        page: Moves = {}
        for old in in_order(self.moves):
            page[old] = self.moves[old]
            if (most := most - self.totals.get(page[old], (0, 0))[0]) <= 0:
                break
        self.moves = {old: new for old, new in self.moves.items() if old not in page}
        pieces = self._reader.touched_in(page) if self._reader and page else []
        return [replace(piece, touched=page[piece.touched]) for piece in pieces]

    def take_change(self, mark: int, retention_s: int) -> tuple[ArchiveChange, Totals]:
        """What to write, and the totals that it changes."""
        mark = min([mark, *self.moves])
        taken = ArchiveChange(self._removed, self._added, mark, span_s(retention_s)), self._changed
        self._removed, self._added, self._changed = [], [], {}
        return taken

    def _translated(self) -> ArchiveReader | None:
        return MovedReader(self._reader, self.moves) if self._reader and self.moves else self._reader

    def _tally(self, session_id: bytes, version: Version, sign: int) -> None:
        second, length, text_hash = version
        count, total = self.totals.pop(second, (0, 0))
        text_sum = self.text_sums.pop(second, None if count else 0)
        self._changed[second] = count + sign, (total + sign * checksum(session_id, length)) % SUM_MODULUS
        if count + sign:
            self.totals[second] = self._changed[second]
            if text_sum is not None:
                self.text_sums[second] = (text_sum + sign * checksum(session_id, text_hash)) % SUM_MODULUS
        self.count += sign
