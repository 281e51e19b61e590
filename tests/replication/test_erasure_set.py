"""The set of erasures, and the rule that says which sessions are dead."""

import random

import pytest
from folders import piece
from msgspec.structs import replace

from draftcell.sessions.births import new_birth
from draftcell.sessions.erasures import ERASURE_BYTES, Erasures, owner, owners, unpack
from draftcell.sessions.table import Table

A, B, C = (bytes([n]) * 8 for n in (1, 2, 3))


def of(phone, *ids):
    return b"".join(owner(phone) + each for each in ids)


@pytest.mark.parametrize(
    ("known_when_made", "known_now", "dead"),
    [
        (b"", b"", False),
        (b"", of("ann", A), True),
        (b"", of("bob", A), False),
        (of("ann", A), of("ann", A), False),
        (of("ann", A), b"", False),
        (of("ann", A, B), of("ann", B), False),
        (of("ann", A), of("ann", B), True),
        (of("ann", A, C), of("ann", A, B, C), True),
        (of("bob", A), of("ann", A), True),
    ],
)
def test_a_session_is_dead_where_an_erasure_is_known_that_it_does_not_name(known_when_made, known_now, dead):
    assert Erasures(known_now).dead("ann", Erasures(known_when_made).named("ann")) == dead


def test_only_new_erasures_are_returned_and_told():
    erasures, told = Erasures(of("ann", A)), []
    erasures.listeners.append(told.append)
    assert erasures.add(of("ann", A, B, B)) == of("ann", B)
    assert erasures.add(of("ann", B)) == b""
    assert told == [of("ann", B)]
    assert (len(erasures), owners(erasures.packed())) == (2, {owner("ann")})


def test_an_owners_hash_that_straddles_two_erasures_is_no_erasure():
    name = owner("ann")
    erasures = Erasures(name[:1] * 8 + name)
    assert len(erasures) == 1
    assert not erasures.dead("ann", b"")


@pytest.mark.parametrize("seed", range(10))
def test_two_copies_agree_once_each_has_taken_the_parts_that_it_lacks(seed):
    rng = random.Random(seed)
    every = unpack(rng.randbytes(2000 * ERASURE_BYTES))
    ours, theirs = Erasures(b"".join(every[3:])), Erasures(b"".join(rng.sample(every[:-5], 1995)))
    assert 0 < len(ours.lacking(theirs.sums)) <= 8

    assert set(unpack(ours.add(theirs.packed(ours.lacking(theirs.sums))))) == set(every[:3])
    assert not ours.lacking(theirs.sums)
    assert ours.differing(theirs.sums) == sorted({erasure[0] for erasure in every[-5:]})

    theirs.add(ours.packed(theirs.lacking(ours.sums)))
    assert (theirs.sums, theirs.packed()) == (ours.sums, b"".join(sorted(every)))


@pytest.mark.parametrize("earlier_first", [False, True])
def test_a_reply_that_keeps_an_earlier_copys_further_tokens_is_as_old_as_that_copy(earlier_first):
    """Otherwise an erasure between the two would spare those tokens."""
    earlier = replace(piece(1, stop=9), rank=(1, 1), born=new_birth(1000.0))
    later = replace(piece(1, stop=3), rank=(2, 1), born=new_birth(2000.0))
    table = Table()
    for each in (earlier, later) if earlier_first else (later, earlier):
        assert table.merge(each)
    session = table.get(earlier.session)
    assert (len(session.tokens), session.born) == (9, earlier.born)
