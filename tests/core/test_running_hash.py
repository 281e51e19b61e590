from array import array

import pytest
from msgspec.structs import replace

from draftcell.protocol.peer import Head, Version
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.running_hash import EMPTY, hash_at, hash_of
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table


def test_the_hash_is_crc32_of_little_endian_tokens():
    assert hash_of(array("I", [1, 2, 3])) == hash_of(b"\1\0\0\0\2\0\0\0\3\0\0\0") == 0xB0E02293
    assert hash_of(b"") == EMPTY


@pytest.mark.parametrize("other", [[1, 2, 9], [2, 1, 3], [1, 2], [1, 2, 3, 0], [0, 1, 2, 3]])
def test_another_text_has_another_hash(other):
    assert hash_of(array("I", other)) != hash_of(array("I", [1, 2, 3]))


def test_a_session_gives_the_hash_of_any_position_in_any_order_as_it_grows():
    session = Session(b"s", Head("phone", Request("hi", 1, 9)), array("I"), Finish.NOT_YET, 0)
    for token, position in enumerate([0, 2, 1, 4, 99, 6, 6, 3, 9]):
        session.tokens.append(100 + token)
        assert session.hash_at(position) == hash_at(session.tokens, position)


def test_a_copy_follows_piece_by_piece_and_refuses_one_from_another_text():
    session, copy = Session(b"s", Head("phone", Request("hi", 1, 99)), array("I"), Finish.NOT_YET, 0), Table(None)
    for gained in ([1], [2, 3], [], [4], [5, 6, 7]):
        start = len(session.tokens)
        session.tokens.extend(gained)
        piece = session.piece(start)
        if start:
            assert piece.before == hash_at(session.tokens, start)
            held = copy.get(b"s").version
            assert not (copy.merge(replace(piece, before=piece.before ^ 1)) and gained)
            assert copy.get(b"s").version == held
        assert copy.merge(piece) and copy.merge(piece)
        assert (
            copy.get(b"s").version
            == session.version
            == Version(0, (0, 0), len(session.tokens), hash_of(session.tokens))
        )
