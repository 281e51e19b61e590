"""The table's file, which is searched where it lies. tests/vectors.md has its layout."""

from bisect import bisect_left
from collections.abc import Sequence

import numpy as np

from draftcell.errors import UserError

MAGIC, VERSION, HEADER_WORDS = int.from_bytes(b"DCNG", "little"), 1, 6
START = 2**24 - 1  # stands before each reply
ORDER = 5  # the longest context
ROW_GUESSES = 4
ONE = 255  # a chance is a byte, below its token in one word


class NgramTable:
    """A trie of contexts, read backwards. A node has its likeliest next tokens, and a weight for shorter contexts."""

    def __init__(self, data: bytes, name: str = "the table of n-grams") -> None:
        words = np.frombuffer(data, "<u4", len(data) // 4).astype(np.uint32)
        if len(words) < HEADER_WORDS or words[0] != MAGIC:
            raise UserError(f"{name}: it was not made by `draftcell ngrams`")
        _, version, low, high, nodes, guesses = words[:HEADER_WORDS].tolist()
        if version != VERSION:
            raise UserError(f"{name}: it has version {version}, and this release reads only {VERSION}")
        _, edges, children, rows, best = np.split(words, np.cumsum([HEADER_WORDS, nodes, nodes + 1, nodes + 1]))
        whole = nodes and len(data) == 4 * (HEADER_WORDS + 3 * nodes + 2 + guesses)
        if not whole or children.max() > nodes or rows.max() > guesses or np.diff(rows).max() > ROW_GUESSES:
            raise UserError(f"{name}: it is cut short or damaged")
        self.tokenizer: int = high << 32 | low
        self._edges, self._children, self._rows, self._best = edges.data, children.data, rows.data, best.data

    def rows(self, reply_end: Sequence[int]) -> list[tuple[Sequence[int], float]]:
        """For each length of context that it knows, from 0. A `reply_end` shorter than ORDER is the whole reply."""
        edges, children, rows, nodes = self._edges, self._children, self._rows, [0]
        for token in (START, *reply_end)[: -ORDER - 1 : -1]:
            end = children[nodes[-1] + 1]
            node = bisect_left(edges, token << 8, children[nodes[-1]], end)
            if node >= end or edges[node] >> 8 != token:
                break
            nodes.append(node)
        return [(self._best[rows[node] : rows[node + 1]], (edges[node] & ONE) / ONE) for node in nodes]
