"""A cell's sessions at rest. They are on disk, and memory holds only a count and a checksum for each stamp."""

from draftcell.ports import ArchiveChange, ArchiveReader, Totals
from draftcell.protocol.peer import Piece, Version
from draftcell.sessions.lines import Marks, expired, span_s

PRIME, SUM_MODULUS = 2**61 - 1, 2**32

Sums = dict[int, int]  # by stamp: a checksum of the sessions that have it


def checksum(session_id: bytes, version: Version) -> int:
    """Index files hold these, so a release that changes it must rebuild them."""
    term, order, *prefix = version.rank
    order += (prefix[0] + 1) << 64 if prefix else 0
    facts = ((term * 1_000_003 + order) * 1_000_000_007 + version.length << 32) + version.text_hash
    facts += version.engine
    return int.from_bytes(session_id) * (facts + 1) % PRIME % SUM_MODULUS


class Archive:
    """Owns the totals, and the changes that are yet to be written. The totals count a change as soon as it is made."""

    def __init__(self, reader: ArchiveReader | None) -> None:
        self.totals: Totals = {}
        self.count = 0
        self.clearings = 0  # that the disk has yet to finish
        self._reader = reader
        self._marks: Marks = {}
        self._removed: list[bytes] = []
        self._added: list[Piece] = []

    @property
    def reader(self) -> ArchiveReader | None:
        """None while there is nothing to read."""
        return self._reader if self.count and not self.clearings else None

    @property
    def removing(self) -> bool:
        """The next change will delete rows."""
        return bool(self._removed)

    def load(self) -> None:
        """Count what an earlier process left."""
        self.totals = self._reader.totals() if self._reader else {}
        self.count = sum(count for count, _ in self.totals.values())
        self.expire(self._marks)

    def clear(self) -> None:
        self.totals, self.count = {}, 0

    def find(self, session_id: bytes) -> Piece | None:
        return reader.find(session_id) if (reader := self.reader) else None

    def add(self, piece: Piece, version: Version) -> None:
        self._added.append(piece)
        self._tally(piece.session, version, 1)

    def remove(self, session_id: bytes, version: Version) -> None:
        self._removed.append(session_id)
        if version.touched in self.totals:  # or else that version has expired
            self._tally(session_id, version, -1)

    def expire(self, marks: Marks) -> None:
        self._marks = marks
        for stamp in [stamp for stamp in self.totals if expired(stamp, marks)]:
            self.count -= self.totals.pop(stamp)[0]

    def take_change(self, retention_s: int, clear: bool) -> ArchiveChange:
        taken = ArchiveChange(self._removed, self._added, self._marks, span_s(retention_s), clear)
        self._removed, self._added = [], []
        return taken

    def _tally(self, session_id: bytes, version: Version, sign: int) -> None:
        count, total = self.totals.pop(stamp := version.touched, (0, 0))
        if count + sign:
            self.totals[stamp] = count + sign, (total + sign * checksum(session_id, version)) % SUM_MODULUS
        self.count += sign
