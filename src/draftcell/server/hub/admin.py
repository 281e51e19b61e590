"""The admin port of a server with workers. They judge each caller's token, and the parent joins their answers."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import TYPE_CHECKING, cast

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.client_proto import ResponseHandler
from aiohttp.typedefs import Handler

from draftcell.errors import UserError
from draftcell.logbook.record import COVERS
from draftcell.protocol.admin import Concern, Erased, ServerDate, ServerStatus
from draftcell.server.admin import CELL, MOST_BODY_BYTES
from draftcell.server.hub.crew import STARTING
from draftcell.server.hub.life import WorkerLife
from draftcell.server.hub.metrics import joined_metrics
from draftcell.settings import edition_number

if TYPE_CHECKING:
    from draftcell.server.hub.parent import Parent

SILENT_S = 0.5  # after which a worker is left out of what is read, so that the other cells still show
READ_WITHIN_S = 1.5
PASSED_ON = ("Authorization", "Host", "Origin")
NOT_PASSED_BACK = ("Connection", "Content-Length", "Transfer-Encoding")
NO_ANSWER = "one of its workers does not answer, so try again\n"

statuses = msgspec.json.Decoder(ServerStatus)


class ToWorker(aiohttp.BaseConnector):
    def __init__(self, life: WorkerLife) -> None:
        super().__init__()
        self._life = life

    async def _create_connection(self, *request: object, **options: object) -> ResponseHandler:
        return (await self._loop.create_unix_connection(self._factory, sock=self._life.dial()))[1]


class ParentAdmin:
    def __init__(self, parent: "Parent") -> None:
        self._parent = parent
        self._crew = parent.crew

    async def status(self, request: web.Request) -> web.Response:
        return self._joined_status(await self._read(request))

    async def health(self, request: web.Request) -> web.Response:
        return _worst(await self._read(request))

    async def metrics(self, request: web.Request) -> web.Response:
        answers = await self._read(request)
        if (answer := _worst(answers)).status == web.HTTPOk.status_code:
            texts = {number: _body(each).decode() for number, each in answers.items()}
            answer.body = await joined_metrics(texts, self._parent)
        return answer

    async def command(self, request: web.Request) -> web.Response:
        return self._joined_status(await self._change(request))

    async def drain(self, request: web.Request) -> web.Response:
        """One worker judges the order, which then holds for all."""
        await self._muster(request)
        if (answer := await self._ask(self._answering()[0], request)).status != web.HTTPOk.status_code:
            return answer
        self._crew.set_draining(request.method == "POST")
        return await self.command(request)

    async def erase(self, request: web.Request) -> web.Response:
        answers = await self._change(request)
        if (answer := _worst(answers)).status == web.HTTPOk.status_code:
            parts = [msgspec.json.decode(_body(each), type=Erased) for each in answers.values()]
            edition = max((part.edition for part in parts), key=edition_number)
            erased = Erased(sum(part.sessions for part in parts), all(part.recorded for part in parts), edition)
            answer.body = msgspec.json.encode(erased)
        return answer

    async def date_for_erasure(self, request: web.Request) -> web.Response:
        answers = await self._read(request)
        if (answer := _worst(answers)).status == web.HTTPOk.status_code:
            parts = [msgspec.json.decode(_body(each), type=ServerDate) for each in answers.values()]
            answer.body = msgspec.json.encode(ServerDate.of_workers(parts))
        return answer

    async def through_one(self, request: web.Request) -> web.Response:
        """For a call that one worker carries out, and whose answer has the whole server's status."""
        answer = await self._ask(life := self._life_for(request), request)
        if answer.status == web.HTTPOk.status_code:
            found = msgspec.json.decode(_body(answer))
            parts = {life.number: msgspec.convert(found.get("status", found), ServerStatus)}
            others = {each.number: each.channel.ask("status") for each in self._answering() if each is not life}
            results = await asyncio.gather(
                *(asyncio.wait_for(each, READ_WITHIN_S) for each in others.values()), return_exceptions=True
            )
            parts |= {number: it for number, it in zip(others, results, strict=True) if isinstance(it, ServerStatus)}
            whole = self._join(parts)
            answer.body = msgspec.json.encode(found | {"status": whole} if "status" in found else whole)
        return answer

    async def restart(self, request: web.Request) -> web.Response:
        """With nothing to drain, the workers may stop before one has answered. It then hangs up, like any server."""
        try:
            return await self.through_one(request)
        except (aiohttp.ClientError, web.HTTPServiceUnavailable):
            if self._crew.ending and request.transport is not None:
                request.transport.abort()
            raise

    async def passed(self, request: web.Request) -> web.StreamResponse:
        async with self._call(self._life_for(request), request, await request.read()) as theirs:
            return await _streamed(request, [theirs], _headers(theirs))

    async def requests(self, request: web.Request) -> web.StreamResponse:
        """Each worker's records in turn. They cover only the time that every worker's do."""
        async with AsyncExitStack() as calls:
            answers = [await calls.enter_async_context(self._call(life, request, b"")) for life in self._answering()]
            worst = max(answers, key=lambda answer: answer.status)
            if worst.status != web.HTTPOk.status_code:
                return await _streamed(request, [worst], _headers(worst))
            covers_s = min(int(answer.headers[COVERS]) for answer in answers)
            if len(answers) < len(self._crew.lives):
                covers_s = 0
            return await _streamed(request, answers, _headers(worst) | {COVERS: str(covers_s)})

    def _answering(self) -> list[WorkerLife]:
        if not (ready := self._crew.ready()):
            raise web.HTTPServiceUnavailable(text=NO_ANSWER)
        return [life for life in ready if life.silent_s < SILENT_S] or ready

    def _life_for(self, request: web.Request) -> WorkerLife:
        try:
            cell = int(request.match_info.get("cell") or request.query.get("cell", ""))
        except ValueError:
            return self._answering()[0]
        if not (life := self._crew.lives[self._parent.workers.of(cell)]).ready:
            raise web.HTTPServiceUnavailable(text=NO_ANSWER)
        return life

    async def _read(self, request: web.Request) -> dict[int, web.Response]:
        await request.read()
        lives = self._answering()
        asked = (asyncio.wait_for(self._ask(life, request), READ_WITHIN_S) for life in lives)
        results = zip(lives, await asyncio.gather(*asked, return_exceptions=True), strict=True)
        if not (answers := {life.number: each for life, each in results if isinstance(each, web.Response)}):
            raise web.HTTPServiceUnavailable(text=NO_ANSWER)
        return answers

    async def _muster(self, request: web.Request) -> None:
        await request.read()
        if not await self._crew.muster():
            raise UserError(STARTING)

    async def _change(self, request: web.Request) -> dict[int, web.Response]:
        await self._muster(request)
        return dict(enumerate(await asyncio.gather(*(self._ask(life, request) for life in self._crew.lives))))

    async def _ask(self, life: WorkerLife, request: web.Request) -> web.Response:
        async with self._call(life, request, await request.read()) as theirs:
            return web.Response(status=theirs.status, body=await theirs.read(), headers=_headers(theirs))

    @asynccontextmanager
    async def _call(self, life: WorkerLife, request: web.Request, body: bytes) -> AsyncIterator[aiohttp.ClientResponse]:
        headers = {name: request.headers[name] for name in PASSED_ON if name in request.headers}
        url = f"http://localhost{request.rel_url.raw_path_qs}"
        method = "GET" if request.method == "HEAD" else request.method
        async with (
            aiohttp.ClientSession(connector=ToWorker(life), timeout=aiohttp.ClientTimeout()) as http,
            http.request(method, url, headers=headers, data=body or None, allow_redirects=False) as answer,
        ):
            yield answer

    def _joined_status(self, answers: dict[int, web.Response]) -> web.Response:
        if (answer := _worst(answers)).status == web.HTTPOk.status_code:
            parts = {number: statuses.decode(_body(each)) for number, each in answers.items()}
            answer.body = msgspec.json.encode(self._join(parts))
        return answer

    def _join(self, parts: dict[int, ServerStatus]) -> ServerStatus:
        parent, each = self._parent, list(parts.values())
        found = [concern for part in each for concern in part.concerns] + list(parent.keeper.concerns())
        for life in self._crew.lives:
            if life.number not in parts:
                found.append(Concern("stalls", f"worker {life.number} does not answer, so its cells are not shown"))
        concerns = sorted(dict.fromkeys(found), key=lambda concern: concern.rank)
        return msgspec.structs.replace(
            each[0],
            start=parent.start_id,
            draining=any(part.draining for part in each),
            problem=concerns[0].text if concerns and concerns[0].outage else "",
            cells=sorted((cell for part in each for cell in part.cells), key=lambda cell: cell.cell),
            concerns=concerns,
            # A worker that has not answered may still be needed, so a drain must not pass for finished.
            helping=any(part.helping for part in each) or len(parts) < len(self._crew.lives),
        )


async def _streamed(
    request: web.Request, answers: list[aiohttp.ClientResponse], headers: dict[str, str]
) -> web.StreamResponse:
    """An answer that its worker cuts short is cut short here too, so that it cannot pass for whole."""
    await (ours := web.StreamResponse(status=answers[0].status, headers=headers)).prepare(request)
    try:
        for theirs in answers:
            async for chunk in theirs.content.iter_any():
                await ours.write(chunk * (request.method != "HEAD"))
    except aiohttp.ClientError:
        raise ConnectionResetError from None
    return ours


def _worst(answers: dict[int, web.Response]) -> web.Response:
    return max(answers.values(), key=lambda answer: answer.status)


def _body(answer: web.Response) -> bytes:
    return cast("bytes", answer.body)


def _headers(answer: aiohttp.ClientResponse) -> dict[str, str]:
    return {name: value for name, value in answer.headers.items() if name not in NOT_PASSED_BACK}


@web.middleware
async def _failures(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except UserError as error:
        raise web.HTTPConflict(text=f"{error}\n") from None
    except aiohttp.ClientError:
        raise web.HTTPServiceUnavailable(text=NO_ANSWER) from None


def parent_app(parent: "Parent") -> web.Application:
    admin, app = ParentAdmin(parent), web.Application(middlewares=[_failures], client_max_size=MOST_BODY_BYTES)
    app.add_routes(
        [
            web.get("/health", admin.health),
            web.get("/status", admin.status),
            web.get("/metrics", admin.metrics),
            web.get("/requests", admin.requests, allow_head=False),
            web.get("/live", admin.through_one),
            *(web.post(path, admin.through_one) for path in ("/reload", "/settings", "/settings/check")),
            web.post("/restart", admin.restart),
            web.post(f"{CELL}/recover", admin.through_one),
            web.post("/drain", admin.drain),
            web.delete("/drain", admin.drain),
            web.delete("/sessions", admin.command),
            web.post("/erase", admin.erase),
            web.post("/erase/date", admin.date_for_erasure),
            web.route("*", CELL + "/{rest:.*}", admin.passed),
            web.route("*", "/{rest:.*}", admin.passed),
        ]
    )
    return app
