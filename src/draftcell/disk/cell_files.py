"""One cell's folder, opened and changed by plain calls that wait for the disk.

A compaction first adds to the segments and syncs them. It then appends its entries to the log, and last a manifest,
which lists the files and how much of each counts. Only after that sync is anything deleted. So a start that finds the
logs sound goes by their last manifest, and a start that does not takes every sound frame of every file.

A start reads the kernel's cache, which may hold what the last process failed to sync. So the first write syncs every
file that the start adopted, before its manifest counts on them.
"""

import logging
import marshal
import os
import re
import secrets
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from draftcell.disk import frames, index, unread
from draftcell.disk.aside import set_aside
from draftcell.disk.files import leads_to, look, sync, will_not_open
from draftcell.disk.log import MANIFEST, Log
from draftcell.disk.open_file import STEP_BYTES, OpenFile, new_file, sync_folder, syncing
from draftcell.disk.overwrite import Entry, LogContents, Survivors
from draftcell.disk.segment import Extent, Segment, drop_repeats
from draftcell.disk.writer_process import Version, leave_note
from draftcell.errors import UserError
from draftcell.ports import ArchiveChange, Compaction, Stored
from draftcell.protocol.peer import Piece, encode
from draftcell.sessions.lines import line_of, second_of, stamp_of

logger = logging.getLogger(__name__)

LOG, SEGMENT = re.compile(r"log-\d+-[0-9a-f]{8}"), re.compile(r"sessions-\d+-\d+-[0-9a-f]{8}")
# A log that is cut between two writes looks whole, so this file names the last write. It is written after each sync.
# No write waits for it to be synced too, so after a power cut it may be a few seconds behind.
NOTE_NAME, NOTE, NOTE_BYTES = "last-write", struct.Struct("<qq"), 48
FULL_SEGMENT_BYTES = 1 << 30
CHECKED_AT_START_BYTES = 24 << 20  # the rest is checked while the server runs
FRAME_COST_BYTES = 1000  # checking one takes as long as checking this much more text
NO_CHANGE = ArchiveChange([], [], {}, 1)
STARTS_KEPT = 16
ANY_LIFE = "?"  # of a folder that has lost every manifest


class Manifest(Struct, array_like=True):
    logs: dict[str, int] = {}  # and how long each was before this write
    segments: dict[str, Extent] = {}
    life: str = ""  # drawn when the folder was empty
    start: str = ""  # drawn by the process that wrote it
    ends: dict[str, tuple[int, int]] = {}  # by earlier start: the log and place up to which it has those writes
    unopened: list[str] = []  # logs and segments that would not open, and so are no leftovers if they ever do


class CellFiles:
    """Owns the open files. One thread at a time may change them, while others read."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.segments: list[Segment] = []  # replaced, and never changed in place
        self.lost = ""  # what the start found
        self.untidy = False  # the next write must have a manifest, and delete what that leaves out
        self._origin = Manifest(life=secrets.token_hex(4), start=secrets.token_hex(4))
        self._adopted: dict[OpenFile, int] = {}  # by the start, and not yet synced: how much of each is known to be
        self._unread: list[OpenFile] = []  # by the start, and not yet kept
        self._newly_unread: list[Path] = []  # where those are kept, unless an earlier start has kept them
        self._given_up: list[Path] = []  # of those
        self._readable: list[Path] = []  # of those that are kept
        self._unopened: frozenset[Path] = frozenset()  # they stay where they are, and count as missing
        self._newly_unopened: list[Path] = []  # logs and segments, which no earlier start has gone without
        self._logs: list[Log] = []
        self._damaged_log: Log | None = None
        self._note = str(path / NOTE_NAME)
        self._leftovers: list[Path] = []  # to delete after the next manifest
        self._dropped: list[OpenFile] = []
        self._unlinked: list[OpenFile] = []
        self._others: list[tuple[str, Version]] = []  # than the newest log, for the writer process to look at

    @property
    def damage(self) -> str:
        """What has been found since the start."""
        hit = self._damaged_log or next((segment for segment in self.segments if segment.damaged), None)
        return (
            f"{hit.file.path} is damaged" if hit else next((f"{path} can be read again" for path in self._readable), "")
        )

    @property
    def unread(self) -> bool:
        """Some file here may hold more than the start could read."""
        return bool(self._unread or self._unopened)

    @property
    def unopened(self) -> list[Path]:
        """The files that will not open and may hold text, which no index does."""
        return sorted(path for path in self._unopened if not path.name.startswith("index-"))

    def open(self, check_all: bool = False) -> Stored:
        """Load all that is sound. It writes only what an earlier start could not read.

        Another cell's epochs, lines and ranks mean nothing here, so its files are left to be set aside as strangers.
        """
        taken_back = unread.take_back(self.path)
        listed = sorted(path for path in self._listed() if f".{self.path.name}" in path.suffixes)
        self._unopened = frozenset(filter(will_not_open, listed))
        paths = [path for path in listed if path not in self._unopened]
        self._logs = sorted((Log(OpenFile(p)) for p in paths if LOG.fullmatch(p.stem)), key=lambda log: log.number)
        self.segments = [Segment(OpenFile(path)) for path in paths if SEGMENT.fullmatch(path.stem)]
        read, found = {log: log.read() for log in self._logs}, self._parts()
        lasts = {log: body for log, (bodies, _) in read.items() for body in bodies if body.startswith(MANIFEST)}
        manifests = {log: msgspec.msgpack.decode(body[1:], type=Manifest) for log, body in lasts.items()}
        blank = Manifest(life=ANY_LIFE if listed else self._origin.life)
        gone_without = {name for each in manifests.values() for name in each.unopened}
        self._newly_unopened = [path for path in self.unopened if path.name not in gone_without]
        returned = bool(taken_back) or any(path.name in gone_without for path in paths)
        manifest = self._latest(manifests, returned) if manifests else blank
        ends = manifest.ends.copy()
        for log, each in manifests.items():
            ends[each.start] = max(ends.get(each.start, (0, 0)), (log.number, log.end))
        self._origin = replace(self._origin, life=manifest.life, ends=dict([*ends.items()][-STARTS_KEPT:]))
        noted = self._noted()
        sound_logs = self._judge_logs(manifest, noted, {log: at for log, (_, at) in read.items() if at is not None})
        if self._newly_unopened and not self.lost:
            self.lost, sound_logs = f"{self._newly_unopened[0]} cannot be opened", False
        if returned:
            manifest, sound_logs = Manifest(), False
        if sound_logs:
            self._logs = [log for log in self._logs if log.file.path.name in manifest.logs]
            self.segments = [segment for segment in self.segments if segment.file.path.name in manifest.segments]
        self._load_segments(manifest, sound_logs, check_all)
        self._adopted = {file: self._synced_bytes(file, manifest, noted) for file in self._files()}
        self._leftovers, self.untidy = sorted(set(paths) - {file.path for file in self._files()}), True
        self._leftovers += taken_back
        self._unread = [part.file for part in found if part.file.unread]
        places = (unread.place_of(file) for file in self._unread)
        self._newly_unread = [place for place in places if not place.exists()]
        entries = [body[1:] for log in self._logs for body in read[log][0] if not body.startswith(MANIFEST)]
        return Stored(entries, sound_logs and not self.lost, bool(self._newly_unread or self._newly_unopened))

    def check(self) -> Iterator[int]:
        """Read the segments in steps, the latest first. Yields what each step cost, in bytes."""
        for segment in sorted(self.segments, key=lambda segment: -segment.file.seen[2]):
            for count in segment.check():
                yield min(STEP_BYTES, segment.extent.size) + count * FRAME_COST_BYTES

    def commit(self, entries: list[bytes], compaction: Compaction | None = None) -> None:
        """Write and sync. After an error it can be called again. Then call `tidy`."""
        if compaction is None and self._logs and not self.untidy:
            if entries:
                self._append(self._logs[-1].sealed(entries))
            return
        self.untidy = True
        if self._adopted or not self._logs:
            self._make_folder()
        last = self._last_log_number()
        if (
            not self._logs
            or self._logs[-1].number < last
            or self._logs[-1].file in self._unread
            or (compaction and compaction.rotate and self._logs[-1].end)
        ):
            self._logs = [*self._logs, Log(new_file(self.path, f"log-{last + 1}"))]
        while self._unread:
            with suppress(FileNotFoundError):
                unread.keep(self._unread[-1])
            self._unread.pop()
        unsynced = self._write_adopted_again()
        kept = self._write_segments(compaction.archive if compaction else NO_CHANGE, unsynced)
        logs = self._logs[-1:] if compaction and compaction.trim else self._logs
        with syncing(list(dict.fromkeys(unsynced))):
            sync_folder(self.path)
        self._adopted = {}
        extents = {segment.file.path.name: extent for segment, (_, extent) in kept.items()}
        manifest = replace(self._origin, logs={log.file.path.name: log.end for log in logs}, segments=extents)
        manifest.unopened = [path.name for path in self.unopened]
        self._append(logs[-1].sealed(entries, encode(manifest)))
        before = self._files()
        for segment in self.segments:
            segment.rows, segment.extent = kept.get(segment) or (index.as_array([]), Extent())
        self._logs, self.segments = logs, list(kept)
        self._dropped += set(before) - set(self._files())

    def tidy(self) -> None:
        """Delete what the last manifest leaves out."""
        if self.untidy:
            self._delete(self._leftovers)
            self._unlinked += self._dropped
            self._leftovers, self._dropped, self._others, self.untidy = [], [], [], False

    def abandon(self) -> None:
        """Delete the logs and segments, which needs no room. A start before the next write finds the copy lost."""
        self._dropped += self._files()
        self._logs, self.segments, self.untidy = [], [], True
        self.tidy()

    def give_up_unread(self) -> None:
        """Let sweeps delete the files that this start was the first to find unreadable."""
        self._given_up = self._newly_unread + self._newly_unopened

    def drop_expired(self, waiting: Compaction) -> None:
        """Delete the segments with no live session. A start before the next write finds the copy not whole."""
        held = list({*map(index.key, waiting.held)})
        for segment in self.segments:
            if segment.until <= _mark(segment, waiting.archive) and not index.with_keys(segment.rows, held):
                self.segments, self.untidy = [each for each in self.segments if each is not segment], True
                self._leftovers += [file.path for file in segment.files]
                self._unlinked += segment.files
                for file in segment.files:
                    file.path.unlink(missing_ok=True)

    def overwrite(self, purge: Compaction, removed: set[bytes], waiting: list[Entry]) -> Survivors | None:
        """Write zeros over what that compaction would delete (`disk.overwrite`). None if the files are not as written.

        `removed` and `waiting` are of all the waiting writes up to that one.
        """
        for log in self._logs:
            self._check_log(log)
        if self.damage or not all(file.in_place() for file in self._files()):
            return None
        self.untidy, held = True, set(purge.held)
        for log in self._logs:  # first, since the manifest of a write that failed would count on what is cut off next
            log.settle()
        for segment in self.segments:
            segment.file.write([], min(segment.file.size, segment.extent.size))
            segment.drop(removed, _mark(segment, purge.archive), held)
        logs = [LogContents(log) for log in self._logs]
        survivors = Survivors(held, self.segments, chain(waiting, *(log.entries.values() for log in logs)))
        if self.damage or any(file.unread for file in self._files()):
            return None
        self._delete([path for path in self._leftovers if path.parent == self.path])  # but none that was taken back
        for contents in logs:
            contents.keep_only(survivors)
        return survivors

    def for_writer(self, entries: list[bytes]) -> tuple[bytes, bytes] | None:
        """The frames, and a request for the writer process to append them. None if this write needs `commit`."""
        if self.untidy or not (self._logs and entries):
            return None
        file, data = (log := self._logs[-1]).file, log.sealed(entries)
        self._others = self._others or [(str(it.file.path), it.file.seen) for it in self._parts() if it is not log]
        append = str(file.path), file.seen, log.end, log.padded(data), self._others
        return data, marshal.dumps((append, (self._note, _note(log.number, log.end + len(data)))))

    def written_elsewhere(self, data: bytes, seen: Version) -> None:
        self._logs[-1].file.seen = seen
        self._logs[-1].advance(data)

    def in_place(self) -> bool:
        """Whether a restart would read these files, and no others."""
        return all(file.in_place() for file in self._files()) and not self.strangers()

    def untouched(self, segments: bool) -> bool:
        """A quicker look, at the logs and perhaps the segments. On a thread, each file costs a wait for the GIL."""
        return bool(self._logs) and all(part.file.in_place() for part in (self._parts() if segments else self._logs))

    def mend(self, mend_top: Callable[[], object]) -> bool:
        """Check the files that something else has changed, and put back those that it took away. True if any was.

        It can be repeated after errors. A crash at any step leaves no less for a restart than there was before.
        """
        mend_top()
        self._make_folder()
        for log in self._logs:
            if log.file.accept_changes():
                self._check_log(log)
                log.file.write([], log.end)  # a write may have failed half way
        for segment in self.segments:
            if [file.accept_changes() for file in segment.files][:1] == [True]:  # a start checks the index
                sum(segment.check())
        if strangers := self.strangers():
            set_aside(self.path.parent, strangers, "replaced")
        astray, self._others = [file for file in self._files() if not leads_to(file.path, file.descriptor)], []
        for file in astray:
            file.put_back()
            if file.unread:
                self._check_copy(file)
        if astray and self._logs:
            leave_note(self._note, _note(self._logs[-1].number, self._logs[-1].end))
        return bool(strangers or astray)

    def sweep(self, unopened_expired: bool = False) -> None:
        """The slow work that no write needs. Any one thread may do it, at any time."""
        while self._unlinked:  # another program may still have them open
            os.ftruncate(self._unlinked[0].descriptor, 0)
            del self._unlinked[0]
        with suppress(OSError):
            sync(self.path / NOTE_NAME)
        for log in self._logs:  # a file's time cannot show a change that was made at the same moment as ours
            self._check_log(log)
        for path in self._given_up:
            if path not in self._unopened:
                path.unlink(missing_ok=True)
        for path in self.unopened:
            if unopened_expired or path in self._given_up:
                with suppress(OSError):  # a damaged inode may stay until its file system is repaired
                    path.unlink(missing_ok=True)
                    self._unopened -= {path}
        self._readable = [path for path in unread.readable(self.path) if path not in self._leftovers and path.exists()]
        for path in self.unopened:
            with suppress(OSError):
                self._readable.append(OpenFile(path).path)

    def distrust_indexes(self) -> None:
        """Make the next start read the damaged segments whole. This needs no room."""
        for segment in self.segments:
            for file in segment.files[1:] * segment.damaged:
                file.path.unlink(missing_ok=True)

    def _latest(self, manifests: dict[Log, Manifest], taken_back: bool) -> Manifest:
        """It will delete the logs that it leaves out, so those must be of its own past."""
        *_, last = manifests.values()
        for log, each in manifests.items():
            past = each.start == last.start or taken_back
            past |= (log.number, log.end) <= last.ends.get(each.start, (0, 0))
            if len({each.life, last.life} - {ANY_LIFE}) > 1 or not (past or log.file.path.name in last.logs):
                sides = "; the other has ".join(", ".join([*side.logs, *side.segments]) for side in (each, last))
                raise UserError(f"{self.path} has the files of two data folders, so move one's away. One has {sides}")
        return last

    def _last_log_number(self) -> int:
        """A log that will not open must stay before all later writes, in case it ever does. -1 if there is none."""
        unopened = (int(path.name.split("-")[1]) for path in self._unopened if LOG.fullmatch(path.stem))
        return max([-1, *unopened, *(log.number for log in self._logs)])

    def _noted(self) -> tuple[int, int]:
        """The number of the log that had the last write, and where that ended."""
        with suppress(OSError):
            notes = (NOTE.unpack(body) for _, _, body in frames.scan(Path(self._note).read_bytes()) if body)
            return next(notes, (0, 0))
        return 0, 0

    def _synced_bytes(self, file: OpenFile, manifest: Manifest, noted: tuple[int, int]) -> int:
        """How much of that file an earlier process is known to have synced."""
        name = file.path.name
        if name.startswith(f"log-{noted[0]}-"):
            return noted[1]
        if name.startswith("log-"):
            return manifest.logs.get(name, 0)
        if name.startswith("sessions-"):
            return manifest.segments.get(name, Extent()).size
        return file.size  # an index counts only as far as a manifest has its checksum

    def _write_adopted_again(self) -> list[OpenFile]:
        """Returns the files to sync. After a sync that failed, the kernel takes those pages for clean."""
        adopted = [file for file in self._files() if file in self._adopted]
        for file in adopted:
            file.write_again(self._adopted[file])
        return adopted

    def _judge_logs(self, manifest: Manifest, noted: tuple[int, int], skipped: dict[Log, int]) -> bool:
        """True if no frame is skipped or missing."""
        ends = {log.file.path.name: log.end for log in self._logs}
        hit = [log.file.path.name for log, place in skipped.items() if (log.number, place) < noted or not any(noted)]
        hit += [log.file.path.name for log in self._logs if log.file.unread]
        if hit := hit + [name for name, end in manifest.logs.items() if ends.get(name, -1) < end]:
            self.lost = f"{self.path / hit[0]} is damaged or missing"
        elif max(((log.number, log.end) for log in self._logs), default=(0, 0)) < noted:
            self.lost = f"the log in {self.path} is cut short or missing"
        elif self.segments and not manifest.logs:
            self.lost = f"the log in {self.path} is empty or missing"
        elif skipped:
            logger.warning("%s: its last write is incomplete or damaged, as after a power cut", self.path)
        return not (self.lost or skipped)

    def _load_segments(self, manifest: Manifest, trusted: bool, check_all: bool) -> None:
        for segment in self.segments:
            extent = manifest.segments.get(segment.file.path.name, Extent())
            size = extent.size if trusted else max(extent.size, segment.file.size)
            if not segment.load(extent, self._unopened) or size > extent.size:
                segment.rebuild(size)
        left_bytes, suspect = CHECKED_AT_START_BYTES, check_all or self._short_segment(manifest)
        for cost_bytes in self.check():  # all of a bad disk, since each later find would cost a restart
            if (left_bytes := left_bytes - cost_bytes) < 0 and not (suspect or self.damage):
                break
        for segment in self.segments:
            if segment.file.unread:  # nothing may be added where the original has bytes
                segment.rebuild(max(segment.extent.size, segment.file.size))
                trusted = False
            elif segment.damaged:
                segment.rebuild(segment.extent.size)
        if name := self._short_segment(manifest):
            self.lost = self.lost or f"{self.path / name} is damaged or missing"
        if self.lost or not trusted:
            drop_repeats(self.segments)

    def _short_segment(self, manifest: Manifest) -> str:
        held = {segment.file.path.name: len(segment.rows) for segment in self.segments}
        return next((name for name, extent in manifest.segments.items() if held.get(name, 0) != extent.frames), "")

    def _write_segments(
        self, change: ArchiveChange, unsynced: list[OpenFile]
    ) -> dict[Segment, tuple[np.ndarray, Extent]]:
        """What becomes of those that stay."""
        spans: dict[int, list[Piece]] = {}
        for piece in (latest := {piece.session: piece for piece in change.added}).values():
            spans.setdefault(piece.touched - second_of(piece.touched) % change.span_s, []).append(piece)
        added = {self._covering(since, since + change.span_s): pieces for since, pieces in spans.items()}
        removed = {*latest, *change.removed}
        kept = {}
        for segment in [] if change.clear else self.segments:
            if segment.until > (mark := _mark(segment, change)):
                kept[segment] = segment.write(removed, mark, added.get(segment, []), unsynced)
        return kept

    def _delete(self, leftovers: list[Path]) -> None:
        """Those, the files that were dropped, and what is in the segments' holes."""
        holed = [segment for segment in self.segments if segment.extent.holes]
        for segment in holed:
            segment.zero_holes()
        ours = {file.path for file in self._files()}
        with syncing([segment.file for segment in holed]):
            if paths := {*leftovers, *(file.path for file in self._dropped)} - ours:
                for path in paths:
                    path.unlink(missing_ok=True)
                sync_folder(self.path)
        for segment in holed:
            segment.extent = segment.extent._replace(holes=())

    def _covering(self, since: int, until: int) -> Segment:
        for segment in self.segments:
            if (segment.since, segment.until) == (since, until) and segment.extent.size < FULL_SEGMENT_BYTES:
                return segment
        self.segments = [*self.segments, Segment(new_file(self.path, f"sessions-{since}-{until}"))]
        return self.segments[-1]

    def _append(self, data: bytes) -> None:
        log = self._logs[-1]
        try:
            log.file.write([(log.end, log.padded(data))])
        except OSError:
            with suppress(OSError):
                log.file.write([], log.end)
            raise
        log.advance(data)
        leave_note(self._note, _note(log.number, log.end))

    def _check_log(self, log: Log) -> None:
        if not log.is_sound():
            self._damaged_log = log

    def _check_copy(self, file: OpenFile) -> None:
        """It has zeros for what the disk failed to read. Other servers may have that text now, and not later."""
        for log in self._logs:
            if log.file is file:
                self._check_log(log)
        for segment in self.segments:
            if segment.file is file:
                sum(segment.check())

    def _make_folder(self) -> None:
        self.path.mkdir(0o700, exist_ok=True)
        sync_folder(self.path.parent)

    def _parts(self) -> list[Segment | Log]:
        return [*self.segments, *self._logs]

    def _files(self) -> list[OpenFile]:
        return [*(file for segment in self.segments for file in segment.files), *(log.file for log in self._logs)]

    def _listed(self) -> list[Path]:
        paths = (path for path in self.path.iterdir() if path not in self._unopened)
        return [path for path in paths if path.name.startswith(("log-", "sessions-", "index-"))]

    def strangers(self) -> list[Path]:
        """Files such as ours that something else has put here."""
        ours = {file.path: file.seen[:2] for file in (*self._files(), *self._dropped)}
        with suppress(OSError):
            found = ((path, look(path)) for path in self._listed() if path in ours or path not in self._leftovers)
            return [path for path, it in found if it is not None and (it.st_dev, it.st_ino) != ours.get(path)]
        return []


def _mark(segment: Segment, change: ArchiveChange) -> int:
    return stamp_of(line := line_of(segment.since), change.marks.get(line, 0))


def _note(number: int, end: int) -> bytes:
    return frames.seal(NOTE.pack(number, end), 0).ljust(NOTE_BYTES, b"\0")
