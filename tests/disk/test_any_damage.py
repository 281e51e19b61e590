"""Seeded bit flips in, and cuts of, every kind of file in a data folder."""

import asyncio
import json
import os
import random
import re
import shutil

import pytest
from folders import RECORD, everything, expire, flip, opened, piece, swept, synced, take, used
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.client import Request
from draftcell.protocol.phone import Finish, session_id
from draftcell.replication import session_log
from draftcell.sessions import texts
from draftcell.sessions.erasures import Erasures, owner
from draftcell.sessions.lines import CLOSED, stamp_of
from draftcell.settings import ModelSettings

CLOSED_LINE, EARLIER_LINE, LINE = 5, 7, 9
ERASURES = Erasures(owner("erased") + bytes(8))
KINDS = {"log", "sessions", "index", "last", "entries"}


def part(number, start, stop, stamp):
    phone, prefix = "erased" if number % 9 == 0 else f"rider {number}", (f"<block {number % 4}>",) * (number % 3 == 0)
    return piece(number, start, stop, stamp, phone, prefix=prefix)


def standing(copy):
    return copy.record, copy.table.clock, copy.table.lines


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    """Three lines, with sessions that are running, at rest, resumed, expired and erased."""
    path, rng = tmp_path_factory.mktemp("sound"), random.Random(1)
    stamps = [stamp_of(line, second) for line in (CLOSED_LINE, EARLIER_LINE, LINE) for second in range(0, 140, 10)]

    async def write():
        async with opened(path) as (folder, copy):
            copy.record, lengths = RECORD, {}
            copy.in_step(RECORD.epoch, 1)
            for step, stamp in enumerate([*stamps, *[stamps[-1]] * 5]):
                for number in rng.sample(range(2 * step, 2 * step + 14), 6):
                    start = lengths.get(number, 0)
                    lengths[number] = min(start + rng.randrange(1, 12), 20)
                    if not (start and copy.table.get(part(number, 0, 0, 0).session) is None):
                        take(copy, part(number, start, lengths[number], stamp))
                if stamp == stamps[-3]:
                    expire(copy, CLOSED, CLOSED_LINE)
                    expire(copy, 30, EARLIER_LINE)
                    copy.table.erasures = ERASURES
                    copy.erase({owner("erased")})
                await synced(copy)
            await swept(folder)
            return path, everything(copy), standing(copy), copy.table.sums()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(session_log, "COMPACT_EVERY_ENTRIES", 20)
        return asyncio.run(write())


def kind(file):
    return re.match("[a-z]+", file.name)[0]


def files_in(path):
    return sorted(file for file in path.rglob("*") if file.is_file() and used(file))


def damage(file, rng, cut):
    """Returns the bytes that were hit, from the edge of a frame before them to the next after them."""
    place = rng.randrange(len(data := used(file)))
    os.truncate(file, place) if cut else flip(file, place, rng.randrange(8))
    frames = re.finditer(rb"\xc1[^\xc1\0][^\xc1]*\xc1", data)
    hit = b"".join(frame[0] for frame in frames if place < frame.end() and (cut or frame.start() <= place))
    return hit.replace(b"\xf5\1", b"\xc1").replace(b"\xf5\2", b"\xf5") * (kind(file) in ("log", "sessions"))


def was_hit(session, hit):
    blocks = texts.by_digest(session.head.request)
    return bool(re.search(b"\xc1[eES].\xc4\x0c" + re.escape(session.session), hit)) or any(
        b.encode() in hit for b in blocks
    )


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("cut", [False, True], ids=["a bit", "a cut"])
def test_only_the_sessions_that_were_hit_are_lost_and_another_copy_restores_them(tmp_path, sound, seed, cut):
    original, saved, saved_standing, sums = sound
    rng, losses = random.Random(seed), 0
    assert {kind(file) for file in files_in(original)} == KINDS

    async def start_and_catch_up(path, hit, keeps_standing):
        async with opened(path, erasures=ERASURES) as (_, copy):
            left = everything(copy)
            lost = {name for name in saved if left.get(name) != saved[name]}
            assert left.keys() <= saved.keys() and all(was_hit(saved[name], hit) for name in lost)
            for name in lost & left.keys():  # an earlier state of it
                tokens, whole = left[name].tokens, saved[name]
                finish = whole.finish if tokens == whole.tokens else Finish.NOT_YET
                assert replace(left[name], touched=whole.touched) == replace(
                    whole, tokens=whole.tokens[: len(tokens)], finish=finish
                )
            assert not (copy.whole and (lost or hit))
            assert standing(copy) == saved_standing or not keeps_standing
            copy.table.follow(saved_standing[1])
            copy.table.meet(saved_standing[2])
            differing = dict(sums.items() - copy.table.sums().items())
            copy.in_step(RECORD.epoch, 2)
            copy.save([each for each in saved.values() if each.touched in differing and copy.table.merge(each)])
        async with opened(path, erasures=ERASURES) as (folder, copy):
            assert (everything(copy), copy.table.sums(), copy.whole, folder.damage) == (saved, sums, True, "")
        return len(lost)

    for number, chosen in enumerate(sorted(KINDS) + ["log", "sessions"] * 10):
        path = shutil.copytree(original, tmp_path / str(number))
        hit = damage(rng.choice([file for file in files_in(path) if kind(file) == chosen]), rng, cut)
        losses += asyncio.run(start_and_catch_up(path, hit, not (cut and chosen == "log")))
    assert losses


def test_no_one_frame_of_the_log_holds_the_only_copy_of_a_clock_a_mark_or_the_fence(tmp_path, sound):
    async def start(path):
        async with opened(path, erasures=ERASURES) as (_, copy):
            return standing(copy), copy.whole

    (log,) = sound[0].glob("*/log-*")
    places = [frame.start() + 4 for frame in re.finditer(rb"\xc1([eE][\x80-\x8f]|M)", used(log))]
    assert places[0] == 4 and len(places) > 20
    for place in places:
        path = shutil.copytree(sound[0], tmp_path / str(place))
        flip(path / log.relative_to(sound[0]), place)
        assert asyncio.run(start(path)) == (sound[2], False)


@pytest.mark.cluster
def test_a_cell_loses_nothing_while_each_session_has_one_sound_copy(tmp_path):
    rng, requests = (
        random.Random(1),
        [Request(f"Next train {number}?".ljust(15_000), number, 5) for number in range(50)],
    )

    async def ask():
        async with fleet.client("rider") as client:
            for request in requests:
                async for _ in client.ask(request):
                    pass

    def saved():
        code, lines = until(lambda: fleet.http("a", "/cells/0/sessions"))
        assert code == 200
        return {each["session"]: each["tokens"] for each in map(json.loads, lines.splitlines())}

    with real_fleet(tmp_path, "ab", model=ModelSettings(fixed_ms=5)) as fleet:
        asyncio.run(ask())
        assert fleet.run("erase", "someone else").returncode == 0
        before = saved()
        assert before.keys() == {session_id("rider", request).hex() for request in requests}
        assert {kind(file) for file in files_in(tmp_path / "a")} > KINDS | {"erasures", "lineage"}
        for name, cut, alone in [("a", False, False), ("b", False, False), ("a", True, False), ("a", False, True)]:
            for each in "ab":
                fleet.kill(each)
            for file in files_in(tmp_path / name):
                if not (alone and kind(file) in ("log", "sessions")):
                    damage(file, rng, cut)
                elif kind(file) == "log":
                    flip(file, 4)  # in its first entry, which holds no session
            if alone:
                shutil.rmtree(tmp_path / "b")
            for each in "ab":
                fleet.start(each)
            fleet.settled("a")
            assert saved() == before
