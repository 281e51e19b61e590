"""Giving a rider's response again from its last event, on any gateway.

The events follow from the saved tokens alone, read one at a time, so every gateway numbers them alike. A continuation
resumes its session or fails. It has no prompt, so it cannot ask anew.
"""

from collections.abc import AsyncIterator
from http import HTTPStatus
from typing import NamedTuple, Self

import msgspec
from aiohttp import web
from msgspec.structs import astuple

from draftcell.client import Client, OtherModelError, RequestError, UnavailableError
from draftcell.client.api import Saved
from draftcell.gateway.answers import ReplyReading, Source
from draftcell.gateway.bodies import Body, StreamOptions
from draftcell.gateway.errors import ApiError, bad_field
from draftcell.gateway.metrics import MeteredRequest
from draftcell.gateway.responses.answer import UNKNOWN_ECHO, Response
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.gateway.responses.memory import IN_PATH, Conversation, Opening
from draftcell.gateway.responses.streamed import Streamed
from draftcell.gateway.stations import CellModel

OTHER_MODEL = "this station does not give the model that began that response"


class ContinueQuery(msgspec.Struct):
    starting_after: int = -1
    include_obfuscation: bool = False


class Continuation(NamedTuple):
    bookmark: Bookmark
    query: ContinueQuery

    @classmethod
    def asked_by(cls, http: web.Request) -> Self:
        if (bookmark := Bookmark.read(http.match_info["id"])) is None:
            raise _gone("no rider's response has that id")
        if bookmark.has_stops:
            raise bad_field("stream", "stream is not supported for a response that had stop strings")
        try:
            return cls(bookmark, msgspec.convert(dict(http.query), ContinueQuery, strict=False))
        except msgspec.ValidationError as error:
            raise bad_field(None, str(error).replace("`$.", "`")) from None

    def model_among(self, models: list[CellModel]) -> CellModel | None:
        """The one that gave the response, whose tokenizer can read it."""
        wording = self.bookmark.wording
        fitting = (each for each in models if each.wording.template == wording.template and each.wording.fits(wording))
        return next(fitting, None)

    async def resume(
        self, client: Client, model: CellModel, conversation: Conversation, streamed: Streamed, call: MeteredRequest
    ) -> Response:
        """The response, once the cell has admitted its session. The caller must cancel the reply in `call`.

        Only the gateway at which it began knows its request. That one echoes it, and stores the whole response.
        """
        bookmark = self.bookmark
        opening = await conversation.opening(bookmark.id)
        # A reply that has no token yet would otherwise be given whatever model this cell has.
        saved = Saved(bookmark.session, bookmark.cell, wording=astuple(bookmark.wording))
        if (shown := streamed.all_shown(bookmark, self.query.starting_after)) is not None:
            saved = saved._replace(length=shown.length, text_hash=shown.text_hash, key=shown.key)
        call.replies.append(reply := client.resume(saved, all_shown=shown is not None))
        try:
            await reply.admission()
        except OtherModelError:
            raise UnavailableError(OTHER_MODEL) from None
        except RequestError as error:
            if error.code == "unknown_session":
                raise _gone("that response has expired or been erased, or is not yours") from None
            raise
        conversation.stored = opening is not None
        await conversation.admitted(client, reply)
        options = StreamOptions(include_obfuscation=self.query.include_obfuscation)
        body = Body(include_reasoning=bookmark.include_reasoning, stream_options=options)
        reading = ReplyReading(reply, bookmark.chat(model.text), repeatable=True)
        source = Source(reading, _no_others(), body, model.name, bookmark.prompt_tokens, call.began, bookmark, streamed)
        echo, history, reached = opening or Opening(UNKNOWN_ECHO, [], -1)
        return Response(echo, history, conversation, source, self.query.starting_after, reached)


async def _no_others() -> AsyncIterator[ReplyReading]:
    others: list[ReplyReading] = []
    for reading in others:
        yield reading


def _gone(why: str) -> ApiError:
    return ApiError(HTTPStatus.NOT_FOUND, "response_not_found", why, param=IN_PATH)
