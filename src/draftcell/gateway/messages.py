"""The parts of a chat request: its messages, tools and response format."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from draftcell.gateway.errors import bad_field
from draftcell.models.text import ChatMessage, Tool, ToolCall
from draftcell.models.tools import TOOL_NAME
from draftcell.protocol.nesting import TOO_DEEP, too_deep

Name = Annotated[str, Meta(pattern=TOOL_NAME)]


class Strict(Struct, kw_only=True, forbid_unknown_fields=True):
    pass


class ChatPart(Strict):
    type: Literal["text"]
    text: str
    prompt_cache_breakpoint: dict[str, Any] | None = None  # a hint; the cell caches every turn


class CalledFunction(Strict):
    name: Name
    arguments: str
    parsed_arguments: Any = None  # this and `parsed` and `index` are added to an answer by the `openai` SDK

    def __post_init__(self) -> None:
        if too_deep(self.arguments.encode()):
            raise bad_field("messages", f"in a call's arguments, {TOO_DEEP}")


class ChatToolCall(Strict):
    id: str
    function: CalledFunction
    type: Literal["function"] = "function"
    index: int | None = None
    provider_specific_fields: Any = None  # added by LiteLLM


class MessageBody(Strict):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[ChatPart] | None = None
    name: str = ""
    tool_calls: list[ChatToolCall] = []
    tool_call_id: str | None = None
    parsed: Any = None
    reasoning: str = ""
    reasoning_content: str = ""  # its earlier name in vLLM
    provider_specific_fields: Any = None  # LiteLLM's copy of the fields of an answer that it does not know

    def __post_init__(self) -> None:
        if self.role != "assistant" and (self.content is None or self.tool_calls):
            raise ValueError(f"a message with the role {self.role} needs content, and cannot have tool_calls")
        if (self.role == "tool") != (self.tool_call_id is not None):
            raise ValueError("a message needs a tool_call_id if, and only if, its role is tool")

    def plain(self) -> ChatMessage:
        content = "\n".join(part.text for part in self.content) if isinstance(self.content, list) else self.content
        calls = tuple(ToolCall(call.function.name, call.function.arguments or "{}") for call in self.tool_calls)
        role = "system" if self.role == "developer" else self.role
        return ChatMessage(role, content or "", calls, self.name, self.reasoning or self.reasoning_content)


class Function(Strict):
    name: Name
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None


class FunctionTool(Strict):
    """An entry of `tools`, or one that `tool_choice` names."""

    type: Literal["function"]
    function: Function

    def plain(self) -> Tool:
        function = self.function
        return Tool(function.name, function.description or "", function.parameters or {}, function.strict)


class NamedTool(Strict, tag_field="type", tag="function"):
    """A `tool_choice` that asks for one call of that function."""

    function: Function


class Allowed(Strict):
    mode: Literal["auto", "required"]
    tools: tuple[FunctionTool, ...]


class AllowedTools(Strict, tag_field="type", tag="allowed_tools"):
    """A `tool_choice` by which the model is shown every tool, and may call only some."""

    allowed_tools: Allowed


class NamedSchema(Strict):
    schema: dict[str, Any]
    name: str = ""
    description: str | None = None
    strict: bool | None = None  # it is always enforced


class ResponseFormat(Strict):
    type: Literal["text", "json_object", "json_schema"] = "text"
    json_schema: NamedSchema | None = None

    def __post_init__(self) -> None:
        if (self.type == "json_schema") != (self.json_schema is not None):
            raise ValueError("json_schema is needed if, and only if, that is the type")

    @property
    def schema(self) -> dict[str, Any] | None:
        if self.json_schema is not None:
            return self.json_schema.schema
        return {"type": "object"} if self.type == "json_object" else None


def conversation(messages: list[MessageBody]) -> list[ChatMessage]:
    """A prompt shows no ids, so each call must have one result, and the results are put in the order of their calls."""
    turns: list[ChatMessage] = []
    at = 0
    while at < len(messages):
        message = _without_cut_call(messages, at)
        ids = [call.id for call in message.tool_calls]
        results = messages[at + 1 : at + 1 + len(ids)]
        answered = [result.tool_call_id for result in results if result.tool_call_id is not None]
        if message.role == "tool" or sorted(ids) != sorted(answered):
            raise bad_field("messages", f"messages[{at}]: tool_calls must be followed by one tool message for each id")
        places = {call: place for place, call in reversed(list(enumerate(ids)))}
        results.sort(key=lambda result: places[str(result.tool_call_id)])
        turns += [turn.plain() for turn in (message, *results)]
        at += 1 + len(ids)
    return turns


def _without_cut_call(messages: list[MessageBody], at: int) -> MessageBody:
    """A call that was cut short cannot be made, so it needs no result. It is left out if it has none."""
    calls = messages[at].tool_calls
    if not calls or is_json(calls[-1].function.arguments):
        return messages[at]
    if any(result.tool_call_id == calls[-1].id for result in messages[at + 1 : at + 1 + len(calls)]):
        return messages[at]
    return replace(messages[at], tool_calls=calls[:-1])


def is_json(text: str) -> bool:
    try:
        msgspec.json.decode(text, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return False
    return True


def without_blanks(message: object) -> object:
    """Apps send an answer's message back as it came, with all the fields that their library left empty."""
    if not isinstance(message, dict):
        return message
    return {name: value for name, value in message.items() if value not in (None, []) or name == "content"}
