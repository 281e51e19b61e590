"""A file of real models' replies and guesses. Only the stand-in target, its drafters and the checker may read it."""

from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from draftcell.jsonlines import read_lines
from draftcell.models.base import Guesses
from draftcell.models.standin.words import Words
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import Count

END_ID = 2
EXAMPLE = '{"prompt": [1, 9], "reply": [7, 2], "guesses": [[7, 8], [5, 2]], "confidences": [[0.6, 0.1], [0.4, 0.3]]}'


class RecordedReply(Struct, frozen=True, gc=False):
    prompt: list[Count]
    reply: Annotated[list[Count], Meta(min_length=1, max_length=MAX_REPLY_TOKENS)]
    guesses: list[Annotated[list[Count], Meta(min_length=1)]]  # for each position of the reply
    confidences: list[list[Annotated[float, Meta(ge=0, le=1)]]]

    def __post_init__(self) -> None:
        if len(self.guesses) != len(self.reply) or list(map(len, self.guesses)) != list(map(len, self.confidences)):
            raise ValueError("each token of the reply needs guesses, and each guess a confidence")
        if END_ID in self.reply[:-1]:
            raise ValueError(f"id {END_ID} ends a reply, so it can only come last")

    def guessed(self, position: int, count: int) -> Guesses:
        position %= len(self.reply)
        return list(zip(self.guesses[position][:count], self.confidences[position], strict=False))


class Recording:
    """Lines that have the same prompt all give the first one's reply, since a target has only one."""

    def __init__(self, lines: Sequence[RecordedReply]) -> None:
        self.prompts = [" ".join(map(str, line.prompt)) for line in lines]
        self.lines = dict(zip(reversed(self.prompts), reversed(lines), strict=True))
        self.max_tokens = max(len(line.reply) for line in lines)
        rights = [
            guesses[0] == token for line in lines for guesses, token in zip(line.guesses, line.reply, strict=True)
        ]
        self.agreement = sum(rights) / len(rights)


@cache
def load_recording(path: str) -> Recording:
    return Recording(list(read_lines(Path(path), RecordedReply, EXAMPLE)))


class Ids(Words):
    """The tokenizer of recorded text, in which each token is its id in decimal."""

    end_tokens = frozenset({END_ID})

    def encode(self, prompt: str) -> list[int]:
        return [int(word) for word in prompt.split() if word.isdecimal() and len(word) < 10]

    def piece(self, token: int) -> bytes:
        return b"" if token == END_ID else b" %d" % token
