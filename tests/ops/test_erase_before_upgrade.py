"""An erasure that only the record store has would wait there for the upgrade, and then take later replies too."""

import asyncio

import pytest

from draftcell.admin.client import AdminClient
from draftcell.cli.erase import erase
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.records.client import opened
from draftcell.settings import RecordSettings

FLEET = """
[records]
sqlite = "records.sqlite"
[[servers]]
name = "a"
host = "127.0.0.1"
[[servers]]
name = "b"
host = "127.0.0.2"
[[servers]]
name = "c"
host = "127.0.0.3"
[[cells]]
id = 0
home = "a"
"""


def test_erase_records_nothing_while_a_server_of_an_earlier_release_runs(tmp_path, monkeypatch):
    async def status(admin, server, within_s):
        return ServerStatus(server.name, 1, False, "", [])  # as 0.4.0 answers, with no release

    monkeypatch.setattr(AdminClient, "status", status)
    monkeypatch.delattr(AdminClient, "request")
    (path := tmp_path / "fleet.toml").write_text(FLEET)
    with pytest.raises(UserError, match=r"nothing was erased, as a runs 0\.4\.0"):
        erase("ada", fleet=path, timeout_s=0.1)

    async def sums():
        async with opened(RecordSettings(sqlite=str(tmp_path / "records.sqlite"))) as store:
            return (await store.read_erasures([])).sums

    assert asyncio.run(sums()) is None
