"""The shapes of a response. A whole one is what the last event of its stream would hold."""

from collections.abc import AsyncIterator, Iterator
from itertools import count
from secrets import token_hex

import msgspec

from draftcell.gateway.answers import Answer, Json, Source
from draftcell.gateway.errors import ApiError
from draftcell.gateway.events import event
from draftcell.gateway.responses.body import ResponseBody
from draftcell.gateway.responses.items import Turn
from draftcell.gateway.responses.memory import Conversation
from draftcell.models.tools import Delta

ECHOED = (
    *("instructions", "previous_response_id", "max_output_tokens", "temperature", "top_p", "text"),
    *("tool_choice", "parallel_tool_calls", "store", "metadata"),
)

Step = tuple[str, Json]  # an event's type after "response.", and its fields


class Response(Answer):
    """Its output is a message, then an item for each call. Only the last item is ever open."""

    def __init__(self, body: ResponseBody, history: list[Turn], conversation: Conversation, source: Source) -> None:
        super().__init__(source)
        self._history = history
        self._conversation = conversation if body.store else None
        self._output: list[Json] = []
        self._open: list[Delta] = []
        self._numbers = count()
        self._head: Json = msgspec.to_builtins({name: getattr(body, name) for name in ECHOED}) | {
            "id": f"resp_{token_hex(12)}",
            "object": "response",
            "created_at": self._created,
            "model": source.model,
            "tools": msgspec.to_builtins(body.tools or ()),
            "service_tier": body.tier,
            "status": "in_progress",
            "error": None,
            "incomplete_details": None,
            "output": self._output,
        }

    async def whole(self) -> Json:
        async for _ in self._steps():
            pass
        return self._head

    async def events(self) -> AsyncIterator[bytes]:
        async for kind, fields in self._steps():
            yield self._event(f"response.{kind}", fields)

    def failure(self, error: ApiError) -> bytes:
        """The `openai` SDK raises only for an event that has `error`, and its types have the same fields flat."""
        self._head |= {"status": "failed", "error": {"code": "server_error", "message": str(error)}}
        said = self._event("error", {**error.body["error"], **error.body})
        return said + self._event("response.failed", {"response": self._head})

    def keep(self) -> None:
        """A call that was broken off is left out, since no prompt could show it."""
        if self._conversation is None:
            return
        items = self._output[:-1] if self._open else self._output
        if self._open and self._open[0].call is None:
            items.append(self._output[-1] | {"content": [_part("".join(piece.text for piece in self._open))]})
        turns = msgspec.convert(items, list[Turn])
        self._conversation.keep(str(self._head["id"]), self._history + turns)
        for turn in turns:
            self._conversation.keep(turn.id, [turn])
        self._conversation = None

    def _event(self, kind: str, fields: Json) -> bytes:
        return event(fields | {"type": kind, "sequence_number": next(self._numbers)}, kind)

    async def _steps(self) -> AsyncIterator[Step]:
        yield "created", {"response": self._head}
        yield "in_progress", {"response": self._head}
        async for piece in self._pieces():
            for step in self._add(piece):
                yield step
        for step in self._end():
            yield step

    def _add(self, piece: Delta) -> Iterator[Step]:
        if self._open and self._open[0].call != piece.call:
            yield from self._close("completed")
        if not self._open:
            own = token_hex(12)  # an id recalls its text, so none may give another away
            item: Json = {"id": f"msg_{own}", "type": "message", "role": "assistant", "content": []}
            if piece.call is not None:
                item = {"id": f"fc_{own}", "type": "function_call", "name": piece.name}
                item |= {"call_id": self._call_id(piece.call), "arguments": ""}
            self._output.append(item | {"status": "in_progress"})
            yield "output_item.added", self._item()
            if piece.call is None:
                yield "content_part.added", self._within(content_index=0, part=_part(""))
        self._open.append(piece)
        if piece.text and piece.call is None:
            yield "output_text.delta", self._within(content_index=0, delta=piece.text, logprobs=[])
        elif piece.text:
            yield "function_call_arguments.delta", self._within(delta=piece.text)

    def _close(self, status: str) -> Iterator[Step]:
        item, text = self._output[-1], "".join(piece.text for piece in self._open)
        if self._open[0].call is None:
            item |= {"status": status, "content": [_part(text)]}
            yield "output_text.done", self._within(content_index=0, text=text, logprobs=[])
            yield "content_part.done", self._within(content_index=0, part=_part(text))
        else:
            item |= {"status": status, "arguments": text}
            yield "function_call_arguments.done", self._within(name=item["name"], arguments=text)
        self._open.clear()
        yield "output_item.done", self._item()

    def _end(self) -> Iterator[Step]:
        cut = self._finish_reason() == "length"
        status = "incomplete" if cut else "completed"
        if not self._output:  # an agent would take a response with no item for a turn that must be run again
            yield from self._add(Delta(""))
        yield from self._close(status)
        prompt, reply = self._source.prompt_tokens, len(self._reply.tokens)
        self._head |= {"status": status, "incomplete_details": {"reason": "max_output_tokens"} if cut else None}
        self._head["usage"] = {
            "input_tokens": prompt,
            "input_tokens_details": {"cached_tokens": min(self._reply.cached_tokens, prompt), "cache_write_tokens": 0},
            "output_tokens": reply,
            "output_tokens_details": {"reasoning_tokens": 0},
            "total_tokens": prompt + reply,
        }
        self.keep()
        yield status, {"response": self._head}

    def _item(self) -> Json:
        return {"output_index": len(self._output) - 1, "item": self._output[-1]}

    def _within(self, **fields: object) -> Json:
        return {"output_index": len(self._output) - 1, "item_id": self._output[-1]["id"], **fields}


def _part(text: str) -> Json:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}
