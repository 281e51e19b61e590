"""A request that is repeated at another cell, or by a later run of the app."""

import asyncio
import fcntl
import json
import os
import stat
import subprocess
import sys
import threading
import time
from base64 import urlsafe_b64encode
from pathlib import Path

import pytest
from client.scripted import Clock, Storage, World
from client.stub_cell import StubCell, in_loop

from draftcell.client import Client
from draftcell.client.places import Places
from draftcell.client.storage import FolderStorage
from draftcell.protocol import phone as wire

QUESTION = wire.Request("Next train to Harrow?", 7, 3)
REQUEST = {"prompt": "Next train?", "seed": 7, "max_tokens": 20}


def ask_at(world, url, cell):
    world.move([url], cell)
    world.ask(REQUEST)
    world.wait(100)
    world.receive(url, {"type": "Status", "epoch": 1, "serving": True, "servers": [url], "padding": 0})
    world.wait(100)
    return next(each["type"] for each in world.sent if each["url"] == url and each["type"] in ("Ask", "Resume"))


@pytest.mark.parametrize(("later_s", "sent"), [(1, "Resume"), (30 * 86_400, "Ask")])
def test_it_depends_on_the_first_cell_only_while_that_may_have_the_reply(later_s, sent):
    world = World()
    ask_at(world, "ws://east", 1)
    world.receive("ws://east", {"type": "Admit", "ticket": world.session.ticket, "session": "ab" * 12})
    world.cancel()
    world.sleep(1000 * later_s)
    assert ask_at(world, "ws://west", 0) == sent


async def last_request(cell, credential="ada", request=QUESTION, **keys):
    """What a new run of an app first sends for that request, which it then reads."""
    cell.heard.clear()
    async with Client(cell.urls, credential, **keys) as client:
        assert [token async for token in client.ask(request)] == cell.reply
    FolderStorage(keys.get("remember") or None).wait_for_writes()
    return type(next(each for each in cell.heard if isinstance(each, wire.Ask | wire.Resume)))


def files():
    return list(Path(os.environ["XDG_STATE_HOME"]).rglob("*.places"))


@in_loop
async def test_a_later_run_resumes_under_a_renewed_token_and_another_rider_does_not():
    def token(name, number):
        claims = urlsafe_b64encode(json.dumps({"sub": name, "jti": number}).encode()).decode().rstrip("=")
        return lambda: f"e30.{claims}.signature"

    async with StubCell([5, 6, 7]) as cell:
        assert await last_request(cell, token("ada", "1")) is wire.Ask
        assert await last_request(cell, token("ada", "2")) is wire.Resume
        assert await last_request(cell, token("bo", "3")) is wire.Ask
        assert await last_request(cell, token("ada", "4"), remember=False) is wire.Ask


@in_loop
async def test_its_file_is_private_and_has_no_text_or_name():
    async with StubCell([5, 6, 7]) as cell:
        await last_request(cell, "rider-17")
    [file] = files()
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    assert "Harrow" not in file.read_text() and "rider-17" not in file.name + file.read_text()


@pytest.mark.parametrize("damage", [b"", b"\xff\x00", b'{"a": {"session": 1}}', b"[1]"])
@in_loop
async def test_a_damaged_file_only_costs_the_memory(damage):
    async with StubCell([5, 6, 7]) as cell:
        await last_request(cell)
        files()[0].write_bytes(damage)
        assert [await last_request(cell) for _ in range(2)] == [wire.Ask, wire.Resume]


@in_loop
async def test_so_does_a_folder_that_cannot_be_written(tmp_path, caplog):
    (tmp_path / "file").touch()
    async with StubCell([5, 6, 7]) as cell:
        assert await last_request(cell, remember=tmp_path / "file" / "folder") is wire.Ask
    assert caplog.text.count("will not know where its replies are") == 1


@in_loop
async def test_an_erasure_that_the_cell_tells_of_takes_the_place_off_the_disk():
    async with StubCell([5, 6, 7]) as cell:
        await last_request(cell)
        cell.erasures["ada"] = (b"erasure1",)
        async with Client(cell.urls, "ada") as client:
            await client.forget_erased()
        FolderStorage().wait_for_writes()
        assert [file.read_bytes() for file in files()] == [b"{}"]


@in_loop
async def test_the_file_of_a_rider_who_never_came_back_is_deleted():
    async with StubCell([5, 6, 7]) as cell:
        await last_request(cell, "ada")
        [old] = files()
        os.utime(old, (0, 0))
        await last_request(cell, "bo")
    assert len(files()) == 1 and not old.exists()


class Run:
    """One run of an app, on a device that it shares with others."""

    def __init__(self, storage, clock):
        self.places = Places(clock, storage)
        self.places.greeted_with("ada")

    def recall(self):
        self.place = self.places.of(QUESTION, new=False)
        self.places.read(self.place, lambda disk: self.places.recall(self.place, disk))
        return self.place.cell, self.place.length, self.place.closed

    def open(self, cell):
        self.recall()
        self.place.session, self.place.cell = bytes(12), cell
        self.places.open(self.place)

    def close(self, length):
        self.place.length, self.place.closed = length, True
        self.places.store(self.place)


def test_an_app_learns_at_each_ask_what_another_has_been_shown_since():
    storage, clock = Storage(), Clock()
    one, other = Run(storage, clock), Run(storage, clock)
    assert one.recall() == (0, 0, True)
    other.open(cell=1), other.close(10)
    assert one.recall() == (1, 10, True)
    one.open(cell=2), one.close(20)
    assert other.recall() == (2, 20, True)


def test_an_app_whose_seat_was_taken_does_not_close_the_reply_that_another_is_reading():
    storage, clock = Storage(), Clock()
    one, other = Run(storage, clock), Run(storage, clock)
    one.open(cell=1), other.open(cell=1), one.close(10)
    assert Run(storage, clock).recall() == (1, 0, False)


def test_an_app_that_wakes_to_an_old_admission_does_not_shorten_the_record():
    storage, clock = Storage(), Clock()
    woken, other = Run(storage, clock), Run(storage, clock)
    woken.open(cell=1), other.open(cell=1), other.close(90)
    clock.run(1)
    woken.places.open(woken.place), woken.close(23)
    assert Run(storage, clock).recall()[1] == woken.recall()[1] == 90


def test_a_file_of_the_last_release_opens_and_may_lack_tokens_that_were_shown():
    fields = '"session":"AAAAAAAAAAAAAAAA","cell":3,"served_on":0.0,"length":2,"text_hash":9,"room":0,"erasures":[]'
    file = f'{{"{wire.session_id("", QUESTION).hex()}":{{{fields},"guess_s":1.0}}}}'
    run = Run(Storage(ada=file.encode()), Clock())
    run.places.served_by(7)
    assert run.recall() == (3, 2, False)


APP = """
import asyncio, multiprocessing, sys, threading
from draftcell.client import Client, Request

def ask(seed):
    async def read():
        async with Client(sys.argv[1:], "ada") as client:
            return [token async for token in client.ask(Request("Next train?", seed, 3))]
    print(asyncio.run(read()), flush=True)

ask(1)
worker = multiprocessing.get_context("fork").Process(target=ask, args=[2], daemon=True)
worker.start()
worker.join(30)
threading.Thread(target=lambda: (threading.main_thread().join(), ask(3))).start()
"""


@in_loop
async def test_a_forked_worker_and_a_thread_that_outlasts_main_are_served_and_remembered():
    async with StubCell([5, 6, 7]) as cell:
        command = [sys.executable, "-c", APP, *cell.urls]
        app = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
    assert app.stdout.splitlines() == ["[5, 6, 7]"] * 3, app.stderr
    assert len(json.loads(files()[0].read_text())) == 3


@in_loop
async def test_no_request_waits_for_a_write_that_has_stalled(monkeypatch):
    thawed, replace = threading.Event(), Path.replace
    monkeypatch.setattr(Path, "replace", lambda *paths: (thawed.wait(20), replace(*paths)))
    async with StubCell([5, 6, 7]) as cell:
        for _ in range(2):
            async with Client(cell.urls, "ada") as client:
                assert [token async for token in client.ask(QUESTION)] == cell.reply
    unwritten = not list(Path(os.environ["XDG_STATE_HOME"]).rglob(FolderStorage()._path("ada").name))
    thawed.set()
    FolderStorage().wait_for_writes()
    assert unwritten and any(isinstance(each, wire.Resume) for each in cell.heard)


@in_loop
async def test_a_read_that_has_stalled_holds_up_only_its_own_request(tmp_path):
    os.mkfifo(pipe := FolderStorage(tmp_path)._path("bo"))
    async with StubCell([5, 6, 7]) as cell, Client(cell.urls, "bo", remember=tmp_path) as bo:
        await bo.sign_in()
        stalled = bo.ask(QUESTION)
        assert await last_request(cell, "ada") is wire.Ask and not stalled.tokens
        with pipe.open("wb"):
            pipe.unlink()
        assert [token async for token in stalled] == cell.reply


def test_a_write_waits_for_another_process_and_keeps_what_that_wrote(tmp_path, monkeypatch):
    storage, waiting, sleep = FolderStorage(tmp_path), threading.Event(), time.sleep
    monkeypatch.setattr(time, "sleep", lambda seconds: (waiting.set(), sleep(seconds)))
    fcntl.flock(other := os.open(tmp_path, os.O_RDONLY), fcntl.LOCK_EX)
    storage.update("ada", lambda data: data + b"ours")
    assert waiting.wait(30)
    storage._path("ada").write_bytes(b"theirs, ")
    os.close(other)
    storage.wait_for_writes()
    assert storage._path("ada").read_bytes() == b"theirs, ours"


def test_a_change_that_could_not_be_written_goes_with_the_next(tmp_path):
    storage = FolderStorage(tmp_path / "folder")
    (tmp_path / "folder").touch()
    storage.update("ada", lambda data: data + b"first, ")
    storage.wait_for_writes()
    (tmp_path / "folder").unlink()
    storage.update("ada", lambda data: data + b"second")
    storage.wait_for_writes()
    assert storage._path("ada").read_bytes() == b"first, second"
