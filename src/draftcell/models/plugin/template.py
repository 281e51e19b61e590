"""A checksum of a plug-in's chat template. That is code, so it is known only by what it writes."""

import calendar
import re

from draftcell.models.text import ChatMessage, Text, Tool, ToolCall, template_sum
from draftcell.protocol.wording import checksum

HELLO = ChatMessage("user", "Hello")
CALL = ChatMessage("assistant", "", (ToolCall("hello", "{}"),))
CHATS: tuple[tuple[list[ChatMessage], list[Tool]], ...] = (
    ([HELLO], []),
    ([ChatMessage("system", "Be brief."), HELLO, ChatMessage("assistant", "Hi"), HELLO], []),
    ([HELLO, CALL, ChatMessage("tool", "Hi")], [Tool("hello")]),
)
_NAMES = *calendar.month_name, *calendar.day_name, *calendar.month_abbr, *calendar.day_abbr, "AM", "PM"
_NAME = rf"((?<![a-z])|(?=(?-i:[A-Z])))({'|'.join(map(re.escape, filter(None, _NAMES)))})(?![a-z])"
_FIELD = rf"(\d++(st|nd|rd|th)?|{_NAME})"
# Many templates tell the model the date, and two processes may start on different days. A lone number is no date.
DATES = re.compile(rf"\s*({_FIELD}(\s*[^\s\d]{{0,2}}?\s*(the\s+)?{_FIELD})+|\d{{4,}}|{_NAME})", re.IGNORECASE)
# Nor is a count, a range or a decimal, unless it has a year or could be a day or a time, as 9.1 and 1430 could.
AMOUNT = re.compile(r"\s*(\d{4,5}|\d+\s*([-\u2013.,]|to|or)\s*\d+)")
DATED = re.compile(r"\b([0-3]\d[0-5]\d|[0-3]?\d\.[0-5]?\d|(0?\d|1[012])-[0-3]?\d|[0-3]?\d-(0?\d|1[012]))\b")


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
        return DATES.sub(_unless_a_date, text.chat_prompt(messages, tools))
    except Exception:  # a template may refuse any of them, in any way
        return ""


def _unless_a_date(found: re.Match[str]) -> str:
    return found[0] if AMOUNT.fullmatch(found[0]) and not DATED.search(found[0]) else ""
