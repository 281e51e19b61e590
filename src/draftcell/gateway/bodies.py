"""The bodies of completion requests, and their translation into a phone's request."""

import secrets
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from draftcell.gateway.errors import bad_request
from draftcell.models.text import ChatMessage, Text
from draftcell.protocol.phone import Request

# Ignoring one of these would give a reply that differs from what was asked for, so only these values pass.
UNSUPPORTED: dict[str, tuple[object, ...]] = {
    "n": (1,),
    "best_of": (1,),
    "echo": (False,),
    "suffix": ("",),
    "logprobs": (False,),
    "logit_bias": ({},),
    "frequency_penalty": (0,),
    "presence_penalty": (0,),
    "tools": ([],),
    "functions": ([],),
    "response_format": ({"type": "text"},),
}


class StreamOptions(Struct):
    include_usage: bool | None = None


class Body(Struct, kw_only=True):
    max_tokens: int | None = None
    temperature: float | None = None
    top_p: float | None = None
    seed: int | None = None
    stop: str | list[str] | None = None
    stream: bool | None = None
    stream_options: StreamOptions | None = None

    def _request(self, prompt: str, max_tokens: int) -> Request:
        if self.temperature and self.top_p not in (None, 1):
            raise bad_request("top_p is not supported; use temperature alone")
        seed = secrets.randbits(63) if self.seed is None else self.seed % 2**64
        stop = [self.stop] if isinstance(self.stop, str) else self.stop or []
        max_tokens = max_tokens if self.max_tokens is None else self.max_tokens
        return Request(prompt, seed, max_tokens, self.temperature or 0.0, tuple(filter(None, stop)))


class Part(Struct):
    type: Literal["text"]
    text: str


class Message(Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part]

    def plain(self) -> ChatMessage:
        content = self.content if isinstance(self.content, str) else "\n".join(part.text for part in self.content)
        return ChatMessage("system" if self.role == "developer" else self.role, content)


class ChatBody(Body, kw_only=True):
    messages: Annotated[list[Message], Meta(min_length=1)]
    max_completion_tokens: int | None = None

    def request(self, text: Text, max_tokens: int) -> Request:
        if self.max_completion_tokens is not None:
            self.max_tokens = self.max_completion_tokens
        return self._request(text.chat_prompt([message.plain() for message in self.messages]), max_tokens)


class CompletionBody(Body, kw_only=True):
    prompt: str | Annotated[list[str], Meta(min_length=1, max_length=1)]

    def request(self, text: Text, max_tokens: int) -> Request:
        return self._request(self.prompt if isinstance(self.prompt, str) else self.prompt[0], max_tokens)


def check_supported(fields: dict[str, Any]) -> None:
    for name, harmless in UNSUPPORTED.items():
        if fields.get(name) is not None and fields[name] not in harmless:
            raise bad_request(f"{name} is not supported; leave it out")
