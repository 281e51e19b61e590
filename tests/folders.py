"""A copy of one cell on a real data folder, and sessions to put in it."""

import asyncio
import os
import shutil
import signal
from array import array
from contextlib import asynccontextmanager, closing

from draftcell.disk.folder import DataFolder
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.protocol.peer import Head, Member, Piece, Record
from draftcell.protocol.phone import Finish, Request, session_id
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.running_hash import hash_of

RECORD = Record(7, 9, Member("a", 1), ())
LENGTH = 20


def piece(number, start=0, stop=LENGTH, touched=0, phone="phone", prompt=None, prefix=()):
    """Part of the one true reply of this session."""
    request = Request(prompt or f"<prompt {number}>", number, LENGTH, prefix=prefix)
    tokens = array("I", range(100 * number + start, 100 * number + stop)).tobytes()
    before = hash_of(array("I", range(100 * number, 100 * number + start)))
    finish = Finish.LENGTH if stop == LENGTH else Finish.NOT_YET
    return Piece(
        session_id(phone, request), touched, start, tokens, finish, None if start else Head(phone, request), before
    )


def take(copy, *pieces):
    for each in pieces:
        copy.table.follow(max(copy.table.clock, each.touched))
        assert copy.table.merge(each)
    return copy.save(list(pieces))


def expire(copy, mark, line=0):
    copy.table.meet({line: (0, mark)})


def everything(copy):
    return {session.id: session.piece(0) for step in copy.table.walk() for session in step}


async def synced(copy):
    async with asyncio.timeout(60):
        while copy.synced < copy.written:
            await asyncio.sleep(0.001)


async def swept(folder, older_than_s=3600):
    done = asyncio.Event()
    folder.sweep(older_than_s, done.set)
    await asyncio.wait_for(done.wait(), 60)


def no_restart():
    raise AssertionError("damage was found after the start")


@asynccontextmanager
async def opened(path, retention_s=900, restart=no_restart, erasures=None):
    """The folder, and its copy of cell 0."""
    with closing(DataFolder(path, retention_s, restart)) as folder:
        copy = SessionLog(0, folder, RealClock(), folder.load().get(0, Stored([])), retention_s, erasures)
        yield folder, copy
        await synced(copy)


def fill(path, pieces, at_once=10):
    async def write():
        async with opened(path) as (_, copy):
            copy.record, copy.whole = RECORD, True
            for first in range(0, len(pieces), at_once):
                take(copy, *pieces[first : first + at_once])
                await synced(copy)

    asyncio.run(write())


def reopened(path):
    async def load():
        async with opened(path) as (_, copy):
            return everything(copy)

    return asyncio.run(load())


def files_bytes(path):
    return b"".join(file.read_bytes() for file in sorted(path.rglob("*")) if file.is_file())


def by_id(*groups):
    return {each.session: each for group in groups for each in group}


def started(path):
    """What a start finds: the sessions, whether the copy is whole, and what is reported."""

    async def start():
        async with opened(path) as (folder, copy):
            return everything(copy), copy.whole, folder.damage

    return asyncio.run(start())


def as_a_kill_leaves(path, name="killed"):
    return shutil.copytree(path, path.with_name(name))


def file_of(path, kind):
    """Cell 0's largest file whose name begins so."""
    return max(path.glob(f"cell-0/{kind}*"), key=lambda file: file.stat().st_size)


def flip(path, place, bit=0):
    with path.open("r+b") as file:
        file.seek(place)
        (value,) = file.read(1)
        file.seek(place)
        file.write(bytes([value ^ 1 << bit]))


def used(path):
    """A file's bytes, without the zeros that a log has after its last write."""
    return path.read_bytes().rstrip(b"\0")


def pause(child):
    """Its other threads run on for a moment after the signal is sent."""
    os.kill(child.pid, signal.SIGSTOP)
    os.waitpid(child.pid, os.WUNTRACED)
