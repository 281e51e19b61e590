"""The shapes of a completion's answer, whole or in chunks."""

from collections.abc import AsyncIterator

from draftcell.gateway.answers import Answer, Json, Source
from draftcell.gateway.bodies import ChatBody
from draftcell.gateway.errors import ApiError
from draftcell.gateway.events import event
from draftcell.models.tools import Delta


class Completion(Answer):
    def __init__(self, source: Source) -> None:
        super().__init__(source)
        self._chat = chat = isinstance(source.body, ChatBody)
        self._head: Json = {
            "id": f"{'chatcmpl' if chat else 'cmpl'}-{self._id}",
            "object": "chat.completion.chunk" if chat else "text_completion",
            "created": self._created,
            "model": source.model,
            "service_tier": source.body.tier,
        }

    async def whole(self) -> Json:
        text = "".join([piece.text async for piece in self._pieces() if piece.call is None])
        message: Json = {"role": "assistant", "content": text}
        if self._calls is not None and self._calls.calls:
            calls = [self._call(number, call.name, call.arguments) for number, call in enumerate(self._calls.calls)]
            message |= {"content": text or None, "tool_calls": calls}
        choice = _choice({"message": message} if self._chat else {"text": text}, self._finish_reason())
        kind = "chat.completion" if self._chat else "text_completion"
        return {**self._head, "object": kind, "choices": [choice], "usage": self._usage()}

    async def events(self) -> AsyncIterator[bytes]:
        role, options = {"role": "assistant"}, self._source.body.stream_options

        def chunk(piece: Delta, finish_reason: str | None) -> bytes:
            content: Json = {"delta": role | self._delta(piece)} if self._chat else {"text": piece.text}
            role.clear()
            usage = {"usage": self._usage()} if options.include_usage and options.continuous_usage_stats else {}
            return event({**self._head, "choices": [_choice(content, finish_reason)], **usage})

        async for piece in self._pieces():
            yield chunk(piece, None)
        yield chunk(Delta(""), self._finish_reason())
        if options.include_usage:
            yield event({**self._head, "choices": [], "usage": self._usage()})
        yield b"data: [DONE]\n\n"

    def failure(self, error: ApiError) -> bytes:
        return event(error.body)

    def _delta(self, piece: Delta) -> Json:
        if piece.call is None:
            return {"content": piece.text}
        call = self._call(piece.call, piece.name, piece.text) if piece.name else {"function": {"arguments": piece.text}}
        return {"tool_calls": [{"index": piece.call, **call}]}

    def _call(self, number: int, name: str, arguments: str) -> Json:
        return {
            "id": self._call_id(number),
            "type": "function",
            "function": {"name": name, "arguments": arguments},
        }

    def _usage(self) -> Json:
        prompt, completion = self._source.prompt_tokens, len(self._reply.tokens)
        usage = {"prompt_tokens": prompt, "completion_tokens": completion, "total_tokens": prompt + completion}
        return {**usage, "prompt_tokens_details": {"cached_tokens": min(self._reply.cached_tokens, prompt)}}


def _choice(content: Json, finish_reason: str | None) -> Json:
    return {"index": 0, **content, "logprobs": None, "finish_reason": finish_reason}
