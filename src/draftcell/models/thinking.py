"""What a reasoning model writes before its answer, between `<think>` and `</think>`.

Thinking is free text. No grammar holds it, no call in it is made, and no stop string of a request ends it.
Only a reply's start can be thinking, so the same tags later on are ordinary text.
"""

from collections.abc import Sequence
from enum import StrEnum

from draftcell.models.stops import split_at_marker
from draftcell.models.text import Text

BEGIN, END = TAGS = "<think>", "</think>"
BLANKS = " \t\r\n"
SKIPPED = f"{BEGIN}\n\n{END}\n\n"  # as Qwen's templates write a turn in which the model does not think


class Thinking(StrEnum):
    """Whether the reply to a prompt starts with thinking."""

    NONE = "none"
    POSSIBLE = "possible"  # if the model itself writes the first tag
    BEGUN = "begun"  # the chat template has written that tag


def thinking_after(text: Text, prompt: str) -> Thinking:
    """Where a chat's prompt leaves the model."""
    end = prompt.rstrip(BLANKS)
    if end.endswith(BEGIN):
        return Thinking.BEGUN
    if end.endswith(END) or not getattr(text, "thinks", False):
        return Thinking.NONE
    return Thinking.POSSIBLE


def skipping(thinking: Thinking) -> str:
    """What to add to a prompt so that the model answers at once. Many templates have no switch for that."""
    return {Thinking.NONE: "", Thinking.POSSIBLE: SKIPPED, Thinking.BEGUN: f"\n{END}\n\n"}[thinking]


def start_rules(reply: str, thinking: Thinking, free: bool) -> list[str]:
    """The first rules of a grammar, which let the model think before its `reply`.

    A reply that is `free` text has its own blanks, and must not itself begin with the first tag.
    """
    if thinking == Thinking.NONE:
        return [f"start: {reply}"]
    lead = f'"{BEGIN}" ' if thinking == Thinking.POSSIBLE else ""
    if lead and free:
        lead = rf"/[ \t\r\n]*/ {lead}"
    thought = "thought" if free else r"thought /[ \n]{1,8}/?"
    start = f"({thought})?" if thinking == Thinking.POSSIBLE else thought
    return [f"start: {start} ({reply})", f'thought[lazy]: {lead}/(?s:.*)/ "{END}"']


class ThoughtReader:
    """Splits a reply's text into its thinking and the rest, as it grows. The blanks around each tag are dropped."""

    def __init__(self, thinking: Thinking) -> None:
        self.began = thinking == Thinking.BEGUN
        self.over = thinking == Thinking.NONE  # all that follows is the answer
        self._held = ""
        self._after_tag = self.began

    @property
    def under_way(self) -> bool:
        """Whether the model has begun to think, and has yet to answer."""
        return self.began and not self.over

    def feed(self, text: str) -> tuple[str, str]:
        """Some more of the thinking, and some more of what follows it."""
        self._held += text
        if not (self.began or self.over):
            self._read_start()
        thought = self._read_thought() if self.under_way else ""
        if not self.over:
            return thought, ""
        self._drop_blanks()
        rest, self._held = self._held, ""
        return thought, rest

    def flush(self, cut_short: bool) -> tuple[str, str]:
        """What was held back, once the reply has ended. One that was `cut_short` loses the start of a tag."""
        held, self._held = "" if cut_short else self._held, ""
        if self.began:
            return held.rstrip(BLANKS), ""
        self.over = True
        return "", held

    def _read_start(self) -> None:
        start = self._held.lstrip(BLANKS)
        if start.startswith(BEGIN):
            self._held, self.began, self._after_tag = start.removeprefix(BEGIN), True, True
        elif not BEGIN.startswith(start):
            self.over = True

    def _read_thought(self) -> str:
        self._drop_blanks()
        thought = split_at_marker(self._held, [END])[0].rstrip(BLANKS)
        self._held = self._held.removeprefix(thought)
        if self._held.lstrip(BLANKS).startswith(END):
            self._held, self.over, self._after_tag = self._held.partition(END)[2], True, True
        return thought

    def _drop_blanks(self) -> None:
        if self._after_tag:
            self._held = self._held.lstrip(BLANKS)
            self._after_tag = not self._held


class ThoughtCounter:
    """Counts the tokens of a reply's thinking, with its tags."""

    def __init__(self, text: Text, thinking: Thinking) -> None:
        self._text = text
        self._reader = ThoughtReader(thinking)
        self._read = 0

    def count(self, tokens: Sequence[int]) -> int:
        """Of the reply so far. Each token is read once."""
        while self._read < len(tokens) and not self._reader.over:
            self._reader.feed(self._text.piece(tokens[self._read]).decode(errors="replace"))
            self._read += 1
        return self._read if self._reader.began else 0
