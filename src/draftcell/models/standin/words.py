"""The stand-in's tokenizer: every token id is a made-up word."""

import math
from collections.abc import Mapping, Sequence

from draftcell.models.published import TEXT_FILE, ChatRules, text_file
from draftcell.models.text import ChatMessage, Tool
from draftcell.models.tools import spelled_out

VOCABULARY = 32_000
END_TOKEN = 0
# The two halves of four-byte characters, as real tokenizers have. A half that comes alone shows as U+FFFD.
FIRST_HALVES = range(1, 9)
SECOND_HALVES = range(9, 17)

_SYLLABLES = [consonant + vowel for consonant in "bdfghklmnprstvwz" for vowel in "aeiou"]
_ENDINGS = ("", "n", "l", "s", "r")
TOKEN_BYTES = 4


class Words:
    tokenizer = 1
    controls: Mapping[str, int] = {}
    stop_strings: tuple[str, ...] = ()

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> str:
        turns = (f"{message.role}: {message.content}\n" for message in spelled_out(messages, tools))
        return "".join(turns) + "assistant:"

    def published(self) -> dict[str, bytes]:
        template = "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}assistant:"
        return {TEXT_FILE: text_file(self, VOCABULARY, ChatRules(template))}

    @staticmethod
    def count(prompt: str) -> int:
        """The stand-in hashes a prompt's bytes and never splits it, so this is a typical tokenizer's count."""
        return math.ceil(len(prompt.encode()) / TOKEN_BYTES)

    def piece(self, token: int) -> bytes:
        if not END_TOKEN < token < VOCABULARY:
            return b""
        if token in FIRST_HALVES:
            return "🚂".encode()[:2]
        if token in SECOND_HALVES:
            return chr(ord("🚂") + SECOND_HALVES.index(token)).encode()[2:]
        rest, first = divmod(token, len(_SYLLABLES))
        ending, second = divmod(rest, len(_SYLLABLES))
        mark = "." if token % 19 == 0 else "," if token % 23 == 0 else ""
        return f" {_SYLLABLES[first]}{_SYLLABLES[second]}{_ENDINGS[ending]}{mark}".encode()
