"""The merging of many processes' histories into one. Parts are sorted side by side, and joined a second at a time."""

from codecs import BOM_UTF8
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from io import BytesIO
from itertools import groupby
from math import floor, inf
from operator import itemgetter
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import msgspec

from draftcell.errors import UserError
from draftcell.lab.check.events import EventHead, decode_event, decode_head, open_history

PART_BYTES = 32 << 20
WORKERS = 8
LINE_START = b'{"t":'


_decode_time = msgspec.json.Decoder(EventHead).decode


class FileSpan(NamedTuple):
    path: Path
    start: int
    size: int

    def lines(self) -> BytesIO:
        with open_history(self.path) as file:
            file.seek(self.start)
            return BytesIO(file.read(self.size))


class Sorted(NamedTuple):
    seconds: dict[int, FileSpan]
    whole: int  # these two count lines
    torn: int


def merge_histories(sources: Iterable[Path], out: Path, start_s: float, from_s: float = -inf) -> int:
    """Write the sources' events to `out` in time order, counted from `start_s`. Returns how many lines were torn.

    Events before `from_s` are left out. A process that is killed can leave half a line.
    """
    parts = [part for path in sources for part in _parts(path)]
    seconds, whole, torn = defaultdict(list), Counter[Path](), Counter[Path]()
    with TemporaryDirectory(dir=out.parent) as scratch, ProcessPoolExecutor(WORKERS) as pool:
        each = pool.map if sum(part.size for part in parts) > PART_BYTES else map
        runs = (Path(scratch, str(number)) for number in range(len(parts)))
        for part, run in zip(parts, each(partial(_sort, start_s, from_s), parts, runs), strict=True):
            whole[part.path] += run.whole
            torn[part.path] += run.torn
            for second, span in run.seconds.items():
                seconds[second].append(span)
        for path, count in torn.items():
            if count > max(whole[path], LINE_START.startswith(FileSpan(path, 0, len(LINE_START)).lines().read())):
                raise UserError(f"{path}: not a history: each line must be a JSON object with `t` and `event`")
        with out.open("wb") as file:
            file.writelines(each(_join, (seconds[second] for second in sorted(seconds))))
    return torn.total()


def _parts(path: Path) -> Iterator[FileSpan]:
    """Each ends with a line."""
    with open_history(path) as file:
        start, size = 0, path.stat().st_size
        while start < size:
            end = min(file.seek(start + PART_BYTES) + len(file.readline()), size)
            yield FileSpan(path, start, end - start)
            start = end


def _sort(start_s: float, from_s: float, part: FileSpan, run: Path) -> Sorted:
    rows, torn = [], 0
    for number, line in enumerate(part.lines(), 1):
        line = line.removeprefix(BOM_UTF8)
        if decode_head(line) is None:
            torn += 1
            line = line[max(line.rfind(LINE_START), 0) :]  # a restarted process appends after the torn half
            if decode_head(line) is None:
                continue
        try:
            decode_event(line)  # here the fault can still be laid at its own file
        except ValueError as error:
            before = sum(1 for _ in FileSpan(part.path, 0, part.start).lines())
            raise UserError(f"{part.path}: line {before + number}: {error}") from error
        event: dict[str, Any] = msgspec.json.decode(line)
        event["t"] = round(event["t"] - start_s, 6)
        if event["event"] == "batch" and isinstance(event.get("end"), int | float):
            event["end"] = round(event["end"] - start_s, 6)
        rows.append((event["t"], msgspec.json.encode(event) + b"\n"))
    kept = sorted((row for row in rows if row[0] >= from_s), key=itemgetter(0))
    with run.open("wb") as file:
        by_second = groupby(kept, lambda row: floor(row[0]))
        seconds = {
            s: FileSpan(run, file.tell(), file.write(b"".join(map(itemgetter(1), rows)))) for s, rows in by_second
        }
    return Sorted(seconds, len(rows), torn)


def _join(spans: list[FileSpan]) -> bytes:
    lines = (line for span in spans for line in span.lines())
    return b"".join(sorted(lines, key=lambda line: _decode_time(line).t))
