"""A request that is repeated at another cell, or by a later run of the app."""

import json
import os
import stat
from base64 import urlsafe_b64encode
from pathlib import Path

import pytest
from client.scripted import World
from client.stub_cell import StubCell, in_loop

from draftcell.client import Client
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
    FolderStorage().read("")  # which waits for the writes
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
        assert FolderStorage().read("ada") == b"{}"


@in_loop
async def test_the_file_of_a_rider_who_never_came_back_is_deleted():
    async with StubCell([5, 6, 7]) as cell:
        await last_request(cell, "ada")
        [old] = files()
        os.utime(old, (0, 0))
        await last_request(cell, "bo")
    assert len(files()) == 1 and not old.exists()
