"""A request for a response, and the chat request that means the same."""

from typing import Annotated, Any, Literal

from msgspec import Meta, field
from msgspec.structs import asdict

from draftcell.gateway.bodies import MAX_BODY_BYTES, ChatBody, Common
from draftcell.gateway.errors import bad_field, from_objection
from draftcell.gateway.messages import (
    Allowed,
    AllowedTools,
    Function,
    FunctionTool,
    MessageBody,
    NamedSchema,
    NamedTool,
    ResponseFormat,
    Strict,
)
from draftcell.gateway.responses.items import MessageItem, Reference, Turn, messages_of, tidied
from draftcell.gateway.responses.memory import Conversation
from draftcell.models.written import ToolChoice
from draftcell.protocol.requests import TOO_LONG

CHAT_NAMES = {"messages": "input", "max_tokens": "max_output_tokens", "response_format": "text.format"}


class FlatTool(Function, kw_only=True):
    """An entry of `tools`, or one that `tool_choice` names."""

    type: Literal["function"]
    allowed_callers: Annotated[list[Literal["direct", "programmatic"]], Meta(min_length=1)] | None = None
    defer_loading: Literal[False] | None = None
    output_schema: dict[str, Any] | None = None  # it binds the app, and not the model

    def __post_init__(self) -> None:
        if self.allowed_callers and "direct" not in self.allowed_callers:
            raise ValueError("allowed_callers must include direct, since the model runs no programs")

    def nested(self) -> FunctionTool:
        return FunctionTool("function", self)


class FlatNamed(Function, tag_field="type", tag="function"):
    def nested(self) -> NamedTool:
        return NamedTool(self)


class FlatAllowed(Strict, tag_field="type", tag="allowed_tools"):
    mode: Literal["auto", "required"]
    tools: tuple[FlatTool, ...]

    def nested(self) -> AllowedTools:
        return AllowedTools(Allowed(self.mode, tuple(tool.nested() for tool in self.tools)))


class Format(Strict, omit_defaults=True):
    type: Literal["text", "json_object", "json_schema"]
    schema: dict[str, Any] | None = None
    name: str = ""
    description: str | None = None
    strict: bool | None = None  # it is always enforced

    def __post_init__(self) -> None:
        if (self.type == "json_schema") != (self.schema is not None):
            raise ValueError("schema is needed if, and only if, the type is json_schema")


class TextOptions(Strict):
    format: Format = field(default_factory=lambda: Format("text"))
    verbosity: Literal["medium"] | None = None


class ResponseBody(Common, kw_only=True):
    input: str | list[Turn | Reference] = field(default_factory=list)
    instructions: str | None = None
    previous_response_id: str | None = None
    max_output_tokens: int | None = None
    text: TextOptions = field(default_factory=TextOptions)
    tools: tuple[FlatTool, ...] | None = None
    tool_choice: ToolChoice | FlatNamed | FlatAllowed = "auto"
    parallel_tool_calls: bool = True
    store: bool = True
    metadata: dict[str, Any] = field(default_factory=dict)

    @classmethod
    def _tidy(cls, fields: dict[str, Any]) -> None:
        if isinstance(items := fields.get("input"), list):
            fields["input"] = list(map(tidied, items))

    def history(self, conversation: Conversation) -> list[Turn]:
        """The whole conversation. Instructions are no part of it, since each request gives its own."""
        earlier = self.previous_response_id
        turns, recalled = ([], 0) if earlier is None else conversation.recall(earlier, "previous_response_id")
        for item in [MessageItem("user", self.input)] if isinstance(self.input, str) else self.input:
            more, size = conversation.recall(item.id, "input") if isinstance(item, Reference) else ([item], 0)
            turns += more
            if (recalled := recalled + size) > MAX_BODY_BYTES:
                raise from_objection(f"{TOO_LONG} over {MAX_BODY_BYTES} bytes of earlier items")
        return turns

    def chat(self, history: list[Turn]) -> ChatBody:
        opening, shape, choice = [MessageBody("system", self.instructions or "")], self.text.format, self.tool_choice
        if not (messages := opening * bool(self.instructions) + messages_of(history)):
            raise bad_field("input", "input must have a message")
        return ChatBody(
            **{name: value for name, value in asdict(self).items() if name in Common.__struct_fields__},
            messages=messages,
            max_tokens=self.max_output_tokens,
            response_format=ResponseFormat(shape.type, None if shape.schema is None else NamedSchema(shape.schema)),
            given_tools=None if self.tools is None else tuple(tool.nested() for tool in self.tools),
            tool_choice=choice if isinstance(choice, str) else choice.nested(),
            parallel_tool_calls=self.parallel_tool_calls,
        )
