"""The shapes of a completion's answer, whole or in chunks."""

import secrets
from collections.abc import AsyncIterator

from draftcell.gateway.answers import Answer, Json, ReplyReading, Source
from draftcell.gateway.bodies import ChatBody
from draftcell.gateway.errors import ApiError
from draftcell.gateway.events import event
from draftcell.models.replies import Delta


class Completion(Answer):
    """Its choices come one after another, in a stream too."""

    def __init__(self, source: Source) -> None:
        super().__init__(source)
        self._chat = chat = isinstance(source.body, ChatBody)
        self._read: list[ReplyReading] = []  # the last may be under way
        self._head: Json = {
            "id": f"{'chatcmpl' if chat else 'cmpl'}-{secrets.token_hex(12)}",
            "object": "chat.completion.chunk" if chat else "text_completion",
            "created": self._created,
            "model": source.model,
            "service_tier": source.body.tier,
        }

    async def whole(self) -> Json:
        choices = []
        async for reading in self._readings():
            pieces = [piece async for piece in reading.pieces() if self._take(piece)]
            text = "".join(piece.text for piece in pieces if piece.call is None)
            reasoning = "".join(piece.reasoning for piece in pieces)
            content: Json = {"message": _message(reading, text, reasoning)} if self._chat else {"text": text}
            choices.append(self._choice(content, reading.finish_reason()))
        kind = "chat.completion" if self._chat else "text_completion"
        return {**self._head, "object": kind, "choices": choices, "usage": self._usage()}

    async def events(self) -> AsyncIterator[bytes]:
        async for reading in self._readings():
            role: Json = {"role": "assistant"}
            async for piece in reading.pieces():
                if self._take(piece):
                    yield self._chunk(role | _delta(reading, piece), piece.text, None)
                    role = {}
            yield self._chunk(role | {"content": ""}, "", reading.finish_reason())
        if self._source.body.stream_options.include_usage:
            yield event({**self._head, "choices": [], "usage": self._usage()})
        yield b"data: [DONE]\n\n"

    def failure(self, error: ApiError) -> bytes:
        return event(error.body)

    async def _readings(self) -> AsyncIterator[ReplyReading]:
        self._read.append(self._source.first)
        yield self._source.first
        async for reading in self._source.later:
            self._read.append(reading)
            yield reading

    def _chunk(self, delta: Json, text: str, finish_reason: str | None) -> bytes:
        options = self._source.body.stream_options
        content: Json = {"delta": delta} if self._chat else {"text": text}
        usage = {"usage": self._usage()} if options.include_usage and options.continuous_usage_stats else {}
        return self._delta_event({**self._head, "choices": [self._choice(content, finish_reason)], **usage})

    def _choice(self, content: Json, finish_reason: str | None) -> Json:
        return {"index": len(self._read) - 1, **content, "logprobs": None, "finish_reason": finish_reason}

    def _usage(self) -> Json:
        prompt, completion = self._source.prompt_tokens, sum(len(each.reply.tokens) for each in self._read)
        return {
            "prompt_tokens": prompt,
            "completion_tokens": completion,
            "total_tokens": prompt + completion,
            "prompt_tokens_details": {"cached_tokens": min(self._source.first.reply.cached_tokens, prompt)},
            "completion_tokens_details": {"reasoning_tokens": sum(each.reasoning_tokens() for each in self._read)},
        }


def _message(reading: ReplyReading, text: str, reasoning: str) -> Json:
    message: Json = {"role": "assistant", "content": text}
    if reasoning:
        message |= {"content": text or None, **_reasoning(reasoning)}
    if calls := reading.reader.calls:
        made = [_call(reading.call_id(number), call.name, call.arguments) for number, call in enumerate(calls)]
        message |= {"content": text or None, "tool_calls": made}
    return message


def _delta(reading: ReplyReading, piece: Delta) -> Json:
    if piece.reasoning:
        return _reasoning(piece.reasoning)
    if piece.call is None:
        return {"content": piece.text}
    call: Json = {"function": {"arguments": piece.text}}
    if piece.name:
        call = _call(reading.call_id(piece.call), piece.name, piece.text)
    return {"tool_calls": [{"index": piece.call, **call}]}


def _reasoning(text: str) -> Json:
    """Under vLLM's name for it, and under its earlier one, which many libraries still read."""
    return {"reasoning": text, "reasoning_content": text}


def _call(call_id: str, name: str, arguments: str) -> Json:
    return {"id": call_id, "type": "function", "function": {"name": name, "arguments": arguments}}
