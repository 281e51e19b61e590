"""`erase` deletes only what it is meant to, on real servers."""

import asyncio
import fcntl
import shutil
import time

import pytest
from real_fleet import contents, first_tokens, real_fleet

from draftcell.cli.erase import erase
from draftcell.protocol.phone import Request
from draftcell.records.client import opened
from draftcell.records.sqlite import SqliteStore
from draftcell.settings import RecordSettings

pytestmark = pytest.mark.cluster

LATER_BY_S = 10  # so the rest of the test may take 40 s, and the clocks still show the order


@pytest.mark.parametrize(
    ("workers", "restarts"), [({}, ""), ({"a": 3}, ""), ({}, "abc")], ids=["plain", "a hub", "all have restarted"]
)
def test_the_command_tells_servers_how_old_an_unfinished_erasure_is(tmp_path, monkeypatch, workers, restarts):
    async def true_age(store, erasure):
        return time.monotonic() - erased_at

    def kept(erasure_id):
        with pytest.raises(SystemExit, match="0"):
            erase("rider", id=erasure_id, fleet=fleet.file, timeout_s=60)
        return any(b"<later>" in data for data in contents(tmp_path / "a").values())

    with real_fleet(tmp_path, workers=workers) as fleet:
        store = tmp_path / "records.sqlite"
        with (tmp_path / "records.sqlite-era").open() as note, monkeypatch.context() as earlier_run:
            fcntl.flock(note, fcntl.LOCK_EX)  # the servers cannot read the store, so the command is given a copy
            copy, erased_at = shutil.copy(store, tmp_path / "copy.sqlite"), time.monotonic()
            earlier_run.setattr("draftcell.cli.erase.opened", lambda _: opened(RecordSettings(sqlite=str(copy))))
            earlier_run.setattr(SqliteStore, "age_s", true_age)
            time.sleep(LATER_BY_S)
            asyncio.run(first_tokens(fleet, Request("<later>", 1, 20)))
            for name in restarts:
                fleet.kill(name)
            for name in restarts:
                fleet.start(name)
            fleet.opened()
            assert kept("0" * 16)
        assert not kept(None)


def test_a_file_that_cannot_be_read_fails_an_erasure_and_goes_only_with_the_whole_folder(tmp_path):
    with real_fleet(tmp_path, names="abcd") as fleet:
        (folder := tmp_path / "d" / "corrupt-unread").mkdir()
        (kept := folder / "log").write_text("anybody's")
        unfinished = fleet.run("erase", "rider", "--timeout-s", "1")
        assert unfinished.returncode == 1 and "corrupt-unread" in unfinished.stderr and kept.exists()
        assert fleet.run("drain", "d", "--erase").returncode == 0 and not kept.exists()
        assert fleet.run("erase", "rider").returncode == 0
