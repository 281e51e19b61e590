"""`erase` deletes only what it is meant to, on real servers."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest
from real_fleet import contents, first_tokens, real_fleet

from draftcell.cli.erase import erase
from draftcell.protocol.phone import Request
from draftcell.records.client import opened
from draftcell.sessions.births import date_of, new_id
from draftcell.sessions.erasures import owner
from draftcell.settings import RecordSettings

pytestmark = pytest.mark.cluster

LATER_BY_S = 3


@pytest.mark.parametrize(
    ("workers", "restarts"), [({}, ""), ({"a": 3}, ""), ({}, "abc")], ids=["plain", "a hub", "all have restarted"]
)
def test_finishing_an_erasure_takes_the_earlier_reply_and_spares_the_later_one(tmp_path, workers, restarts):
    def kept(*options):
        assert fleet.run("erase", "rider", "--timeout-s", 60, *options).returncode == 0
        files = contents(tmp_path / "a").values()
        return [text for text in ("<earlier>", "<later>") if any(text.encode() in data for data in files)]

    with real_fleet(tmp_path, workers=workers) as fleet:
        asyncio.run(first_tokens(fleet, Request("<earlier>", 1, 20)))
        unheard = new_id(time.time(), 0).hex()
        time.sleep(LATER_BY_S)
        asyncio.run(first_tokens(fleet, Request("<later>", 1, 20)))
        for name in restarts:
            fleet.kill(name)
        for name in restarts:
            fleet.start(name)
        fleet.opened()
        assert kept("--id", unheard) == ["<later>"]
        assert kept() == []


@pytest.mark.parametrize("workers", [{}, {"a": 3}], ids=["plain", "a hub"])
def test_a_command_whose_date_is_behind_goes_by_the_one_server_that_it_reaches(tmp_path, monkeypatch, capsys, workers):
    with real_fleet(tmp_path, workers=workers) as fleet:
        for name in "bc":
            fleet.kill(name)
        monkeypatch.setattr(
            "draftcell.admin.dating.opened", lambda _: opened(RecordSettings(sqlite=str(tmp_path / "no")))
        )
        monkeypatch.setattr(
            "draftcell.admin.dating.time", SimpleNamespace(monotonic=time.monotonic, time=lambda: 1000.0)
        )
        began = time.time()
        with pytest.raises(SystemExit, match="3"):
            erase("rider", fleet=fleet.file, timeout_s=1)
        erasure = owner("rider") + bytes.fromhex(capsys.readouterr().out.split()[1])
        assert began <= date_of(erasure) <= time.time()


def test_a_file_that_cannot_be_read_fails_an_erasure_and_goes_only_with_the_whole_folder(tmp_path):
    with real_fleet(tmp_path, names="abcd") as fleet:
        (folder := tmp_path / "d" / "corrupt-unread").mkdir()
        (kept := folder / "log").write_text("anybody's")
        unfinished = fleet.run("erase", "rider", "--timeout-s", "1")
        assert unfinished.returncode == 1 and "corrupt-unread" in unfinished.stderr and kept.exists()
        assert fleet.run("drain", "d", "--erase").returncode == 0 and not kept.exists()
        assert fleet.run("erase", "rider").returncode == 0


def test_a_copy_under_another_name_in_a_data_folder_fails_an_erasure_until_the_operator_deletes_it(tmp_path):
    with real_fleet(tmp_path) as fleet:
        copies = [tmp_path / "b" / "backup", tmp_path / "b" / "cell-0.bak"]
        for file in copies[0] / "b" / "cell-0" / "log", copies[1] / "log", tmp_path / "b" / "lost+found" / "other":
            file.parent.mkdir(parents=True)
            file.write_text("anybody's")
        unfinished = fleet.run("erase", "rider", "--timeout-s", "1")
        assert unfinished.returncode == 1 and "backup, cell-0.bak;" in unfinished.stderr
        for copy in copies:
            shutil.rmtree(copy)
        assert fleet.run("erase", "rider", "--timeout-s", 60).returncode == 0
