"""Cell records in a SQLite file, for servers that share a machine.

A server that is stopped while it holds the file's lock would block the very takeover that should replace it.
So servers never open the file. Each has a worker process do it, in a session of its own that job control misses.
"""

import asyncio
import itertools
import json
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from draftcell.errors import UserError
from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.records.store import (
    ANSWER_WITHIN_S,
    ERASURE_SUMS,
    LINEAGE,
    TRY_FOR_S,
    Identity,
    OtherStoreError,
    Store,
    StoreError,
)
from draftcell.sessions.erasures import unpack
from draftcell.settings import RecordSettings

WORKER = Path(__file__).with_name("sqlite_worker.py")
MOST_LINE_BYTES, MOST_UNSENT_BYTES = 1 << 26, 1 << 20
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
CLUSTER = "a SQLite file"


class SqliteStore(Store):
    certificate_ends_at = float("inf")

    def __init__(self, path: str) -> None:
        self.name = path
        file = Path(path).absolute()
        if file.is_dir() or not file.parent.is_dir():
            raise UserError(f"records.sqlite: {path} must be a file in a folder that exists")
        self.place = str(file.resolve())
        self._worker = SqliteWorker(file)

    @property
    def site(self) -> str:
        """Containers that share the file see it under other paths and host names, but agree on these."""
        file = self._worker.file.resolve()
        boot, folder = BOOT_ID.read_text()[:8], file.parent.stat()
        return f"in {file.name} of folder {folder.st_dev}:{folder.st_ino} on machine {boot}"

    async def survey(self, patient: bool) -> dict[str, Identity | str]:
        return {self.name: Identity(CLUSTER, await self.read(LINEAGE))}

    async def look_at(self, cells: list[int], expected: Identity | None = None) -> list[Reading]:
        answers = [await self._ask(expected, cell=cell) for cell in cells]
        return list(map(_reading, answers))

    async def swap(self, cell: int, old: Reading | bytes | None, new: bytes, expected: Identity | None = None) -> bool:
        value, era = (old.value, old.era) if isinstance(old, Reading) else (old, None)
        return bool((await self._ask(expected, cell=cell, old=_hex(value), new=new.hex(), era=era))["value"])

    async def read_erasures(self, parts: list[int], expected: Identity | None = None) -> StoredErasures:
        answer = await self._ask(expected, cell=ERASURE_SUMS, parts=parts)
        return StoredErasures(bytes.fromhex(answer["erasures"]), _unhex(answer["value"]))

    async def write_erasures(self, write: ErasureWrite, expected: Identity | None = None) -> bool:
        sums = {"cell": ERASURE_SUMS, "old": _hex(write.old_sums), "new": write.sums.hex()}
        return bool((await self._ask(expected, **sums, erasures=list(map(_hex, unpack(write.packed)))))["value"])

    async def probe(self, expected: Identity | None = None) -> None:
        await self.swap(LINEAGE, Reading(None, "no era", None), b"", expected)

    async def reload(self, settings: RecordSettings) -> None:
        pass

    async def close(self) -> None:
        await self._worker.close()

    async def _ask(self, expected: Identity | None, **question: object) -> Any:
        question["guards"] = [] if expected is None else [(LINEAGE, _hex(expected.lineage))]
        try:
            if self._worker.listening.done():
                self._worker = SqliteWorker(self._worker.file)
            return await asyncio.wait_for(self._worker.ask(question), ANSWER_WITHIN_S)
        except TimeoutError:
            raise StoreError("no answer in time") from None
        except OSError as error:
            raise StoreError(f"cannot reach the worker process: {error}") from error


def _reading(answer: Any) -> Reading:
    return Reading(_unhex(answer["value"]), answer["era"], None, _unhex(answer["sums"]) or b"", answer["date"])


def _hex(value: bytes | None) -> str | None:
    return None if value is None else value.hex()


def _unhex(value: str | None) -> bytes | None:
    return None if value is None else bytes.fromhex(value)


class SqliteWorker:
    """One worker process. It exits when its socket closes, so it never outlives the server."""

    def __init__(self, file: Path) -> None:
        self.file = file
        ours, theirs = socket.socketpair()
        with theirs:
            command = [sys.executable, "-I", "-S", str(WORKER), str(file)]
            end = theirs.fileno()
            self.process = subprocess.Popen(command, stdin=end, stdout=end, start_new_session=True)
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[dict[str, Any]]] = {}
        self._streams = asyncio.create_task(asyncio.open_unix_connection(sock=ours, limit=MOST_LINE_BYTES))
        self.listening = asyncio.create_task(self._listen())

    async def ask(self, question: dict[str, object]) -> Any:
        number = next(self._numbers)
        self._waiting[number] = waiting = asyncio.get_running_loop().create_future()
        try:
            _, writer = await asyncio.shield(self._streams)
            if writer.is_closing() or writer.transport.get_write_buffer_size() > MOST_UNSENT_BYTES:
                raise StoreError("the worker process is not listening")
            line = json.dumps({"number": number, "until": time.monotonic() + TRY_FOR_S, **question})
            writer.write(line.encode() + b"\n")
            answer = await waiting
        finally:
            del self._waiting[number]
        if "other" in answer:
            raise OtherStoreError("the file has been emptied or replaced")
        if "error" in answer:
            raise StoreError(answer["error"])
        return answer

    async def close(self) -> None:
        _, writer = await self._streams
        writer.transport.abort()
        await self.listening

    async def _listen(self) -> None:
        reader, writer = await self._streams
        with suppress(OSError, ValueError):
            async for line in reader:
                answer = json.loads(line)
                self._settle(answer["number"], answer)
        writer.close()
        for number in self._waiting:
            self._settle(number, {"error": "the worker process ended"})
        self.process.kill()  # SQLite rolls back whatever this cuts short
        await asyncio.to_thread(self.process.wait)

    def _settle(self, number: int, answer: dict[str, Any]) -> None:
        if (waiting := self._waiting.get(number)) is not None and not waiting.done():
            waiting.set_result(answer)
