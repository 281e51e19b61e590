"""The bodies of the gateway's requests, and their translation into a phone's request."""

import dataclasses
import re
import secrets
from itertools import takewhile
from typing import Annotated, Any, Literal, NamedTuple, Self

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import astuple, replace

from draftcell.gateway.errors import bad_field, from_objection
from draftcell.gateway.fields import acted_on
from draftcell.gateway.messages import (
    AllowedTools,
    Function,
    FunctionTool,
    MessageBody,
    NamedTool,
    ResponseFormat,
    Strict,
    conversation,
    without_blanks,
)
from draftcell.models.chats import opening_chars
from draftcell.models.notices import GAP, Notice
from draftcell.models.text import Text
from draftcell.models.thinking import Thinking
from draftcell.models.tools import SchemaError, json_grammar
from draftcell.models.written import NoThinkingError, ToolChoice, WrittenChat, write_chat
from draftcell.protocol.limits import MAX_BIAS, MAX_CHOICES, MAX_REPLY_TOKENS
from draftcell.protocol.nesting import TOO_DEEP, too_deep
from draftcell.protocol.phone import Decoding, Request
from draftcell.protocol.requests import choices_objection, objection

MAX_BODY_BYTES = 1 << 20  # the longest prompt fits, however its JSON is escaped
ANY_SEED = -1  # as in vLLM and llama.cpp
# An escaped backslash and a surrogate pair are kept. What is left is half of a pair.
SURROGATES = re.compile(rb"(\\\\|\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})|\\ud[89a-f][0-9a-f]{2}", re.IGNORECASE)

TokenId = Annotated[str, Meta(pattern=r"^[0-9]{1,10}\Z")]
Effort = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]


def decode_body(data: bytes) -> dict[str, Any]:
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


class MoveBody(Strict):
    cell: int | str  # or its station's name


class StreamOptions(Strict):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None
    include_obfuscation: bool | None = None


class CacheOptions(Strict):
    """Hints, which change no reply. `prewarm` would ask for no reply at all."""

    mode: str | None = None
    ttl: str | None = None
    comparison_response_id: None = None
    prewarm: Literal[False] | None = None


class Reasoning(Strict):
    effort: Effort | None = None
    summary: Literal["auto", "concise", "detailed"] | None = None  # none is written, since the thinking is given whole
    generate_summary: Literal["auto", "concise", "detailed"] | None = None
    context: Literal["auto"] | None = None
    mode: Literal["standard"] | None = None


class TemplateSwitches(Strict):
    """All of vLLM's `chat_template_kwargs` that a caller may set. Others could put unescaped text in a prompt."""

    enable_thinking: bool | None = None
    thinking: bool | None = None


class ReplyLimits(NamedTuple):
    """Of a reply's tokens, for a request that sets none."""

    text: int
    whole: int  # for JSON, a required call or thinking, which are of no use once they are cut

    def within(self, cap: int | None) -> "ReplyLimits":
        return self if cap is None else ReplyLimits(min(self.text, cap), min(self.whole, cap))


class WantedReply(NamedTuple):
    """One reply that a caller asks for."""

    request: Request
    chat: WrittenChat  # for reading it
    common_chars: int = 0  # at the start of the request, that other callers may share


class Common(Strict, kw_only=True):
    """The fields that every route has."""

    model: str = ""
    temperature: float = 0.0
    top_p: float = 1.0
    top_k: int = 0
    min_p: float = 0.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    repetition_penalty: float = 1.0
    logit_bias: dict[TokenId, float] = field(default_factory=dict)
    min_tokens: int = 0
    ignore_eos: bool = False
    seed: int | None = None
    stop: str | tuple[str, ...] = ()
    stream: bool = False
    stream_options: StreamOptions = field(default_factory=StreamOptions)
    prompt_cache_options: CacheOptions | None = None
    cache_salt: str = ""
    user: str | int = ""  # a name whose erasure takes this request too
    safety_identifier: str | int = ""  # OpenAI's newer field for that
    service_tier: Literal["auto", "default", "priority"] = "auto"
    prefix: str = ""  # the name of one of the operator's, to begin with
    notice: bool = False  # then the station's
    reasoning: Reasoning = field(default_factory=Reasoning)
    reasoning_effort: Effort | None = None
    chat_template_kwargs: TemplateSwitches = field(default_factory=TemplateSwitches)
    include_reasoning: bool = True

    @property
    def tier(self) -> str:
        return "priority" if self.service_tier == "priority" else "default"

    def thinking(self) -> tuple[bool | None, str]:
        """Whether the caller asks the model to think, if it says, and the field by which it does."""
        efforts = {"reasoning": self.reasoning.effort, "reasoning_effort": self.reasoning_effort}
        said = {effort != "none": name for name, effort in efforts.items() if effort is not None}
        said |= {on: "chat_template_kwargs" for on in astuple(self.chat_template_kwargs) if on is not None}
        if len(said) > 1:
            raise bad_field(said[True], f"{said[True]} asks the model to think, and {said[False]} asks it not to")
        return said.popitem() if said else (None, "")

    @classmethod
    def parse(cls, data: bytes) -> Self:
        fields = acted_on(decode_body(data), cls.__struct_encode_fields__)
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
    n: int = 1
    response_format: ResponseFormat = field(default_factory=ResponseFormat)

    def choices(self, text: Text, limits: ReplyLimits) -> list[WantedReply]:
        """One for each of its prompts. Each is to be asked `n` times."""
        try:
            choices = self._choices(text, limits)
        except SchemaError as error:
            name = "tools" if error.tool else "response_format"
            raise bad_field(name, f"{name} is not supported as it is: {error}") from None
        for choice in choices:  # with every stop string, whether the cell or the reader will apply it
            reason = objection(replace(choice.request, stop=self._stops())) or choices_objection(choice.request, self.n)
            if reason:
                raise from_objection(reason, self.grammar_field())
        if len(choices) * self.n > MAX_CHOICES:
            raise bad_field("n", f"n may give {MAX_CHOICES} replies at most, for all prompts together")
        return choices

    def grammar_field(self) -> str:
        """What to call the request's grammar in an error."""
        return "response_format"

    def begin_with(self, shared: Shared, compulsory: str = "") -> None:
        raise NotImplementedError

    def do_without_shared(self) -> None:
        """In place of `begin_with`, for a request that is written only so that its saved reply can be read."""

    def may_take_tools(self) -> bool:
        """Whether its tools are the notice's, and so depend on when it is written. Call before `begin_with`."""
        return False

    def draws_seed(self) -> bool:
        return self.seed in (None, ANY_SEED)

    def _choices(self, text: Text, limits: ReplyLimits) -> list[WantedReply]:
        raise NotImplementedError

    def _opening(self, shared: Shared, compulsory: str) -> str:
        if self.prefix and self.prefix not in shared.prefixes:
            raise bad_field("prefix", "prefix must be one of the names that GET /v1/shared lists")
        named = shared.prefixes[self.prefix] if self.prefix else ""
        if compulsory and named != compulsory:
            named = GAP.join(filter(None, (compulsory, named)))
        return shared.notice.after(named) if self.notice else named

    def _stops(self) -> tuple[str, ...]:
        return tuple(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop))

    def _request(self, chat: WrittenChat, limits: ReplyLimits) -> Request:
        seed = secrets.randbits(63) if self.draws_seed() else (self.seed or 0) % 2**64
        max_tokens = limits.text if chat.free and chat.thinking == Thinking.NONE else limits.whole
        if self.max_tokens is not None:
            max_tokens = min(self.max_tokens, MAX_REPLY_TOKENS)
        return chat.request(seed, max_tokens, self.temperature, self._decoding())

    def _decoding(self) -> Decoding:
        """As in vLLM, a bias beyond its limits counts as the limit."""
        biases = sorted(
            (int(token), float(max(-MAX_BIAS, min(bias, MAX_BIAS)))) for token, bias in self.logit_bias.items()
        )
        return Decoding(
            top_p=self.top_p,
            top_k=0 if self.top_k == -1 else self.top_k,
            min_tokens=self.min_tokens,
            ignore_eos=self.ignore_eos,
            presence_penalty=self.presence_penalty,
            frequency_penalty=self.frequency_penalty,
            repetition_penalty=self.repetition_penalty,
            min_p=self.min_p,
            logit_bias=tuple(biases),
        )


class ChatBody(Body, kw_only=True):
    messages: Annotated[list[MessageBody], Meta(min_length=1)]
    max_completion_tokens: int | None = None
    given_tools: tuple[FunctionTool, ...] | None = field(default=None, name="tools")
    tool_choice: ToolChoice | NamedTool | AllowedTools = "auto"
    parallel_tool_calls: bool = True

    @property
    def tools(self) -> tuple[FunctionTool, ...]:
        return self.given_tools or ()

    def begin_with(self, shared: Shared, compulsory: str = "") -> None:
        """The operator's texts go first, where riders share them. A notice brings its tools, if `tools` is absent."""
        if opening := self._opening(shared, compulsory):
            own = self.messages.pop(0).plain().content if self.messages[0].plain().role == "system" else ""
            if compulsory:  # the app may have given it itself
                own = own.strip().removeprefix(compulsory.strip()).lstrip()
            self.messages.insert(0, MessageBody("system", GAP.join(filter(None, (opening, own)))))
        if self.may_take_tools():
            functions = (Function(*astuple(tool)) for tool in shared.notice.tools)
            self.given_tools = tuple(FunctionTool("function", each) for each in functions)

    def do_without_shared(self) -> None:
        if not self.may_take_tools():
            return
        names = {"any"} if self.tool_choice == "required" else set()
        if isinstance(self.tool_choice, NamedTool):
            names = {self.tool_choice.function.name}
        elif isinstance(self.tool_choice, AllowedTools):
            names = {tool.function.name for tool in self.tool_choice.allowed_tools.tools}
        self.given_tools = tuple(FunctionTool("function", Function(name)) for name in sorted(names))

    def may_take_tools(self) -> bool:
        return self.notice and self.given_tools is None

    def grammar_field(self) -> str:
        return "tools" if self.tools and self.tool_choice != "none" else super().grammar_field()

    def _choices(self, text: Text, limits: ReplyLimits) -> list[WantedReply]:
        if self.max_completion_tokens is not None:
            self.max_tokens = self.max_completion_tokens
        mode, allowed = self._calling()
        thinking, asked_by = self.thinking()
        try:
            chat = write_chat(
                text,
                conversation(self.messages),
                [tool.plain() for tool in self.tools],
                tool_choice=mode,
                allowed_tools=allowed,
                parallel_calls=self.parallel_tool_calls and not isinstance(self.tool_choice, NamedTool),
                schema=self.response_format.schema,
                stop=self._stops(),
                thinking=thinking,
            )
        except NoThinkingError as error:
            raise bad_field(asked_by, f"{asked_by} is not supported: {error}") from None
        return [WantedReply(self._request(chat, limits), chat, self._common_chars(chat))]

    def _calling(self) -> tuple[ToolChoice, set[str]]:
        """Whether the model may or must call, and the functions that it may."""
        choice, names = self.tool_choice, {tool.function.name for tool in self.tools}
        if len(names) < len(self.tools):
            raise bad_field("tools", "tools must each have a name of their own")
        mode: ToolChoice
        if isinstance(choice, NamedTool):
            mode, allowed = "required", {choice.function.name}
        elif isinstance(choice, AllowedTools):
            mode, allowed = choice.allowed_tools.mode, {tool.function.name for tool in choice.allowed_tools.tools}
        else:
            mode, allowed = choice, names
        if unknown := allowed - names:
            raise bad_field("tool_choice", f"tool_choice names {min(unknown)}, which is no function that is in tools")
        if mode == "required" and not allowed:
            raise bad_field("tool_choice", "tool_choice asks for a call, but of no function that is in tools")
        return mode, allowed

    def _common_chars(self, chat: WrittenChat) -> int:
        """Its system messages and tools."""
        leading = list(takewhile(lambda turn: turn.role == "system", (message.plain() for message in self.messages)))
        if len(leading) < 2 or not chat.prefix:
            return len("".join(chat.prefix[:1]))
        offered = [] if self.tool_choice == "none" else [tool.plain() for tool in self.tools]
        return opening_chars(chat.text, leading, offered, "".join(chat.prefix) + chat.prompt)


class CompletionBody(Body, kw_only=True):
    prompt: str | Annotated[list[str], Meta(min_length=1, max_length=MAX_CHOICES)]

    def begin_with(self, shared: Shared, compulsory: str = "") -> None:
        self.prompt = [self._opening(shared, compulsory) + prompt for prompt in self._prompts()]

    def _prompts(self) -> list[str]:
        return [self.prompt] if isinstance(self.prompt, str) else self.prompt

    def _choices(self, text: Text, limits: ReplyLimits) -> list[WantedReply]:
        """A plain prompt is given as it is, and so is its reply, with any thinking."""
        thinking, asked_by = self.thinking()
        if thinking or (thinking is False and getattr(text, "thinks", False)):
            raise bad_field(asked_by, f"{asked_by} is not supported with a plain prompt")
        schema = self.response_format.schema
        grammar = "" if schema is None else json_grammar(schema)
        plain = WrittenChat(text, (), "", grammar=grammar, stop=self._stops(), free=schema is None)
        written = [dataclasses.replace(plain, prompt=prompt) for prompt in self._prompts()]
        return [WantedReply(self._request(each, limits), each) for each in written]
