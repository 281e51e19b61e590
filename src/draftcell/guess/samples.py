"""Reading the operator's file of sample replies."""

from array import array
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from draftcell.errors import UserError
from draftcell.guess.index import MOST_TOKENS, START, Ids
from draftcell.jsonlines import read_lines

EXAMPLE = '{"reply": "The next train leaves at 9:15."}'
CHUNK_CHARS = 1 << 20


class SampleReply(Struct, gc=False):
    reply: str | list[Annotated[int, Meta(ge=0, lt=START)]]


def samples(path: Path) -> Iterator[SampleReply]:
    return read_lines(path, SampleReply, EXAMPLE)


def read_samples(path: Path, encode: Callable[[list[str]], list[list[int]]]) -> Ids:
    """Every reply's tokens, with START before each."""
    lines, text = samples(path), array("i")
    while replies := _chunk(lines):
        encoded = encode([reply for reply in replies if isinstance(reply, str)])
        for tokens in filter(None, encoded + [reply for reply in replies if isinstance(reply, list)]):
            text.append(START)
            text.fromlist(tokens)
        if len(text) > MOST_TOKENS:
            raise UserError(f"{path}: the replies may have {MOST_TOKENS:,} tokens in all")
    if not text:
        raise UserError(f"{path}: no reply has a token of this model")
    return np.frombuffer(text, np.int32).clip(0, START)


def _chunk(lines: Iterator[SampleReply]) -> list[str | list[int]]:
    """Enough to keep a tokenizer's threads busy, and few enough to bound its memory."""
    replies, chars = [], 0
    while chars < CHUNK_CHARS and (sample := next(lines, None)) is not None:
        replies.append(sample.reply)
        chars += len(sample.reply) + 1
    return replies
