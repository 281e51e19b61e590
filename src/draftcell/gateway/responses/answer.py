"""The shapes of a response. A whole one is what the last event of its stream would hold."""

import io
from collections.abc import AsyncIterator, Iterable, Iterator
from secrets import token_hex

import msgspec

from draftcell.gateway.answers import Answer, Json, Source
from draftcell.gateway.errors import ApiError
from draftcell.gateway.events import event
from draftcell.gateway.responses.body import ResponseBody
from draftcell.gateway.responses.bookmark import PREFIX
from draftcell.gateway.responses.items import Turn
from draftcell.gateway.responses.memory import Conversation
from draftcell.gateway.responses.parts import Part
from draftcell.models.replies import Delta

ECHOED = (
    *("instructions", "previous_response_id", "max_output_tokens", "temperature", "top_p", "text"),
    *("tool_choice", "parallel_tool_calls", "store", "metadata", "reasoning"),
)
# The API's schema requires these of every response. A gateway that lacks the request gives them as unset.
UNKNOWN_ECHO: Json = {
    "instructions": None,
    "metadata": None,
    "temperature": None,
    "top_p": None,
    "tools": [],
    "tool_choice": "auto",
    "parallel_tool_calls": True,
}

Step = tuple[str, Json]  # an event's type after "response.", and its fields


def echo_of(body: ResponseBody) -> Json:
    """What a response repeats of its request."""
    echo: Json = msgspec.to_builtins({name: getattr(body, name) for name in ECHOED})
    return echo | {"tools": msgspec.to_builtins(body.tools or ()), "service_tier": body.tier}


class Response(Answer):
    """Its output is any reasoning, a message, then an item for each call. Only the last item is ever open."""

    def __init__(
        self,
        echo: Json,
        history: list[Turn],
        conversation: Conversation,
        source: Source,
        starting_after: int = -1,
        stored_to: float = -1,
    ) -> None:
        """One that is read again is stored already, as far as the event `stored_to`."""
        super().__init__(source)
        self._reading = source.first
        self._echo = echo
        self._history = history
        self._conversation = conversation if conversation.stored else None
        self._starting_after = starting_after
        self._stored_to = stored_to
        self._output: list[Json] = []
        self._open: Delta | None = None  # the first piece of the open item
        self._open_text = io.StringIO()
        self._number = -1  # of the last event
        self._last_made = -1  # likewise, of those that follow from the tokens
        self._head: Json = echo | {
            "id": source.bookmark.id if source.bookmark else f"{PREFIX}{token_hex(12)}",
            "object": "response",
            "created_at": self._created,
            "model": source.model,
            "status": "in_progress",
            "error": None,
            "incomplete_details": None,
            "output": self._output,
        }

    async def whole(self) -> Json:
        async for piece in self._reading.pieces():
            if self._take(piece):
                list(self._add(piece))
        list(self._end())
        return self._head

    async def events(self) -> AsyncIterator[bytes]:
        yield self._numbered([("created", {"response": self._head}), ("in_progress", {"response": self._head})])
        async for piece in self._reading.pieces():
            if self._take(piece):
                yield self._numbered(self._add(piece))
        yield self._numbered(self._end())

    def _numbered(self, steps: Iterable[Step]) -> bytes:
        """The events of those steps, less any that the caller has had. Each is encoded before the next step is made."""
        events = b""
        for kind, fields in steps:
            self._number += 1
            if self._number > self._starting_after:
                events += self._event(f"response.{kind}", fields)
        self._last_made = self._number
        return events

    def failure(self, error: ApiError) -> bytes:
        """The `openai` SDK raises only for an event that has `error`, and its types have the same fields flat."""
        self._head |= {"status": "failed", "error": {"code": "server_error", "message": str(error)}}
        self.keep()
        said = self._last_word("error", {**error.body["error"], **error.body})
        return said + self._last_word("response.failed", {"response": self._head})

    def _last_word(self, kind: str, fields: Json) -> bytes:
        """A rider goes on after the last number that she saw, so a failure takes none from the events to come."""
        if self._source.bookmark is None:
            self._number += 1
        self._number = max(self._number, self._starting_after)
        return self._event(kind, fields)

    def keep(self) -> None:
        """A call that was broken off is left out, since no prompt could show it."""
        reply, streamed, part = self._reading.reply, self._source.streamed, None
        if streamed is not None and self._source.bookmark is not None:
            streamed.note(self._source.bookmark, reply.saved, self._last_made)
        if self._conversation is None:
            return
        if streamed is not None and self._head["status"] in ("in_progress", "failed"):
            if self._last_made < self._stored_to:
                return
            part = Part(streamed.phone, reply, self._last_made, stopped=self._head["status"] == "in_progress")
        items = self._output[:-1] if self._open else self._output
        if self._open and self._open.call is None:
            items.append(
                self._output[-1] | {"status": "incomplete", "content": [self._part(self._open_text.getvalue())]}
            )
        status = "cancelled" if self._head["status"] == "in_progress" else self._head["status"]
        response = self._head | {"status": status, "output": items}
        output = msgspec.convert(items, list[Turn])
        self._conversation.keep(str(self._head["id"]), response, self._history, output, part)
        self._conversation = None

    def _event(self, kind: str, fields: Json) -> bytes:
        data = fields | {"type": kind, "sequence_number": self._number}
        return self._delta_event(data, kind) if "delta" in data else event(data, kind)

    def _add(self, piece: Delta) -> Iterator[Step]:
        if self._open and _place(self._open) != _place(piece):
            yield from self._close("completed")
        if self._open is None:
            self._open, self._open_text = piece, io.StringIO()
            self._output.append(self._new_item(piece) | {"status": "in_progress"})
            yield "output_item.added", self._item()
            if piece.call is None:
                yield "content_part.added", self._within(content_index=0, part=self._part(""))
        self._open_text.write(piece.reasoning or piece.text)
        if piece.reasoning:
            yield "reasoning_text.delta", self._within(content_index=0, delta=piece.reasoning)
        elif piece.text and piece.call is None:
            yield "output_text.delta", self._within(content_index=0, delta=piece.text, logprobs=[])
        elif piece.text:
            yield "function_call_arguments.delta", self._within(delta=piece.text)

    def _new_item(self, piece: Delta) -> Json:
        own = self._reading.item_id(len(self._output))
        if piece.reasoning:
            return {"id": f"rs_{own}", "type": "reasoning", "summary": [], "content": []}
        if piece.call is None:
            return {"id": f"msg_{own}", "type": "message", "role": "assistant", "content": []}
        call_id = self._reading.call_id(piece.call)
        return {"id": f"fc_{own}", "type": "function_call", "name": piece.name, "call_id": call_id, "arguments": ""}

    def _close(self, status: str) -> Iterator[Step]:
        item, text, first = self._output[-1], self._open_text.getvalue(), self._open
        assert first is not None
        if first.call is None:
            item |= {"status": status, "content": [self._part(text)]}
            if first.reasoning:
                yield "reasoning_text.done", self._within(content_index=0, text=text)
            else:
                yield "output_text.done", self._within(content_index=0, text=text, logprobs=[])
            yield "content_part.done", self._within(content_index=0, part=self._part(text))
        else:
            item |= {"status": status, "arguments": text}
            yield "function_call_arguments.done", self._within(name=item["name"], arguments=text)
        self._open = None
        yield "output_item.done", self._item()

    def _part(self, text: str) -> Json:
        """Of the open item."""
        if self._open and self._open.reasoning:
            return {"type": "reasoning_text", "text": text}
        return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}

    def _end(self) -> Iterator[Step]:
        cut = self._reading.finish_reason() == "length"
        status = "incomplete" if cut else "completed"
        # An agent would take a response with no message or call for a turn that must be run again.
        if self._open is None or (self._open.reasoning and not cut):
            yield from self._add(Delta(""))
        yield from self._close(status)
        prompt, reply = self._source.prompt_tokens, self._reading.reply
        self._head |= {"status": status, "incomplete_details": {"reason": "max_output_tokens"} if cut else None}
        self._head["usage"] = {
            "input_tokens": prompt,
            "input_tokens_details": {"cached_tokens": min(reply.cached_tokens, prompt), "cache_write_tokens": 0},
            "output_tokens": len(reply.tokens),
            "output_tokens_details": {"reasoning_tokens": self._reading.reasoning_tokens()},
            "total_tokens": prompt + len(reply.tokens),
        }
        self.keep()
        yield status, {"response": self._head}

    def _item(self) -> Json:
        return {"output_index": len(self._output) - 1, "item": self._output[-1]}

    def _within(self, **fields: object) -> Json:
        return {"output_index": len(self._output) - 1, "item_id": self._output[-1]["id"], **fields}


def _place(piece: Delta) -> tuple[bool, int | None]:
    """Pieces with the same place make one item."""
    return bool(piece.reasoning), piece.call
