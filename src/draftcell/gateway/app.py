"""The gateway's routes."""

import asyncio
import contextlib
import math
import secrets
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial
from http import HTTPStatus
from typing import NamedTuple

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from draftcell.client import (
    Client,
    ClientError,
    DeniedError,
    OtherModelError,
    RefusedError,
    Reply,
    RequestError,
    Rules,
    UnavailableError,
)
from draftcell.client.phone import TOKEN_DENIED
from draftcell.errors import UserError
from draftcell.gateway import idempotency
from draftcell.gateway.access import GatewayAccess, is_preflight
from draftcell.gateway.answers import Answer, ReplyReading, Source
from draftcell.gateway.bodies import (
    MAX_BODY_BYTES,
    Body,
    ChatBody,
    CompletionBody,
    MoveBody,
    ReplyLimits,
    Shared,
    WantedReply,
)
from draftcell.gateway.collector import Collector
from draftcell.gateway.completions import Completion
from draftcell.gateway.errors import REQUEST_ID, ApiError, bad_field, bad_key, from_client, from_objection
from draftcell.gateway.events import stream
from draftcell.gateway.fields import ANY_MODEL
from draftcell.gateway.listener import listen
from draftcell.gateway.metrics import OK, MeteredRequest, Metrics
from draftcell.gateway.pool import PROBE_S, SEAT_WITHIN_S, PhonePool
from draftcell.gateway.readers import BodyReader
from draftcell.gateway.responses.answer import Response, echo_of
from draftcell.gateway.responses.body import CHAT_NAMES, ResponseBody
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.gateway.responses.continuing import Continuation
from draftcell.gateway.responses.memory import Conversation, ResponseMemory, SealedError
from draftcell.gateway.riders import GatewayRider, Riders
from draftcell.gateway.stations import NO_MODEL, CellModel, Stations
from draftcell.models.names import VLLM
from draftcell.models.notices import Notice
from draftcell.models.text import Text
from draftcell.net.callers import callers
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import ERASED_SINCE, Circle, Request
from draftcell.protocol.requests import OVER_CACHE, TOO_LONG, choices_of
from draftcell.protocol.rules import FINAL_CODES
from draftcell.sessions.erasures import owner

SHORT_BODY_BYTES = 1 << 14  # these have a thread of their own, and never wait for a long one
SHUTDOWN_S = 1.0
KEEP_ALIVE_S = 65.0  # for an idle connection, which holds its last request. Proxies keep theirs for a minute.
WRITINGS = 3  # of one request, since the cell's model may change again meanwhile
# For text, if a request sets no limit. OpenAI then has none, but a cell keeps room in its cache for all that a reply
# may become, so each such request would take the place of many. See journal/thinking.md.
TEXT_TOKENS = 1024
SHORT_TOKENS = 256  # for a plain prompt, and for a chat with a model such as the stand-in, which may never end
NO_STAFF = "service_tier cannot be priority, since this gateway has neither --staff-phones nor --staff-token-file"

RESPONSES = "/v1/responses"

Kind = type[ChatBody | CompletionBody | ResponseBody]
ROUTES: dict[str, Kind] = {
    "/v1/chat/completions": ChatBody,
    "/v1/completions": CompletionBody,
    RESPONSES: ResponseBody,
}
CALL = web.RequestKey("call", MeteredRequest)  # of a request that takes a phone
RIDER = web.RequestKey("rider", GatewayRider)  # of a request that came with her own token


class Asked(NamedTuple):
    body: Body
    choices: list[WantedReply]
    prompt_tokens: int
    shape: Callable[[Source], Answer]
    names: dict[str, str]  # what the caller's API calls the fields of `body`
    conversation: Conversation
    model: CellModel  # that it is written for
    expected: CellModel  # of the cell, at that time
    rules: Rules  # likewise


class OtherRulesError(Exception):
    """The request was written under other rules than its phone has heard of, and has not been admitted."""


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
        self._one_rider = one_rider
        self._pool = pool
        self._tiers = {"default": pool} | ({"priority": staff} if staff else {})
        self._first_model = CellModel(model, text, context_tokens)
        self._created = int(time.time())
        self._aliases = {*ANY_MODEL, *aliases}
        self._max_tokens = max_tokens
        self._access = access
        self._stations = stations
        self._readers = BodyReader("short bodies"), BodyReader("long bodies")
        self._memory = ResponseMemory()
        self._riders = riders(self._memory) if riders else None
        self.collector = Collector(self._readers)
        self._metrics = Metrics(pool, ROUTES)
        self._rules = Rules()  # as a phone last heard them
        self._draining = False
        self._looking: asyncio.Task[None] | None = None
        self._under_way: set[asyncio.Future[None]] = set()

    @property
    def _model(self) -> CellModel:
        return self._stations.model if self._stations else self._first_model

    @contextlib.asynccontextmanager
    async def listening(self, host: str, port: int, tls: ssl.SSLContext | None = None) -> AsyncIterator[int]:
        """Serve until the block ends. Gives the port, which matters if it was asked for as 0."""
        app = web.Application(middlewares=[self._guard], client_max_size=MAX_BODY_BYTES)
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
        chores = [asyncio.create_task(self._memory.keep_forgetting(self._holding_text))]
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
        except (ApiError, ClientError, web.HTTPClientError) as error:
            response = _api_error(request, error).response()
        known = RIDER in request or self._access.has_key(request.headers.get(hdrs.AUTHORIZATION, ""))
        if self._riders is not None and not known:
            response.force_close()  # or a stranger who shows any token could keep a connection
        return response

    async def _if_allowed(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        token = self._access.check(request)
        if is_preflight(request):
            return web.Response(status=HTTPStatus.NO_CONTENT)
        if token is None or self._riders is None:
            return await handler(request)
        async with self._riders.signed_in(token) as request[RIDER]:
            return await handler(request)

    def _pools(self) -> list[PhonePool]:
        return [*self._tiers.values(), *(self._riders.pools() if self._riders else ())]

    def _check_open(self) -> None:
        if self._draining:
            raise UnavailableError("the gateway is stopping")

    async def _health(self, http: web.Request) -> web.Response:
        self._check_open()
        if not await self._pool.reaches_cell():  # no reason is given, since this route needs no key
            raise UnavailableError("no primary of the cell takes this gateway's phones")
        if self._cannot_read():
            await self._look_at_model()
        if self._cannot_read():
            raise UnavailableError("the cell gives a model that this gateway cannot read")
        return web.Response(text="ok\n")

    def _cannot_read(self) -> bool:
        return self._stations is not None and self._stations.unreadable == self._stations.cell

    def _holding_text(self) -> list[Client]:
        return [client for pool in self._pools() for client in pool.holding_text()]

    async def _list_shared(self, http: web.Request) -> web.Response:
        return web.json_response(msgspec.to_builtins(await self._pool.run("", _shared)))

    def _conversation(self, http: web.Request) -> Conversation:
        return Conversation(self._memory, self._circle(http, ""))

    def _circle(self, http: web.Request, salt: str) -> bytes:
        return self._access.circle(http, salt, http[RIDER].name if RIDER in http else "")

    async def _retrieve(self, http: web.Request) -> web.StreamResponse:
        if http.query.get("stream", "false") != "false":
            if http.method == hdrs.METH_HEAD:  # its answer has no body, so it must not take her reply from its reader
                raise bad_field("stream", "stream is not supported for HEAD; use GET")
            if (rider := http.get(RIDER)) is None:
                raise bad_field("stream", "stream is supported for a stored response only with a rider's token")
            return await self._counted(http, RESPONSES, partial(self._continue, http, rider))
        return web.json_response(body=await self._conversation(http).retrieve(http.match_info["id"]))

    async def _continue(self, http: web.Request, rider: GatewayRider, call: MeteredRequest) -> web.StreamResponse:
        continuation = Continuation.asked_by(http)
        if (model := continuation.model_among(self._known_models())) is None:
            await self._look_at_model()
            model = continuation.model_among(self._known_models())

        async def go_on(client: Client) -> web.StreamResponse:
            if model is None:
                raise UnavailableError("this station does not give the model that began that response")
            self._fit(client, model)
            try:
                response = await continuation.resume(client, model, self._conversation(http), call)
                return await _send(http, response, call, streamed=True)
            finally:
                client.leave()

        with rider.reading(continuation.bookmark.session, http):
            return await rider.pool.run("", go_on)

    def _known_models(self) -> list[CellModel]:
        return [self._model, *(self._stations.known.values() if self._stations else ())]

    async def _delete(self, http: web.Request) -> web.Response:
        self._conversation(http).delete(http.match_info["id"])
        return web.json_response({"id": http.match_info["id"], "object": "response", "deleted": True})

    async def _models(self, http: web.Request) -> web.Response:
        await self._look_at_model()
        return web.json_response({"object": "list", "data": [self._listing()]})

    async def _one_model(self, http: web.Request) -> web.Response:
        await self._look_at_model()
        self._named(http.match_info["name"], [self._model])
        return web.json_response(self._listing())

    def _fit(self, client: Client, model: CellModel) -> None:
        """A phone that names no tokenizer is told of the cell's first choice, so a pilot that returns is found."""
        client.use_text(model.text if model.text.tokenizer == self._first_model.text.tokenizer else None)

    async def _look_at_model(self) -> None:
        """A cell names its model in answer to a request that fits none. Callers share one look."""

        async def ask(client: Client) -> None:
            self._fit(client, self._model)
            with client.ask(
                Request("?", secrets.randbits(63), 1), new=True, seat_within_s=0, wording=NO_MODEL
            ) as reply:
                await reply.admission()

        async def look(stations: Stations) -> None:
            with contextlib.suppress(TimeoutError, ClientError, ApiError):  # the last word then stands
                try:
                    await asyncio.wait_for(self._pool.run("", ask), PROBE_S)
                except OtherModelError as other:
                    if not other.wording.fits(stations.wording_of(stations.model)):
                        await stations.follow(other)
                    stations.unreadable = None

        if self._stations is not None and self._stations.load is not None:
            if self._looking is None or self._looking.done():
                self._looking = asyncio.create_task(look(self._stations))
            await asyncio.shield(self._looking)

    def _listing(self) -> dict[str, object]:
        listing = {"id": self._model.name, "object": "model", "created": self._created, "owned_by": "draftcell"}
        return listing | ({"exact": False} if self._model.wording.inexact else {})

    def _named(self, name: str, models: list[CellModel]) -> CellModel:
        name = name.removeprefix(VLLM)
        for model in models:
            unpinned = model.name.partition("@")[0].rstrip("/")
            if name in {model.name, unpinned, unpinned.rpartition("/")[2], *self._aliases} or "*" in self._aliases:
                return model
        message = f"the only model here is {models[0].name}; the gateway's --model-alias gives it other names"
        raise ApiError(HTTPStatus.NOT_FOUND, "model_not_found", message, param="model")

    async def _station(self, stations: Stations, http: web.Request) -> web.Response:
        return web.json_response({"cell": stations.cell, "cells": sorted(stations.servers)})

    async def _move(self, stations: Stations, http: web.Request) -> web.Response:
        try:
            asked = msgspec.json.decode(await http.read(), type=MoveBody).cell
        except (msgspec.DecodeError, UnicodeError) as error:
            raise bad_field("cell", f'send {{"cell": NUMBER or NAME}}: {error}') from None
        cell = stations.names.get(asked) if isinstance(asked, str) else asked
        if cell is None or cell not in stations.servers:
            raise bad_field("cell", f"cell {asked} is not in the gateway's fleet file, nor named by --station")
        tokenizers = self._model.text.tokenizer, self._first_model.text.tokenizer
        if cell not in stations.models or stations.models[cell].text.tokenizer not in tokenizers:
            raise bad_field("cell", f"cell {asked} has a model that this gateway cannot read; start a gateway there")
        if cell != stations.cell:
            stations.cell = cell
            for pool in self._pools():
                pool.move(stations.servers[cell], cell)
        return await self._station(stations, http)

    async def _complete(self, kind: Kind, http: web.Request) -> web.StreamResponse:
        async def answer(call: MeteredRequest) -> web.StreamResponse:
            under_its_rules = partial(self._under_the_cells_rules, http, kind, await http.read(), call)
            return await self._for_the_cells_model(under_its_rules)

        return await self._counted(http, http.path, answer)

    async def _counted(
        self, http: web.Request, route: str, answer: Callable[[MeteredRequest], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        """A request that takes a phone is in the metrics, and a drain waits for it."""
        answered, call = asyncio.get_running_loop().create_future(), MeteredRequest(self._metrics, route)
        self._under_way.add(answered)
        http[CALL] = call
        try:
            self._check_open()
            return await answer(call)
        except (ApiError, ClientError, web.HTTPClientError) as cause:
            if isinstance(cause, RefusedError):
                call.refused_id = cause.id
            return _failed(call, _api_error(http, cause))
        except Exception:
            call.outcome = "internal_error"
            raise
        finally:
            call.ended()
            self._under_way.remove(answered)
            answered.set_result(None)

    async def _for_the_cells_model(
        self, answer: Callable[[list[CellModel]], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        """Only the cell knows which model it gives now. So a caller may also name one that it gave before."""
        if (stations := self._stations) is None:
            return await answer([self._model])
        models = self._known_models()
        for _ in range(WRITINGS):
            try:
                return await answer(models)
            except OtherModelError as other:
                models = [await stations.follow(other)]
            except ApiError as error:
                if error.code not in ("model_not_found", "context_length_exceeded"):
                    raise
                await self._look_at_model()
                if stations.model == models[0]:
                    raise
                models = [stations.model]
        raise UnavailableError("the cell's model keeps changing")

    async def _under_the_cells_rules(
        self, http: web.Request, kind: Kind, data: bytes, call: MeteredRequest, models: list[CellModel]
    ) -> web.StreamResponse:
        """An app need not know the operator's system prompt, or its cap on replies, since the gateway obeys them."""
        for _ in range(WRITINGS):
            with contextlib.suppress(OtherRulesError):
                return await self._answer(http, kind, data, call, models)
        raise UnavailableError("the operator's rules keep changing")

    def _hear_rules(self, client: Client) -> Rules:
        self._rules = client.known_rules or self._rules
        return self._rules

    async def _answer(
        self, http: web.Request, kind: Kind, data: bytes, call: MeteredRequest, models: list[CellModel]
    ) -> web.StreamResponse:
        reader = self._readers[len(data) > SHORT_BODY_BYTES]
        read = partial(self._read, http, kind, data, models)
        asked = await reader.run(partial(read, None))
        while not isinstance(asked, Asked):
            asked = await reader.run(partial(read, await asked()))
        await asked.conversation.confirm(asked.conversation.phones)
        request, ask = asked.choices[0].request, partial(self._ask, http, asked, call)
        if RIDER not in http:
            return await self._tiers[asked.body.tier].run(request.text, ask, request.secret)
        rider = http[RIDER]
        with rider.reading(request.key, http):
            return await rider.pool.run("", ask)

    def _read(
        self, http: web.Request, kind: Kind, data: bytes, models: list[CellModel], shared: Shared | None
    ) -> Asked | Callable[[], Awaitable[Shared | None]]:
        """It can take seconds, so it must not run on the loop. If it needs the cell, it says what to await first."""
        shape: Callable[[Source], Answer] = Completion
        names, conversation, rules = {}, self._conversation(http), self._rules
        try:
            body = kind.parse(data)
            _, text, most, _ = model = self._named(body.model, models)
            if body.tier not in self._tiers and RIDER not in http:  # whose own token says whether she is of the staff
                raise bad_field("service_tier", NO_STAFF)
            if shared is None and (body.prefix or body.notice):
                return partial(
                    self._tiers.get(body.tier, self._pool).run, "", partial(_shared, with_notice=body.notice)
                )
            if isinstance(body, ResponseBody):
                history, conversation.stored = body.history(conversation), bool(body.store)
                shape = partial(Response, echo_of(body), history, conversation)
                body, names = body.chat(history), CHAT_NAMES
            body.begin_with(shared or Shared(), rules.system_prompt)
            key = idempotency.key_of(http, data) if RIDER in http else None
            if key is not None and body.draws_seed():
                body.seed = idempotency.seed_of(key)
            # A session's id covers this secret, so no request finds the reply that another model gave to it.
            secret = self._circle(http, repr((body.cache_salt, model.wording)))
            user = None if self._one_rider or RIDER in http else _user(body, conversation)
            circle = partial(Circle, secret, user=user, mark=user and conversation.marks.get(user))
            choices = [
                each._replace(request=replace(each.request, circle=circle(each.common_chars)))
                for each in body.choices(text, self._limits(kind, model).within(rules.max_reply_tokens))
            ]
            counts = [text.count(each.request.text) for each in choices]
            choices = [each._replace(request=one) for each in choices for one in choices_of(each.request, body.n)]
        except (msgspec.DecodeError, UnicodeError, RecursionError, UserError) as error:
            raise bad_field(None, str(error)) from error
        except ApiError as error:
            raise error.renamed(names) from None
        except SealedError:
            return partial(_unseal, conversation, shared)
        if most is not None and max(counts) >= most:
            raise from_objection(f"{TOO_LONG} {max(counts)} tokens, and prompt and reply must fit in {most}")
        if key is not None:
            choices = idempotency.keyed(choices, key)
        return Asked(body, choices, sum(counts), shape, names, conversation, model, models[0], rules)

    def _limits(self, kind: Kind, model: CellModel) -> ReplyLimits:
        if self._max_tokens is not None:
            return ReplyLimits(self._max_tokens, self._max_tokens)
        # The Agents SDK sets no limit, and raises if a response reaches one.
        roomy = kind is ResponseBody or (kind is ChatBody and model.context_tokens is not None)
        return ReplyLimits(TEXT_TOKENS if roomy else SHORT_TOKENS, MAX_REPLY_TOKENS)

    async def _ask(self, http: web.Request, asked: Asked, call: MeteredRequest, client: Client) -> web.StreamResponse:
        body, (first, *others), prompt_tokens, shape, _, conversation, model, expected, rules = asked
        if self._hear_rules(client) != rules:
            raise OtherRulesError
        if body.notice:
            await client.notice(text=True)  # so that this phone need not upload it

        async def later() -> AsyncIterator[ReplyReading]:
            """A phone has one seat, so the choices run in turn. Part of the answer is made, so they wait for room."""
            for choice in others:
                request = _unless_erased_since(reply, choice.request)
                call.replies.append(await self._admitted(asked, request, client, math.inf))
                yield ReplyReading(call.replies[-1], choice.chat, repeatable=RIDER in http)

        # The status is held back until here, so that a refusal is one that the caller's library retries.
        try:
            reply = await self._admitted(asked, first.request, client, SEAT_WITHIN_S)
        except OtherModelError:
            raise
        except RequestError as error:
            if error.code in FINAL_CODES and self._hear_rules(client) != rules:
                raise OtherRulesError from None
            raise from_client(error, body.grammar_field()).renamed(asked.names) from None
        call.replies.append(reply)
        self._hear_rules(client)  # which may have had no link before
        try:
            if expected != self._model and not model.wording.template:  # or else the cell has checked
                raise UnavailableError("the gateway has moved to a station with another model; ask again")
            await conversation.admitted(client, reply)
            reading = ReplyReading(reply, first.chat, repeatable=RIDER in http)
            source = Source(reading, later(), body, model.name, prompt_tokens, call.began)
            if RIDER not in http:
                return await _send(http, shape(source), call, body.stream)
            source.bookmark = Bookmark.of(reply.saved, first.chat, model.wording, prompt_tokens, body)
            with http[RIDER].reading(reply.saved.session, http):
                return await _send(http, shape(source), call, body.stream)
        finally:
            call.replies[-1].cancel()

    async def _admitted(self, asked: Asked, request: Request, client: Client, seat_within_s: float) -> Reply:
        """The reply to one choice, once it has a seat. A limit that the caller did not set shrinks to fit the cache."""
        body, model = asked.body, asked.model
        if not request.prefix:
            prefix, prompt = client.split(request.prompt, request.secret)
            request = replace(request, prefix=prefix, prompt=prompt)
        follows_another = request.circle is not None and request.circle.erasures is not None
        while True:
            if not follows_another:
                erasures = await asked.conversation.confirm_for(client)
                request = replace(request, circle=request.circle and replace(request.circle, erasures=erasures))
            wording = self._stations.wording_of(model) if self._stations else model.wording
            if self._stations is not None:
                self._fit(client, model)
            with contextlib.ExitStack() as unless_admitted:
                reply = client.ask(request, new=body.draws_seed(), seat_within_s=seat_within_s, wording=wording)
                unless_admitted.enter_context(reply)
                try:
                    await reply.admission()
                except RequestError as error:
                    if error.code == ERASED_SINCE and not follows_another:
                        await asked.conversation.confirm(asked.conversation.phones | {client})
                    elif str(error) == OVER_CACHE and body.max_tokens is None and request.max_tokens > SHORT_TOKENS:
                        request = replace(request, max_tokens=request.max_tokens // 2)
                    else:
                        raise
                else:
                    unless_admitted.pop_all()
                    return reply


async def _add_id(http: web.Request, response: web.StreamResponse) -> None:
    if CALL in http and (known := http[CALL].id) is not None:
        response.headers[REQUEST_ID] = known


def _user(body: Body, conversation: Conversation) -> bytes | None:
    """Whose erasure takes the request too. One that names nobody is for the user of the responses that it names."""
    for name in body.user, body.safety_identifier:
        if name != "":
            return owner(str(name))
    return min(conversation.marks, default=None)


async def _send(http: web.Request, answer: Answer, call: MeteredRequest, streamed: bool) -> web.StreamResponse:
    def failure(cause: ClientError) -> bytes:
        call.outcome = (error := _api_error(http, cause)).code
        return answer.failure(error)

    def ended() -> None:
        call.outcome = OK

    try:
        if streamed:
            # In a task of its own, or each token would pass down through every coroutine that is waiting here.
            return await asyncio.create_task(stream(http, answer.events(), failure, ended))
        response, call.outcome = web.json_response(await answer.whole()), OK
        return response
    finally:
        answer.keep()


def _unless_erased_since(first: Reply, request: Request) -> Request:
    """A later choice must not bring its prompt back to a cell that has erased the first."""
    assert request.circle is not None
    mark = request.circle.user and dict(first.marks).get(request.circle.user)
    return replace(request, circle=replace(request.circle, erasures=first.erasures, mark=mark))


async def _unseal(conversation: Conversation, shared: Shared | None) -> Shared | None:
    await conversation.confirm(conversation.phones)
    return shared


async def _shared(client: Client, with_notice: bool = True) -> Shared:
    """A cell in doubt may hold its notice back, so only a request that uses it waits for it."""
    return Shared(await client.prefixes(), await client.notice(text=True) if with_notice else Notice())


def _failed(call: MeteredRequest, error: ApiError) -> web.Response:
    """A function of its own, since a frame that kept the error would be in a cycle with its traceback."""
    call.outcome = error.code
    return error.response()


def _api_error(http: web.Request, error: ApiError | ClientError | web.HTTPClientError) -> ApiError:
    if isinstance(error, web.HTTPClientError):
        return ApiError(error.status, "bad_request", f"{http.path}: {error.text}")
    if isinstance(error, DeniedError) and RIDER in http and str(error).startswith(TOKEN_DENIED):
        return bad_key(str(error))
    return error if isinstance(error, ApiError) else from_client(error)
