"""The bodies of the gateway's requests, and their translation into a phone's request."""

import re
import secrets
from itertools import takewhile
from typing import Annotated, Any, Literal, Self

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import astuple

from draftcell.gateway.errors import bad_field
from draftcell.gateway.fields import acted_on
from draftcell.gateway.messages import (
    Function,
    FunctionTool,
    Message,
    ResponseFormat,
    Strict,
    conversation,
    without_blanks,
)
from draftcell.models.chats import chat_blocks, opening_chars
from draftcell.models.notices import GAP, Notice
from draftcell.models.text import Text, Tool
from draftcell.models.tools import CallReader, SchemaError, json_grammar, tool_grammar
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.nesting import TOO_DEEP, too_deep
from draftcell.protocol.phone import Decoding, Request

MAX_BODY_BYTES = 1 << 20  # the longest prompt fits, however its JSON is escaped
ANY_SEED = -1  # as in vLLM and llama.cpp
# An escaped backslash and a surrogate pair are kept. What is left is half of a pair.
SURROGATES = re.compile(rb"(\\\\|\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})|\\ud[89a-f][0-9a-f]{2}", re.IGNORECASE)


def _decode(data: bytes) -> dict[str, Any]:
    """JavaScript can cut a string inside an emoji. That half becomes U+FFFD, as it does in a browser's `TextEncoder`.

    An error would end the conversation for good, since the app sends the same history with every turn.
    """
    if too_deep(data):
        raise bad_field(None, TOO_DEEP)
    return msgspec.json.decode(SURROGATES.sub(lambda found: found[1] or rb"\ufffd", data), type=dict[str, Any])


class Shared(Struct):
    """The operator's texts, as `GET /v1/shared` lists them."""

    prefixes: dict[str, str] = {}
    notice: Notice = Notice()


class Move(Strict):
    cell: int | str  # or its station's name


class StreamOptions(Strict):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: Literal[False] | None = None


class CacheOptions(Strict):
    """Hints, which change no reply. `prewarm` would ask for no reply at all."""

    mode: str | None = None
    ttl: str | None = None
    comparison_response_id: None = None
    prewarm: Literal[False] | None = None


class Common(Strict, kw_only=True):
    """The fields that every route has."""

    model: str = ""
    temperature: float = 0.0
    top_p: float = 1.0
    top_k: int = 0
    min_tokens: int = 0
    ignore_eos: bool = False
    seed: int | None = None
    stop: str | tuple[str, ...] = ()
    stream: bool = False
    stream_options: StreamOptions = field(default_factory=StreamOptions)
    prompt_cache_options: CacheOptions | None = None
    cache_salt: str = ""
    service_tier: Literal["auto", "default", "priority"] = "auto"
    prefix: str = ""  # the name of one of the operator's, to begin with
    notice: bool = False  # then the station's

    @property
    def tier(self) -> str:
        return "priority" if self.service_tier == "priority" else "default"

    @classmethod
    def parse(cls, data: bytes) -> Self:
        fields = acted_on(_decode(data), cls.__struct_encode_fields__)
        cls._tidy(fields)
        try:
            return msgspec.convert(fields, cls)
        except msgspec.ValidationError as error:
            named = re.search(r"`\$\.(\w+)", str(error))
            raise bad_field(named and named[1], str(error).replace("`$.", "`")) from None

    @classmethod
    def _tidy(cls, fields: dict[str, Any]) -> None:
        if isinstance(messages := fields.get("messages"), list):
            fields["messages"] = list(map(without_blanks, messages))


class Body(Common, kw_only=True):
    max_tokens: int | None = None
    response_format: ResponseFormat = field(default_factory=ResponseFormat)

    def grammar_field(self) -> str:
        """What to call the request's grammar in an error."""
        return "response_format"

    def call_reader(self) -> CallReader | None:
        return None

    def common_chars(self, text: Text, request: Request) -> int:
        """At the start of the request, that other callers may share."""
        return 0

    def _opening(self, shared: Shared) -> str:
        if self.prefix and self.prefix not in shared.prefixes:
            raise bad_field("prefix", "prefix must be one of the names that GET /v1/shared lists")
        named = shared.prefixes[self.prefix] if self.prefix else ""
        return shared.notice.after(named) if self.notice else named

    def structured(self) -> bool:
        """Whether the reply may be JSON or a call. A cell would cut those at a stop string, so it is sent none."""
        return self.response_format.schema is not None

    def draws_seed(self) -> bool:
        return self.seed in (None, ANY_SEED)

    def _stops(self) -> tuple[str, ...]:
        return tuple(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop))

    def _grammar(self) -> str:
        schema = self.response_format.schema
        return "" if schema is None else json_grammar(schema)

    def _request(self, prefix: tuple[str, ...], prompt: str, max_tokens: int) -> Request:
        seed = secrets.randbits(63) if self.draws_seed() else (self.seed or 0) % 2**64
        max_tokens = max_tokens if self.max_tokens is None else min(self.max_tokens, MAX_REPLY_TOKENS)
        top_k = 0 if self.top_k == -1 else self.top_k
        try:
            grammar = self._grammar()
        except SchemaError as error:
            name = "tools" if error.tool else "response_format"
            raise bad_field(name, f"{name} is not supported as it is: {error}") from None
        decoding = Decoding(self.top_p, top_k, self.min_tokens, self.ignore_eos, grammar)
        return Request(
            prompt,
            seed,
            max_tokens,
            self.temperature,
            self._stops(),
            prefix,
            decoding if decoding != Decoding() else None,
        )


class ChatBody(Body, kw_only=True):
    messages: Annotated[list[Message], Meta(min_length=1)]
    max_completion_tokens: int | None = None
    given_tools: tuple[FunctionTool, ...] | None = field(default=None, name="tools")
    tool_choice: Literal["none", "auto", "required"] | FunctionTool = "auto"
    parallel_tool_calls: bool = True

    @property
    def tools(self) -> tuple[FunctionTool, ...]:
        return self.given_tools or ()

    def begin_with(self, shared: Shared) -> None:
        """The operator's texts go first, where riders share them. A notice brings its tools, if `tools` is absent."""
        if opening := self._opening(shared):
            own = self.messages.pop(0).plain().content if self.messages[0].plain().role == "system" else ""
            self.messages.insert(0, Message("system", GAP.join(filter(None, (opening, own)))))
        if self.notice and self.given_tools is None:
            functions = (Function(*astuple(tool)) for tool in shared.notice.tools)
            self.given_tools = tuple(FunctionTool("function", each) for each in functions)

    def common_chars(self, text: Text, request: Request) -> int:
        """Its system messages and tools."""
        leading = list(takewhile(lambda turn: turn.role == "system", (message.plain() for message in self.messages)))
        if len(leading) < 2 or not request.prefix:
            return len("".join(request.prefix[:1]))
        return opening_chars(text, leading, self._offered(), request.text)

    def _offered(self) -> list[Tool]:
        return [] if self.tool_choice == "none" else [tool.plain() for tool in self.tools]

    def request(self, text: Text, max_tokens: int) -> Request:
        if self.max_completion_tokens is not None:
            self.max_tokens = self.max_completion_tokens
        if len({tool.function.name for tool in self.tools}) < len(self.tools):
            raise bad_field("tools", "tools must each have a name of their own")
        if self.tool_choice not in ("none", "auto") and not self._callable():
            raise bad_field("tool_choice", "tool_choice asks for a call, but of no function that is in tools")
        return self._request(*chat_blocks(text, conversation(self.messages), self._offered()), max_tokens)

    def grammar_field(self) -> str:
        return "tools" if self._callable() else super().grammar_field()

    def call_reader(self) -> CallReader | None:
        free = self.response_format.schema is None
        if self._callable():
            return CallReader(text_may_lead=free and self.tool_choice == "auto", stop=self._stops())
        return CallReader(may_call=False) if free and (self.tools or self._shows_calls()) else None

    def structured(self) -> bool:
        return bool(self._callable()) or super().structured()

    def _shows_calls(self) -> bool:
        return any(message.tool_calls for message in self.messages)

    def _callable(self) -> list[Tool]:
        choice = self.tool_choice
        if isinstance(choice, FunctionTool):
            return [tool.plain() for tool in self.tools if tool.function.name == choice.function.name]
        return [] if choice == "none" else [tool.plain() for tool in self.tools]

    def _grammar(self) -> str:
        if not (tools := self._callable()):
            return super()._grammar()
        parallel = self.parallel_tool_calls and not isinstance(self.tool_choice, FunctionTool)
        return tool_grammar(
            tools, required=self.tool_choice != "auto", parallel=parallel, answer=self.response_format.schema
        )


class CompletionBody(Body, kw_only=True):
    prompt: str | Annotated[list[str], Meta(min_length=1, max_length=1)]

    def begin_with(self, shared: Shared) -> None:
        self.prompt = self._opening(shared) + "".join(self.prompt)

    def request(self, text: Text, max_tokens: int) -> Request:
        return self._request((), self.prompt if isinstance(self.prompt, str) else self.prompt[0], max_tokens)
