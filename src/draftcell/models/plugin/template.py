"""A checksum of a plug-in's chat template. That is code, so it is known only by what it writes.

A template that gives the date writes something else each day, so it must set its own `template_sum`.
"""

from draftcell.models.text import ChatMessage, Text, Tool, ToolCall, template_sum
from draftcell.protocol.wording import checksum

HELLO = ChatMessage("user", "Hello")
CALL = ChatMessage("assistant", "", (ToolCall("hello", "{}"),))
CHATS: tuple[tuple[list[ChatMessage], list[Tool]], ...] = (
    ([HELLO], []),
    ([ChatMessage("system", "Be brief."), HELLO, ChatMessage("assistant", "Hi"), HELLO], []),
    ([HELLO, CALL, ChatMessage("tool", "Hi")], [Tool("hello")]),
)


class Summed:
    """A plug-in's text with its sum. The text is left alone, since engines may share it, and it may have slots."""

    _text: object = None

    def __init__(self, text: Text) -> None:
        self._text, self.template_sum = text, sum_of(text)

    def __getattr__(self, name: str) -> object:
        return getattr(self._text, name)


def sum_of(text: Text) -> int:
    if hasattr(text, "template_sum"):
        return checksum(repr([text.tokenizer, template_sum(text)]))
    return checksum(repr([text.tokenizer, sorted(text.stop_strings), *(_written(text, *chat) for chat in CHATS)]))


def _written(text: Text, messages: list[ChatMessage], tools: list[Tool]) -> str:
    try:
        return text.chat_prompt(messages, tools)
    except Exception:  # a template may refuse any of them, in any way
        return ""
