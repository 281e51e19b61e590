"""Tool calls as text: how a prompt offers tools, the grammar that holds a reply to them, and reading calls back.

Calls are in the Hermes format, which many open models are trained on. The grammar makes any other model use it too.
"""

import json
import re
from collections.abc import Sequence
from itertools import groupby
from typing import Any, NamedTuple

from draftcell.errors import UserError
from draftcell.models.schemas import enforceable, misread
from draftcell.models.text import ChatMessage, Tool, ToolCall
from draftcell.protocol.limits import MAX_PROMPT_BYTES

TOOL_NAME = r"^[A-Za-z0-9_.-]{1,64}\Z"
OPEN = "<tool_call>"
CLOSE = "}\n</tool_call>"
MARKERS = (OPEN, "</tool_call>", "<tool_response>", "</tool_response>")
OFFER = """You can call these functions:
<tools>
{tools}
</tools>

If you need a function, answer only with a call like this:
<tool_call>
{{"name": <function name>, "arguments": <arguments as JSON>}}
</tool_call>
Its result comes in <tool_response> tags. Then answer the user in plain words."""

# Text ends at a stray marker, so one at its start would leave nothing. A model that begins one meant to call.
_TEXT_RULE = r"TEXT: /(?s:.*)/ & ~/\s*<(\/tool_|tool_[^c])(?s:.*)/"
# With one way to space JSON, a model cannot fill its reply with blanks, and no argument can contain CLOSE.
_SPACING = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
# With one way to spell a key, a further property cannot pass for a named one, as "\u0061" could for "a".
_SPELLING = {"json_allowed_escapes": 'nrbtf\\"'}
_HEAD = re.compile(rf'\n?{OPEN}\n\{{"name": ("(?:[^"\\]|\\.)*"), "arguments": ')
_OPEN_ENDED = {"additionalProperties", "patternProperties", "allOf", "anyOf", "oneOf", "$ref"}


class SchemaError(UserError):
    """A schema that must be enforced in full cannot be."""

    def __init__(self, tool: str, problem: str) -> None:
        super().__init__(f"{tool and f'{tool}: '}{problem}")
        self.tool = tool


def described(tool: Tool) -> dict[str, Any]:
    """As OpenAI's API and chat templates have it."""
    function = {"name": tool.name, "description": tool.description, "parameters": tool.parameters}
    return {"type": "function", "function": {key: value for key, value in function.items() if value}}


def call_text(call: ToolCall) -> str:
    return f"{OPEN}{_head(call.name)}{call.arguments}{CLOSE}"


def spelled_out(messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> list[ChatMessage]:
    """The same conversation as plain turns, for a chat template that has no place for tools."""
    turns: list[ChatMessage] = []
    for are_results, group in groupby(messages, key=lambda message: message.role == "tool"):
        if are_results:
            results = (f"<tool_response>\n{result.content}\n</tool_response>" for result in group)
            turns.append(ChatMessage("user", "\n".join(results)))
        else:
            for turn in group:
                parts = filter(None, (turn.content, *map(call_text, turn.calls)))
                turns.append(ChatMessage(turn.role, "\n".join(parts), name=turn.name))
    if tools:
        system = f"{turns.pop(0).content}\n\n" if turns and turns[0].role == "system" else ""
        listed = "\n".join(_json(described(tool)["function"]) for tool in tools)
        turns.insert(0, ChatMessage("system", system + OFFER.format(tools=listed)))
    return turns


def json_grammar(schema: dict[str, Any]) -> str:
    """A grammar for one JSON value that matches the schema."""
    _check_size([("", schema)])
    return f"start: {_json_rule(schema, strict=True)}\n"


def tool_grammar(
    tools: Sequence[Tool], *, required: bool = False, parallel: bool = True, answer: dict[str, Any] | None = None
) -> str:
    """A grammar for calls of these tools. Unless one is `required`, the reply may be text, or the JSON `answer`."""
    _check_size([("", answer), *((tool.name, tool.parameters) for tool in tools)])
    if required:
        rules = [f'start: "{OPEN}" calls']
    elif answer is not None:
        rules = [f'start: answer | "{OPEN}" calls', f"answer: {_json_rule(answer, strict=True)}"]
    else:
        rules = ["start: TEXT | lead calls", _TEXT_RULE, f'lead[lazy]: TEXT "{OPEN}"']
    rules.append(f'calls: call ("\\n{OPEN}" call)*' if parallel else "calls: call")
    choices = " | ".join(f"{_json(_head(tool.name))} tool{number}" for number, tool in enumerate(tools))
    rules.append(f"call: ({choices}) {_json(CLOSE)}")
    for number, tool in enumerate(tools):
        strict = required if tool.strict is None else tool.strict
        rules.append(f"tool{number}: {_json_rule(_arguments(tool), strict, tool.name)}")
    return "\n".join(rules) + "\n"


class Delta(NamedTuple):
    """Some more of a reply's text, or of one call's arguments."""

    text: str
    call: int | None = None  # the call's number in the reply
    name: str = ""  # in the first piece of a call


class CallReader:
    """Splits a reply that obeys `tool_grammar` into its text and its calls, as it grows."""

    def __init__(self, *, text_may_lead: bool = True, may_call: bool = True, stop: Sequence[str] = ()) -> None:
        """`text_may_lead` is false if a call is required, or for an `answer`, whose strings may spell anything.

        Text ends at any marker, since what follows a stray one is a call that is not allowed or a made-up result.
        A `stop` string ends the reply only in that text, which a request's own cannot tell from a call.
        """
        self.stopped = False
        self._stop = tuple(stop) if text_may_lead else ()
        self._may_call = may_call
        self.calls: list[ToolCall] = []
        self._text_may_lead = text_may_lead
        self._step = self._read_text
        self._held = ""

    @property
    def whole(self) -> bool:
        """Whether there is a call, and every call is complete."""
        return bool(self.calls) and self._step == self._read_head and not self._held

    @property
    def at_rest(self) -> bool:
        """Whether the reply could end here: in free text, or after a whole call."""
        return self.whole or (self._text_may_lead and self._step in (self._read_text, self._skip))

    def feed(self, text: str) -> list[Delta]:
        self._held += text
        pieces: list[Delta] = []
        while True:
            step = self._step
            if (piece := step()).text or piece.name:
                pieces.append(piece)
            if self._step == step:
                return pieces

    def flush(self, cut_short: bool = False) -> list[Delta]:
        """Text that was held back. A reply that was `cut_short` loses only an end that may begin a marker."""
        if self._step != self._read_text or not self._text_may_lead:
            return []
        end = min((self._held.index(stop) for stop in self._stop if stop in self._held), default=None)
        text = (self._take_until(*MARKERS) if cut_short else self._held)[:end]
        return [Delta(text)] if text else []

    def _read_text(self) -> Delta:
        if not (self._text_may_lead or OPEN.startswith(self._held[: len(OPEN)])):
            self._step = self._read_answer
            return Delta("")
        text = self._take_until(*MARKERS, *self._stop)
        if self._held.startswith(MARKERS):
            self._step = self._skip
        elif self._held.startswith(self._stop) and not OPEN.startswith(self._held):
            self.stopped, self._may_call, self._step = True, False, self._skip
        return Delta(text)

    def _skip(self) -> Delta:
        self._take_until(OPEN)
        if self._may_call and self._held.startswith(OPEN):
            self._step = self._read_head
        return Delta("")

    def _read_answer(self) -> Delta:
        text, self._held = self._held, ""
        return Delta(text)

    def _read_head(self) -> Delta:
        if (head := _HEAD.match(self._held)) is None:
            return Delta("")
        self._held, self._step = self._held[head.end() :], self._read_arguments
        self.calls.append(ToolCall(json.loads(head[1]), ""))
        return Delta("", len(self.calls) - 1, self.calls[-1].name)

    def _read_arguments(self) -> Delta:
        text, call = self._take_until(CLOSE), self.calls[-1]
        self.calls[-1] = ToolCall(call.name, call.arguments + text)
        if self._held.startswith(CLOSE):
            self._held, self._step = self._held.removeprefix(CLOSE), self._read_head
        return Delta(text, len(self.calls) - 1)

    def _take_until(self, *markers: str) -> str:
        """What comes before the first marker, or before an end that could still grow into one."""
        held = self._held
        starts = range(max(len(held) - max(map(len, markers)), 0), len(held) + 1)
        undecided = next(start for start in starts if any(marker.startswith(held[start:]) for marker in markers))
        at = min([undecided, *(held.index(marker) for marker in markers if marker in held)])
        self._held = held[at:]
        return held[:at]


def _head(name: str) -> str:
    return f'\n{{"name": {_json(name)}, "arguments": '


def _arguments(tool: Tool) -> dict[str, Any]:
    """A function takes only the arguments that it names, unless its schema says otherwise, or is that of any object."""
    schema = {"type": "object"} | tool.parameters
    if "type" in tool.parameters and "properties" not in tool.parameters:
        return schema
    named, required = tool.parameters.get("properties", {}), tool.parameters.get("required", [])
    closable = isinstance(named, dict) and isinstance(required, list) and set(map(str, required)) <= named.keys()
    return schema | {"additionalProperties": False} if closable and not _OPEN_ENDED & schema.keys() else schema


def _check_size(schemas: list[tuple[str, object]]) -> None:
    """Reading patterns takes time, which is not spent on more than a prompt and its grammar could hold."""
    size = 0
    for tool, schema in schemas:
        if (size := size + len(_json(schema))) > MAX_PROMPT_BYTES:
            raise SchemaError(tool, f"it is too large: a request's schemas may have {MAX_PROMPT_BYTES} bytes in all")


def _json_rule(schema: dict[str, Any], strict: bool, tool: str = "") -> str:
    """A server that refuses the schema calls it by its title."""
    if strict and (problem := misread(schema)):
        raise SchemaError(tool, problem)
    options = _SPACING | _SPELLING | ({} if strict else {"lenient": True})
    titled = {"title": tool} if tool else {}
    return "%json " + _json(enforceable(schema, strict) | titled | {"x-guidance": options})


def _json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)
