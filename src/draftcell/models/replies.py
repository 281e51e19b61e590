"""Reading a chat's reply as thinking, text and tool calls."""

import io
import json
import re
from collections.abc import Sequence
from typing import NamedTuple

from draftcell.models.stops import split_at_marker
from draftcell.models.text import ChatMessage, ToolCall
from draftcell.models.thinking import Thinking, ThoughtReader
from draftcell.models.tools import CLOSE, MARKERS, OPEN

_HEAD = re.compile(rf'[ \n]*{OPEN}\n\{{"name": ("(?:[^"\\]|\\.)*"), "arguments": ')


class Delta(NamedTuple):
    """Some more of a reply's text, of one call's arguments, or of the thinking that comes before them."""

    text: str
    call: int | None = None  # the call's number in the reply
    name: str = ""  # in the first piece of a call
    reasoning: str = ""  # a piece that has this has no text


class CallReader:
    """Splits a reply that obeys `tool_grammar` into its thinking, its text and its calls, as it grows."""

    def __init__(
        self,
        *,
        text_may_lead: bool = True,
        may_call: bool = True,
        stop: Sequence[str] = (),
        thinking: Thinking = Thinking.POSSIBLE,
        has_tools: bool = True,
    ) -> None:
        """`text_may_lead` is false if a call is required, or for an `answer`, whose strings may spell anything.

        In a chat that `has_tools`, text ends at any marker, since what follows a stray one is a call that is not
        allowed or a made-up result. A `stop` string ends the reply only in that text, which a request's own cannot
        tell from thinking or a call.
        """
        self.stopped = False
        self.calls: list[ToolCall] = []
        self._stop = tuple(stop) if text_may_lead else ()
        self._markers = MARKERS if has_tools else ()
        self._may_call = may_call
        self._text_may_lead = text_may_lead
        self._thought = ThoughtReader(thinking)
        self._all_text = text_may_lead and thinking == Thinking.NONE and not (has_tools or stop)
        self._step = CallReader._read_text  # not bound, which would make a cycle
        self._held = ""
        # Not lists of pieces: a gateway's collector would walk one for each token of each of its streams.
        self._content, self._reasoning = io.StringIO(), io.StringIO()

    @property
    def whole(self) -> bool:
        """Whether there is a call, and every call is complete."""
        between_calls = self._step == CallReader._read_head
        return bool(self.calls) and between_calls and not self._held.lstrip(" \n").startswith(OPEN)

    @property
    def at_rest(self) -> bool:
        """Whether the reply could end here: in free text, or after a whole call."""
        in_text = self._text_may_lead and self._step in (CallReader._read_text, CallReader._skip)
        return self.whole or (in_text and not self._thought.under_way)

    @property
    def message(self) -> ChatMessage:
        """The reply so far, for the conversation. It has calls only if all of them are complete."""
        content, reasoning = self._content.getvalue(), self._reasoning.getvalue()
        return ChatMessage("assistant", content, tuple(self.calls) if self.whole else (), reasoning=reasoning)

    def feed(self, text: str) -> list[Delta]:
        if self._all_text:
            return self._give([Delta(text)])
        return self._give(self._read(*self._thought.feed(text)))

    def flush(self, cut_short: bool = False) -> list[Delta]:
        """Text that was held back. A reply that was `cut_short` loses only an end that may begin a marker."""
        pieces = self._read(*self._thought.flush(cut_short))
        if self._step == CallReader._read_text and self._text_may_lead:
            end = min((self._held.index(stop) for stop in self._stop if stop in self._held), default=None)
            pieces.append(Delta((self._take_until(*self._markers) if cut_short else self._held)[:end]))
        return self._give(pieces)

    def _give(self, pieces: list[Delta]) -> list[Delta]:
        pieces = [piece for piece in pieces if piece.text or piece.name or piece.reasoning]
        for piece in pieces:
            if piece.reasoning:
                self._reasoning.write(piece.reasoning)
            elif piece.call is None:
                self._content.write(piece.text)
        return pieces

    def _read(self, thought: str, rest: str) -> list[Delta]:
        self._held += rest
        pieces = [Delta("", reasoning=thought)]
        while True:
            step = self._step
            pieces.append(step(self))
            if self._step == step:
                return pieces

    def _read_text(self) -> Delta:
        may_open = bool(self._markers) and OPEN.startswith(self._held[: len(OPEN)])
        if self._held and not (self._text_may_lead or may_open):
            self._step = CallReader._read_answer
            return Delta("")
        text = self._take_until(*self._markers, *self._stop)
        may_open = bool(self._markers) and OPEN.startswith(self._held)
        if self._held.startswith(self._markers):
            self._step = CallReader._skip
        elif self._held.startswith(self._stop) and not may_open:
            self.stopped, self._may_call, self._step = True, False, CallReader._skip
        return Delta(text)

    def _skip(self) -> Delta:
        self._take_until(OPEN)
        if self._may_call and self._held.startswith(OPEN):
            self._step = CallReader._read_head
        return Delta("")

    def _read_answer(self) -> Delta:
        text, self._held = self._held, ""
        return Delta(text)

    def _read_head(self) -> Delta:
        """After a call, anything but another is only the model's way to end its reply."""
        if (head := _HEAD.match(self._held)) is None:
            return Delta("")
        self._held, self._step = self._held[head.end() :], CallReader._read_arguments
        self.calls.append(ToolCall(json.loads(head[1]), ""))
        return Delta("", len(self.calls) - 1, self.calls[-1].name)

    def _read_arguments(self) -> Delta:
        text, call = self._take_until(CLOSE), self.calls[-1]
        self.calls[-1] = ToolCall(call.name, call.arguments + text)
        if self._held.startswith(CLOSE):
            self._held, self._step = self._held.removeprefix(CLOSE), CallReader._read_head
        return Delta(text, len(self.calls) - 1)

    def _take_until(self, *markers: str) -> str:
        taken, self._held = split_at_marker(self._held, markers)
        return taken
