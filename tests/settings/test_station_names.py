"""A cell's station is named after its first home, and only an operator's word renames it."""

import msgspec
import pytest

from draftcell.editions.edition import Edition, FleetFile, next_edition
from draftcell.editions.shelf import pack, unpack
from draftcell.server import own_file
from draftcell.server.directory import Directory

SERVERS = [{"name": name, "host": f"{name}.example"} for name in ("pinner", "wembley", "harrow")]


def by_apply(file, last):
    return next_edition(file.shared, [last])


def by_start(file, last):
    return own_file.for_start(file, last)[0]


@pytest.mark.parametrize("edit", [by_apply, own_file.for_reload, by_start])
def test_a_cell_keeps_its_stations_name_until_it_is_given_another(tmp_path, edit):
    def written(**cell):
        cells = [{"id": 0, **cell}, {"id": 1, "home": "wembley"}]
        (path := tmp_path / "fleet.toml").write_bytes(msgspec.toml.encode({"servers": SERVERS, "cells": cells}))
        return FleetFile(path)

    edition = Edition(written(home="pinner").shared)
    for cell, name in [
        ({"home": "wembley"}, "pinner"),
        ({"home": "harrow"}, "pinner"),
        ({"home": "harrow", "station": "Pinner Green"}, "Pinner Green"),
        ({"home": "wembley"}, "Pinner Green"),
        ({"home": "wembley", "station": "wembley"}, "wembley"),
    ]:
        edition = unpack(pack(edit(file := written(**cell), edition)))
        assert [each.station_name for each in file.fleet(edition).cells] == [name, "wembley"]


@pytest.mark.parametrize("edit", [by_apply, own_file.for_reload, by_start])
def test_a_server_keeps_its_own_station_when_cells_move(tmp_path, edit):
    def written(homes, names):
        cells = [{"id": n, "home": home, "station": names[n]} for n, home in enumerate(homes.split())]
        (path := tmp_path / "fleet.toml").write_bytes(msgspec.toml.encode({"servers": SERVERS, "cells": cells}))
        return FleetFile(path)

    edition = Edition(written("pinner wembley", "AB").shared)
    for homes, names, own in [
        ("wembley wembley", "AB", ["A", "B", "A"]),
        ("wembley wembley", "AC", ["A", "C", "A"]),
        ("wembley pinner", "AC", ["C", "A", "A"]),
        ("harrow harrow", "AC", ["C", "A", "A"]),
    ]:
        edition = unpack(pack(edit(file := written(homes, names), edition)))
        fleet = file.fleet(edition)
        answers = [Directory(fleet, each["name"], fleet.model, 1, {})("", "ada") for each in SERVERS]
        assert [each.station for each in answers] == own
