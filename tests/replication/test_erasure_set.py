"""The set of erasures, and the rule that says which sessions are dead."""

import random

import pytest

from draftcell.sessions.erasures import ERASURE_BYTES, Erasures, owner, owners, unpack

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
