"""Faults of the record store. They go behind the servers' backs, as a mistaken operator or an old backup would."""

import asyncio
import sqlite3
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing

from draftcell.errors import UserError
from draftcell.lab.cluster.fleet import FLEET_FILE, LOOK_WITHIN_S, RealCluster
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.protocol.peer import Record
from draftcell.records.lineage import decoded


@asynccontextmanager
async def etcd_lost(cluster: RealCluster, *, leader_only: bool) -> AsyncIterator[None]:
    if (etcd := cluster.etcd) is None:
        raise UserError("this fault needs etcd")
    members = [await etcd.leader()] if leader_only and len(etcd.processes) > 1 else list(etcd.processes)
    for member in members:
        etcd.kill(member)
    yield
    for member in members:
        etcd.start(member)


@asynccontextmanager
async def record_replaced(cluster: RealCluster, cell: int, value: bytes | None) -> AsyncIterator[None]:
    """The repair is the operator's: `draftcell recover`."""
    if cluster.etcd is None:
        if value is None:
            await _sql(cluster, "DELETE FROM records WHERE cell = ?", cell)
        else:
            await _sql(cluster, "REPLACE INTO records VALUES (?, ?)", cell, value)
    elif value is None:
        await cluster.etcd.call("kv/deleterange", {"key": _key(cluster, cell)})
    else:
        await cluster.etcd.call("kv/put", {"key": _key(cluster, cell), "value": b64encode(value).decode()})
    yield
    await cluster.children.start("recover", *DRAFTCELL, "recover", cell, "--fleet", cluster.folder / FLEET_FILE).ended()


async def named_primary(cluster: RealCluster, cell: int) -> str | None:
    """The server that the cell's record names, if it has one and the store answers at once."""
    try:
        async with asyncio.timeout(LOOK_WITHIN_S):
            record = decoded(await read(cluster, cell), Record)
    except (TimeoutError, UserError, sqlite3.Error):
        return None
    return record.primary.name if record else None


async def read(cluster: RealCluster, cell: int) -> bytes | None:
    if cluster.etcd is None:
        return next((row[0] for row in await _sql(cluster, "SELECT value FROM records WHERE cell = ?", cell)), None)
    found = await cluster.etcd.call("kv/range", {"key": _key(cluster, cell)})
    return next((b64decode(entry["value"]) for entry in found.get("kvs", ())), None)


def _key(cluster: RealCluster, cell: int) -> str:
    return b64encode(f"{cluster.fleet.records.prefix}cells/{cell}".encode()).decode()


async def _sql(cluster: RealCluster, statement: str, *values: object) -> list[tuple[bytes]]:
    def run() -> list[tuple[bytes]]:
        with closing(sqlite3.connect(cluster.fleet.records.sqlite, isolation_level=None)) as db:
            return db.execute(statement, values).fetchall()

    return await asyncio.to_thread(run)
