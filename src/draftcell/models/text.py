"""Between text and tokens: prompts going in, and replies coming out a few tokens at a time."""

import codecs
import copy
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Protocol

from msgspec import Struct

from draftcell.models.stops import Stops, text_bytes


class Tool(Struct, frozen=True):
    """A function that the model may call."""

    name: str
    description: str = ""
    parameters: dict[str, Any] = {}  # a JSON schema for its arguments
    strict: bool | None = None  # refuse a schema that cannot be enforced in full; by default, if a call is required


class ToolCall(Struct, frozen=True):
    name: str
    arguments: str  # as JSON, unless the call was cut short


class ChatMessage(Struct, frozen=True):
    role: str  # "tool" for a call's result; results follow their calls in the same order
    content: str
    calls: tuple[ToolCall, ...] = ()  # that the assistant made after its text
    name: str = ""  # of the speaker, for templates that show it
    reasoning: str = ""  # that the assistant wrote before its text; a template may show it, or drop it


# Of a `Text`.
OPTIONAL = (
    "encode", "encode_replies", "end_tokens", "takes_grammars", "unchecked_prompt", "published", "template_sum",
    "find_controls", "switched_prompts",
)  # fmt: skip
TRAITS = "thinks", "takes_grammars"  # false unless it says otherwise


class Text(Protocol):
    """A model's tokenizer and chat template.

    Some have more, which callers do without if it is missing: `encode`, `encode_replies` and `end_tokens` for guesses,
    a quicker `unchecked_prompt`, `published` for phones in other languages, and `template_sum` for a `Wording`.
    `thinks` says that the model may begin a reply with `<think>`, and `with_thinking` sets its template's switch.
    `takes_grammars` says that every engine with this text obeys them. The operator's rules use `find_controls`, and
    `switched_prompts`, which writes a chat at each setting of that switch.
    """

    tokenizer: int  # the vocabulary's fingerprint, as in a phone's hello
    controls: Mapping[str, int]  # the tokens that show no text, by their spelling
    stop_strings: tuple[str, ...]  # from the model's files; they end every reply

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> str:
        """The prompt for the assistant's next turn. Nothing in a message can become a control token.

        Raises UserError if the model has no chat template, or the template refuses the messages.
        """

    def count(self, prompt: str) -> int:
        """How many tokens the prompt takes."""

    def piece(self, token: int) -> bytes:
        """A token's bytes, which may be part of a character. Control tokens and unknown ids have none."""


def template_sum(text: Text | None) -> int:
    return getattr(text, "template_sum", 0)


def find_controls(text: Text, prompt: str) -> list[tuple[int, int, int]]:
    """The id, start and end of each control token in a prompt. Unless the text can tell, any spelling counts as one."""
    if hasattr(text, "find_controls"):
        return list(text.find_controls(prompt))
    if not text.controls:
        return []
    spellings = "|".join(map(re.escape, sorted(text.controls, key=len, reverse=True)))
    return [(text.controls[found[0]], *found.span()) for found in re.finditer(spellings, prompt)]


def traits(text: Text) -> list[str]:
    return [name for name in TRAITS if getattr(text, name, False)]


def reply_text(text: Text, tokens: Iterable[int]) -> str:
    """All of it, stop strings too."""
    return b"".join(map(text.piece, tokens)).decode(errors="replace")


def stops_of(text: Text, requested: Iterable[str], own: Iterable[str] | None = None) -> Stops:
    """The request's stop strings and the model's `own`, which another model with that tokenizer may not share."""
    return Stops((*requested, *(text.stop_strings if own is None else own)), text.piece, text.controls)


class ReplyText:
    """Turns a reply's tokens into text that is safe to show: whole characters, and no part of a stop string."""

    def __init__(self, text: Text, stop: Iterable[str] = (), own: Iterable[str] | None = None) -> None:
        self.stopped = False
        self._stops = stops_of(text, stop, own)
        self._held = ""  # symbols that may begin a stop string
        self._partial = b""  # before them, the start of a character

    def feed(self, tokens: Iterable[int]) -> str:
        """The text that these final tokens settle. It may be empty, and it ends before the first stop string."""
        for token in tokens:
            if self.stopped:
                break
            self._held += self._stops.symbols(token)
            # Token by token, as the verifier does, so that the cut does not depend on how the acks were split.
            if (start := self._stops.find(self._held)) is not None:
                self._held = self._held[:start]
                self.stopped = True
        if self.stopped:
            return self.flush()
        undecided = self._stops.undecided_from(self._held)
        decided, self._held = self._partial + text_bytes(self._held[:undecided]), self._held[undecided:]
        settled, used = codecs.utf_8_decode(decided, "replace", False)
        self._partial = decided[used:]
        return settled

    def flush(self) -> str:
        """What is still held back, once the reply has ended. An unfinished character becomes U+FFFD."""
        rest, self._partial, self._held = self._partial + text_bytes(self._held), b"", ""
        return rest.decode(errors="replace")

    def preview(self, draft: Iterable[int]) -> str:
        """The text that would follow if the draft were right. Nothing is remembered."""
        return copy.copy(self).feed(draft)
