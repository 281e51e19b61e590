"""What `erase` tells the servers about when an erasure was made."""

import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import msgspec
import pytest
from ops.test_erase_before_upgrade import FLEET

from draftcell import __version__
from draftcell.admin.client import AdminClient
from draftcell.cli.erase import erase
from draftcell.protocol.admin import Erased, Erasure, ServerStatus
from draftcell.sessions.erasures import date_of, owner


@pytest.fixture
def told(tmp_path, monkeypatch):
    """Runs the command against a store that gives those answers in turn. Returns what one server was sent."""
    sent = []

    async def status(admin, server, within_s):
        return ServerStatus(server.name, 1, False, "", [], release=__version__)

    @asynccontextmanager
    async def request(admin, method, server, path, within_s, body):
        async def read():
            return msgspec.json.encode(Erased(0, False, edition))

        if server.name == "a":
            sent.append(msgspec.json.decode(body, type=Erasure))
        yield SimpleNamespace(read=read)

    def run(*answers):
        async def record(fleet, packed):
            nonlocal edition
            edition = fleet.edition
            return next(left)

        left = iter(answers)
        monkeypatch.setattr("draftcell.cli.erase._record", record)
        with pytest.raises(SystemExit, match="0"):
            erase("ada", fleet=file, timeout_s=600)
        return sent

    edition = ""
    (file := tmp_path / "fleet.toml").write_text(FLEET)
    monkeypatch.setattr(AdminClient, "status", status)
    monkeypatch.setattr(AdminClient, "request", request)
    monkeypatch.setattr("draftcell.cli.erase.RETRY_S", 0.01)
    return run


def test_the_command_gives_no_age_until_the_store_has_the_erasure(told):
    """A server that had just read the store would take an earlier time for a freeze, and its peers might not."""
    first, second = told(("no answer", 0.0), ("no answer", 0.0), ("", 0.0))
    assert first.age_s == second.age_s == 0


def test_the_command_gives_the_age_that_the_store_has_counted(told):
    began = time.monotonic()
    (erasure,) = told(("", 90.0))
    assert 90 <= erasure.age_s <= 90 + time.monotonic() - began


def test_a_new_erasure_has_the_date_at_which_it_was_ordered(told):
    began = time.time()
    (erasure,) = told(("", 0.0))
    assert began <= date_of(owner("ada") + bytes.fromhex(erasure.id)) <= time.time() + 0.1
