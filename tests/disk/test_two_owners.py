"""An archived session is found by its phone and by its user, though its row in the index has one key."""

import asyncio

import msgspec
import pytest
from folders import fill, opened, piece, reopened, synced
from msgspec.structs import replace

from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Circle
from draftcell.replication import session_log
from draftcell.sessions.erasures import Erasures, owner


def asked_for(number, phone, user):
    part = piece(number, phone=phone)
    request = replace(part.head.request, circle=Circle(bytes(16), user=user and owner(user)))
    return replace(part, head=Head(phone, request))


@pytest.mark.parametrize("name", ["user 1", "phone 1"])
def test_an_erasure_that_a_server_meets_as_it_starts_takes_just_that_owners_sessions(tmp_path, monkeypatch, name):
    monkeypatch.setattr(session_log, "COMPACT_EVERY_ENTRIES", 7)
    owners = [(f"phone {number % 3}", f"user {number % 5}" if number % 2 else None) for number in range(60)]
    pieces = [asked_for(number, *pair) for number, pair in enumerate(owners)]
    fill(tmp_path, pieces, at_once=1)

    async def start():
        async with opened(tmp_path, erasures=Erasures(owner(name) + bytes(8))) as (_, copy):
            assert copy.table.archive.count > 20
            await synced(copy)

    asyncio.run(start())
    kept = [each for each, pair in zip(pieces, owners, strict=True) if name not in pair]
    assert reopened(tmp_path) == {each.session: each for each in kept}


def test_a_circle_as_earlier_releases_stored_it_names_no_user():
    assert msgspec.msgpack.decode(msgspec.msgpack.encode([bytes(16), 5, None]), type=Circle) == Circle(bytes(16), 5)
