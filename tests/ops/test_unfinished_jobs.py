"""Commands do no harm that they cannot foresee, and exit with 0 only if their job is done."""

import asyncio
import errno
import shutil

import pytest
from client.stub_cell import in_loop
from msgspec.structs import replace
from ops.test_apply import apply, desk, said
from real_fleet import real_fleet, until
from tools import need

from draftcell.admin.client import AbsentError, AdminClient
from draftcell.cli import reload, restart
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.settings import load_fleet, save_fleet

pytestmark = pytest.mark.cluster


def lose_everything_but_the_disks(fleet):
    for name in fleet.servers:
        fleet.kill(name)
    for path in fleet.folder.glob("records.sqlite*"):
        path.unlink()


def test_an_edit_of_an_edition_that_nothing_has_is_refused(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        lose_everything_but_the_disks(fleet)
        refused = apply(fleet, file, retention_s=15)
        assert (refused.returncode, "nothing shows what this would delete" in refused.stderr) == (2, True)


@in_loop
async def test_restart_takes_no_server_that_etcd_would_then_refuse(tmp_path):
    need("etcd")
    good, foreign, ours = (local_tls(tmp_path / name) for name in ("good", "foreign", "ours"))

    def install(tls):
        shutil.copy(tls.cert, ours.cert)
        shutil.copy(tls.key, ours.key)

    def run(records):
        install(good)
        with real_fleet(tmp_path, records=replace(records, tls=replace(ours, ca=good.ca))) as fleet:
            starts = [said(fleet, name)["start"] for name in "abc"]
            install(foreign)
            save_fleet(file := tmp_path / "desk.toml", replace(fleet.settings, records=records))
            stopped = fleet.run("restart", "--timeout-s", 5, file=file)
            assert (stopped.returncode, "it would not reach etcd" in stopped.stderr) == (1, True), stopped.stderr
            assert [said(fleet, name)["start"] for name in "abc"] == starts

    async with LocalEtcd(tmp_path / "etcd", tls=good) as etcd:
        await asyncio.to_thread(run, etcd.settings)


def test_restart_reports_a_server_with_no_route_and_a_cell_that_is_dark(tmp_path, monkeypatch):
    async def status(admin, server, *within_s):
        if server.name == "d":
            raise AbsentError("d: no route") from OSError(errno.EHOSTUNREACH, "no route")
        return await usual(admin, server, *within_s)

    usual = AdminClient.status
    with real_fleet(tmp_path, "abcd") as fleet:
        monkeypatch.setattr(AdminClient, "status", status)
        assert asyncio.run(restart.roll(load_fleet(fleet.file), ["d"])) == 3
        for name in "abcd":
            fleet.kill(name)
        assert fleet.run("restart").returncode == 1


def test_recover_reports_a_name_that_ends_no_doubt(tmp_path):
    with real_fleet(tmp_path) as fleet:
        for name in "abc":
            fleet.kill(name)
        for name in "bc":
            fleet.start(name)
        until(lambda: any(each.get("serving") and each["missing"] == ["a"] for each in map(fleet.cell, "bc")))
        slip = fleet.run("recover", "--without", "A")
        assert (slip.returncode, "still waits for a, and the fleet has no server named A" in slip.stderr) == (1, True)


def test_reload_finds_a_server_that_its_file_lacks(tmp_path, monkeypatch, capsys):
    with real_fleet(tmp_path) as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        stale = replace(fleet.settings, servers=fleet.settings.servers[:2])
        monkeypatch.setattr(reload, "current_fleet", lambda path: stale)  # as while the record store is down
        with pytest.raises(SystemExit, match="0"):
            reload.reload(fleet=file)
        assert "3 of 3 servers reloaded" in capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/apply-deleted-sessions-unasked.md")
def test_a_first_edition_deletes_nothing_of_servers_that_it_could_not_see(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        lose_everything_but_the_disks(fleet)
        assert apply(fleet, desk(fleet), retention_s=15).returncode == 2
