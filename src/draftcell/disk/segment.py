"""A file of the sessions that were last touched in one span of seconds, and of the blocks of text that they share.

Frames are only added, and overwritten with zeros when they are deleted. Each holds all that is needed to read it.
"""

import os
from collections import Counter
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple
from zlib import crc32

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from draftcell.disk import frames, index
from draftcell.disk.index import BLOCK, PLACES, Row
from draftcell.disk.open_file import STEP_BYTES, OpenFile
from draftcell.protocol.peer import Head, Piece, encode
from draftcell.sessions import texts
from draftcell.sessions.archive import checksum
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import version_of

SESSION, TEXT = b"S", b"T"  # a frame's first byte. A whole piece follows, or a digest and its text.
TEXT_START = len(TEXT) + texts.DIGEST_CHARS

Hole = tuple[int, int]  # a place and a size

_pieces = msgspec.msgpack.Decoder(Piece)


class Extent(NamedTuple):
    """What a manifest says of a segment."""

    size: int = 0
    frames: int = 0
    index_size: int = 0
    index_crc: int = 0
    holes: tuple[Hole, ...] = ()  # deleted, but perhaps not yet overwritten


class Segment:
    """Owns the file and its index. Any thread may read, while one at a time does the rest."""

    def __init__(self, file: OpenFile) -> None:
        self.file = file
        self.since, self.until = map(int, file.path.name.split("-")[1:3])
        self.rows, self.extent = index.as_array([]), Extent()
        self.damaged = False  # a frame that has a row cannot be read
        self._index_path = file.path.with_name(file.path.name.replace("sessions", "index"))
        self._index: OpenFile | None = None
        self._indexed = True  # or else its index will not open, and each start reads the frames instead

    @property
    def files(self) -> list[OpenFile]:
        return [self.file] if self._index is None else [self.file, self._index]

    def load(self, extent: Extent, unopened: Container[Path]) -> bool:
        """Take the rows from the index file. False if the files are not as the manifest says."""
        self.extent, self._indexed = extent, self._index_path not in unopened
        if self._indexed:
            with suppress(FileNotFoundError):
                self._index = OpenFile(self._index_path)
        written = self._index.read(0, extent.index_size) if self._index else b""
        if (len(written), crc32(written)) != (extent.index_size, extent.index_crc) or self.file.size < extent.size:
            return False
        self.rows = index.merged(written)
        return True

    def rebuild(self, size: int) -> None:
        """Take the rows from the sound frames in that many bytes. Whatever else is there becomes a hole."""
        holes, rows, self.extent = set(), [], Extent(size, holes=self.extent.holes)
        blocks: dict[str, Hole] = {}
        uses: Counter[str] = Counter()
        for place, length, body in (frame for step in self._steps() for frame in step):
            if body is None:
                holes.add((place, length))
            elif body.startswith(TEXT):
                blocks[body[len(TEXT) : TEXT_START].decode()] = place, length
                holes.add((place, length))
            elif (digests := _digests(piece := _pieces.decode(body[1:]))) <= blocks.keys():
                head = _head(piece)
                rows.append(self._row(piece, place, length, _owner_key(head.phone, head.request.user)))
                uses.update(digests)
            else:
                holes.add((place, length))
        rows += [_block_row(digest, *blocks[digest], count) for digest, count in uses.items()]
        self.rows, self.damaged = index.merged(index.as_array(rows).tobytes()), False
        self.extent = Extent(size, len(rows), holes=_joined(holes - {blocks[digest] for digest in uses}))

    def check(self) -> Iterator[int]:
        """Compare the file with the rows, and set `damaged`. Between steps, it yields how many frames it has read."""
        for step in self._steps():
            places, (last, size, _) = self.rows["order"] % PLACES, step[-1]
            expected = set(places[(step[0][0] <= places) & (places < last + size)].tolist())
            self.damaged |= expected != {place for place, _, body in step if body}
            yield len(step)

    def pieces(self, rows: list[Row]) -> list[Piece]:
        """Those sessions, except any that cannot be read."""
        stored = [piece for _, piece in self.stored(rows)]
        blocks = {name: text.decode() for name, (_, text) in self._blocks(set().union(*map(_digests, stored))).items()}
        whole = [piece for piece in stored if _digests(piece) <= blocks.keys()]
        for piece in whole:
            piece.head = texts.joined(_head(piece), blocks.__getitem__)
        return whole

    def write(
        self, removed: set[bytes], mark: int, added: list[Piece], unsynced: list[OpenFile]
    ) -> tuple[np.ndarray, Extent]:
        """Write a change, which is harmless until a manifest names it. Returns the new rows and extent.

        The sessions that were last touched before `mark` are removed too. The files that it writes join `unsynced`.
        """
        data, rows, dead = self._changes(self._going(removed, mark), added)
        size, _, index_size, index_crc, holes = self.extent
        if data or self.file.size != size:
            self.file.write_unsynced([(size, data)], size + len(data))
            unsynced.append(self.file)
        if not (rows or dead) and (index_size or not len(self.rows)):
            return self.rows, self.extent
        news = _index_news(rows, dead)
        after = index.merged(self.rows.tobytes() + news)
        news = news if index_size else after.tobytes()
        if self._indexed:
            self._index = self._index or OpenFile(self._index_path, os.O_CREAT)
            self._index.write_unsynced([(index_size, news)], index_size + len(news))
            unsynced.append(self._index)
        holes += _joined((row[0] % PLACES, row[1]) for row in dead)
        return after, Extent(size + len(data), len(after), index_size + len(news), crc32(news, index_crc), holes)

    def drop(self, removed: set[bytes], mark: int, held: Container[bytes]) -> None:
        """Make holes of what `write` would remove, except the `held` sessions. The next write makes a new index."""
        gone = [(row, piece) for row, piece in self._going(removed, mark) if piece.session not in held]
        _, rows, dead = self._changes(gone, [])
        if dead and not self.damaged:
            if self._index is not None:  # so that a start reads the frames, and does not count on the old rows
                self._index.write([], 0)
            self.rows = index.merged(self.rows.tobytes() + _index_news(rows, dead))
            holes = self.extent.holes + _joined((row[0] % PLACES, row[1]) for row in dead)
            self.extent = Extent(self.extent.size, len(self.rows), holes=holes)

    def zero_holes(self) -> None:
        """They stay in the extent until the caller has synced the file."""
        zeros = bytes(STEP_BYTES)
        holes = [(place, min(place + size, self.file.size)) for place, size in self.extent.holes]  # it may be cut short
        steps = ((at, end) for place, end in holes for at in range(place, end, STEP_BYTES))
        self.file.write_unsynced([(at, zeros[: end - at]) for at, end in steps])

    def _going(self, removed: set[bytes], mark: int) -> list[tuple[Row, Piece]]:
        suspects, seconds = index.with_keys(self.rows, list({*map(index.key, removed)})), self.rows["second"]
        if mark > self.since:
            suspects = list({*suspects, *self.rows[(seconds != BLOCK) & (seconds < mark - self.since)].tolist()})
        return [(row, each) for row, each in self.stored(suspects) if each.session in removed or each.touched < mark]

    def _changes(self, gone: list[tuple[Row, Piece]], added: list[Piece]) -> tuple[bytes, list[Row], list[Row]]:
        """The frames to append, the rows that are new or changed, and those to delete."""
        data, rows, dead = bytearray(), [], [row for row, _ in gone]

        def append(body: bytes) -> Hole:
            data.extend(frame := frames.seal(body, place := self.extent.size + len(data), self.file.salt))
            return place, len(frame)

        heads = [texts.split(_head(piece)) for piece in added]
        new_texts = {digest: text for _, blocks in heads for digest, text in blocks.items()}
        uses = Counter(digest for _, blocks in heads for digest in blocks)
        uses.subtract(digest for _, piece in gone for digest in _digests(piece))
        held = self._blocks(set(uses))
        for digest, count in uses.items():
            if digest in held and (row := held[digest][0])[-1] + count > 0:
                rows.append((*row[:-1], row[-1] + count))
            elif digest in held:
                dead.append(held[digest][0])
            elif count > 0:
                rows.append(_block_row(digest, *append(TEXT + (digest + new_texts[digest]).encode()), count))
        owner_key = cache(_owner_key)  # a phone often has many of these sessions
        for piece, (head, _) in zip(added, heads, strict=True):
            place, size = append(SESSION + _packed(piece, head))
            rows.append(self._row(piece, place, size, owner_key(head.phone, head.request.user)))
        return bytes(data), rows, dead

    def _row(self, piece: Piece, place: int, size: int, owner_key: int) -> Row:
        order = index.key(piece.session) * PLACES + place
        return order, size, piece.touched - self.since, owner_key, checksum(piece.session, version_of(piece))

    def stored(self, rows: list[Row]) -> list[tuple[Row, Piece]]:
        """With digests for their blocks."""
        return [(row, _pieces.decode(body[1:])) for row, body in self._bodies([r for r in rows if r[2] != BLOCK])]

    def _blocks(self, digests: set[str]) -> dict[str, tuple[Row, bytes]]:
        rows = index.with_keys(self.rows, [index.key(bytes.fromhex(digest)) for digest in digests]) if digests else []
        bodies = self._bodies([row for row in rows if row[2] == BLOCK])
        return {body[len(TEXT) : TEXT_START].decode(): (row, body[TEXT_START:]) for row, body in bodies}

    def _bodies(self, rows: list[Row]) -> Iterator[tuple[Row, bytes]]:
        """Neighbours are read together, since each call may cost a wait for the GIL."""
        placed, start, data = sorted((row[0] % PLACES, row) for row in rows), 0, b""
        runs = dict(_joined((place, row[1]) for place, row in placed))
        for place, row in placed:
            if place in runs:
                start, data = place, self.file.read(place, runs[place])
            if body := frames.unseal(data[place - start : place - start + row[1]], place, self.file.salt):
                yield row, body
            elif row[0] in self.rows["order"]:  # or else another thread has just deleted it
                self.damaged = True

    def _steps(self) -> Iterator[list[tuple[int, int, bytes | None]]]:
        """What `frames.scan` gives for the file without its holes. A step ends between two frames."""
        start, most = 0, STEP_BYTES
        while (left := self.extent.size - start) > 0:
            data = bytearray(self.file.read(start, min(most, left)).ljust(min(most, left), b"\0"))
            for place, length in self.extent.holes:
                np.frombuffer(data, np.uint8)[max(place - start, 0) : max(place + length - start, 0)] = 0
            if size := left if left <= most else data.rfind(frames.EDGE * 2) + 1:
                found = frames.scan(bytes(data[:size]), self.file.salt + start)
                yield [(start + place, length, body) for place, length, body in found]
            start, most = start + size, STEP_BYTES if size else 2 * most


def drop_repeats(segments: list[Segment]) -> None:
    """Keep the best copy of each session. Without a manifest to go by, a start may have found an earlier one too."""
    orders = np.concatenate([index.as_array([])["order"], *(segment.rows["order"] for segment in segments)])
    keys, counts = np.unique(orders // PLACES, return_counts=True)
    repeated, seen = keys[counts > 1].tolist(), set()
    copies = [(*copy, each) for each in segments for copy in each.stored(index.with_keys(each.rows, repeated))]
    copies.sort(key=lambda copy: (copy[1].rank, len(copy[1].tokens), copy[1].touched), reverse=True)
    for row, piece, segment in copies:
        if piece.session in seen:
            segment.extent = segment.extent._replace(frames=0, holes=(*segment.extent.holes, (row[0] % PLACES, row[1])))
        seen.add(piece.session)
    for segment in segments:
        if segment.extent.frames != len(segment.rows):
            segment.rebuild(segment.extent.size)


def _index_news(rows: list[Row], dead: list[Row]) -> bytes:
    return index.as_array([*rows, *((row[0], 0, 0, 0, 0) for row in dead)]).tobytes()


def _joined(parts: Iterable[Hole]) -> tuple[Hole, ...]:
    """Neighbours become one, up to about `STEP_BYTES`."""
    runs: list[Hole] = []
    for place, size in sorted(parts):
        if runs and sum(runs[-1]) == place and runs[-1][1] < STEP_BYTES:
            runs[-1] = runs[-1][0], runs[-1][1] + size
        else:
            runs.append((place, size))
    return tuple(runs)


def _head(piece: Piece) -> Head:
    if piece.head is None:
        raise ValueError("only a whole session can be archived")
    return piece.head


def _owner_key(phone: str, user: bytes | None) -> int:
    return index.owner_key(owner(phone), user)


def _digests(stored: Piece) -> set[str]:
    return {digest for digest in _head(stored).request.prefix if digest}


def _block_row(digest: str, place: int, size: int, uses: int) -> Row:
    return index.key(bytes.fromhex(digest)) * PLACES + place, size, BLOCK, 0, uses


def _packed(piece: Piece, head: Head) -> bytes:
    return encode(_without_defaults(replace(piece, head=replace(head, request=_without_defaults(head.request)))))


def _without_defaults(struct: Struct) -> list[object]:
    """The last fields would be a twentieth of a small session. One that is added with a default needs no new format."""
    fields, defaults = list(values := astuple(struct)), struct.__struct_defaults__
    if values[-len(defaults) :] == defaults:  # as for most requests, which this spares the loop
        return fields[: -len(defaults)]
    for default in reversed(defaults):
        if fields[-1] != default:
            break
        fields.pop()
    return fields
