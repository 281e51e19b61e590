"""What the fleet file makes of a site disk."""

import msgspec
import pytest

from draftcell.settings import Fleet

SERVERS = [*({"name": name} for name in "abc"), {"name": "d", "disk_only": True}]


def fleet(*cells, servers=SERVERS):
    return msgspec.convert({"servers": servers, "cells": [{"id": n} | cell for n, cell in enumerate(cells)]}, Fleet)


def test_a_disk_is_a_candidate_of_its_own_cells_only():
    plan = fleet({"home": "b", "site_disk": "d"}, {"home": "c"})
    assert [plan.candidates(cell) for cell in plan.cells] == [list("bdca"), list("cab")]
    assert [plan.standbys_of(cell) for cell in plan.cells] == [3, 2] and plan.neighbours("c") == ["a", "b"]


@pytest.mark.parametrize(
    ("cells", "servers", "words"),
    [
        ([{"home": "d"}], SERVERS, "must be one of a, b, c"),
        ([{"home": "a", "site_disk": "b"}], SERVERS, "must be a server with disk_only"),
        ([{"home": "a", "site_disk": "e"}], SERVERS, "must be a server with disk_only"),
        ([{"home": home, "site_disk": "d"} for home in "ab"], SERVERS, "only one home's cells"),
        ([{"home": "c"}], SERVERS[2:], "needs a second server"),
    ],
)
def test_a_site_that_could_not_work_is_refused(cells, servers, words):
    with pytest.raises(msgspec.ValidationError, match=words):
        fleet(*cells, servers=servers)
