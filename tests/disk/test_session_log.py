"""A copy behaves as one plain table would, wherever its sessions are: in memory, in a log or in the archive."""

import asyncio
import random
import re
from itertools import cycle

import pytest
from folders import LENGTH, RECORD, everything, expire, files_bytes, fill, opened, piece, reopened, swept, synced, take
from msgspec.structs import replace

from draftcell.lab.sim.disk import Folder
from draftcell.lab.sim.world import World
from draftcell.ports import Stored
from draftcell.replication import session_log
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.archive import SUM_MODULUS, checksum
from draftcell.sessions.erasures import Erasures, owner
from draftcell.sessions.session import TOKEN_BYTES, version_of

RETENTION_S, SPAN_S = 45, 3


@pytest.fixture
def small_steps(monkeypatch):
    monkeypatch.setattr(session_log, "COMPACT_EVERY_ENTRIES", 7)
    monkeypatch.setattr(session_log, "COMPACT_AT_BYTES", 1500)
    monkeypatch.setattr(session_log, "SHORTEST_LOG_BYTES", 4000)


class Riders:
    """Makes random changes to a copy, and keeps what the copy should hold."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.expected = {}
        self.numbers = {}
        self.seats = []
        self.opened = 0
        self.erasures = Erasures()

    def part(self, number, start, stop, touched):
        phone, padding = f"phone {number % 5}", "." * (number * 977 % 6000 if number % 4 == 0 else 0)
        prefix = ("<system>", f"<turn of {phone}>", "<system>")[: number % 4]
        part = piece(number, start, stop, touched, phone, f"<prompt {number}>{padding}<prompt {number}>", prefix)
        return replace(part, named=self.erasures.named(phone))

    def step(self, copy):
        rng, table, chance = self.rng, copy.table, self.rng.random()
        if chance < 0.25:
            table.follow(table.clock + 1)
            expire(copy, (table.clock - RETENTION_S) // SPAN_S * SPAN_S)
            self.expected = {
                name: each for name, each in self.expected.items() if each.touched >= table.marks.get(0, 0)
            }
            copy.save([])
        elif chance < 0.26:
            phone = f"phone {rng.randrange(5)}"
            self.erasures.add(owner(phone) + rng.getrandbits(62).to_bytes(8))
            copy.erase({owner(phone)})
            self.expected = {name: each for name, each in self.expected.items() if each.head.phone != phone}
            copy.save([])
        elif chance < 0.5 or not self.expected:
            self.opened += 1
            news = self.part(self.opened, 0, rng.choice([0, 3, LENGTH]), table.clock)
            self.numbers[news.session], self.expected[news.session] = self.opened, news
            take(copy, news)
            self.seats = [*self.seats[-20:], table.get(news.session)]
        else:
            self.lengthen(copy)

    def lengthen(self, copy):
        """As a standby does, by merging, or as a primary does, through a session that a seat has kept."""
        seated = {session.id: session for session in self.seats}
        name, clock = self.rng.choice(list(self.expected)), copy.table.clock
        number, start = self.numbers[name], len(self.expected[name].tokens) // TOKEN_BYTES
        stop = min(start + self.rng.randrange(9), LENGTH)
        news, self.expected[name] = self.part(number, start, stop, clock), self.part(number, 0, stop, clock)
        if (session := seated.get(name)) is None:
            take(copy, news)
        else:
            session.tokens.frombytes(news.tokens)
            session.finish, session.touched = news.finish, clock
            copy.save([news])

    def check(self, copy):
        table, expected, sums = copy.table, self.expected, {}
        assert everything(copy) == expected
        assert len(table) == len(expected)
        for name, each in expected.items():
            sums[each.touched] = (sums.get(each.touched, 0) + checksum(name, version_of(each))) % SUM_MODULUS
        assert table.sums() == sums
        for name in self.rng.sample(list(self.numbers), min(5, len(self.numbers))):
            assert ((session := table.get(name)) and session.piece(0)) == expected.get(name)
        recent = {each.head.phone for each in expected.values() if each.touched >= table.clock - 5}
        assert {session.head.phone for session in table.recent(5)} == recent

    def check_listings(self, copy):
        seconds = range(copy.table.clock + 1)
        listed = {each.id: (s, len(each.tokens)) for s in seconds for each in copy.table.touched_in([s])}
        assert listed == {each.id: (each.touched, len(each.tokens)) for each in copy.table.touched_in(seconds)}
        assert listed == {name: (each.touched, len(each.tokens) // 4) for name, each in self.expected.items()}

    def check_text(self, data):
        held = {self.numbers[name] for name in self.expected}
        assert {int(number) for number in re.findall(rb"<prompt (\d+)>", data)} == held
        turns = {block for each in self.expected.values() for block in each.head.request.prefix if "turn" in block}
        assert {block.decode() for block in re.findall(rb"<turn of phone \d>", data)} == turns


@pytest.mark.parametrize("archived", [False, True])
@pytest.mark.parametrize("length", [5, LENGTH])
def test_a_reply_that_was_overruled_stays_so_after_a_restart(archived, length, small_steps, tmp_path):
    stale, others = piece(1), [piece(number) for number in range(2, 40 if archived else 2)]
    shown = replace(piece(1, 0, length), tokens=bytes(length * TOKEN_BYTES), rank=(1, 1))
    fill(tmp_path, [stale, *others], at_once=1)

    async def overrule():
        async with opened(tmp_path) as (_, copy):
            assert (stale.session not in copy.table.sessions) == archived
            take(copy, shown)

    asyncio.run(overrule())
    assert reopened(tmp_path) == {each.session: each for each in (shown, *others)}
    fill(tmp_path, later := [piece(number) for number in range(40, 80)], at_once=1)
    assert reopened(tmp_path) == {each.session: each for each in (shown, *others, *later)}


@pytest.mark.parametrize("seed", range(12))
def test_a_copy_survives_a_crash_after_any_write_of_a_simulated_disk(seed, small_steps):
    world, riders = World(seed), Riders(seed)
    folder = Folder(world, 0.001)
    copy = SessionLog(0, folder, world, Stored([]), RETENTION_S, riders.erasures)
    copy.record, copy.whole = RECORD, True
    copy.save([])
    for _ in range(400):
        riders.step(copy)
        written = copy.written
        riders.check(copy)
        if riders.rng.random() < 0.2:
            while copy.synced < written:
                world.run_to(world.now + 0.0005)
            if riders.rng.random() < 0.3:
                folder.crash()
                copy, riders.seats = SessionLog(0, folder, world, folder.load()[0], RETENTION_S, riders.erasures), []
                assert (copy.record, copy.whole) == (RECORD, True)
                riders.check(copy)
                riders.check_listings(copy)


@pytest.mark.parametrize("seed", range(4))
def test_a_real_folder_holds_the_same_and_no_file_holds_any_other_text(tmp_path, seed, small_steps):
    riders = Riders(seed)

    async def run():
        for _ in range(4):
            async with opened(tmp_path, RETENTION_S, erasures=riders.erasures) as (folder, copy):
                riders.seats = []
                riders.check(copy)
                for step in range(1, 201):
                    riders.step(copy)
                    await asyncio.sleep(0)
                    if step % 10 == 0:
                        riders.check(copy)
                    if step % 50 == 0:
                        await synced(copy)
                        await swept(folder)
                        riders.check_listings(copy)
                        riders.check_text(files_bytes(tmp_path))
        assert copy.table.marks[0] > RETENTION_S

    asyncio.run(run())


def test_a_discarded_copy_keeps_its_epoch_and_nothing_else(tmp_path, small_steps):
    fill(tmp_path, [piece(number, touched=number) for number in range(200)])

    async def run():
        async with opened(tmp_path) as (folder, copy):
            copy.discard()
            assert copy.table.get(piece(1).session) is None
            await synced(copy)
            await swept(folder)
            assert b"<prompt" not in files_bytes(tmp_path)
        async with opened(tmp_path) as (_, copy):
            assert (everything(copy), len(copy.table), copy.whole, copy.record) == ({}, 0, False, RECORD)

    asyncio.run(run())


def test_a_start_reads_the_running_sessions_and_not_all_that_are_retained(tmp_path):
    running = [piece(number, stop=3, touched=99) for number in range(5)]
    resting = [piece(number, touched=number // 30, prompt=f"{number:8000}") for number in range(5, 3000)]
    fill(tmp_path, resting + running)
    text_bytes = sum(len(each.head.request.prompt) + len(each.tokens) for each in resting)
    assert len(files_bytes(tmp_path)) < 1.15 * text_bytes

    async def run():
        async with opened(tmp_path) as (_, copy):
            assert {each.session for each in running} <= copy.table.sessions.keys()
            assert len(copy.table.sessions) < 100 < 3000 == len(copy.table)
            assert copy.table.get(resting[0].session).piece(0) == resting[0]

    asyncio.run(run())


def test_every_field_of_a_request_comes_back_from_the_archive(tmp_path, small_steps):
    pieces = [piece(number) for number in range(200)]
    for each, change in zip(
        pieces, cycle([{}, {"temperature": 0.5}, {"stop": ("🚆",)}, {"owner": "a"}, {"public": 1}])
    ):
        each.head = replace(each.head, request=replace(each.head.request, **change))
    fill(tmp_path, pieces)
    assert list(tmp_path.glob("*/sessions-*"))
    assert reopened(tmp_path) == {each.session: each for each in pieces}


def test_a_prefix_is_stored_once_for_the_many_sessions_that_share_it(tmp_path):
    system = "<system>" + "." * 50_000
    pieces = [piece(n, stop=LENGTH - n % 2, prefix=(system,), prompt=f"{n:1000}") for n in range(1500)]
    fill(tmp_path, pieces)
    assert 1 <= files_bytes(tmp_path).count(b"<system>") <= 3

    async def run():
        async with opened(tmp_path) as (_, copy):
            assert everything(copy) == {each.session: each for each in pieces}
            assert len({id(session.head.request.prefix[0]) for session in copy.table.sessions.values()}) == 1

    asyncio.run(run())


def test_a_conversation_stores_each_turn_once(tmp_path):
    turns = ["<system>", *(f"<turn {n}>" + "." * 500 for n in range(20))]
    pieces = [piece(n, prefix=tuple(turns[:n]), prompt=turns[n]) for n in range(1, len(turns))]
    fill(tmp_path, pieces)
    held = files_bytes(tmp_path)
    assert held.count(b"<turn 3>") == held.count(b"<turn 19>") == held.count(b"<system>") > 0

    async def run():
        async with opened(tmp_path) as (_, copy):
            assert everything(copy) == {each.session: each for each in pieces}

    asyncio.run(run())


def test_no_write_is_large_and_no_prompt_is_logged_again_before_the_log_has_grown():
    world, sizes, prompts = World(1), [], []
    folder = Folder(world, 0.001)

    def note(_, entries, archived):
        entry = b"".join(entries)
        sizes.append(len(entry) + 16_000 * len(archived))
        prompts.append(entry.count(b"<prompt>"))

    folder.on_synced = note
    copy = SessionLog(0, folder, world, Stored([]), 900)
    for start, stop in [(0, 0), (0, 1), (1, 2), (2, LENGTH)]:
        for number in range(500):
            take(copy, piece(number, start, stop, prompt="<prompt>".ljust(16_000)))
            world.run_to(world.now + 0.01)
    assert max(sizes) < 2.1 * session_log.COMPACT_AT_BYTES
    assert sum(prompts) < 3 * 500


def test_a_session_that_expires_and_comes_again_in_one_write_survives_a_restart():
    world = World(1)
    folder = Folder(world, 0.001)
    copy = SessionLog(0, folder, world, Stored([]), RETENTION_S)
    take(copy, piece(1, stop=3, touched=1))
    copy.erase([])  # a compaction is under way, so the next write only appends
    copy.table.meet({0: (9, 2)})
    take(copy, again := piece(1, stop=5, touched=9))
    written = copy.written
    copy.on_synced = lambda: copy.synced == written and logs.append(folder.load()[0])
    logs = []
    world.run_to(world.now + 1)
    assert everything(SessionLog(0, Folder(world, 0.001), world, logs[0], RETENTION_S)) == {again.session: again}


@pytest.mark.parametrize("start", [0, 5], ids=["whole", "its end"])
@pytest.mark.parametrize("after", ["log", "new log", "archive"])
@pytest.mark.parametrize("before", ["log", "new log", "archive"])
def test_a_later_request_for_less_of_a_reply_takes_none_of_it_from_the_files(tmp_path, before, after, start):
    async def write(part, place):
        async with opened(tmp_path) as (_, copy):
            take(copy, replace(part, touched=copy.table.clock))
            if place == "archive":
                copy.table.follow(copy.table.clock + 2 * int(session_log.AT_REST_S))
            if place != "log":
                copy.erase(set())
            await synced(copy)
            assert bool(copy.table.sessions) == (place != "archive")

    long = replace(piece(1, 0, 9), rank=(1, 1))
    asyncio.run(write(long, before))
    asyncio.run(write(replace(piece(1, start, 5), rank=(2, 1)), after))
    found = reopened(tmp_path)[long.session]
    assert found.tokens == long.tokens and found.rank > long.rank
