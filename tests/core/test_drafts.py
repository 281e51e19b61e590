import random

import msgspec
import pytest

from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Draft, encode, from_phone
from draftcell.protocol.trees import CODES, confidence_code
from draftcell.sessions.drafts import HeldDraft

COMMITTED = [10, 11, 12]


def draft(position, tokens, follows=False):
    return Draft(position, tokens, follows, stamp=0, held_ms=0, pace_us=0)


@pytest.mark.parametrize(
    ("drafts", "held"),
    [
        pytest.param([draft(3, [13, 14])], [13, 14], id="on time"),
        pytest.param([draft(1, [11, 12, 13])], [13], id="late and right"),
        pytest.param([draft(1, [11, 99, 13])], [], id="late and wrong"),
        pytest.param([draft(4, [14])], [], id="beyond the end"),
        pytest.param([draft(3, [13]), draft(3, [13])], [13], id="resent"),
        pytest.param([draft(3, [13]), draft(4, [14], True)], [13, 14], id="topped up"),
        pytest.param([draft(3, [13]), draft(5, [15], True)], [13], id="top-up after a gap"),
        pytest.param([draft(3, [13]), draft(4, [14], True), draft(4, [14], True)], [13, 14], id="top-up resent"),
        pytest.param([draft(2, [99]), draft(3, [13], True)], [], id="top-up of a wrong chain"),
        pytest.param([draft(1, [11]), draft(2, [12, 13], True)], [13], id="top-up of a late chain"),
    ],
)
def test_what_is_held(drafts, held):
    chain = HeldDraft()
    for each in drafts:
        chain.add(each, COMMITTED)
    assert chain.best(99, 99)[0] == held


@pytest.mark.parametrize(("gained", "held"), [([13], [14, 15, 16]), ([13, 14, 15], [16]), ([13, 99], [])])
def test_a_commit_keeps_only_a_chain_that_it_agrees_with(gained, held):
    chain = HeldDraft()
    chain.add(draft(3, [13, 14, 15]), COMMITTED)
    chain.committed(gained)
    chain.add(draft(6, [16], True), COMMITTED + gained)
    assert chain.best(99, 99)[0] == held


def test_a_draft_is_held_after_any_number_of_turns_without_one():
    for turns in range(2 * MAX_DRAFT_TOKENS):
        chain, committed = HeldDraft(), [*COMMITTED, 13, *range(turns)]
        chain.add(draft(3, [13]), COMMITTED)
        for token in committed[3:]:
            chain.committed([token])
        chain.add(draft(len(committed), [7, 8]), committed)
        assert chain.best(99, 99)[0] == [7, 8]


def test_top_ups_cannot_grow_a_chain_without_bound():
    chain = HeldDraft()
    for n in range(10):
        chain.add(draft(3 + 60 * n, [1] * 60, follows=n > 0), COMMITTED)
    assert len(chain.best(99, 99)[0]) == MAX_DRAFT_TOKENS


def tree(position, nodes, follows=False):
    """Each node is a token, how far back its parent is, and a confidence."""
    shape = bytes(byte for _, back, confidence in nodes for byte in (back, confidence_code(confidence)))
    return Draft(position, [node[0] for node in nodes], follows, 0, 0, 0, b"", shape)


# 13 and 23 follow the text; 14 and 24 follow 13; 34 follows 23; 15 follows 14.
NODES = [(13, 1, 0.6), (23, 2, 0.3), (14, 2, 0.8), (24, 3, 0.1), (34, 3, 0.5), (15, 3, 0.25)]


def holding(*drafts):
    held = HeldDraft()
    for each in drafts:
        held.add(each, COMMITTED)
    return held


def test_a_tree_gives_its_most_valuable_tokens_with_their_parents():
    held = holding(tree(3, NODES[:4]), tree(7, NODES[4:], follows=True))
    assert held.worths == pytest.approx([0.6, 0.3, 0.48, 0.06, 0.15, 0.12], rel=0.04)
    assert (held.steps, held.frontier) == (4, held.worths[4])
    assert held.best(4, 99) == ([13, 14, 23, 34], [-1, 0, -1, 2])
    assert held.best(99, 2) == ([13, 14, 23, 34, 24], [-1, 0, -1, 2, 0])


@pytest.mark.parametrize(
    ("gained", "left"),
    [([13], ([14, 15, 24], [-1, 0, -1])), ([23], ([34], [-1])), ([23, 34], ([], [])), ([9], ([], []))],
)
def test_a_commit_keeps_the_branch_that_it_took_whether_the_tree_came_early_or_late(gained, left):
    early, late = holding(tree(3, NODES)), HeldDraft()
    early.committed(gained)
    late.add(tree(3, NODES), COMMITTED + gained)
    for held in (early, late):
        tokens, parents = held.best(99, 99)
        assert (tokens, list(parents[: len(tokens)])) == left


def test_each_guess_on_the_committed_path_is_a_trial():
    held = holding(tree(3, NODES))
    held.committed([13, 24, 7])
    right, wrong = (0.6, 0.1), (0.3, 0.8)
    assert sorted(held.trials) == sorted([*map(confidence_code, wrong), *(CODES + confidence_code(c) for c in right)])


def test_claiming_certainty_for_every_sibling_adds_no_worth():
    assert sum(holding(tree(3, [(token, token, 1.0) for token in range(1, 65)])).worths) == 1


@pytest.mark.parametrize("shape", [b"\1", b"\1\0\1\0", b"\0\0"])
def test_a_shape_that_does_not_fit_is_not_a_message(shape):
    with pytest.raises(msgspec.ValidationError, match="shape"):
        from_phone.decode(encode([3, 0, [5], False, 0, 0, 0, b"", shape]))


@pytest.mark.parametrize("seed", range(5))
def test_any_trees_and_commits_leave_a_well_formed_part_of_what_was_sent(seed):
    rng, held, committed, texts, offered = random.Random(seed), HeldDraft(), [], set(), 0
    for _ in range(3000):
        if rng.random() < 0.4:
            tokens = rng.choices(range(2), k=rng.randint(1, 3))
            committed += tokens
            held.committed(tokens)
        else:
            if not (follows := bool(texts) and rng.random() < 0.6):
                base = max(len(committed) - rng.choice([0, 0, 1, 3]), 0)
                sent, texts = [tuple(committed[:base])], set()
            nodes = [
                (rng.randrange(2), rng.choice([1, 1, 2, 2, 3, 255]), rng.choice([0, 1, rng.random()]))
                for _ in range(rng.choice([1, 4, 12, 64]))
            ]
            held.add(tree(base + len(sent) - 1, nodes, follows), committed)
            for token, back, _ in nodes:
                parent = sent[-back] if back <= len(sent) else None
                sent.append(None if parent is None else (*parent, token))
            texts = set(sent)
        count, deepest = rng.choice([3, 99]), rng.choice([2, 99])
        tokens, parents = held.best(count, deepest)
        paths = {-1: ()}
        for index, (token, parent) in enumerate(zip(tokens, parents, strict=False)):
            paths[index] = (*paths[parent], token)
            assert (*committed, *paths[index]) in texts and len(paths[index]) <= deepest
        assert len(tokens) <= min(count, MAX_DRAFT_TOKENS)
        offered += len(tokens)
    assert offered > 1000
