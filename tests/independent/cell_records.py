"""What a careless operator can do to the store of cell records, without knowing its layout."""

import contextlib
import json
import sqlite3
from base64 import b64decode

EVERY_KEY = {"key": "AA==", "range_end": "AA=="}


class SqliteRecords:
    def __init__(self, path):
        self._path = path

    async def copy(self):
        copy = sqlite3.connect(":memory:")
        with contextlib.closing(sqlite3.connect(self._path)) as live:
            live.backup(copy)
        return copy

    async def restore(self, copy):
        with contextlib.closing(copy), contextlib.closing(sqlite3.connect(self._path)) as live:
            copy.backup(live)

    async def delete(self):
        for path in self._path.parent.glob(f"{self._path.name}*"):
            path.unlink(missing_ok=True)


class EtcdRecords:
    def __init__(self, http, url):
        self._http, self._url = http, url

    async def copy(self):
        return (await self._call("range", EVERY_KEY))["kvs"]

    async def primaries(self):
        """Used only to aim faults."""
        values = {b64decode(pair["key"]).decode(): b64decode(pair.get("value", "")) for pair in await self.copy()}
        cells = {key.rpartition("/")[2]: value for key, value in values.items() if "/cells/" in key}
        return {int(cell): json.loads(value)["primary"][0] for cell, value in cells.items()}

    async def restore(self, copy):
        for pair in copy:
            await self._call("put", {"key": pair["key"], "value": pair.get("value", "")})

    async def delete(self):
        await self._call("deleterange", EVERY_KEY)

    async def _call(self, verb, body):
        async with self._http.post(f"{self._url}/v3/kv/{verb}", json=body, timeout=10, raise_for_status=True) as answer:
            return await answer.json()
