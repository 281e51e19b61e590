"""Reading the operator's file of sample replies."""

from array import array
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from draftcell.errors import UserError
from draftcell.guess.index import MOST_TOKENS, START, Ids
from draftcell.jsonlines import read_lines

EXAMPLE = '{"reply": "The next train leaves at 9:15."}'
CHUNK_REPLIES = 256
THREADS = 4  # a real tokenizer lets other threads run


class Sample(Struct, gc=False):
    reply: str | list[Annotated[int, Meta(ge=0, lt=START)]]


def samples(path: Path) -> Iterator[Sample]:
    return read_lines(path, Sample, EXAMPLE)


def read_samples(path: Path, encode: Callable[[str], list[int]]) -> Ids:
    """Every reply's tokens, with START before each."""

    def tokenise(chunk: list[Sample]) -> "array[int]":
        tokens = array("i")
        for sample in chunk:
            if reply := encode(sample.reply) if isinstance(sample.reply, str) else sample.reply:
                tokens.append(START)
                tokens.extend(reply)
        return tokens

    lines, text = samples(path), array("i")
    with ThreadPoolExecutor(THREADS) as threads:
        while chunks := list(islice(_chunks(lines), THREADS)):
            for tokens in threads.map(tokenise, chunks):
                text += tokens
            if len(text) > MOST_TOKENS:
                raise UserError(f"{path}: the replies may have {MOST_TOKENS:,} tokens in all")
    if not text:
        raise UserError(f"{path}: no reply has a token of this model")
    return np.frombuffer(text, np.int32).clip(0, START)


def _chunks(lines: Iterator[Sample]) -> Iterator[list[Sample]]:
    return iter(lambda: list(islice(lines, CHUNK_REPLIES)), [])
