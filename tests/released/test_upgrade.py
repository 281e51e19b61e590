"""Today's servers, started on what the released ones left on disk when they were killed."""

import asyncio
import json
import shutil
import tarfile
import time
from contextlib import closing
from pathlib import Path

import jwt
import msgspec
import pytest
from fuzz.sockets import RawLink
from real_fleet import RealFleet, contents, refusal, resumed, until

from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.protocol.phone import Request
from draftcell.settings import CellSettings, Fleet, ModelSettings
from draftcell.storage.lineage import read_stamp

pytestmark = pytest.mark.cluster


@pytest.fixture
def fleet(tmp_path):
    with tarfile.open(Path(__file__).with_name("format1.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with closing(Ports()) as ports, closing(Children(tmp_path / "logs")) as children:
        fleet = RealFleet(tmp_path, children, ports)
        servers, cells = tuple(map(fleet.new_server, "abc")), (CellSettings(id=0, home="a"),)
        fleet.write(Fleet(servers=servers, cells=cells, model=ModelSettings(fixed_ms=2)))
        yield fleet


def replies(fleet):
    rows = json.loads((fleet.folder / "replies.json").read_text())
    return [(row["phone"], msgspec.convert(row["request"], Request), row["seen"]) for row in rows]


def test_every_session_resumes_where_its_phone_had_got_to(fleet):
    for name in "abc":
        fleet.start(name)
    fleet.settled("a")
    assert sum(len(seen) < request.max_tokens for _, request, seen in replies(fleet)) == 3
    for phone, request, seen in replies(fleet):
        rest = asyncio.run(resumed(fleet, "a", phone, request, len(seen) - 1))
        assert seen[:-1] + rest == target_reply(1, request)
    assert fleet.cell("a")["epoch"] > 1


@pytest.mark.parametrize("upgraded", [True, False])
def test_a_released_servers_token_is_taken_for_a_week_after_an_upgrade_and_never_otherwise(
    fleet, upgraded, monkeypatch
):
    def status(name):
        until(lambda: fleet.cell(name))
        with RawLink(fleet.settings.server(name).peer_port, headers={"Authorization": f"Bearer {token}"}) as link:
            return link.status

    secret = fleet.folder / "secret"
    secret.write_text("as long as a secret has to be, or more")
    token = jwt.encode({"aud": "peer", "sub": "b"}, jwt.Key.load(secret.read_bytes(), "HS256"), "HS256")
    fleet.write(msgspec.structs.replace(fleet.settings, secret_file=str(secret)))
    shutil.rmtree(fleet.folder / "c")
    if not upgraded:
        shutil.rmtree(fleet.folder / "a")
        for file in fleet.folder.glob("records.sqlite*"):
            file.unlink()
    for name in "ca":  # the one that has been wiped first
        fleet.start(name)
        assert status(name) == (101 if upgraded else 401)
    assert ("refused a caller on the peer port: the token has no exp claim" in fleet.log("c")) != upgraded
    now, fleet.credentials.upgraded_at = time.time(), read_stamp(fleet.folder / "c").lineage.upgraded_at
    for days, taken in [(6, upgraded), (8, False)]:
        monkeypatch.setattr(time, "time", lambda days=days: now + days * 86_400)
        assert (fleet.credentials.subject("peer", token) == "b") == taken


def test_an_upgrade_with_another_model_is_refused_until_the_model_is_switched(fleet):
    fleet.write(msgspec.structs.replace(fleet.settings, model=ModelSettings(seed=2)))
    before = contents(fleet.folder / "a"), (fleet.folder / "records.sqlite").read_bytes()
    assert "made by another model than this server's, [hash, seed 2]" in refusal(fleet, "a")
    assert (contents(fleet.folder / "a"), (fleet.folder / "records.sqlite").read_bytes()) == before

    assert fleet.run("switch-model").returncode == 0
    for name in "abc":
        fleet.start(name)
    fleet.settled("a")
    phone, request, seen = replies(fleet)[-1]
    assert asyncio.run(resumed(fleet, "a", phone, request, len(seen))) == "unknown_session"
