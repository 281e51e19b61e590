"""Before a fleet's first `apply`, no edit of a server's own file deletes sessions."""

import asyncio
import signal

import pytest
from msgspec.structs import replace
from real_fleet import first_tokens, real_fleet, until

from draftcell.client import Request
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster

ADVICE = "only `draftcell apply --deleting 0 retention_s` does"


def test_neither_a_reload_nor_a_start_takes_an_edit_that_deletes(tmp_path):
    with real_fleet(tmp_path, "ab", workers={"b": 2}) as fleet:
        asyncio.run(first_tokens(fleet, Request("Next train?", 1, 20)))
        saved = fleet.http("a", "/cells/0/sessions")
        fleet.write(replace(fleet.settings, retention_s=15, cells=(CellSettings(id=7, home="b"),)))
        refused = fleet.run("reload")
        assert (refused.returncode, refused.stderr.count(ADVICE)) == (1, 2)
        fleet.servers["a"].process.send_signal(signal.SIGHUP)
        until(lambda: ADVICE in fleet.log("a"))
        assert ADVICE in fleet.http("a", "/restart", "POST")[1]

        for _ in range(2):  # the second start goes by what the first has kept
            fleet.kill("a"), fleet.kill("b")
            fleet.start("a"), fleet.start("b")
            fleet.settled("a"), fleet.settled("b", 7)
            assert fleet.http("a", "/cells/0/sessions") == saved
            assert not any("retention_s" in fleet.http(name, "/settings")[1] for name in "ab")
        assert ADVICE in fleet.run("status").stdout

        assert fleet.run("apply").returncode == 2
        assert fleet.run("apply", "--deleting", 0, "retention_s").returncode == 0
        assert fleet.cell("a") == {} and ADVICE not in fleet.run("status").stdout


@pytest.mark.parametrize("replaced", [False, True])
def test_a_start_serves_on_if_its_file_has_lost_a_cell_and_the_home_too(tmp_path, replaced):
    with real_fleet(tmp_path) as fleet:
        asyncio.run(first_tokens(fleet, Request("Next train?", 1, 20)))
        for name in "abc":
            fleet.kill(name)
        home, *others = fleet.settings.servers
        servers = *others, *[replace(home, name="e")] * replaced
        fleet.write(replace(fleet.settings, servers=servers, cells=(CellSettings(id=7, home="b"),)))
        fleet.start("b"), fleet.start("c")
        until(lambda: any(each.get("serving") and each["sessions"] == 1 for each in map(fleet.cell, "bc")))
        until(lambda: replaced or any(fleet.cell(name, 7).get("serving") for name in "bc"))
        assert "apply --deleting 0" in fleet.log("b")


def test_a_first_edition_is_compared_with_the_file_of_every_server(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        fleet.write(replace(before := fleet.settings, retention_s=2000))
        assert fleet.run("reload", "b").returncode == 0
        fleet.write(before)
        assert "add --deleting retention_s" in fleet.run("apply").stderr
