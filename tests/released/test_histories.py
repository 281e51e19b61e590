"""Today's servers, on the folders and records that each release left at several moments. `record.py` made them."""

import asyncio
import itertools
import json
import multiprocessing
import os
import shutil
import sys
import tarfile
import threading
import time
from array import array
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from folders import reopened
from real_fleet import RealFleet, contents, resumed, until

from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.protocol.phone import Request, session_id
from draftcell.settings import CellSettings, Fleet, ModelSettings

UNEVEN = [f"{commit}/uneven" for commit in ("7c6e92c", "b130ed3", "6b1ba53", "8abbf692", "dbc1ef66", "efa200ca")]
FORKS = ["b130ed3/blanked", "6b1ba53/forked", "6b1ba53/erased-on-a-fork"]
COMMITS = "860d88a", "7c6e92c", "b130ed3", "6b1ba53", "8abbf692", "dbc1ef66", "efa200ca"
PLAIN = [f"{commit}/{end}" for commit in COMMITS for end in ("killed", "stopped")]
CHANGES = {"mkdir", "write", "pwrite", "ftruncate", "fsync", "fdatasync", "rename", "replace", "unlink", "rmdir"}
KILLED = 9


class Reply(msgspec.Struct):
    phone: str
    request: Request
    seen: list[int]
    fate: str
    age_s: int

    @property
    def id(self):
        return session_id(self.phone, self.request)

    @property
    def dead(self):
        return self.fate in ("expired", "erased")


def at(*moments):
    return pytest.mark.parametrize("fleet", moments, indirect=True)


@pytest.fixture
def fleet(request, tmp_path):
    commit, moment = request.param.split("/")
    with tarfile.open(Path(__file__).with_name(f"{commit}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    folder = tmp_path / moment
    with closing(Ports()) as ports, closing(Children(folder / "logs")) as children:
        fleet = RealFleet(folder, children, ports)
        servers, cells = tuple(map(fleet.new_server, "abc")), (CellSettings(id=0, home="a"),)
        fleet.write(Fleet(servers=servers, cells=cells, model=ModelSettings(fixed_ms=2)))
        fleet.replies = msgspec.json.decode((folder / "replies.json").read_bytes(), type=list[Reply])
        yield fleet


def start(fleet, names="abc"):
    for name in names:
        fleet.start(name)
    fleet.opened()
    # `resumed` speaks to one server, so the cell must be home, and not about to go there.
    until(lambda: len(fleet.cell("a").get("standbys", ())) == 2)


def primary(fleet):
    return until(lambda: [name for name in "abc" if fleet.cell(name).get("serving")])[0]


def saved(fleet):
    """This renews no session."""
    _, lines = until(lambda: (answer := fleet.http(primary(fleet), "/cells/0/sessions"))[0] == 200 and answer)
    return {bytes.fromhex(row["session"]): row["tokens"] for row in map(json.loads, lines.splitlines())}


def check(held, replies):
    assert [(reply.fate, reply.request.seed) for reply in replies if (reply.id in held) == reply.dead] == []
    for reply in (reply for reply in replies if not reply.dead):
        assert len(tokens := held[reply.id]) >= len(reply.seen)
        assert tokens == target_reply(1, reply.request)[: len(tokens)]


def in_files(fleet, replies):
    try:
        files = [data for name in "abc" for data in contents(fleet.folder / name).values()]
    except FileNotFoundError:
        return True
    return any(reply.request.prompt.encode() in data for reply in replies for data in files)


def check_cell(fleet):
    async def resume_all():
        for reply in fleet.replies:
            rest = await resumed(fleet, primary(fleet), reply.phone, reply.request, at := len(reply.seen) - 1)
            assert rest == ("unknown_session" if reply.dead else target_reply(1, reply.request)[at:])

    check(saved(fleet), fleet.replies)
    fleet.settled("a")  # since these phones follow no handover
    asyncio.run(resume_all())
    until(lambda: not in_files(fleet, [reply for reply in fleet.replies if reply.fate == "erased"]))
    assert not list(fleet.folder.glob("*/corrupt-*"))


@pytest.mark.cluster
@at(*PLAIN, *UNEVEN, *FORKS, "6b1ba53/lines")
def test_every_live_reply_resumes_and_no_other_also_after_a_power_cut(fleet):
    start(fleet)
    check(saved(fleet), fleet.replies)
    for name in "abc":
        fleet.kill(name)
    start(fleet)
    check_cell(fleet)


@pytest.mark.cluster
@at(*UNEVEN, *FORKS)
def test_a_server_that_was_dead_in_the_upgrade_brings_back_no_erased_text_and_takes_no_other(fleet):
    for name in "ab":
        fleet.start(name)
    assert fleet.run("upgrade", "--without", "c", "--timeout-s", 60).returncode == 0
    assert fleet.run("recover", "--without", "c").returncode == 0

    async def ask():
        async with fleet.client("gone1") as client:
            async for _ in (reply := client.ask(request := Request("I am back", 1, 12))):
                pass
        fleet.replies.append(Reply("gone1", request, reply.tokens, "finished", 0))

    asyncio.run(ask())
    start(fleet, "c")
    check_cell(fleet)


@pytest.mark.cluster
@at("6b1ba53/uneven")
def test_an_erasure_that_only_the_record_remembers_holds(fleet):
    for name in "ab":
        shutil.rmtree(fleet.folder / name)
    del fleet.replies[-1]  # which only those two had
    fleet.start("c")  # first, since the store names other ports, and a blank server would take it for another fleet's
    fleet.opened()
    start(fleet, "ab")
    check_cell(fleet)


@pytest.mark.cluster
@at("860d88a/killed", "6b1ba53/lines")
def test_converted_text_can_be_erased(fleet):
    start(fleet)
    assert fleet.run("erase", "rider1").returncode == 0
    for reply in (erased := [reply for reply in fleet.replies if reply.phone == "rider1"]):
        reply.fate = "erased"
    assert not in_files(fleet, erased)
    check_cell(fleet)


@pytest.mark.cluster
@at("860d88a/stopped", "b130ed3/uneven", "6b1ba53/forked")
def test_converted_text_expires_and_none_of_it_early(fleet):
    retention_s = 20  # shorter than it was, so the oldest are due at once
    fleet.write(msgspec.structs.replace(fleet.settings, retention_s=retention_s))
    began, young = time.monotonic(), [reply for reply in fleet.replies if not reply.dead]
    assert min(reply.age_s for reply in young) < 5
    start(fleet)

    def all_gone():
        held, passed_s = saved(fleet), time.monotonic() - began
        assert all(reply.id in held for reply in young if reply.age_s + 1 + passed_s < retention_s)
        return not held

    until(all_gone, 90)
    until(lambda: not in_files(fleet, fleet.replies), 120)


def open_until(folder, step):
    """Ends this process just before its so manieth change to a file."""
    steps = itertools.count(1)

    def watch(frame, event, called):
        if event == "c_call" and called.__module__ == "posix" and called.__name__ in CHANGES and next(steps) == step:
            os._exit(KILLED)

    threading.setprofile(watch)
    sys.setprofile(watch)
    reopened(folder)
    os._exit(0)


def killed_at(folder, step):
    (child := multiprocessing.get_context("fork").Process(target=open_until, args=(folder, step))).start()
    child.join()
    assert child.exitcode in (0, KILLED)
    return child.exitcode == KILLED


@pytest.mark.filterwarnings("ignore:.*fork")
@at(*PLAIN, "6b1ba53/uneven", "6b1ba53/lines")
def test_one_folder_holds_everything_though_its_conversion_is_killed_twice_at_any_step(fleet):
    for step in itertools.count(1):
        folder = shutil.copytree(fleet.folder / "a", fleet.folder / "killed")
        killed = killed_at(folder, step)
        killed_at(folder, step // 2 + 1)
        check({key: array("I", piece.tokens).tolist() for key, piece in reopened(folder).items()}, fleet.replies)
        assert not list(folder.glob("corrupt-*"))
        shutil.rmtree(folder)
        if not killed:
            break
    assert step > 1
