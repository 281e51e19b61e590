"""Today's servers, started on what the released ones left on disk when they were killed."""

import asyncio
import json
import re
import shutil
import sqlite3
import tarfile
from array import array
from contextlib import closing
from pathlib import Path
from resource import RLIMIT_FSIZE, getrlimit

import jwt
import msgspec
import psutil
import pytest
from disk.test_full_disk import full
from folders import reopened
from real_fleet import RealFleet, contents, refusal, resumed, until

from draftcell.disk.files import SPARE_BYTES
from draftcell.disk.layout import SQLITE, old_files
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.net.credentials import Credentials
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.phone import Request, session_id
from draftcell.records.lineage import read_stamp
from draftcell.sessions.table import session_of
from draftcell.settings import CellSettings, Fleet, ModelSettings


@pytest.fixture(params=[1, 2], ids="format{}".format)
def fleet(request, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"format{request.param}.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with closing(Ports()) as ports, closing(Children(tmp_path / "logs")) as children:
        fleet = RealFleet(tmp_path, children, ports)
        servers, cells = tuple(map(fleet.new_server, "abc")), (CellSettings(id=0, home="a"),)
        fleet.write(Fleet(servers=servers, cells=cells, model=ModelSettings(fixed_ms=2)))
        yield fleet


def replies(fleet):
    rows = json.loads((fleet.folder / "replies.json").read_text())
    return [(row["phone"], msgspec.convert(row["request"], Request), row["seen"]) for row in rows]


@pytest.mark.cluster
def test_every_session_resumes_where_its_phone_had_got_to(fleet):
    for name in "abc":
        fleet.start(name)
    fleet.settled("a")
    assert sum(len(seen) < request.max_tokens for _, request, seen in replies(fleet)) == 3
    for phone, request, seen in replies(fleet):
        rest = asyncio.run(resumed(fleet, "a", phone, request, len(seen) - 1))
        assert seen[:-1] + rest == target_reply(1, request)
    assert fleet.cell("a")["epoch"] > 1


@pytest.mark.cluster
@pytest.mark.parametrize("workers", [1, 2])
def test_an_old_folder_on_a_full_disk_gives_its_sessions_and_is_converted_once_there_is_room(fleet, workers):
    cells = (CellSettings(id=number, home="a") for number in range(workers))
    fleet.write(msgspec.structs.replace(fleet.settings, cells=tuple(cells)))
    with closing(sqlite3.connect(fleet.folder / "a" / SQLITE)) as db:  # so that each file is under the limit
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    before = {path: path.read_bytes() for path in old_files(fleet.folder / "a")}
    fleet.workers = {"a": workers}
    with full(SPARE_BYTES - 1):
        fleet.start("a")
    until(lambda: fleet.cell("a"))
    for name in "bc":
        shutil.rmtree(fleet.folder / name)
        fleet.start(name)
    primary = until(lambda: next((name for name in "bc" if fleet.cell(name).get("serving")), None))
    for phone, request, seen in replies(fleet):
        rest = asyncio.run(resumed(fleet, primary, phone, request, len(seen) - 1))
        assert seen[:-1] + rest == target_reply(1, request)
    assert "a" not in fleet.cell(primary)["standbys"] and all(path.read_bytes() == before[path] for path in before)
    psutil.Process(fleet.servers["a"].process.pid).rlimit(RLIMIT_FSIZE, getrlimit(RLIMIT_FSIZE))
    fleet.settled("a")
    assert not old_files(fleet.folder / "a")
    assert not Path(re.search(r"/dev/shm/[\w-]+", fleet.log("a"))[0]).exists()


@pytest.mark.cluster
def test_an_old_folder_on_a_full_disk_is_deleted_for_an_erasure_once_the_cell_has_its_sessions(fleet):
    with closing(sqlite3.connect(fleet.folder / "a" / SQLITE)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with full(SPARE_BYTES - 1):
        fleet.start("a")
    until(lambda: fleet.cell("a"))
    for name in "bc":
        shutil.rmtree(fleet.folder / name)
        fleet.start(name)
    primary = until(lambda: next((name for name in "bc" if fleet.cell(name).get("serving")), None))
    assert old_files(fleet.folder / "a")
    fleet.run("erase", "somebody else", "--timeout-s", "1")
    until(lambda: not old_files(fleet.folder / "a"), 60)
    for phone, request, seen in replies(fleet):
        rest = asyncio.run(resumed(fleet, primary, phone, request, len(seen) - 1))
        assert seen[:-1] + rest == target_reply(1, request)


@pytest.mark.cluster
@pytest.mark.parametrize("workers", [1, 2])
def test_a_killed_server_leaves_no_copy_of_an_old_folder_in_memory(fleet, workers):
    cells = (CellSettings(id=number, home="a") for number in range(workers))
    fleet.write(msgspec.structs.replace(fleet.settings, cells=tuple(cells)))
    with closing(sqlite3.connect(fleet.folder / "a" / SQLITE)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    fleet.workers = {"a": workers}
    with full(SPARE_BYTES - 1):
        fleet.start("a")
    until(lambda: fleet.cell("a"))
    copy = Path(re.search(r"/dev/shm/[\w-]+", fleet.log("a"))[0])
    assert copy.exists()
    fleet.servers["a"].process.kill()
    until(lambda: not copy.exists())


@pytest.mark.parametrize("name", "abc")
def test_each_folder_alone_holds_all_that_phones_had_seen(fleet, name):
    held = reopened(fleet.folder / name)
    assert len(held) == len(replies(fleet))
    for phone, request, seen in replies(fleet):
        tokens = array("I", held[session_id(phone, request)].tokens).tolist()
        assert tokens == target_reply(1, request)[: len(tokens)]
        assert len(tokens) >= len(seen)
    assert not list((fleet.folder / name).glob("corrupt-*"))


@pytest.mark.parametrize("fleet", [2], indirect=True)
def test_a_stamp_still_passes_its_checksum(fleet):
    assert read_stamp(fleet.folder / "a") is not None


def test_a_servers_token_that_never_expires_is_refused(tmp_path):
    (secret := tmp_path / "secret").write_text("as long as a secret has to be, or more")
    token = jwt.encode({"aud": "peer", "sub": "b"}, jwt.Key.load(secret.read_bytes(), "HS256"), "HS256")
    assert Credentials(str(secret)).objection("peer", token) == "the token has no exp claim"


@pytest.mark.cluster
def test_an_upgrade_with_another_model_is_refused_and_loses_nothing(fleet):
    old = fleet.settings
    fleet.write(msgspec.structs.replace(old, model=ModelSettings(seed=2)))
    before = contents(fleet.folder / "a"), (fleet.folder / "records.sqlite").read_bytes()
    assert "this server runs [hash, seed 2]. Put [model] back" in refusal(fleet, "a")
    assert (contents(fleet.folder / "a"), (fleet.folder / "records.sqlite").read_bytes()) == before

    fleet.write(old)
    for name in "ab":
        fleet.start(name)
    fleet.opened()
    fleet.write(msgspec.structs.replace(old, model=ModelSettings(seed=2)))
    fleet.start("c")  # as one that was dead through both the upgrade and a change of model
    fleet.settled("a")
    assert "none of them can go on from this copy" in fleet.log("c")
    for phone, request, seen in replies(fleet):
        assert seen[:-1] + asyncio.run(resumed(fleet, "a", phone, request, len(seen) - 1)) == target_reply(1, request)


@pytest.mark.parametrize("lengths", [(5, 3), (3, 5), (4, 4), (5, 0)])
@pytest.mark.parametrize("fleet", [2], indirect=True)
def test_a_copy_that_was_converted_with_no_engine_takes_that_of_another(fleet, lengths):
    whole = max(reopened(fleet.folder / "a").values(), key=lambda piece: len(piece.tokens))
    copies = [
        msgspec.structs.replace(whole, tokens=whole.tokens[: 4 * length], finish=0, engine=engine)
        for length, engine in zip(lengths, (NOBODY, 7), strict=True)
    ]
    for ours, theirs in copies, copies[::-1]:
        assert (session := session_of(ours, ours.head)).take(theirs)
        assert (len(session.tokens), session.engine) == (max(lengths), 7)
