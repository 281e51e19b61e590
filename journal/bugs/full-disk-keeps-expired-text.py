"""What it costs to take one rider's text out of a folder of 0.4.0 in place (`full-disk-keeps-expired-text.md`).

Run it as `python journal/bugs/full-disk-keeps-expired-text.py`. It uses the released folder that the tests have.
"""

import asyncio
import json
import shutil
import sqlite3
import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from draftcell.disk.conversion import convert
from draftcell.disk.layout import SQLITE, old_files
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.net.clock import RealClock
from draftcell.replication.session_log import SessionLog


async def tokens_by_request(folder: Path) -> dict[str, int]:
    convert(folder, 900)
    disk = WaitingDisk(folder)
    stored = disk.load()
    steps = SessionLog(0, disk, RealClock(), stored[0], 900).table.walk() if stored else []
    return {session.head.request.prompt: len(session.tokens) for step in steps for session in step}


def zero(folder: Path, text: bytes) -> None:
    for path in old_files(folder):
        path.write_bytes(path.read_bytes().replace(text, bytes(len(text))))


def checkpoint(folder: Path) -> int:
    """Move SQLite's log into its main file. Returns how many bytes that grew by."""
    before = (folder / SQLITE).stat().st_size
    with closing(sqlite3.connect(folder / SQLITE)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    return (folder / SQLITE).stat().st_size - before


def main(top: Path) -> None:
    with tarfile.open("tests/released/format2.tar.gz") as archive:
        archive.extractall(top, filter="data")
    rows = json.loads((top / "replies.json").read_text())
    whole = asyncio.run(tokens_by_request(shutil.copytree(top / "a", top / "whole")))
    print(
        len(whole), "replies; a checkpoint needs", checkpoint(shutil.copytree(top / "a", top / "grown")), "more bytes"
    )
    for checkpointed in False, True:
        harmed = []
        for number, row in enumerate(rows):
            folder = shutil.copytree(top / "a", top / f"{checkpointed}-{number}")
            if checkpointed:
                checkpoint(folder)
            zero(folder, row["request"][0].encode())
            left = asyncio.run(tokens_by_request(folder))
            harmed.append(sum(left.get(name, 0) < count for name, count in whole.items() if name != row["request"][0]))
        print("after a checkpoint" if checkpointed else "as it lies", "- other replies that lose tokens:", harmed)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
