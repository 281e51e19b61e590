"""A server gives up its model only by stopping on purpose."""

import asyncio
import json
import signal
from contextlib import suppress

import pytest
from msgspec.structs import replace
from real_fleet import OPEN, real_fleet, until

from draftcell.cli.restart import Roll, roll
from draftcell.client import Request
from draftcell.editions.edition import next_edition
from draftcell.lab.check.target import target_reply
from draftcell.server.outgoing import FILE_NAME, MOST_STARTS, Outgoing, OutgoingFile
from draftcell.settings import ModelSettings, OwnVerifier, PilotSettings, load_fleet

OLD, NEW = ModelSettings(seed=1), ModelSettings(seed=2)
with_and_without_workers = pytest.mark.parametrize("workers", [{}, {"c": 2}])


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


def engine(fleet, name):
    with suppress(OSError, ValueError):  # a hub that is stopping answers in plain text
        return status(fleet, name)["engine"]
    return ""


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
@with_and_without_workers
def test_a_drained_server_that_loses_power_starts_with_the_new_model(tmp_path, workers):
    with real_fleet(tmp_path, workers=workers) as fleet:
        fleet.run("drain", "c").check_returncode()
        apply(fleet, model=NEW)
        crash(fleet, "c")
        assert "seed 2" in status(fleet, "c")["engine"]


@pytest.mark.cluster
@pytest.mark.parametrize("max_batch", [None, 32])
def test_a_server_that_was_paused_in_a_change_of_model_follows_it(tmp_path, max_batch):
    with real_fleet(tmp_path, "abcde") as fleet:
        *others, last = fleet.settings.servers
        servers = *others, replace(last, verifier=OwnVerifier(max_batch=max_batch))
        fleet.servers["e"].process.send_signal(signal.SIGSTOP)
        fleet.write(replace(fleet.settings, edition=load_fleet(fleet.file).edition, model=NEW, servers=servers))
        fleet.run("switch-model", within_s=240)
        fleet.servers["e"].process.send_signal(signal.SIGCONT)
        until(lambda: fleet.log("e").count(OPEN) > 1, 45)
        assert "seed 2" in until(lambda: engine(fleet, "e"))


@pytest.mark.cluster
def test_a_server_that_died_between_apply_and_restart_changes_its_model_by_itself(tmp_path):
    with real_fleet(tmp_path, "abcde") as fleet:
        apply(fleet, model=NEW)
        fleet.kill("e")
        assert fleet.run("restart", within_s=240).returncode == 0
        fleet.start("e")
        until(lambda: "seed 2" in engine(fleet, "e"), 60)


@pytest.mark.cluster
@with_and_without_workers
def test_a_server_that_was_drained_for_a_change_of_model_stays_so_and_changes_when_that_is_undone(tmp_path, workers):
    with real_fleet(tmp_path, "abcde", workers=workers) as fleet:
        fleet.run("drain", "c").check_returncode()
        apply(fleet, model=NEW)
        assert fleet.run("switch-model", within_s=240).returncode == 3
        assert fleet.run("drain", "c", "--undo").returncode == 0  # which a server that is restarting refuses
        until(lambda: "seed 2" in engine(fleet, "c"), 60)


@pytest.mark.cluster
@with_and_without_workers
def test_a_server_whose_drain_is_undone_before_its_turn_keeps_its_model_through_a_crash(tmp_path, workers):
    with real_fleet(tmp_path, workers=workers) as fleet:
        apply(fleet, model=NEW)
        fleet.run("drain", "c").check_returncode()
        until(lambda: not (tmp_path / "c" / FILE_NAME).exists())
        fleet.run("drain", "c", "--undo").check_returncode()
        until((tmp_path / "c" / FILE_NAME).exists)
        crash(fleet, "c")
        assert "seed 1" in status(fleet, "c")["engine"]


@pytest.mark.cluster
def test_a_server_that_returns_during_a_restart_has_its_turn(tmp_path, monkeypatch):
    async def order_once_e_is_back(roll, name):
        monkeypatch.undo()
        fleet.servers["e"].process.send_signal(signal.SIGCONT)
        return await roll._order(name)

    with real_fleet(tmp_path, "abcde") as fleet:
        apply(fleet, model=NEW)
        fleet.servers["e"].process.send_signal(signal.SIGSTOP)
        monkeypatch.setattr(Roll, "_order", order_once_e_is_back)
        assert asyncio.run(roll(load_fleet(fleet.file), ["d", "e"])) == 0
        assert "seed 2" in engine(fleet, "e")


@pytest.mark.cluster
def test_a_server_that_was_once_overdue_awaits_its_turn_in_a_later_change(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        fleet.kill("d")
        fleet.write(replace(fleet.settings, model=NEW))
        assert fleet.run("switch-model", within_s=240).returncode == 3
        fleet.start("d")
        until(lambda: "seed 2" in engine(fleet, "d"), 60)
        (*others, last), start = fleet.settings.servers, status(fleet, "d")["start"]
        apply(fleet, servers=(*others, replace(last, verifier=OwnVerifier(max_batch=32))))
        assert fleet.run("drain", "d", "--undo").returncode == 0  # which a server that is restarting refuses
        assert status(fleet, "d")["start"] == start


def test_no_later_edit_takes_back_the_word_for_an_overdue_server():
    word = next_edition({"model": {"seed": 2}}, [], ["a"])
    assert next_edition({"model": {"seed": 2, "threads": 2}}, [word], ["b"]).overdue_at == {"a": 1, "b": 2}
