"""The gateway's routes."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from draftcell.client import Client, ClientError, RefusedError, UnavailableError
from draftcell.gateway.access import GatewayAccess, is_preflight
from draftcell.gateway.asking import Asker
from draftcell.gateway.bodies import ChatBody, CompletionBody, MoveBody
from draftcell.gateway.catalogue import Catalogue
from draftcell.gateway.collector import Collector
from draftcell.gateway.errors import REQUEST_ID, ApiError, bad_field, lacks_verifier
from draftcell.gateway.listener import listen
from draftcell.gateway.metrics import MeteredRequest, Metrics
from draftcell.gateway.pool import PhonePool
from draftcell.gateway.responses.body import ResponseBody
from draftcell.gateway.responses.continuing import OTHER_MODEL, Continuation
from draftcell.gateway.responses.memory import ResponseMemory
from draftcell.gateway.responses.renewing import renewing
from draftcell.gateway.riders import RIDER, GatewayRider, Riders
from draftcell.gateway.sending import api_error, deliver, send
from draftcell.gateway.stations import CellModel, Stations
from draftcell.gateway.uploads import drop_body, read_body
from draftcell.gateway.writing import Incoming, Kind, Writer, shared_texts
from draftcell.models.text import Text
from draftcell.net.callers import callers

SHUTDOWN_S = 1.0
KEEP_ALIVE_S = 65.0  # for an idle connection. Proxies keep theirs for a minute.

RESPONSES = "/v1/responses"
ROUTES: dict[str, Kind] = {
    "/v1/chat/completions": ChatBody,
    "/v1/completions": CompletionBody,
    RESPONSES: ResponseBody,
}
CALL = web.RequestKey("call", MeteredRequest)  # of a request that takes a phone

Answering = Callable[[MeteredRequest], Awaitable[web.StreamResponse]]


class Gateway:
    """Owns the HTTP server, and turns each completion request into one reply on a phone of the pool."""

    def __init__(
        self,
        pool: PhonePool,
        text: Text,
        model: str,
        max_tokens: int | None,
        access: GatewayAccess,
        *,
        stations: Stations | None = None,
        context_tokens: int | None = None,
        aliases: Collection[str] = (),
        staff: PhonePool | None = None,
        one_rider: bool = False,
        riders: Callable[[ResponseMemory], Riders] | None = None,
    ) -> None:
        """The phones of `staff` take the requests for the priority tier. Those of `one_rider` have her own token.

        `riders` makes the phones of callers who bring their own tokens, if `access` takes those.
        """
        self._pool = pool
        self._tiers = {"default": pool} | ({"priority": staff} if staff else {})
        self._access = access
        self._stations = stations
        self._memory = ResponseMemory()
        self._riders = riders(self._memory) if riders else None
        self._catalogue = Catalogue(pool, CellModel(model, text, context_tokens), stations, aliases)
        self._writer = Writer(self._catalogue, self._tiers, access, self._memory, max_tokens, one_rider)
        self._asker = Asker(self._catalogue, self._writer, self._tiers)
        self.collector = Collector(self._writer.readers)
        self._metrics = Metrics(pool, ROUTES)
        self._draining = False
        self._under_way: set[asyncio.Future[None]] = set()

    @contextlib.asynccontextmanager
    async def listening(self, host: str, port: int, tls: ssl.SSLContext | None = None) -> AsyncIterator[int]:
        """Serve until the block ends. Gives the port, which matters if it was asked for as 0."""
        app = web.Application(middlewares=[self._guard])
        app.on_response_prepare.append(self._access.add_headers)
        app.on_response_prepare.append(_add_id)
        for route, kind in ROUTES.items():
            app.router.add_post(route, partial(self._complete, kind))
        app.router.add_get("/v1/responses/{id}", self._retrieve)
        app.router.add_delete("/v1/responses/{id}", self._delete)
        app.router.add_get("/metrics", self._metrics.page)
        app.router.add_get("/v1/shared", self._list_shared)
        app.router.add_get("/v1/models", self._models)
        app.router.add_get("/v1/models/{name:.+}", self._one_model)
        app.router.add_get("/health", self._health)
        if self._stations is not None:
            app.router.add_get("/station", partial(self._station, self._stations))
            app.router.add_put("/station", partial(self._move, self._stations))
        # Cancelling a handler whose caller has gone is what gives its seat back.
        runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=SHUTDOWN_S)
        await runner.setup()
        chores = [asyncio.create_task(self._memory.keep_forgetting(self._holding_text, self._absent))]
        if self._riders is not None:
            chores.append(asyncio.create_task(self._riders.keep_sweeping()))
        try:
            serve = callers(runner, self._access.allows, keepalive_timeout=KEEP_ALIVE_S)
            async with listen(serve, host, port, tls) as bound:
                yield bound
        finally:
            for chore in chores:
                chore.cancel()
            for pool in self._pools():
                pool.close()
            await runner.cleanup()

    async def drain(self) -> None:
        """Refuse new completions, and return once those under way or queued have been answered."""
        self._draining = True
        if self._under_way:
            await asyncio.wait(self._under_way)

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            response = await self._if_allowed(request, handler)
        except (ApiError, ClientError) as error:
            response = api_error(request, error).response()
        drop_body(request)
        known = RIDER in request or self._access.has_key(request.headers.get(hdrs.AUTHORIZATION, ""))
        if self._riders is not None and not known:
            response.force_close()  # or a stranger who shows any token could keep a connection
        return response

    async def _if_allowed(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        token = self._access.check(request)
        if is_preflight(request):
            return web.Response(status=HTTPStatus.NO_CONTENT)
        if (no_route := request.match_info.http_exception) is not None:
            handler = partial(_refuse, no_route)
        if token is None or self._riders is None:
            return await handler(request)
        async with self._riders.signed_in(token) as request[RIDER]:
            return await deliver(request, await handler(request))

    def _pools(self) -> list[PhonePool]:
        return [*self._tiers.values(), *(self._riders.pools() if self._riders else ())]

    def _check_open(self) -> None:
        if self._draining:
            raise UnavailableError("the gateway is stopping")

    async def _health(self, http: web.Request) -> web.Response:
        self._check_open()
        if not await self._pool.reaches_cell():  # no reason is given, since this route needs no key
            raise UnavailableError("no primary of the cell takes this gateway's phones")
        if self._catalogue.unreadable or self._catalogue.no_verifier:
            await self._catalogue.look()
        if self._catalogue.no_verifier:
            raise UnavailableError("the cell has no verifier")
        if self._catalogue.unreadable:
            raise UnavailableError("the cell gives a model that this gateway cannot read")
        return web.Response(text="ok\n")

    def _holding_text(self) -> list[Client]:
        return [client for pool in self._pools() for client in pool.holding_text()]

    def _absent(self) -> set[Client]:
        return self._riders.absent() if self._riders else set()

    async def _list_shared(self, http: web.Request) -> web.Response:
        return web.json_response(msgspec.to_builtins(await self._pool.run("", shared_texts)))

    async def _retrieve(self, http: web.Request) -> web.StreamResponse:
        if http.query.get("stream", "false") == "false":
            stored = await self._writer.conversation(http).retrieve(http.match_info["id"])
            return await deliver(http, web.json_response(body=stored))
        if http.method == hdrs.METH_HEAD:  # its answer has no body, so it must not take her reply from its reader
            raise bad_field("stream", "stream is not supported for HEAD; use GET")
        if (rider := http.get(RIDER)) is None:
            raise bad_field("stream", "stream is supported for a stored response only with a rider's token")
        return await self._counted(http, RESPONSES, partial(self._continue, http, rider))

    async def _continue(self, http: web.Request, rider: GatewayRider, call: MeteredRequest) -> web.StreamResponse:
        continuation = Continuation.asked_by(http)
        if (model := continuation.model_among(self._catalogue.known())) is None:
            await self._catalogue.look()
            model = continuation.model_among(self._catalogue.known())

        async def go_on(client: Client) -> web.StreamResponse:
            if model is None:
                raise UnavailableError(OTHER_MODEL)
            self._catalogue.fit(client, model)
            try:
                conversation = self._writer.conversation(http)
                response = await continuation.resume(client, model, conversation, rider.streamed, call)
                with renewing(client, continuation.bookmark):
                    return await send(http, response, call, streamed=True)
            finally:
                client.leave()

        return await rider.run(http, continuation.bookmark.session, go_on)

    async def _delete(self, http: web.Request) -> web.Response:
        self._writer.conversation(http).delete(http.match_info["id"])
        return web.json_response({"id": http.match_info["id"], "object": "response", "deleted": True})

    async def _models(self, http: web.Request) -> web.Response:
        await self._catalogue.look()
        return web.json_response({"object": "list", "data": [self._catalogue.listing()]})

    async def _one_model(self, http: web.Request) -> web.Response:
        await self._catalogue.look()
        self._catalogue.named(http.match_info["name"], [self._catalogue.model])
        return web.json_response(self._catalogue.listing())

    async def _station(self, stations: Stations, http: web.Request) -> web.Response:
        return web.json_response({"cell": stations.cell, "cells": sorted(stations.servers)})

    async def _move(self, stations: Stations, http: web.Request) -> web.Response:
        try:
            asked = msgspec.json.decode(await read_body(http), type=MoveBody).cell
        except (msgspec.DecodeError, UnicodeError) as error:
            raise bad_field("cell", f'send {{"cell": NUMBER or NAME}}: {error}') from None
        cell = stations.names.get(asked) if isinstance(asked, str) else asked
        if cell is None or cell not in stations.servers:
            raise bad_field("cell", f"cell {asked} is not in the gateway's fleet file, nor named by --station")
        if cell not in stations.models or not self._catalogue.can_read(stations.models[cell]):
            raise bad_field("cell", f"cell {asked} has a model that this gateway cannot read; start a gateway there")
        if cell != stations.cell:
            stations.cell = cell
            for pool in self._pools():
                pool.move(stations.servers[cell], cell)
        return await self._station(stations, http)

    async def _complete(self, kind: Kind, http: web.Request) -> web.StreamResponse:
        async def answer(call: MeteredRequest) -> web.StreamResponse:
            return await self._asker.answer(Incoming(http, kind, await read_body(http), call))

        return await self._counted(http, http.path, answer)

    async def _counted(self, http: web.Request, route: str, answer: Answering) -> web.StreamResponse:
        """A request that takes a phone is in the metrics, and a drain waits for it."""
        answered, call = asyncio.get_running_loop().create_future(), MeteredRequest(self._metrics, route)
        self._under_way.add(answered)
        http[CALL] = call
        try:
            return await deliver(http, await self._answer_or_error(http, call, answer))
        except Exception:
            call.outcome = "internal_error"
            raise
        finally:
            del http[CALL]  # it has the replies, and an idle connection keeps its last request
            call.ended()
            self._under_way.remove(answered)
            answered.set_result(None)

    async def _answer_or_error(self, http: web.Request, call: MeteredRequest, answer: Answering) -> web.StreamResponse:
        """A rider needs a place in her own line before her body is read."""
        try:
            self._check_open()
            with http[RIDER].place() if RIDER in http else contextlib.nullcontext():
                return await answer(call)
        except (ApiError, ClientError) as cause:
            if isinstance(cause, RefusedError):
                call.refused_id = cause.id
                self._catalogue.no_verifier = lacks_verifier(cause)
            return _failed(call, api_error(http, cause))


async def _add_id(http: web.Request, response: web.StreamResponse) -> None:
    if CALL in http and (known := http[CALL].id) is not None:
        response.headers[REQUEST_ID] = known


async def _refuse(error: web.HTTPException, http: web.Request) -> web.StreamResponse:
    """aiohttp's own handler raises the error, and the request that keeps it is then in a cycle with its traceback."""
    return api_error(http, error).response()


def _failed(call: MeteredRequest, error: ApiError) -> web.Response:
    """A function of its own, since a frame that kept the error would be in a cycle with its traceback."""
    call.outcome = error.code
    return error.response()
