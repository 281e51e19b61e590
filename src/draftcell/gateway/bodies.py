"""The bodies of completion requests, and their translation into a phone's request."""

import re
import secrets
from typing import Annotated, Any, Literal, Self

import msgspec
from msgspec import Meta, Struct

from draftcell.gateway.errors import bad_field
from draftcell.gateway.fields import acted_on
from draftcell.models.text import ChatMessage, Text
from draftcell.protocol.phone import Request


class Strict(Struct, kw_only=True, forbid_unknown_fields=True):
    pass


class Move(Strict):
    cell: int


class StreamOptions(Strict):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: Literal[False] | None = None


class Body(Strict, kw_only=True):
    max_tokens: int | None = None
    temperature: float = 0.0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    seed: int | None = None
    stop: str | list[str] = []
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)

    @classmethod
    def parse(cls, data: bytes) -> Self:
        fields = acted_on(msgspec.json.decode(data, type=dict[str, Any]), cls.__struct_fields__)
        if isinstance(messages := fields.get("messages"), list):
            fields["messages"] = list(map(_without_blanks, messages))
        try:
            return msgspec.convert(fields, cls)
        except msgspec.ValidationError as error:
            named = re.search(r"`\$\.(\w+)", str(error))
            raise bad_field(named and named[1], str(error).replace("`$.", "`")) from None

    def _request(self, prompt: str, max_tokens: int) -> Request:
        if self.temperature and self.top_p != 1:
            raise bad_field("top_p", "top_p is not supported; use temperature alone")
        seed = secrets.randbits(63) if self.seed is None else self.seed % 2**64
        stop = [self.stop] if isinstance(self.stop, str) else self.stop
        max_tokens = max_tokens if self.max_tokens is None else self.max_tokens
        return Request(prompt, seed, max_tokens, self.temperature, tuple(filter(None, stop)))


class Part(Strict):
    type: Literal["text"]
    text: str


class Message(Strict):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part] | None = None

    def __post_init__(self) -> None:
        if self.content is None and self.role != "assistant":
            raise ValueError(f"a message with the role {self.role} needs content")

    def plain(self) -> ChatMessage:
        content = "\n".join(part.text for part in self.content) if isinstance(self.content, list) else self.content
        return ChatMessage("system" if self.role == "developer" else self.role, content or "")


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


def _without_blanks(message: object) -> object:
    """Apps send an answer's message back as it came, with all the fields that their library left empty."""
    if not isinstance(message, dict):
        return message
    return {name: value for name, value in message.items() if value not in (None, []) or name == "content"}
