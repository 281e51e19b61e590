"""Files that cannot be read, threads that die or hang, and backups that hold erased text."""

import asyncio
import os
import shutil

import pytest
from folders import files_bytes, opened, piece, take
from real_fleet import first_tokens, real_fleet, until

from draftcell.client import Request
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.erasure_file import ErasureLog
from draftcell.disk.layout import shut_out_older_releases
from draftcell.protocol.erasures import ERASURE_BYTES
from draftcell.records.lineage import read_stamp


def test_a_small_file_that_cannot_be_read_counts_as_damaged(tmp_path, monkeypatch):
    def unreadable(path):
        raise OSError(5, "Input/output error")

    for name in "erasures", "lineage.json":
        (tmp_path / name).write_bytes(b"x")
    monkeypatch.setattr("pathlib.Path.read_bytes", unreadable)
    assert (ErasureLog(tmp_path).load_erasures(), read_stamp(tmp_path)) == (b"", None)
    shut_out_older_releases(tmp_path)
    assert (tmp_path / "entries.sqlite").exists()


@pytest.mark.parametrize("step", ["commit", "sweep"])
def test_an_error_on_a_disks_thread_reaches_the_loop(tmp_path, monkeypatch, step):
    async def fail():
        errors = asyncio.Queue()
        asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.put_nowait(context["exception"]))
        async with opened(tmp_path) as (folder, copy):
            monkeypatch.setattr(CellFiles, step, lambda *arguments: 1 / 0)
            take(copy, piece(1))
            folder.sweep(0, lambda: None)
            raise await asyncio.wait_for(errors.get(), 30)

    with pytest.raises(ZeroDivisionError):
        asyncio.run(fail())


@pytest.mark.cluster
def test_a_server_stops_although_a_write_never_returns(tmp_path):
    with real_fleet(tmp_path) as fleet:
        os.mkfifo(tmp_path / "c" / "erasures.new")  # opening it waits for a reader
        fleet.run("erase", "rider")
        fleet.servers["c"].process.terminate()
        assert fleet.servers["c"].process.wait(60) == 0


@pytest.mark.cluster
def test_erased_text_leaves_a_backup_that_is_copied_over_a_running_servers_folder(tmp_path):
    def gone():
        try:
            return b"<private>" not in files_bytes(tmp_path / "b")
        except FileNotFoundError:
            return False

    with real_fleet(tmp_path) as fleet:
        asyncio.run(first_tokens(fleet, Request("<private>", 1, 20)))
        backup = shutil.copytree(tmp_path / "b" / "cell-0", tmp_path / "backup")
        assert fleet.run("erase", "rider").returncode == 0 and b"<private>" in files_bytes(backup)
        shutil.copytree(backup, tmp_path / "b" / "cell-0", dirs_exist_ok=True)
        until(gone, 60)


def test_erasures_that_one_start_could_not_read_are_there_at_the_next(tmp_path, monkeypatch):
    def unreadable(path):
        raise OSError(5, "Input/output error")

    ErasureLog(tmp_path)._write(erasure := bytes(ERASURE_BYTES))
    with monkeypatch.context() as patch:
        patch.setattr("pathlib.Path.read_bytes", unreadable)
        ErasureLog(tmp_path)._write(b"")
    assert ErasureLog(tmp_path).load_erasures() == erasure
