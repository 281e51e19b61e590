"""Tool calls as text: how a prompt offers tools, and the grammar that holds a reply to them.

Calls are in the Hermes format, which many open models are trained on. The grammar makes any other model use it too.
"""

import json
from collections.abc import Sequence
from itertools import groupby
from typing import Any

from draftcell.errors import UserError
from draftcell.models.schemas import enforceable, misread
from draftcell.models.text import ChatMessage, Tool, ToolCall
from draftcell.models.thinking import BEGIN, Thinking, start_rules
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
_STRAY = r"\/tool_|tool_[^c]"
# After a call, the model must be free to write what it likes, or a newline before prose would force another call.
# Whatever is not a call is dropped, so it has room for little more than one token.
_PARALLEL_RULES = [
    "calls: call (NEXT call)* AFTER?",
    rf"NEXT: /[ \n]{{0,8}}{OPEN}/",
    rf"AFTER: /(?s:.){{1,24}}/ & ~/\s*{OPEN}(?s:.*)/",
]
# With one way to space JSON, a model cannot fill its reply with blanks, and no argument can contain CLOSE.
_SPACING = {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}
# With one way to spell a key, a further property cannot pass for a named one, as "\u0061" could for "a".
_SPELLING = {"json_allowed_escapes": 'nrbtf\\"'}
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
    """The same conversation as plain turns, for a chat template that has no place for tools.

    With no tools to offer, earlier calls are told in words. A model that is shown markers writes them again.
    """
    turns: list[ChatMessage] = []
    for are_results, group in groupby(messages, key=lambda message: message.role == "tool"):
        if are_results:
            results = [result.content for result in group]
            turns.append(ChatMessage("user", _results_text(results) if tools else _results_in_words(results)))
        else:
            for turn in group:
                parts = filter(None, (turn.content, *map(call_text if tools else _call_in_words, turn.calls)))
                turns.append(ChatMessage(turn.role, "\n".join(parts), name=turn.name, reasoning=turn.reasoning))
    if tools:
        system = f"{turns.pop(0).content}\n\n" if turns and turns[0].role == "system" else ""
        listed = "\n".join(_json(described(tool)["function"]) for tool in tools)
        turns.insert(0, ChatMessage("system", system + OFFER.format(tools=listed)))
    return turns


def json_grammar(schema: dict[str, Any], thinking: Thinking = Thinking.NONE) -> str:
    """A grammar for one JSON value that matches the schema, after any `thinking`."""
    _check_size([("", schema)])
    value = _json_rule(schema, strict=True)
    if thinking == Thinking.NONE:
        return f"start: {value}\n"
    return "\n".join([*start_rules("answer", thinking, free=False), f"answer: {value}", ""])


def no_call_grammar(thinking: Thinking) -> str:
    """A grammar for any text that does not begin with a marker, and so would not be empty once it is read."""
    return "\n".join([*start_rules("TEXT", thinking, free=True), _text_rule(r"\/?tool_", thinking), ""])


def tool_grammar(
    tools: Sequence[Tool],
    *,
    required: bool = False,
    parallel: bool = True,
    answer: dict[str, Any] | None = None,
    thinking: Thinking | None = None,
) -> str:
    """A grammar for calls of these tools. Unless one is `required`, the reply may be text, or the JSON `answer`.

    If `thinking` is not given, a reply may begin with it only where it may be free text.
    """
    _check_size([("", answer), *((tool.name, tool.parameters) for tool in tools)])
    free = answer is None and not required
    if thinking is None:
        thinking = Thinking.POSSIBLE if free else Thinking.NONE
    if free:
        rules = start_rules("TEXT | lead calls", thinking, free)
        rules += [_text_rule(_STRAY, thinking), f'lead[lazy]: TEXT "{OPEN}"']
    elif required or answer is None:
        rules = start_rules(f'"{OPEN}" calls', thinking, free)
    else:
        rules = start_rules(f'answer | "{OPEN}" calls', thinking, free)
        rules.append(f"answer: {_json_rule(answer, strict=True)}")
    rules += _PARALLEL_RULES if parallel else ["calls: call"]
    choices = " | ".join(f"{_json(_head(tool.name))} tool{number}" for number, tool in enumerate(tools))
    rules.append(f"call: ({choices}) {_json(CLOSE)}")
    for number, tool in enumerate(tools):
        strict = required if tool.strict is None else tool.strict
        rules.append(f"tool{number}: {_json_rule(_arguments(tool), strict, tool.name)}")
    return "\n".join(rules) + "\n"


def _results_text(results: list[str]) -> str:
    return "\n".join(f"<tool_response>\n{result}\n</tool_response>" for result in results)


def _call_in_words(call: ToolCall) -> str:
    return f"I called {call.name} with {call.arguments}."


def _results_in_words(results: list[str]) -> str:
    return "".join(f"The result is: {result}\n" for result in results) + "Answer from this result."


def _text_rule(banned: str, thinking: Thinking) -> str:
    """Free text, which begins with no tag that is `banned`, and cannot pass for thinking."""
    if thinking == Thinking.POSSIBLE:
        banned += "|" + BEGIN.removeprefix("<")
    return rf"TEXT: /(?s:.*)/ & ~/\s*<({banned})(?s:.*)/"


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
