"""A command's words and exit code hold with a server that is dead, paused, stalled or refusing its token."""

import asyncio
import json
import signal
from contextlib import AbstractAsyncContextManager
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from ops.test_restart import ring
from real_fleet import real_fleet

from draftcell import __version__
from draftcell.admin.client import AbsentError, AdminClient, AdminError
from draftcell.admin.groups import near, needed
from draftcell.cli import drain, recover, restart, status, switch_model, upgrade
from draftcell.errors import UserError
from draftcell.lab.cluster import local_cell
from draftcell.lab.scenario.spec import load_scenario
from draftcell.protocol.admin import CellStatus, Concern, ServerStatus
from draftcell.settings import Fleet, RecordSettings

FLEET, DEAD = Fleet(servers=ring(3).servers, cells=ring(3).cells[:1]), AbsentError("down")


def says(name, role, standbys=(), release=__version__, start=1, concerns=(), **fields):
    cell = CellStatus(0, role, 1, role == "primary", "s0", list(standbys), "", 0, 0, 0.0, **fields)
    return {name: ServerStatus(name, start, False, "", [cell], list(concerns), release=release)}


class Scripted(AbstractAsyncContextManager):
    """Admin ports that give these answers in turn, and then the last for good."""

    def __init__(self, monkeypatch, command, *looks):
        self.looks, self.given_up = list(looks), set()
        monkeypatch.setattr(command, "AdminClient", lambda fleet: self)
        monkeypatch.setattr(command, "current_fleet", lambda *path, **how: FLEET)
        monkeypatch.setattr(upgrade, "_store_failure", AsyncMock(return_value=""))

    async def __aexit__(self, *error):
        pass

    async def statuses(self, servers, within_s=0):
        answers = self.looks.pop(0) if self.looks[1:] else self.looks[0]
        return {server.name: answers.get(server.name, DEAD) for server in servers}

    async def recover(self, server, cell, without):
        self.given_up.update(without)


@pytest.mark.parametrize(("module", "command"), [(recover, recover.recover), (upgrade, upgrade.upgrade)])
def test_a_server_that_refuses_the_token_is_not_given_up(monkeypatch, module, command):
    admin = Scripted(monkeypatch, module, says("s0", "primary", ["s1"]) | {"s2": AdminError("s2: not signed")})
    with pytest.raises(UserError, match="s2 is running"):
        command(without=["s2"], timeout_s=0.1)
    assert not admin.given_up


SERVED = says("s0", "primary", ["s1"], "0.5.0") | says("s1", "standby", release="0.5.0")
STOPPED = says("s0", "catching up", release="0.5.0", start=2) | says("s1", "catching up", release="0.5.0", start=2)
DOUBTED = SERVED | says("s0", "primary", ["s1"], "0.5.0", missing=["s2"])


@pytest.mark.parametrize(
    ("before", "safe"),
    [([SERVED], True), ([STOPPED], False), ([DOUBTED], False), ([SERVED, STOPPED], False), ([], False)],
)
def test_an_upgrade_gives_up_a_disk_only_for_a_cell_that_it_saw_served(monkeypatch, capsys, before, safe):
    after = says("s0", "primary", ["s1"], missing=["s2"], awaited=["s2"]) | says("s1", "standby")
    admin = Scripted(monkeypatch, upgrade, *before, after, after | says("s0", "primary", ["s1"]))
    upgrade.upgrade(without=["s2"])
    assert (bool(admin.given_up), "recover --without s2" not in capsys.readouterr().out) == (safe, safe)


def test_a_stalled_server_does_not_make_another_safe_to_stop():
    up = says("s0", "primary") | says("s1", "standby")
    assert "s0" not in needed(FLEET, up | says("s2", "standby"))
    assert "s0" in needed(FLEET, up | says("s2", "spare", concerns=[Concern("disk", "the disk has stalled")]))


@pytest.mark.parametrize(
    ("lend", "other", "safe"), [(True, "s1", True), (True, "s11", True), (False, "s11", False), (True, "s0", False)]
)
def test_the_last_verifier_in_a_cells_reach_is_not_safe_to_stop(lend, other, safe):
    servers = tuple(
        replace(each, verifier=replace(each.verifier, absent=each.name not in ("s0", other)))
        for each in ring(12).servers
    )
    fleet = replace(FLEET, servers=servers, lend=lend)
    up = {each.name: says(each.name, "standby")[each.name] for each in near(fleet, "s0")}
    assert ("s0" not in needed(fleet, up)) == safe
    up.pop(other, None)
    assert "has a verifier" in needed(fleet, up)["s0"]


def test_up_has_a_crowd_for_more_cells_than_servers(tmp_path):
    fleet = local_cell.prepare_fleet(tmp_path, None, None, None, cells=4)
    assert list(load_scenario(local_cell._crowd(tmp_path, fleet, 40)).cells) == [0, 1, 2, 3]


def starts(fleet):
    return [json.loads(fleet.http(name, "/status")[1])["start"] for name in "abc"]


@pytest.mark.cluster
def test_a_restart_of_all_does_not_go_on_with_a_refused_restart_of_one(tmp_path):
    with real_fleet(tmp_path) as fleet:
        before = starts(fleet)
        commands = ("drain", "c"), ("restart", "a"), ("drain", "c", "--undo"), ("restart",)
        assert [fleet.run(*words, within_s=300).returncode for words in commands] == [0, 1, 0, 0]
        assert set(before).isdisjoint(starts(fleet))


@pytest.mark.cluster
def test_a_restart_that_passes_over_a_paused_server_is_not_done(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.servers["c"].process.send_signal(signal.SIGSTOP)
        assert fleet.run("restart", "c").returncode == 3
        fleet.kill("c")
        assert fleet.run("restart", "c").returncode == 0


@pytest.mark.parametrize(("standbys", "without", "code"), [(["s1", "s2"], [], 0), (["s1"], [], 3), (["s1"], ["s2"], 0)])
def test_status_is_not_clean_while_a_server_that_answers_lacks_its_copy(monkeypatch, standbys, without, code):
    Scripted(monkeypatch, status, says("s0", "primary", standbys) | says("s1", "standby") | says("s2", "spare"))
    with pytest.raises(SystemExit) as exited:
        status.status(without=without)
    assert exited.value.code == code


@pytest.mark.cluster
@pytest.mark.parametrize("why", ["nobody is left", "a new secret"])
def test_a_restart_does_not_go_on_with_one_that_is_out_of_date(tmp_path, monkeypatch, why):
    async def interrupted(roll, going, next_up=()):
        await until_whole(roll, going, next_up)
        if ("c" if why == "nobody is left" else "a") in going:
            raise InterruptedError

    until_whole = restart.Roll._until_whole
    with real_fleet(tmp_path, secure=True) as fleet:
        monkeypatch.setattr(restart.Roll, "_until_whole", interrupted)
        with pytest.raises(InterruptedError):
            restart.restart(fleet=fleet.file)
        if why == "a new secret":
            (other := tmp_path / "other").write_text("another secret, of the length that one needs")
            fleet.write(replace(fleet.settings, other_secret_files=(str(other),)))
            assert fleet.run("reload").returncode == 0
        before = starts(fleet)
        assert fleet.run("restart", within_s=300).returncode == 0 and set(before).isdisjoint(starts(fleet))


def test_a_drain_is_undone_if_another_began_while_it_looked(monkeypatch):
    async def call(method, server, path):
        calls.append(method)
        return ServerStatus("s1", 1, True, "", [])

    calls, up = [], says("s0", "primary") | says("s2", "standby")
    Scripted(monkeypatch, drain, up, up | {"s2": replace(up["s2"], draining=True)}).call = call
    with pytest.raises(SystemExit) as exited:
        drain.drain("s1")
    assert (exited.value.code, calls) == (1, ["POST", "DELETE"])


@pytest.mark.cluster
def test_a_hub_tells_erase_its_edition_so_that_no_added_server_is_missed(tmp_path):
    async def erase(settings):
        body = b'{"phone": "ada", "id": "0000000000000001"}'
        async with AdminClient(settings) as admin, admin.request("POST", settings.servers[0], "/erase", 30, body) as it:
            return json.loads(await it.read())["edition"]

    with real_fleet(tmp_path, "ab", workers={"a": 2}, start_s=90) as fleet:
        assert fleet.run("apply").returncode == 0
        assert asyncio.run(erase(fleet.settings)) == json.loads(fleet.http("a", "/status")[1])["edition"] != ""


@pytest.mark.parametrize("trouble", [{}, {"outdated": True}, {"concerns": [Concern("records", "over its quota")]}])
def test_an_upgrade_says_to_wait_for_what_only_running_servers_ride_out(monkeypatch, capsys, trouble):
    Scripted(monkeypatch, upgrade, SERVED | {"s1": replace(SERVED["s1"], **trouble)})
    with pytest.raises(SystemExit):
        upgrade.upgrade(without=["s2"], timeout_s=1)
    assert ("do not restart yet" in capsys.readouterr().out) == bool(trouble)


@pytest.mark.parametrize("dead", [False, True])
def test_an_upgrade_finds_the_store_dead_before_any_server_says_so(monkeypatch, capsys, tmp_path, dead):
    read_store, path = upgrade._store_failure, tmp_path / "records.db"
    Scripted(monkeypatch, upgrade, SERVED)
    path.write_text("no database" * 100 if dead else "")
    monkeypatch.setattr(upgrade, "_store_failure", read_store)
    monkeypatch.setattr(upgrade, "current_fleet", lambda _: replace(FLEET, records=RecordSettings(sqlite=str(path))))
    with pytest.raises(SystemExit) as ended:
        upgrade.upgrade(without=["s2"], timeout_s=0.1)
    said = capsys.readouterr().out + str(ended.value)  # a first look that outlasts the timeout is told only there
    assert ("do not restart yet: the record store" in said) == dead


def test_an_upgrade_says_to_undo_the_drain_of_a_server_that_a_change_of_model_passed_over(monkeypatch, capsys):
    Scripted(monkeypatch, upgrade, SERVED | {"s1": replace(SERVED["s1"], outdated=True, draining=True)})
    with pytest.raises(SystemExit):
        upgrade.upgrade(without=["s2"], timeout_s=0.1)
    assert "drain --undo" in (said := capsys.readouterr().out) and "switch-model" not in said


def test_a_drain_that_got_no_answer_does_not_pass_for_one_that_did_nothing(monkeypatch):
    async def call(method, server, path):
        raise AbsentError("s1: no answer in time")

    Scripted(monkeypatch, drain, says("s0", "primary") | says("s2", "standby")).call = call
    with pytest.raises(UserError, match="may drain when it returns"):
        drain.drain("s1")


@pytest.mark.cluster
def test_a_restart_passes_over_a_drained_server_that_never_had_the_last_runs_order(tmp_path, monkeypatch):
    async def interrupted(roll, name):
        raise InterruptedError

    with real_fleet(tmp_path) as fleet:
        monkeypatch.setattr(restart.Roll, "_order", interrupted)
        with pytest.raises(InterruptedError):
            restart.restart("c", fleet=fleet.file)
        assert fleet.run("drain", "c").returncode == 0
        assert "passed over c" in fleet.run("restart", "c", within_s=120).stdout


@pytest.mark.cluster
def test_a_change_of_model_is_done_though_a_name_was_revoked_meanwhile(tmp_path, monkeypatch):
    async def roll(*arguments, **options):
        code = await restart.roll(*arguments, **options)
        text = fleet.file.read_text().replace("revoked = []\n", "")
        fleet.file.write_text(text.replace("\n[", '\nrevoked = ["mallory"]\n[', 1))
        assert fleet.run("apply").returncode == 0
        return code

    with real_fleet(tmp_path, secure=True) as fleet:
        monkeypatch.setattr(switch_model, "roll", roll)
        fleet.write(replace(fleet.settings, model=replace(fleet.settings.model, seed=77)))
        with pytest.raises(SystemExit) as exited:
            switch_model.switch_model(fleet=fleet.file)
        assert exited.value.code == 0
