"""JSON Lines files as typed values. Any fault in one gives one line: the file, the line and the cause."""

from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from draftcell.errors import UserError
from draftcell.textfile import LFS_POINTER, NOT_FETCHED

T = TypeVar("T")

MOST_BYTES = 256 << 20
MOST_LINE_BYTES = 4 << 20


def read_lines(path: Path, kind: type[T], example: str) -> Iterator[T]:
    """At least one value, and a line at a time, so that memory does not follow the file's size."""
    decode, found = msgspec.json.Decoder(kind).decode, False
    for number, line in enumerate(_lines(path), 1):
        if len(line) > MOST_LINE_BYTES:
            raise UserError(f"{path}: line {number}: must be under {MOST_LINE_BYTES >> 20} MiB")
        if line.startswith(LFS_POINTER.encode()):
            raise UserError(f"{path}: {NOT_FETCHED}")
        try:
            if text := line.decode("utf-8-sig").strip():
                found = True
                yield decode(text)
        except UnicodeError:
            raise UserError(f"{path}: line {number}: the file must be UTF-8 text") from None
        except (msgspec.DecodeError, RecursionError) as error:
            raise UserError(f"{path}: line {number}: must be like {example} ({error})") from None
    if not found:
        raise UserError(f"{path}: the file is empty; each line must be like {example}")


def _lines(path: Path) -> Iterator[bytes]:
    try:
        if path.exists() and not path.is_file():
            raise UserError(f"{path}: must be an ordinary file")
        if path.stat().st_size > MOST_BYTES:
            raise UserError(f"{path}: the file must be under {MOST_BYTES >> 20} MiB")
        with path.open("rb") as file:
            yield from iter(lambda: file.readline(MOST_LINE_BYTES + 1), b"")
    except OSError as error:
        raise UserError(f"{path}: cannot read the file: {error.strerror}") from None
