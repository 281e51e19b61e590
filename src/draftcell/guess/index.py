"""The n-grams of the sample replies, as a trie in one array. Each node also links to its own longest suffix."""

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[np.int32]

# A node's columns. Its children lie together, by token, from its FIRST to the next node's. RANKED lists the same
# stretch by falling count. Node 0 is the empty text, and the last row only ends the last stretch.
TOKEN, COUNT, SUFFIX, FIRST, RANKED, LENGTH = range(COLUMNS := 6)
LONGEST = 12  # tokens in an n-gram
# A node, a token and a position share one 63-bit key, since sorting values is several times quicker than `argsort`.
NODE_BITS, TOKEN_BITS, POSITION_BITS = 18, 21, 24
MOST_NODES = 2**NODE_BITS  # of each length; the rarest are left out
START = 2**TOKEN_BITS - 1  # comes before each reply, and is above every token
MOST_TOKENS = 2**POSITION_BITS - 1  # with the starts


def build_index(text: Ids, most_nodes: int = MOST_NODES) -> Ids:
    """`text` has START before each reply."""
    text = np.append(text, np.int32(START))
    ends = np.arange(len(text) - 1, dtype=np.int32)  # where each occurrence of a kept n-gram would go on
    node_at = np.zeros(len(text), np.int32)  # by that position, counted among the nodes of its length
    levels, parents, base, least = [np.array([[START, len(ends), 0, 0, 0, 0]], np.int32)], [], 0, 1
    for length in range(1, LONGEST + 1):
        keys = (node_at[ends].astype(np.int64) << TOKEN_BITS | text[ends]) << POSITION_BITS | ends
        keys.sort()
        ends = (keys & MOST_TOKENS).astype(np.int32)
        keys >>= POSITION_BITS
        firsts = np.flatnonzero(np.append(len(keys) > 0, keys[1:] != keys[:-1]))
        counts = np.diff(firsts, append=len(keys))
        if len(counts) > most_nodes:  # `least` never falls, so the suffix of whatever is kept has been kept too
            least = max(least, int(np.partition(counts, -most_nodes - 1)[-most_nodes - 1]) + 1)
        kept = counts >= least
        keys, level = keys[firsts[kept]], np.zeros((np.count_nonzero(kept), COLUMNS), np.int32)
        level[:, TOKEN], level[:, COUNT], level[:, LENGTH] = keys & START, counts[kept], length
        level[:, SUFFIX] = base + node_at[ends[firsts[kept]] + 1]
        parents.append(base + (keys >> TOKEN_BITS))
        base += len(levels[-1])
        levels.append(level)
        ends = ends[np.repeat(kept, counts)] + 1
        node_at[ends] = np.repeat(np.arange(len(level), dtype=np.int32), counts[kept])
        ends = ends[text[ends] != START]
    nodes, parent = np.concatenate([*levels, levels[0]]), np.concatenate(parents)
    nodes[:, FIRST] = 1 + np.searchsorted(parent, np.arange(len(nodes)))
    nodes[1:-1, RANKED] = 1 + np.argsort(parent << POSITION_BITS | MOST_TOKENS - nodes[1:-1, COUNT], kind="stable")
    return nodes
