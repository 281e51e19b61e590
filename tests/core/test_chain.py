import pytest

from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Draft
from draftcell.sessions.drafts import Chain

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
    chain = Chain()
    for each in drafts:
        chain.add(each, COMMITTED)
    assert chain.held == held


@pytest.mark.parametrize(("gained", "held"), [([13], [14, 15, 16]), ([13, 14, 15], [16]), ([13, 99], [])])
def test_a_commit_keeps_only_a_chain_that_it_agrees_with(gained, held):
    chain = Chain()
    chain.add(draft(3, [13, 14, 15]), COMMITTED)
    chain.committed(gained)
    chain.add(draft(6, [16], True), COMMITTED + gained)
    assert chain.held == held


def test_top_ups_cannot_grow_a_chain_without_bound():
    chain = Chain()
    for n in range(10):
        chain.add(draft(3 + 60 * n, [1] * 60, follows=n > 0), COMMITTED)
    assert len(chain.held) == MAX_DRAFT_TOKENS
