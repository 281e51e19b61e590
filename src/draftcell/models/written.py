"""A chat as it is put to one model: the prompt, the grammar, the stop strings, and the reader that goes with them."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any, Literal

from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.models.chats import chat_blocks
from draftcell.models.replies import CallReader
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.models.thinking import Thinking, skipping, thinking_after
from draftcell.models.tools import json_grammar, no_call_grammar, tool_grammar
from draftcell.protocol.phone import Decoding, Request

ToolChoice = Literal["auto", "none", "required"]


class NoThinkingError(UserError):
    """A chat asks a model to think that does not."""


@dataclass(frozen=True)
class WrittenChat:
    """Made by `write_chat`."""

    text: Text  # with the template's switch for thinking set as the chat asked
    prefix: tuple[str, ...]
    prompt: str
    thinking: Thinking = Thinking.NONE
    grammar: str = ""  # that the chat's tools or schema need
    stop: tuple[str, ...] = ()
    has_tools: bool = False  # or has had calls, so the model may write a marker
    may_call: bool = False
    free: bool = True  # the answer may be free text

    @property
    def structured(self) -> bool:
        """Whether the reply may be JSON or a call."""
        return self.may_call or not self.free

    def request(
        self, seed: int, max_tokens: int, temperature: float = 0.0, decoding: Decoding | None = None
    ) -> Request:
        rules = decoding or Decoding()
        if self.grammar and rules.grammar:
            raise UserError("a grammar cannot go with a schema, or with tools that may be called")
        rules = replace(rules, grammar=self.grammar or rules.grammar or self._ban_on_calls(rules))
        stop = self._stops_for_the_cell()
        return Request(
            self.prompt, seed, max_tokens, temperature, stop, self.prefix, None if rules == Decoding() else rules
        )

    def reader(self) -> CallReader:
        """For one reply to the request."""
        return CallReader(
            text_may_lead=self.free,
            may_call=self.may_call,
            stop=[each for each in self.stop if each not in self._stops_for_the_cell()],
            thinking=self.thinking,
            has_tools=self.has_tools,
        )

    def _stops_for_the_cell(self) -> tuple[str, ...]:
        """A cell would cut JSON, a call or thinking at a stop string, so the reader applies those.

        But the reader sees no control token, and a stop string that spells one ends even thinking.
        """
        if self.structured:
            return ()
        if self.thinking == Thinking.NONE:
            return self.stop
        return tuple(each for each in self.stop if any(spelling in each for spelling in self.text.controls))

    def _ban_on_calls(self, rules: Decoding) -> str:
        """The grammar that keeps a model from answering with a call that it may not make, if one can be used."""
        if not self.has_tools or rules.min_tokens or rules.ignore_eos:
            return ""
        return no_call_grammar(self.thinking) if getattr(self.text, "takes_grammars", False) else ""


def write_chat(
    text: Text,
    messages: Sequence[ChatMessage],
    tools: Sequence[Tool] = (),
    *,
    tool_choice: ToolChoice = "auto",
    allowed_tools: Collection[str] | None = None,
    parallel_calls: bool = True,
    schema: dict[str, Any] | None = None,
    stop: Sequence[str] = (),
    thinking: bool | None = None,
) -> WrittenChat:
    """The assistant's next turn, in that model's words.

    The model is shown all `tools`, and may call those that `allowed_tools` names. Any other answer matches `schema`.
    `thinking` turns a reasoning model's thinking on or off, and None leaves it to the model.
    """
    offered = () if tool_choice == "none" else tools
    callable_tools = [tool for tool in offered if allowed_tools is None or tool.name in allowed_tools]
    required = tool_choice == "required"
    if required and not callable_tools:
        raise UserError("tool_choice asks for a call, but of no function that is in tools")

    if thinking is not None and hasattr(text, "with_thinking"):
        text = text.with_thinking(thinking)
    prefix, prompt = chat_blocks(text, messages, offered)
    state = thinking_after(text, "".join(prefix) + prompt)
    if thinking and state == Thinking.NONE:
        raise NoThinkingError("this model does not think")
    if thinking is False:
        prompt, state = prompt + skipping(state), Thinking.NONE

    grammar = ""
    if callable_tools:
        grammar = tool_grammar(
            callable_tools, required=required, parallel=parallel_calls, answer=schema, thinking=state
        )
    elif schema is not None:
        grammar = json_grammar(schema, state)
    has_tools = bool(tools) or any(message.calls for message in messages)
    free = schema is None and not required
    return WrittenChat(text, prefix, prompt, state, grammar, tuple(stop), has_tools, bool(callable_tools), free)
