"""The index against n-grams counted one by one."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from draftcell.guess.index import COUNT, FIRST, LENGTH, LONGEST, RANKED, START, SUFFIX, TOKEN, build_index

REPLIES = st.lists(st.lists(st.sampled_from([0, 1, 2, START - 1]), min_size=1, max_size=30), min_size=1, max_size=8)


def spelled(nodes):
    grams = {0: ()}
    for node in range(len(nodes) - 1):
        children = range(nodes[node, FIRST], nodes[node + 1, FIRST])
        grams |= {child: (*grams[node], nodes[child, TOKEN]) for child in children}
        assert list(nodes[children, TOKEN]) == sorted(nodes[children, TOKEN])
        assert sorted(nodes[children, RANKED]) == list(children)
        assert list(nodes[nodes[children, RANKED], COUNT]) == sorted(nodes[children, COUNT], reverse=True)
    return grams


@pytest.mark.parametrize("most_nodes", [1000, 5, 1])
@settings(max_examples=40, deadline=None)
@given(replies=REPLIES)
def test_it_holds_the_commonest_n_grams_and_each_one_s_suffix(replies, most_nodes):
    texts = [(START, *reply) for reply in replies]
    counts = Counter(t[at:end] for t in texts for at in range(len(t)) for end in range(at + 1, len(t) + 1))
    nodes = build_index(np.concatenate(texts, dtype=np.int32), most_nodes)
    grams = spelled(nodes)
    for node, gram in list(grams.items())[1:]:
        assert (nodes[node, COUNT], nodes[node, LENGTH], grams[nodes[node, SUFFIX]]) == (
            counts[gram],
            len(gram),
            gram[1:],
        )
    for length in range(1, LONGEST + 1):
        kept = {gram for gram in grams.values() if len(gram) == length}
        left_out = [count for gram, count in counts.items() if len(gram) == length and gram not in kept]
        assert len(kept) <= most_nodes and not (left_out and most_nodes == 1000)
        assert max(left_out, default=0) < min((counts[gram] for gram in kept), default=np.inf)
