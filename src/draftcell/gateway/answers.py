"""The shapes of a completion's answer, whole or in chunks."""

import secrets
import time
from collections.abc import AsyncIterator, Container

import msgspec

from draftcell.client import ClientError, Reply
from draftcell.gateway.bodies import Body, ChatBody, StreamOptions
from draftcell.gateway.errors import from_client
from draftcell.gateway.events import event
from draftcell.models.tools import Delta
from draftcell.protocol.phone import Finish

Json = dict[str, object]


class Answer:
    """Reads one reply, and shapes it as the OpenAI API would."""

    def __init__(self, reply: Reply, body: Body, model: str, prompt_tokens: int, controls: Container[int]) -> None:
        self._reply = reply
        self._controls = controls
        self._text: list[str] = []
        self._calls = body.call_reader()
        self._structured = body.structured()
        self._prompt_tokens = prompt_tokens
        self._chat = chat = isinstance(body, ChatBody)
        self._id = secrets.token_hex(12)
        self._head: Json = {
            "id": f"{'chatcmpl' if chat else 'cmpl'}-{self._id}",
            "object": "chat.completion.chunk" if chat else "text_completion",
            "created": int(time.time()),
            "model": model,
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

    async def events(self, options: StreamOptions) -> AsyncIterator[bytes]:
        role = {"role": "assistant"}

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

    def failure(self, error: ClientError) -> bytes:
        return event(from_client(error).body)

    async def _pieces(self) -> AsyncIterator[Delta]:
        async for text in self._reply.text():
            self._text.append(text)
            for piece in [Delta(text)] if self._calls is None else self._calls.feed(text):
                yield piece
            if self._calls is not None and self._calls.stopped:
                return
        for piece in [] if self._calls is None else self._calls.flush(self._reply.finish == Finish.LENGTH):
            yield piece

    def _delta(self, piece: Delta) -> Json:
        if piece.call is None:
            return {"content": piece.text}
        call = self._call(piece.call, piece.name, piece.text) if piece.name else {"function": {"arguments": piece.text}}
        return {"tool_calls": [{"index": piece.call, **call}]}

    def _call(self, number: int, name: str, arguments: str) -> Json:
        return {
            "id": f"call_{self._id}{number}",
            "type": "function",
            "function": {"name": name, "arguments": arguments},
        }

    def _finish_reason(self) -> str:
        calls, finish = self._calls, self._reply.finish
        if calls is not None and calls.stopped:
            return "stop"
        # The model's own stop strings end any reply, even inside a call or a JSON value.
        cut = finish == Finish.STOP_STRING and self._structured and not ((calls and calls.at_rest) or self._ended())
        if cut or finish == Finish.LENGTH:
            return "length"
        return "tool_calls" if calls is not None and calls.whole else "stop"

    def _ended(self) -> bool:
        """Whether a JSON value is whole, and its stop string only spelled the end token that followed it."""
        try:
            msgspec.json.decode("".join(self._text), type=msgspec.Raw)
        except (msgspec.DecodeError, RecursionError):
            return False
        return self._reply.tokens[-1] in self._controls

    def _usage(self) -> Json:
        prompt, completion = self._prompt_tokens, len(self._reply.tokens)
        return {"prompt_tokens": prompt, "completion_tokens": completion, "total_tokens": prompt + completion}


def _choice(content: Json, finish_reason: str | None) -> Json:
    return {"index": 0, **content, "logprobs": None, "finish_reason": finish_reason}
