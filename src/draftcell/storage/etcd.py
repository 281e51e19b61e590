"""Cell records in etcd, through its JSON gateway."""

import asyncio
import json
from base64 import b64encode
from typing import TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from draftcell.net.tls import client_context
from draftcell.settings import RecordSettings
from draftcell.storage.store import TRY_FOR_S, StoreError

ASK_ANOTHER_AFTER_S = 0.15
KEEP_CONNECTIONS_S = 600.0
# With this, a member that has no leader refuses at once instead of holding the call through an election.
HEADERS = {"Grpc-Metadata-hasleader": "true", "Content-Type": "application/json"}


# The gateway leaves out whatever is zero, false or empty, and sends numbers as strings.
class Stored(Struct):
    mod_revision: str
    value: bytes = b""


class Range(Struct):
    header: dict[str, object]
    kvs: list[Stored] = []

    def value(self) -> bytes | None:
        return self.kvs[0].value if self.kvs else None


class Step(Struct):
    response_range: Range | None = None


class Transaction(Struct):
    header: dict[str, object]
    succeeded: bool = False
    responses: list[Step] = []


Reply = TypeVar("Reply", Range, Transaction)


class EtcdStore:
    name = "etcd"

    def __init__(self, settings: RecordSettings) -> None:
        self._endpoints = [url.rstrip("/") for url in settings.etcd]
        self._preferred = 0
        self._prefix = settings.prefix
        tls = client_context(settings.tls, identify=True)
        connector = aiohttp.TCPConnector(ssl=tls or True, keepalive_timeout=KEEP_CONNECTIONS_S, limit=0)
        self._http = aiohttp.ClientSession(connector=connector, headers=HEADERS)

    async def read(self, cell: int) -> bytes | None:
        return (await self._range(cell, _deadline())).value()

    async def swap(self, cell: int, old: bytes | None, new: bytes) -> bool:
        """The write is tied to the revision that held `old`, so of all its tries one at most can ever land."""
        until, key = _deadline(), self._key(cell)
        before = await self._range(cell, until)
        if before.value() != old:
            return False
        revision = before.kvs[0].mod_revision if before.kvs else "0"
        transaction = {
            "compare": [{"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}],
            "success": [{"request_put": {"key": key, "value": b64encode(new).decode()}}],
            "failure": [{"request_range": {"key": key}}],
        }
        reply, tries = await self._call("txn", transaction, Transaction, until)
        if reply.succeeded:
            return True
        after = next((step.response_range.value() for step in reply.responses if step.response_range), old)
        if tries == 1 and after != old:
            return False
        if tries > 1 and after == new:
            return True  # an earlier try landed: a record names the process that wrote it
        raise StoreError("the record changed, perhaps after this swap landed")

    async def close(self) -> None:
        await self._http.close()

    def _key(self, cell: int) -> str:
        return b64encode(f"{self._prefix}cells/{cell}".encode()).decode()

    async def _range(self, cell: int, until: float) -> Range:
        reply, _ = await self._call("range", {"key": self._key(cell)}, Range, until)
        return reply

    async def _call(self, method: str, body: object, kind: type[Reply], until: float) -> tuple[Reply, int]:
        """The first good answer and the number of tries made. Members are asked in turn, without giving up on any."""
        loop, count = asyncio.get_running_loop(), len(self._endpoints)
        first, tries = self._preferred, 0
        asking: dict[asyncio.Task[Reply | str], int] = {}
        reasons: dict[int, str] = {}
        try:
            while loop.time() < until:
                member = (first + tries) % count
                asking[loop.create_task(self._post(member, method, body, kind))] = member
                reasons.setdefault(member, "no answer in time")
                tries += 1
                next_at = min(loop.time() + ASK_ANOTHER_AFTER_S, until)
                while asking and (left_s := next_at - loop.time()) > 0:
                    answered, _ = await asyncio.wait(asking, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
                    for task in answered:
                        member, reply = asking.pop(task), task.result()
                        if not isinstance(reply, str):
                            self._preferred = member
                            return reply, tries
                        reasons[member] = reply
                    if tries % count:
                        break
                else:
                    if tries % count == 0:  # every member has been asked, so do not spin
                        await asyncio.sleep(next_at - loop.time())
        finally:
            for task in asking:
                task.cancel()
        raise StoreError("; ".join(f"{self._endpoints[member]}: {why}" for member, why in sorted(reasons.items())))

    async def _post(self, member: int, method: str, body: object, kind: type[Reply]) -> Reply | str:
        """The reply, or why there is none."""
        url = f"{self._endpoints[member]}/v3/kv/{method}"
        try:
            async with self._http.post(url, data=json.dumps(body), allow_redirects=False) as response:
                data = await response.read()
            if response.status != 200:
                return f"HTTP {response.status} " + " ".join(data[:120].decode(errors="replace").split())
            return msgspec.json.decode(data, type=kind)
        except (aiohttp.ClientError, OSError, msgspec.MsgspecError) as error:
            return " ".join(str(error).split()) or type(error).__name__


def _deadline() -> float:
    return asyncio.get_running_loop().time() + TRY_FOR_S
