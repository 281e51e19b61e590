"""Gathering the records of requests from a fleet's servers."""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple
from urllib.parse import urlencode

import msgspec

from draftcell.admin.client import AdminClient, AdminError
from draftcell.errors import UserError
from draftcell.logbook.record import COVERS, RecordQuery, RequestRecord
from draftcell.settings import Fleet, ServerSettings

SILENT_S, WHOLE_WITHIN_S = 3.0, 60.0
SHOWN_FAILURES = 5

_decoder = msgspec.json.Decoder(RequestRecord)


class ServerRecords(NamedTuple):
    records: list[RequestRecord]
    covers_s: float  # for so long, the server has kept the record of every reply that it served


class Gathered(NamedTuple):
    records: list[RequestRecord]  # the earliest first
    covers_s: dict[str, float]  # by each server that answered
    failures: list[AdminError]

    def absences(self) -> list[str]:
        lines = [f"no records from {failure}" for failure in self.failures[:SHOWN_FAILURES]]
        if len(self.failures) > SHOWN_FAILURES:
            lines.append(f"no records from {len(self.failures) - SHOWN_FAILURES} more servers")
        return lines


async def ask_server(admin: AdminClient, server: ServerSettings, query: RecordQuery) -> ServerRecords | AdminError:
    path = f"/requests?{urlencode(msgspec.to_builtins(query))}"
    try:
        async with admin.request("GET", server, path, WHOLE_WITHIN_S) as response:
            return ServerRecords(_decoder.decode_lines(await response.read()), float(response.headers.get(COVERS, 0)))
    except AdminError as error:
        return error


def reading(fleet: Fleet) -> AdminClient:
    """A long answer may take a while, but a server that says nothing holds nobody up."""
    admin = AdminClient(fleet)
    admin.step_s = SILENT_S
    return admin


async def gather(fleet: Fleet, queries: Iterable[RecordQuery]) -> Gathered:
    """The records that match any of the queries. Raises `UserError` if no server gives its own."""
    asked = [(server, query) for query in queries for server in fleet.servers]
    async with reading(fleet) as admin:
        answers = await asyncio.gather(*(ask_server(admin, server, query) for server, query in asked))
    records: list[RequestRecord] = []
    covers_s, failures = {}, {}
    for (server, _), answer in zip(asked, answers, strict=True):
        if isinstance(answer, AdminError):
            failures[server.name] = answer
        else:
            records += answer.records
            covers_s[server.name] = answer.covers_s
    if not covers_s:
        raise UserError(f"no server gave its records; {next(iter(failures.values()))}")
    return Gathered(sorted(records, key=lambda record: record.at), covers_s, list(failures.values()))
