"""Making a table from sample replies."""

import numpy as np
from numpy.typing import NDArray

from draftcell.guess import index
from draftcell.models.ngrams.table import HEADER_WORDS, MAGIC, ONE, ORDER, ROW_GUESSES, START, VERSION

Numbers = NDArray[np.int64]

NODE_WORDS = 3
PARENT, COUNT, EDGE, ROW = range(4)  # a node's columns while it is built; its row is padded with 0


def build_table(samples: index.Ids, tokenizer: int, most_bytes: int) -> bytes:
    """`samples` is as `read_samples` gives it. The most frequent contexts are kept, as many as fit.

    A context is never more frequent than its parent, and comes after it among equals, so those kept form a trie.
    """
    room = most_bytes // 4 - HEADER_WORDS - 2
    nodes = _nodes(np.where(samples == index.START, START, samples).astype(np.int64), room // NODE_WORDS)
    sizes, ranked = np.count_nonzero(nodes[:, ROW:], axis=1), np.argsort(-nodes[:, COUNT], kind="stable")
    kept = np.sort(ranked[np.cumsum(NODE_WORDS + sizes[ranked]) <= room])
    nodes, rows = nodes[kept], np.cumsum([0, *sizes[kept]])
    children = np.searchsorted(nodes[:, PARENT], [*kept, kept[-1] + 1])
    header = MAGIC, VERSION, tokenizer % 2**32, tokenizer >> 32, len(nodes), rows[-1]
    guesses = nodes[:, ROW:][nodes[:, ROW:] > 0]
    return np.concatenate([header, nodes[:, EDGE], children, rows, guesses]).astype("<u4").tobytes()


def _nodes(text: Numbers, most_a_level: int) -> Numbers:
    """By length of context, then by parent, then by token."""
    places = np.flatnonzero(text != START)
    keys = np.full(len(places), -1 << 24)  # of each place's context: its parent's number, and its earliest token
    levels: list[Numbers] = []
    for length in range(ORDER + 1):
        contexts, node_at, counts = np.unique(keys, return_inverse=True, return_counts=True)
        kept = np.zeros(len(contexts), bool)
        kept[np.argsort(-counts, kind="stable")[:most_a_level]] = True
        places, node_at = places[kept[node_at]], (np.cumsum(kept) - 1)[node_at[kept[node_at]]]
        numbers = sum(map(len, levels)) + node_at
        levels.append(_level(contexts[kept], counts[kept], node_at << 24 | text[places]))
        goes_on = text[places - length] != START
        places = places[goes_on]
        keys = numbers[goes_on] << 24 | text[places - length - 1]
    return np.concatenate(levels)


def _level(contexts: Numbers, counts: Numbers, followers: Numbers) -> Numbers:
    """Witten-Bell smoothing: the more different tokens follow a context, the more it leaves to shorter ones."""
    pairs, seen = np.unique(followers, return_counts=True)
    likeliest = np.lexsort((-seen, pairs >> 24))
    node, token, seen = pairs[likeliest] >> 24, pairs[likeliest] & START, seen[likeliest]
    kinds = np.bincount(node, minlength=len(contexts))
    rank, totals = np.arange(len(node)) - (np.cumsum(kinds) - kinds)[node], counts + kinds
    level = np.zeros((len(contexts), ROW + ROW_GUESSES), np.int64)
    level[:, PARENT], level[:, COUNT] = contexts >> 24, counts
    level[:, EDGE] = (contexts & START) << 8 | _byte(kinds, totals)
    best = rank < ROW_GUESSES
    level[node[best], ROW + rank[best]] = token[best] << 8 | _byte(seen[best], totals[node[best]])
    return level


def _byte(part: Numbers, whole: Numbers) -> Numbers:
    return np.maximum((ONE * part + whole // 2) // whole, 1)
