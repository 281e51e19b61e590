"""Real servers lose their power, and with it whatever they had not synced."""

import asyncio
import random
import shutil
from pathlib import Path

import pytest
from real_fleet import first_tokens, real_fleet
from unsynced import Platter

import draftcell
from draftcell.admin.client import AdminClient
from draftcell.disk.layout import ERASURES
from draftcell.protocol.phone import Request, session_id

pytestmark = pytest.mark.cluster

NAMES = ("station-a", "station-b", "station-c")


@pytest.fixture
def platter(tmp_path, monkeypatch):
    platter = Platter(tmp_path / "platter", tmp_path / "station-")
    for name, value in platter.environment.items():
        monkeypatch.setenv(name, str(value))
    return platter


async def saved(fleet):
    async with AdminClient(fleet.settings) as admin:
        return {row.session: row.tokens for row in await admin.sessions(fleet.settings.servers[0], 0)}


def replies_cut_short(folder, platter, chances):
    """Each power cut follows a reply's tokens at once. Any part of what is not synced survives it by that chance."""
    rng, shown, short = random.Random(1), {}, set()
    with real_fleet(folder, NAMES) as fleet:
        for seed, chance in enumerate(chances):
            request = Request("When is the last train?", seed, 2000)
            shown[session_id("rider", request).hex()] = list(asyncio.run(first_tokens(fleet, request)))
            platter.cut_power(fleet, lambda chance=chance: rng.random() < chance)
            for name in NAMES:
                fleet.start(name)
            fleet.settled(NAMES[0])
            held = asyncio.run(saved(fleet))
            short |= {name for name, tokens in shown.items() if held.get(name, [])[: len(tokens)] != tokens}
    return short


def test_every_token_that_was_shown_survives_lost_and_torn_writes(tmp_path, platter):
    assert not replies_cut_short(tmp_path, platter, chances=[0, 0.5, 0])


def lost_at_rest(folder, platter):
    """An erasure moves finished replies to the archive. The first makes its file, and the second adds to that."""
    with real_fleet(folder, NAMES) as fleet:
        asyncio.run(first_tokens(fleet, Request("When is the last train?", 1, 10)))
        assert [fleet.run("erase", name).returncode for name in ("one", "another")] == [0, 0]
        files = [folder / name / ERASURES for name in NAMES]
        replies, erasures = asyncio.run(saved(fleet)), [file.read_bytes() for file in files]
        assert replies and all(erasures)
        platter.cut_power(fleet)
        lost = ["erasures"] * ([file.read_bytes() for file in files] != erasures)
        for name in NAMES:
            fleet.start(name)
        fleet.settled(NAMES[0])
        return lost + ["replies"] * (asyncio.run(saved(fleet)) != replies)


def test_the_archive_and_the_erasures_survive_too(tmp_path, platter):
    assert not lost_at_rest(tmp_path, platter)


def take_out(file, sync, tmp_path, monkeypatch):
    package = shutil.copytree(Path(draftcell.__file__).parent, tmp_path / "mutant" / "draftcell")
    source = package / "disk" / file
    assert sync in source.read_text()
    source.write_text(source.read_text().replace(sync, "pass"))
    monkeypatch.setenv("PYTHONPATH", str(package.parent))


@pytest.mark.parametrize(
    ("file", "sync"), [("writer_process.py", "os.fdatasync(file)"), ("cell_files.py", "sync_folder(self.path)")]
)
def test_a_missing_sync_is_caught(file, sync, tmp_path, platter, monkeypatch):
    take_out(file, sync, tmp_path, monkeypatch)
    assert replies_cut_short(tmp_path, platter, chances=[0])


@pytest.mark.parametrize(
    ("file", "sync", "lost"),
    [
        ("open_file.py", "os.fdatasync(self.descriptor)", "replies"),
        ("erasure_file.py", "os.fsync(file.fileno())", "erasures"),
    ],
)
def test_so_is_one_of_those_files(file, sync, lost, tmp_path, platter, monkeypatch):
    take_out(file, sync, tmp_path, monkeypatch)
    assert lost_at_rest(tmp_path, platter) == [lost]
