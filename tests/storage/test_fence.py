"""The lineage names the latest release to have used the store."""

import pytest
import uvloop

from draftcell.errors import UserError
from draftcell.records.client import opened_for_command
from draftcell.records.lineage import Stamp
from draftcell.records.registry import Registry
from draftcell.settings import CellSettings, Fleet, RecordSettings, ServerSettings


@pytest.fixture
def call(tmp_path, monkeypatch):
    servers = tuple(ServerSettings(name=name, host=name) for name in "ab")
    records = RecordSettings(sqlite=str(tmp_path / "records"))
    fleet = Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),), records=records)

    async def as_release(release, method, *arguments):
        monkeypatch.setattr("draftcell.records.registry.__version__", release)
        async with opened_for_command(fleet.records) as store:
            return await getattr(Registry(store, fleet), method)(*arguments)

    return lambda *arguments: uvloop.run(as_release(*arguments))


def test_no_server_or_command_changes_a_store_that_a_later_release_has_used(call, tmp_path):
    first, _ = call("0.9.0", "join", None, True)
    later, _ = call("0.10.0", "join", None, True)
    assert (later.fleet, later.generation, later.store) == (first.fleet, first.generation, first.store)
    before = (tmp_path / "records").read_bytes()
    for arguments in [("join", None, True), ("adopt", first)]:
        with pytest.raises(UserError, match=r"upgraded to draftcell 0\.10\.0, and this is 0\.9\.0"):
            call("0.9.0", *arguments)
    assert call("0.10.0", "join", None, True)[0] == later
    assert (tmp_path / "records").read_bytes() == before


def test_a_snapshot_from_before_the_upgrade_is_fenced_again(call, tmp_path):
    call("0.9.0", "join", None, True)
    snapshot = (file := tmp_path / "records").read_bytes()
    stamp = Stamp(call("0.10.0", "join", None, True)[0], str(file.resolve()))
    file.write_bytes(snapshot)
    with pytest.raises(UserError, match="upgraded"):
        call("0.9.0", "join", stamp, False)
    call("0.10.0", "join", stamp, False)
    with pytest.raises(UserError, match="upgraded"):
        call("0.9.0", "join", None, True)
