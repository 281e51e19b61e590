"""Small text files. Any fault in one gives one line: the file and the cause."""

from pathlib import Path

from draftcell.errors import UserError

MOST_CHARS = 16 << 20
LFS_POINTER = "version https://git-lfs.github.com/spec/"
NOT_FETCHED = "this is a Git LFS pointer, and not the file itself; run `git lfs pull`"


def read_text(path: Path, most_chars: int = MOST_CHARS) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(most_chars + 1)
    except OSError as error:
        raise UserError(f"{path}: cannot read the file: {error.strerror}") from None
    except UnicodeError:
        raise UserError(f"{path}: the file must be UTF-8 text") from None
    if "\0" in text:
        raise UserError(f"{path}: the file must be UTF-8 text, and has NUL bytes, as UTF-16 does")
    if len(text) > most_chars:
        raise UserError(f"{path}: the file must be under {most_chars >> 20} MiB")
    if text.startswith(LFS_POINTER):
        raise UserError(f"{path}: {NOT_FETCHED}")
    return text
