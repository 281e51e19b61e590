"""Putting a caller's request to the cell, on a phone of its own, and sending the answer."""

import contextlib
import math
from collections.abc import AsyncIterator, Iterator, Mapping
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from draftcell.client import Client, OtherModelError, Reply, RequestError, UnavailableError
from draftcell.gateway.answers import ReplyReading, Source
from draftcell.gateway.catalogue import WRITINGS, Catalogue
from draftcell.gateway.errors import from_client
from draftcell.gateway.metrics import MeteredRequest
from draftcell.gateway.pool import SEAT_WITHIN_S, PhonePool
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.gateway.responses.renewing import renewing
from draftcell.gateway.riders import RIDER, once_her_seat_is_free
from draftcell.gateway.sending import send
from draftcell.gateway.stations import CellModel
from draftcell.gateway.writing import SHORT_TOKENS, Asked, Incoming, Writer
from draftcell.protocol.phone import ERASED_SINCE, Request
from draftcell.protocol.requests import OVER_CACHE
from draftcell.protocol.rules import FINAL_CODES


class OutdatedError(Exception):
    """The request was written with other rules or another notice than the cell has. Its caller has had no answer."""


class Asker:
    """An app need not know the cell's model, system prompt or cap on replies, since its request is written anew."""

    def __init__(self, catalogue: Catalogue, writer: Writer, tiers: Mapping[str, PhonePool]) -> None:
        self._catalogue = catalogue
        self._writer = writer
        self._tiers = tiers

    async def answer(self, incoming: Incoming) -> web.StreamResponse:
        return await self._catalogue.for_the_cells_model(partial(self._under_the_cells_rules, incoming))

    async def _under_the_cells_rules(self, incoming: Incoming, models: list[CellModel]) -> web.StreamResponse:
        for _ in range(WRITINGS):
            with contextlib.suppress(OutdatedError):
                return await self._on_a_phone(incoming, await self._writer.write(incoming, models))
        raise UnavailableError("the operator's rules or notices keep changing")

    async def _on_a_phone(self, incoming: Incoming, asked: Asked) -> web.StreamResponse:
        await asked.conversation.confirm(asked.conversation.phones)
        request, ask = asked.choices[0].request, partial(self._ask, incoming, asked)
        if RIDER not in incoming.http:
            return await self._tiers[asked.body.tier].run(request.text, ask, request.secret)
        return await incoming.http[RIDER].run(incoming.http, request.key_name, ask)

    async def _ask(self, incoming: Incoming, asked: Asked, client: Client) -> web.StreamResponse:
        http, call, body, model = incoming.http, incoming.call, asked.body, asked.model
        first, *others = asked.choices

        async def later() -> AsyncIterator[ReplyReading]:
            """A phone has one seat, so the choices run in turn. Part of the answer is made, so they wait for room."""
            for choice in others:
                request = _unless_erased_since(reply, choice.request)
                admitted = partial(self._admitted, asked, request, client, call, math.inf)
                call.replies.append(await once_her_seat_is_free(admitted, math.inf))
                yield ReplyReading(call.replies[-1], choice.chat, repeatable=RIDER in http)

        # The status is held back until here, so that a refusal is one that the caller's library retries.
        call.replies.append(reply := await self._first_admitted(incoming, asked, client))
        try:
            checked = model.wording.template or model.wording.name  # by the cell
            if asked.expected != self._catalogue.model and not checked:
                raise UnavailableError("the gateway has moved to a station with another model; ask again")
            await asked.conversation.admitted(client, reply)
            reading = ReplyReading(reply, first.chat, repeatable=RIDER in http)
            source = Source(reading, later(), body, model.name, asked.prompt_tokens, call.began)
            if RIDER not in http:
                return await send(http, asked.shape(source), call, body.stream)
            source.bookmark = Bookmark.of(reply.saved, first.chat, model.wording, asked.prompt_tokens, body)
            source.streamed = http[RIDER].streamed
            with http[RIDER].reading(reply.saved.session, http), renewing(client, source.bookmark):
                return await send(http, asked.shape(source), call, body.stream)
        finally:
            call.replies[-1].cancel()

    async def _first_admitted(self, incoming: Incoming, asked: Asked, client: Client) -> Reply:
        """A cell refuses a request that lacks its system prompt, but takes one that has a withdrawn prompt or notice.

        So the phone looks at those before it asks, and again once it is admitted: the admission follows, on the same
        link, the news of any change that came before it. A request that has a key would only be given the same reply.
        """
        request = asked.choices[0].request
        if self._writer.hear_rules(client) != asked.rules:
            raise OutdatedError
        await self._check_texts(incoming, asked, client)
        try:
            with _standing_for(len(asked.choices), incoming.http):
                reply = await self._admitted(asked, request, client, incoming.call, SEAT_WITHIN_S)
        except OtherModelError:
            raise
        except RequestError as error:
            if error.code in FINAL_CODES and self._writer.hear_rules(client) != asked.rules:
                raise OutdatedError from None
            if asked.unless_saved is not None and error.code == "bad_request":
                raise asked.unless_saved() from None
            raise from_client(error, asked.body.grammar_field()).renamed(asked.names) from None
        with contextlib.ExitStack() as unless_current:
            unless_current.enter_context(reply)
            self._writer.hear_rules(client)  # which may have had no link before
            if request.key is None:
                await self._check_texts(incoming, asked, client)
            unless_current.pop_all()
        return reply

    async def _check_texts(self, incoming: Incoming, asked: Asked, client: Client) -> None:
        """Raise unless the system prompt and the notice that the request has are those that the primary gives."""
        if asked.rules.system_prompt:
            await client.rules()  # which waits for a link that is up to date
            if self._writer.hear_rules(client).system_prompt != asked.rules.system_prompt:
                raise OutdatedError
        if asked.body.notice and incoming.shared is not None:
            notice = await client.notice(text=True)  # with its text, so that this phone need not upload that
            if notice.version != incoming.shared.notice.version:
                incoming.shared = replace(incoming.shared, notice=notice)
                raise OutdatedError

    async def _admitted(
        self, asked: Asked, request: Request, client: Client, call: MeteredRequest, seat_within_s: float
    ) -> Reply:
        """The reply to one choice, once it has a seat. A limit that the caller did not set shrinks to fit the cache."""
        body = asked.body
        if not request.prefix:
            prefix, prompt = client.split(request.prompt, request.secret)
            request = replace(request, prefix=prefix, prompt=prompt)
        follows_another = request.circle is not None and request.circle.erasures is not None
        while True:
            if not follows_another:
                erasures = await asked.conversation.confirm_for(client)
                request = replace(request, circle=request.circle and replace(request.circle, erasures=erasures))
            wording = self._catalogue.prepare(client, asked.model)
            with contextlib.ExitStack() as unless_admitted:
                reply = client.ask(request, new=body.draws_seed(), seat_within_s=seat_within_s, wording=wording)
                unless_admitted.enter_context(reply)
                try:
                    await reply.admission()
                except RequestError as error:
                    if error.code in FINAL_CODES:
                        call.refused_id = reply.id
                    if error.code == ERASED_SINCE and not follows_another:
                        await asked.conversation.confirm(asked.conversation.phones | {client})
                    elif str(error) == OVER_CACHE and body.max_tokens is None and request.max_tokens > SHORT_TOKENS:
                        request = replace(request, max_tokens=request.max_tokens // 2)
                    else:
                        raise
                else:
                    unless_admitted.pop_all()
                    return reply


@contextlib.contextmanager
def _standing_for(choices: int, http: web.Request) -> Iterator[None]:
    """So that a rider's hourly limit refuses all of them or none, and a refused request does not use her hour up."""
    if RIDER not in http:
        yield
        return
    http[RIDER].proxy.choices = choices
    try:
        yield
    finally:
        http[RIDER].proxy.choices = 1


def _unless_erased_since(first: Reply, request: Request) -> Request:
    """A later choice must not bring its prompt back to a cell that has erased the first."""
    assert request.circle is not None
    mark = request.circle.user and dict(first.marks).get(request.circle.user)
    return replace(request, circle=replace(request.circle, erasures=first.erasures, mark=mark, born=first.born))
