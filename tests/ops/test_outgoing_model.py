"""A server gives up its model only by stopping on purpose."""

import asyncio
import json
import signal

import pytest
from msgspec.structs import replace
from real_fleet import OPEN, real_fleet, until

from draftcell.cli.restart import Roll, roll
from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.server.outgoing import MOST_STARTS, Outgoing, OutgoingFile
from draftcell.settings import ModelSettings, OwnVerifier, PilotSettings, load_fleet

OLD, NEW = ModelSettings(seed=1), ModelSettings(seed=2)
MISSED = pytest.mark.xfail(strict=True, reason="drained-server-keeps-the-old-model.md")


def apply(fleet, **changes):
    fleet.write(replace(fleet.settings, edition=load_fleet(fleet.file).edition, **changes))
    assert fleet.run("apply").returncode == 0


def crash(fleet, names):
    for step in fleet.kill, fleet.start:
        for name in names:
            step(name)
    until(lambda: all(map(fleet.cell, names)), 60)


def status(fleet, name):
    return json.loads(fleet.http(name, "/status")[1])


@pytest.mark.cluster
def test_a_reply_outlasts_a_power_cut_in_a_change_of_model_which_can_then_be_finished(tmp_path):
    async def ride():
        async with fleet.client("ada") as client:
            first = await anext(aiter(reply := client.ask(request, new=True)))
            crash(fleet, "abc")
            return [first] + [token async for token in reply]

    request = Request("Next train?", 7, 150)
    with real_fleet(tmp_path, workers={"b": 2}) as fleet:
        apply(fleet, model=NEW)
        assert asyncio.run(ride()) == target_reply(OLD.seed, request)
        assert all("its new model waits" in str(status(fleet, name)["concerns"]) for name in "abc")
        assert "[hash, seed 2] runs on a, b, c" in fleet.run("switch-model", within_s=180).stdout


@pytest.mark.cluster
def test_a_withdrawn_pilots_model_is_not_given_after_a_crash(tmp_path):
    async def ride():
        async with fleet.client("ada") as client:
            return [token async for token in client.ask(request, new=True)]

    request = Request("Next train?", 7, 10)
    with real_fleet(tmp_path, "abcd", workers={"a": 2}, pilot=PilotSettings(stations=("a",), model=NEW)) as fleet:
        apply(fleet, pilot=None)
        crash(fleet, "ab")
        fleet.settled("a")
        assert "seed 2" in status(fleet, "a")["engine"]
        assert asyncio.run(ride()) == target_reply(OLD.seed, request)


@pytest.mark.cluster
def test_a_server_whose_outgoing_model_has_been_deleted_starts_with_the_new(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("c")
        OutgoingFile(tmp_path / "c").keep(Outgoing(ModelSettings(seed=3, replies=str(tmp_path / "deleted"))))
        fleet.start("c")
        until(lambda: fleet.cell("c"))
        assert "seed 1" in status(fleet, "c")["engine"] and "trying the model that its settings name" in fleet.log("c")


def test_a_model_that_keeps_ending_the_start_is_given_up(tmp_path):
    (file := OutgoingFile(tmp_path)).keep(Outgoing(OLD))
    assert [bool(file.for_start()) for _ in range(MOST_STARTS + 1)] == [True] * MOST_STARTS + [False]


@pytest.mark.cluster
def test_a_restart_does_not_take_a_crash_for_the_change_of_model(tmp_path, monkeypatch):
    async def crash_instead(roll, name):
        monkeypatch.undo()
        crash(fleet, name)

    with real_fleet(tmp_path) as fleet:
        apply(fleet, model=NEW)
        monkeypatch.setattr(Roll, "_order", crash_instead)
        assert asyncio.run(roll(load_fleet(fleet.file), ["c"])) == 0
        assert "seed 2" in status(fleet, "c")["engine"]


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="drained-server-keeps-the-old-model.md")
def test_a_drained_server_that_loses_power_starts_with_the_new_model(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.run("drain", "c").check_returncode()
        apply(fleet, model=NEW)
        crash(fleet, "c")
        assert "seed 2" in status(fleet, "c")["engine"]


@pytest.mark.cluster
@pytest.mark.parametrize("max_batch", [None, pytest.param(32, marks=MISSED)])
def test_a_server_that_was_paused_in_a_change_of_model_follows_it(tmp_path, max_batch):
    with real_fleet(tmp_path, "abcde") as fleet:
        *others, last = fleet.settings.servers
        servers = *others, replace(last, verifier=OwnVerifier(max_batch=max_batch))
        fleet.servers["e"].process.send_signal(signal.SIGSTOP)
        fleet.write(replace(fleet.settings, edition=load_fleet(fleet.file).edition, model=NEW, servers=servers))
        fleet.run("switch-model", within_s=240)
        fleet.servers["e"].process.send_signal(signal.SIGCONT)
        until(lambda: fleet.log("e").count(OPEN) > 1, 45)
