"""Between text and tokens: prompts going in, and replies coming out a few tokens at a time."""

import codecs
import copy
from collections.abc import Iterable, Sequence
from typing import Protocol

from msgspec import Struct


class ChatMessage(Struct, frozen=True):
    role: str
    content: str


class Text(Protocol):
    """A model's tokenizer and chat template."""

    tokenizer: int  # the vocabulary's fingerprint, as in a phone's hello

    def chat_prompt(self, messages: Sequence[ChatMessage]) -> str:
        """The prompt for the assistant's next turn. Nothing in a message can become a control token.

        Raises UserError if the model has no chat template, or the template refuses the messages.
        """

    def count(self, prompt: str) -> int:
        """How many tokens the prompt takes."""

    def piece(self, token: int) -> bytes:
        """A token's bytes, which may be part of a character. Control tokens and unknown ids have none."""


class ReplyText:
    """Turns a reply's tokens into text that is safe to show: whole characters, and no part of a stop string."""

    def __init__(self, text: Text, stop: Iterable[str] = ()) -> None:
        self.stopped = False
        self._piece = text.piece
        self._stops = [string.encode() for string in stop]
        self._held = b""

    def feed(self, tokens: Iterable[int]) -> str:
        """The text that these final tokens settle. It may be empty, and it ends before the first stop string."""
        for token in tokens:
            if self.stopped:
                break
            self._held += self._piece(token)
            # Token by token, as the verifier does, so that the cut does not depend on how the acks were split.
            if starts := [self._held.index(stop) for stop in self._stops if stop in self._held]:
                self._held = self._held[: min(starts)]
                self.stopped = True
        if self.stopped:
            return self.flush()
        settled, used = codecs.utf_8_decode(self._held[: self._undecided_from()], "replace", False)
        self._held = self._held[used:]
        return settled

    def flush(self) -> str:
        """What is still held back, once the reply has ended. An unfinished character becomes U+FFFD."""
        rest, self._held = self._held, b""
        return rest.decode(errors="replace")

    def preview(self, draft: Iterable[int]) -> str:
        """The text that would follow if the draft were right. Nothing is remembered."""
        return copy.copy(self).feed(draft)

    def _undecided_from(self) -> int:
        """Where the end of the held bytes could still grow into a stop string."""
        held = self._held
        earliest = max(len(held) - max(map(len, self._stops), default=0), 0)
        starts = (at for at in range(earliest, len(held)) if any(stop.startswith(held[at:]) for stop in self._stops))
        return next(starts, len(held))
