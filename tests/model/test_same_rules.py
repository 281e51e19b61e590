"""The model's rules beside the product's own functions, on every small case, so that the two cannot drift apart."""

from array import array
from itertools import product

from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions import lines
from draftcell.sessions.erasures import ID_BYTES, Erasures, owner
from draftcell.sessions.session import TOKEN_TYPE, Session

from .state import CLOSED, R, Row, Thing, blank
from .world import World

HEAD = Head("rider", Request("Which platform?", 1, 10))
TEXTS = [text for length in range(4) for text in product((1, 2), repeat=length)]
RANKS = [(1, 1), (1, 2), (2, 1), (2, 0, 1), (2, 1, 2)]


def world():
    return World((), 3, False, "right", 1)


def test_two_copies_leave_the_same_text_and_rank():
    model = world()
    rows = [Row(text, rank, (0, 0), frozenset(), engine, 0, 0) for text, rank, engine in product(TEXTS, RANKS, (1, 2))]
    for pair in product([row._replace(moves=moves) for row in rows for moves in (0, 1)], repeat=2):
        if pair[0].rank == pair[1].rank and len(pair[0].text) == len(pair[1].text):
            continue  # one request gives one text, and the product's tie is broken by a hash
        ours, theirs = (
            Session(b"id", HEAD, array(TOKEN_TYPE, row.text), Finish.NOT_YET, 0, row.rank, engine=row.engine)
            for row in pair
        )
        ours.moves, theirs.moves = pair[0].moves, pair[1].moves
        assert ours.take(theirs.piece(0))
        chosen = model.choose(*pair)
        assert (tuple(ours.tokens), ours.rank, ours.engine) == (chosen.text, chosen.rank, chosen.engine), pair
        assert ours.moves == chosen.moves, pair


def test_two_copies_leave_the_same_stamp():
    model, term = world(), Thing(line=2, folder=blank())
    term.folder.clocks = {2: 5}
    for ours, theirs in product(product((1, 2, 3), range(3)), repeat=2):
        stamps = (lines.stamp_of(*stamp) for stamp in (ours, theirs, model.now(term)))
        assert lines.later(*stamps) == lines.stamp_of(*model.later(term, ours, theirs))


def test_the_same_erasures_take_a_session():
    model, erasures = world(), [("rider", 1), ("rider", 2), ("another", 3)]
    sets = [{each for each, has in zip(erasures, mask, strict=True) if has} for mask in product((0, 1), repeat=3)]

    def real(known):
        return Erasures(b"".join(owner(phone) + number.to_bytes(ID_BYTES) for phone, number in known))

    for at_birth, now in product(sets, repeat=2):
        taken = model.erased(Thing(erasures=now), ("rider", 0), Thing(names=at_birth))
        assert real(now).dead("rider", real(at_birth).named("rider")) == taken


def test_each_second_leaves_the_same_marks_through_recoveries():
    model = world()
    for seconds in (2, 1, R, R + 3, 1):
        model.recover(0, 0)
        term = model.leaders(0)[0]
        marks = {line: lines.CLOSED if mark == CLOSED else mark for line, mark in term.folder.marks.items()}
        real = {line: (clock, max(marks.get(line, 0), 0)) for line, clock in term.folder.clocks.items()}
        for _ in range(seconds):
            model.seconds(1)
            model.write(term)
            real |= lines.news(real, lines.ticked(real, term.line, R))
            real |= lines.closing(real, lines.stamp_of(term.line, real[term.line][0]), R)
            for stamp in product(real, range(12)):
                assert model.fresh(term.folder, stamp) != lines.expired(lines.stamp_of(*stamp), lines.marks_of(real))
    assert lines.CLOSED in lines.marks_of(real).values()
