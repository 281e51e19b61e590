"""The gateway's routes."""

import asyncio
import contextlib
import hmac
import time
from collections.abc import AsyncIterator
from functools import partial
from http import HTTPStatus
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from draftcell.client import ClientError, Reply
from draftcell.client.session import check_request
from draftcell.errors import UserError
from draftcell.gateway.answers import Answer, Json, count_usage
from draftcell.gateway.bodies import ChatBody, CompletionBody, check_supported
from draftcell.gateway.errors import ApiError, bad_request, from_client
from draftcell.gateway.pool import Pool
from draftcell.models.text import Text

MAX_BODY_BYTES = 256 << 10
READER_PATIENCE_S = 30.0
SEAT_WITHIN_S = 1.0  # a short refusal, as for a phone that has just sent long prompts, is not worth a 429
SHUTDOWN_S = 1.0
STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-cache"}


class Gateway:
    def __init__(self, pool: Pool, text: Text, model: str, max_tokens: int, api_key: str | None) -> None:
        self._pool = pool
        self._text = text
        self._model = {"id": model, "object": "model", "created": int(time.time()), "owned_by": "draftcell"}
        self._name = model
        self._max_tokens = max_tokens
        self._api_key = api_key

    @contextlib.asynccontextmanager
    async def listening(self, host: str, port: int) -> AsyncIterator[int]:
        """Serve until the block ends. Gives the port, which matters if it was asked for as 0."""
        app = web.Application(middlewares=[self._guard], client_max_size=MAX_BODY_BYTES)
        app.router.add_post("/v1/chat/completions", partial(self._complete, ChatBody))
        app.router.add_post("/v1/completions", partial(self._complete, CompletionBody))
        app.router.add_get("/v1/models", self._models)
        app.router.add_get("/v1/models/{name:.+}", self._one_model)
        app.router.add_get("/health", self._health)
        # Cancelling a handler whose caller has gone is what gives its seat back.
        runner = web.AppRunner(app, handler_cancellation=True, access_log=None, shutdown_timeout=SHUTDOWN_S)
        await runner.setup()
        try:
            try:
                await web.TCPSite(runner, host, port, backlog=1024).start()
            except OSError as error:
                raise UserError(f"cannot listen on {host}:{port}: {error.strerror}") from error
            yield runner.addresses[0][1]
        finally:
            self._pool.close()
            await runner.cleanup()

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            self._check_caller(request)
            return await handler(request)
        except ApiError as error:
            return error.response()
        except ClientError as error:
            return from_client(error).response()
        except web.HTTPClientError as error:
            return ApiError(error.status, "bad_request", f"{request.path}: {error.text}").response()

    def _check_caller(self, http: web.Request) -> None:
        if self._api_key is None:
            if "Origin" in http.headers:  # any page that the user opens can post to a loopback port
                raise ApiError(HTTPStatus.FORBIDDEN, "forbidden", "web pages are served only with --api-key")
        elif http.path != "/health":
            given = http.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(given, f"Bearer {self._api_key}".encode()):
                raise ApiError(HTTPStatus.UNAUTHORIZED, "invalid_api_key", "the API key is missing or wrong")

    async def _health(self, http: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def _models(self, http: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [self._model]})

    async def _one_model(self, http: web.Request) -> web.Response:
        if http.match_info["name"] != self._name:
            raise ApiError(HTTPStatus.NOT_FOUND, "model_not_found", f"the only model here is {self._name}")
        return web.json_response(self._model)

    async def _complete(self, kind: type[ChatBody | CompletionBody], http: web.Request) -> web.StreamResponse:
        try:
            fields = msgspec.json.decode(await http.read(), type=dict[str, Any])
            check_supported(fields)
            body = msgspec.convert(fields, kind)
            request = body.request(self._text, self._max_tokens)
        except (msgspec.DecodeError, UnicodeError, RecursionError, UserError) as error:
            raise bad_request(str(error)) from error
        check_request(request)
        answer = Answer(self._name, chat=kind is ChatBody)
        async with self._pool.lease() as client:
            with client.ask(request, seat_within_s=SEAT_WITHIN_S) as reply:
                # The status is held back until here, so that a refusal is one that the caller's library retries.
                await reply.admission()
                if body.stream:
                    counted = body.stream_options is not None and body.stream_options.include_usage
                    return await _stream(http, self._chunks(reply, answer, request.prompt if counted else None))
                text = "".join([piece async for piece in reply.text()])
        usage = count_usage(self._text.count(request.prompt), len(reply.tokens))
        return web.json_response(answer.whole(text, reply.finish, usage))

    async def _chunks(self, reply: Reply, answer: Answer, prompt: str | None) -> AsyncIterator[Json]:
        async for piece in reply.text():
            yield answer.chunk(piece)
        yield answer.chunk("", reply.finish)
        if prompt is not None:
            yield answer.usage_chunk(count_usage(self._text.count(prompt), len(reply.tokens)))


async def _stream(http: web.Request, chunks: AsyncIterator[Json]) -> web.StreamResponse:
    """Only `data:` events are sent. The `openai` SDK fails on a keep-alive comment in a stream that has ids."""
    response = web.StreamResponse(headers=STREAM_HEADERS)

    async def send(data: bytes) -> None:
        async with asyncio.timeout(READER_PATIENCE_S):
            await response.write(b"data: " + data + b"\n\n")

    with contextlib.suppress(ConnectionError, TimeoutError):
        await response.prepare(http)
        try:
            async for chunk in chunks:
                await send(msgspec.json.encode(chunk))
        except ClientError as error:
            await send(msgspec.json.encode(from_client(error).body))
        else:
            await send(b"[DONE]")
            return response
    # A clean end would pass for a finished reply, so the body is left unfinished.
    if http.transport is not None:
        http.transport.close()
    return response
