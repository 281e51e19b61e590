"""The admin port: what an operator may read, and the few things that an operator may ask for."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from functools import partial
from pathlib import Path
from typing import TypeVar

import aiofastnet
import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler
from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest

from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.logbook.record import COVERS, RecordQuery
from draftcell.net.callers import callers
from draftcell.net.clock import machine_id
from draftcell.net.credentials import Audience, Credentials
from draftcell.net.gate import Gate
from draftcell.net.security import Security
from draftcell.protocol.admin import Erasure, Rider
from draftcell.protocol.limits import HELLO_WITHIN_S
from draftcell.server import notices, purges
from draftcell.server.admin_access import READERS, AdminAccess
from draftcell.server.keeper import Obey, Order
from draftcell.server.metrics.export import Exporter
from draftcell.server.metrics.live import Live
from draftcell.server.metrics.survey import FleetSurvey

MOST_BODY_BYTES = 8 << 20  # an edition comes as plain JSON, which is several times its size in the record store
CELL = r"/cells/{cell:[0-9]{1,10}}"
IDLE_S = 11.0  # a scraper that calls every ten seconds keeps its connection
CALLERS: tuple[Audience, ...] = (*READERS, "notices", "reload")
CALLERS_FAULTS = (HttpProcessingError, ConnectionError)
SESSIONS_A_STEP = 200  # between these, the batch loop runs
PAGE = Path(__file__).with_name("page")
CONTENT_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css"}

_encoder = msgspec.json.Encoder()

T = TypeVar("T")


class Admin:
    def __init__(self, node: Node, access: AdminAccess, survey: FleetSurvey, obey: Obey, front_pid: int) -> None:
        self._obey = obey
        self._survey = survey
        self._node = node
        self._access = access
        self._live = Live(node)
        self._eraser = purges.Eraser(node)
        self._registry = CollectorRegistry()
        self._registry.register(Exporter(node, self._live))
        ProcessCollector(registry=self._registry)
        ProcessCollector("draftcell_front", lambda: front_pid, registry=self._registry)  # it holds the phones' sockets

    async def recording(self, app: web.Application) -> AsyncIterator[None]:
        task = asyncio.create_task(self._live.record())
        yield
        task.cancel()

    def command(self, act: Callable[[web.Request], object]) -> Handler:
        async def handler(request: web.Request) -> web.Response:
            act(request)
            return await self.status(request)

        return self._access.guard(handler, "admin")

    async def settings(self, request: web.Request) -> web.Response:
        return web.Response(text=await self._obey("settings", b""), content_type="application/json")

    async def order(self, order: Order, request: web.Request) -> web.Response:
        postponed = await self._obey(order, await request.read())
        return await self.status(request, postponed)

    async def discard(self, request: web.Request) -> web.Response:
        """A restart ends the drain, and the folder then fills again."""
        await self._obey("stay", b"")
        await purges.discard(self._node)
        await self._obey("stay", b"")
        return await self.status(request)

    async def undrain(self, request: web.Request) -> web.Response:
        """A server that is stopping would take its cells back, and stop all the same."""
        await self._obey("stay", b"")
        self._node.undrain()
        return await self.status(request)

    async def erase(self, request: web.Request) -> web.Response:
        return _json(await self._eraser.erase(await _body(request, Erasure)))

    async def date_for_erasure(self, request: web.Request) -> web.Response:
        date = purges.date_for_erasure(self._node, (await _body(request, Rider)).phone)
        return _json(msgspec.structs.replace(date, machine=machine_id()))

    async def status(self, request: web.Request, postponed: str = "") -> web.Response:
        edition = self._node.resources.fleet.edition
        return _json(msgspec.structs.replace(self._node.status(), postponed=postponed, edition=edition))

    async def health(self, request: web.Request) -> web.Response:
        """Open to all, as probes carry no token. Only those who have one are told the reason."""
        if not (problem := self._node.status().problem):
            return web.Response(text="ok\n")
        return web.Response(status=503, text=f"{problem if self._access.allows(request, READERS) else 'unhealthy'}\n")

    async def metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=generate_latest(self._registry), headers=headers)

    async def fleet(self, request: web.Request) -> web.Response:
        return web.Response(body=await self._survey.json(), content_type="application/json")

    async def live(self, request: web.Request) -> web.Response:
        try:
            cell = msgspec.convert(request.query.get("cell"), int | None, strict=False)
        except msgspec.ValidationError:
            raise web.HTTPBadRequest(text="cell: must be a number\n") from None
        return _json(self._live.view(cell))

    async def sessions(self, request: web.Request) -> web.StreamResponse:
        cell = self._node.cells.get(_cell(request))
        if cell is None or not cell.serving:
            raise UserError("this server is not the serving primary of that cell")
        response = web.StreamResponse(headers={"Content-Type": "application/jsonl"})
        await response.prepare(request)
        for sessions in cell.context.copy.table.walk():
            for first in range(0, max(len(sessions), 1), SESSIONS_A_STEP):
                step = cell.stored(sessions[first : first + SESSIONS_A_STEP])
                await response.write(_encoder.encode_lines(step))
                await asyncio.sleep(0)
        return response

    async def requests(self, request: web.Request) -> web.StreamResponse:
        try:
            query = msgspec.convert(dict(request.query), RecordQuery, strict=False)
        except msgspec.ValidationError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from None
        logbook = self._node.logbook
        headers = {"Content-Type": "application/jsonl", COVERS: f"{logbook.covers_s():.0f}"}
        await (response := web.StreamResponse(headers=headers)).prepare(request)
        for records in logbook.read(query):
            await response.write(_encoder.encode_lines(records))
            await asyncio.sleep(0)
        return response


@asynccontextmanager
async def admin_port(app: web.Application, host: str, port: int, security: Security) -> AsyncIterator[None]:
    """Listen behind the same gate as the other ports, so that strangers here are as few and as short-lived."""
    log = logging.getLogger("aiohttp.server")
    # The report of a malformed request quotes it, token and all.
    log.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], CALLERS_FAULTS)))
    runner = web.AppRunner(app, shutdown_timeout=0.5)
    await runner.setup()

    def good(header: str) -> bool:
        return any(security.credentials.allows(audience, header) for audience in CALLERS)

    try:
        server = await aiofastnet.create_server(
            asyncio.get_running_loop(),
            callers(runner, good, keepalive_timeout=IDLE_S),
            sock=(gate := Gate(host, port)),
            ssl=security.server_tls,
            ssl_handshake_timeout=HELLO_WITHIN_S if security.server_tls else None,
            backlog=4096,
            start_serving=False,
        )
        with closing(security.add(await gate.open(server))):
            yield
    finally:
        await runner.cleanup()


def admin_app(node: Node, credentials: Credentials, obey: Obey, front_pid: int) -> web.Application:
    access = AdminAccess(credentials, node)
    admin = Admin(node, access, FleetSurvey(node, credentials), obey, front_pid)
    app = web.Application(client_max_size=MOST_BODY_BYTES)
    posting = access.guard(partial(notices.notice, node, credentials), "notices", "admin")
    app.cleanup_ctx.append(admin.recording)
    app.on_response_prepare.append(access.add_headers)
    app.add_routes(
        [
            web.get("/", _asset(PAGE / "index.html")),
            *(web.get(f"/{file.name}", _asset(file)) for file in (*PAGE.glob("*.js"), *PAGE.glob("*.css"))),
            web.get("/health", admin.health),
            web.get("/status", access.guard(admin.status, *READERS)),
            web.get("/metrics", access.guard(admin.metrics, *READERS)),
            web.get("/live", access.guard(admin.live, *READERS)),
            web.options("/live", _preflight),
            web.get("/fleet", access.guard(admin.fleet, *READERS)),
            web.options("/fleet", _preflight),
            web.get(f"{CELL}/sessions", access.guard(admin.sessions, "admin"), allow_head=False),
            web.get("/requests", access.guard(admin.requests, "admin"), allow_head=False),
            *(web.route(method, f"{CELL}/notice", posting) for method in ("GET", "PUT", "DELETE")),
            web.post(f"{CELL}/recover", admin.command(partial(_recover, node))),
            web.post("/drain", admin.command(lambda _: node.drain())),
            web.delete("/drain", access.guard(admin.undrain, "admin")),
            web.post("/erase", access.guard(admin.erase, "admin")),
            web.post("/erase/date", access.guard(admin.date_for_erasure, "admin")),
            web.delete("/sessions", access.guard(admin.discard, "admin")),
            web.post("/reload", access.guard(partial(admin.order, "reload"), "admin", "reload")),
            web.post("/restart", access.guard(partial(admin.order, "restart"), "admin")),
            web.get("/settings", access.guard(admin.settings, "admin")),
            web.post("/settings", access.guard(partial(admin.order, "take"), "admin")),
            web.post("/settings/check", access.guard(partial(admin.order, "check"), "admin")),
        ]
    )
    return app


def _asset(file: Path) -> Handler:
    body, content_type = file.read_bytes(), CONTENT_TYPES[file.suffix]

    async def handler(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    return handler


async def _preflight(request: web.Request) -> web.Response:
    return web.Response(status=204)


async def _body(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(await request.read(), type=kind)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise web.HTTPBadRequest(text=f"{error}\n") from None


def _json(value: object) -> web.Response:
    return web.Response(body=_encoder.encode(value), content_type="application/json")


def _recover(node: Node, request: web.Request) -> None:
    recover(node, _cell(request), request.query.getall("without", []))


def recover(node: Node, number: int, without: list[str]) -> None:
    """A primary that steps down needs a write to serve again, and its last probe of the store may be seconds old."""
    cell = node.cells.get(number)

    def probed(failure: str) -> None:
        if not failure and node.cells.get(number) is cell:
            node.recover(number, without)

    node.records.probe(probed) if cell is not None and cell.serving else probed("")


def _cell(request: web.Request) -> int:
    return int(request.match_info["cell"])
