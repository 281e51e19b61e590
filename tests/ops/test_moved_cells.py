"""Commands after a cell or a server has moved."""

import pytest
from msgspec.structs import replace
from ops.test_apply import apply, desk, said
from real_fleet import RealFleet, real_fleet, until

from draftcell.editions import current
from draftcell.errors import UserError
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster


def test_a_stations_name_comes_from_the_servers_while_the_store_is_down(tmp_path, monkeypatch):
    async def down(file):
        raise UserError("the record store does not answer")

    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="b")
    with real_fleet(tmp_path, cells=cells) as fleet:
        file = desk(fleet)
        assert apply(fleet, file, cells=(replace(cells[0], home="b"), cells[1])).returncode == 0
        monkeypatch.setattr(current, "stored_edition", down)
        assert [cell.station_name for cell in current.current_fleet(file, naming_stations=True).cells] == ["a", "b"]
        for name in "abc":
            fleet.kill(name)
        with pytest.raises(UserError, match="the stations' names cannot be had"):
            current.current_fleet(file, naming_stations=True)


def test_a_server_that_is_told_where_to_listen_restarts_after_a_change_of_host(tmp_path, monkeypatch):
    def start(fleet, name):
        options = "--fleet", fleet.file, "--name", name, "--data", tmp_path / name, "--listen", "127.0.0.1"
        fleet.servers[name] = fleet.children.start(name, *DRAFTCELL, "serve", *options)

    monkeypatch.setattr(RealFleet, "start", start)
    with real_fleet(tmp_path) as fleet:
        until(lambda: all(said(fleet, name) for name in "abc"))
        assert fleet.run("drain", "c").returncode == 0
        *others, moved = fleet.settings.servers
        assert apply(fleet, desk(fleet), servers=(*others, replace(moved, host="localhost"))).returncode in (0, 3)
        until(lambda: said(fleet, "c").get("draining") is False)
