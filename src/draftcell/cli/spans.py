"""`draftcell spans`"""

import asyncio
import sys
import time
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.requests import ask_server, reading
from draftcell.cli.collector import Collector
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.logbook.record import UNDER_WAY, RecordQuery, RequestRecord
from draftcell.logbook.spans import SpanMaker, span_id
from draftcell.settings import Fleet, ServerSettings

OVERLAP_S = 5.0  # of one reading of a server with the last, which allows for the time that a call takes
SPANS_A_CALL = 1000
NOT_SENT = (*UNDER_WAY, "denied", "other_model")  # those two come before any request to a model


def spans(endpoint: str, /, *, fleet: FleetPath = LOCAL_FLEET, every_s: Seconds = 10.0, once: bool = False) -> None:
    """Send the records of requests to an OpenTelemetry collector, as spans that name no rider.

    It runs until it is stopped, and keeps trying servers and a collector that do not answer. The usual
    `OTEL_EXPORTER_OTLP_*` variables give its headers and certificates.

    Example: `draftcell spans http://localhost:4318/v1/traces --fleet fleet.toml`

    Parameters
    ----------
    endpoint
        The collector's URL for traces, by OTLP over HTTP.
    every_s
        How often to ask the servers.
    once
        Send what the servers have now, and exit: with 1 if the collector fails or rejects a span, and 3 if a server
        does not answer.
    """
    if not _is_url(endpoint):
        raise UserError("ENDPOINT: give the collector's URL for traces, such as http://localhost:4318/v1/traces")
    sender, settings = SpanSender(Collector(endpoint)), current_fleet(fleet)
    while True:
        code = asyncio.run(sender.send_news(settings))
        if once:
            print(f"spans sent: {sender.sent}")
            sys.exit(1 if sender.rejected else code)
        time.sleep(every_s)
        try:
            settings = current_fleet(fleet)  # an edit may have added servers
        except UserError as error:
            print(error, file=sys.stderr)


def _is_url(endpoint: str) -> bool:
    try:
        parts = urlsplit(endpoint)
        return parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False


@dataclass
class SentSoFar:
    """Of one server's records."""

    until: float | None = None  # all that it had closed by then have been sent
    spans: set[int] = field(default_factory=set)  # those sent that its next answer may have again


class SpanSender:
    """Owns how far each server's records have been sent, so that none is missed or sent twice."""

    def __init__(self, collector: Collector) -> None:
        self.sent = self.rejected = 0
        self._collector = collector
        self._maker = SpanMaker()
        self._so_far: dict[str, SentSoFar] = {}

    async def send_news(self, fleet: Fleet) -> int:
        """Returns an exit code. Servers are read in turn, so only one's records are held at a time."""
        code = 0
        async with reading(fleet) as admin:
            for server in fleet.servers:
                try:
                    await self._send_from(admin, fleet, server)
                except AdminError as error:
                    print(f"no records from {error}", file=sys.stderr)
                    code = ONLY_ABSENT
                except ConnectionError as error:
                    print(error, file=sys.stderr)
                    return 1
        return code

    async def _send_from(self, admin: AdminClient, fleet: Fleet, server: ServerSettings) -> None:
        so_far, asked_at = self._so_far.setdefault(server.name, SentSoFar()), time.monotonic()
        within_s = None if so_far.until is None else asked_at - so_far.until + OVERLAP_S
        answer = await ask_server(admin, server, RecordQuery(within_s=within_s))
        if isinstance(answer, AdminError):
            raise answer
        # A slow call may have missed the start of its span of time, and a hub may have lacked a worker.
        whole = time.monotonic() < asked_at + OVERLAP_S and answer.covers_s > 0
        closed = {span_id(record): record for record in answer.records if record.outcome not in NOT_SENT}
        news = [key for key in closed if key not in so_far.spans]
        for first in range(0, len(news), SPANS_A_CALL):
            keys = news[first : first + SPANS_A_CALL]
            self._export(fleet, [closed[key] for key in keys])
            so_far.spans.update(keys)
        if whole:
            so_far.until, so_far.spans = asked_at, set(closed)

    def _export(self, fleet: Fleet, records: list[RequestRecord]) -> None:
        made = [self._maker.span(each, fleet.model_of(each.verifier or each.server).name) for each in records]
        if rejected := self._collector.send(made):
            print(f"the collector has rejected {rejected} of {len(made)} spans for good", file=sys.stderr)
        self.sent += len(made) - rejected
        self.rejected += rejected
