"""Only an operator ends a drain, and not while the server is on its way out."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from folders import flip
from real_fleet import OPEN, real_fleet, until

from draftcell.admin.groups import leaving
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster


def status(fleet):
    return msgspec.json.decode(fleet.http("a", "/status")[1], type=ServerStatus)


def draining(fleet):
    return json.loads(fleet.http("a", "/status")[1])["draining"]


def test_a_drain_outlasts_a_restart_for_damage_and_not_one_that_was_ordered(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.run("drain", "a").check_returncode()
        flip(max((tmp_path / "a").glob("cell-0/log-*")), 30, 0)
        until(lambda: fleet.log("a").count(OPEN) == 2, 60)
        assert draining(fleet)
        assert fleet.http("a", "/restart", "POST")[0] == 200
        until(lambda: fleet.log("a").count(OPEN) == 3, 60)
        assert not draining(fleet)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_server_that_is_stopping_takes_no_work_back_and_claims_no_empty_folder(tmp_path, workers):
    cells = tuple(CellSettings(id=cell, home="a") for cell in range(2))
    with real_fleet(tmp_path, "ab", cells=cells, workers={"a": workers}, start_s=90) as fleet:
        fleet.kill("b")  # so that the stop lasts
        fleet.servers["a"].process.send_signal(signal.SIGTERM)
        until(lambda: draining(fleet))
        for path in ("/sessions", "/drain"):
            status, text = fleet.http("a", path, "DELETE")
            assert status == 409 and "is stopping or restarting" in text
        assert draining(fleet)


@pytest.mark.parametrize("workers", [1, 2])
def test_of_a_drain_and_a_restart_that_overlap_the_later_is_refused(tmp_path, workers):
    with real_fleet(tmp_path, "abcd", workers={"a": workers}) as fleet, ThreadPoolExecutor() as pool:
        fleet.servers["d"].process.send_signal(signal.SIGSTOP)
        fleet.run("drain", "b").check_returncode()
        code, text = fleet.http(
            "a", "/restart", "POST", within_s=60
        )  # as from a command that had looked before the drain
        assert code == 409 and "b is draining" in text

        fleet.run("drain", "b", "--undo").check_returncode()
        ordered = pool.submit(fleet.http, "a", "/restart", "POST", within_s=60)
        until(lambda: leaving(seen := status(fleet)) and not seen.draining)  # which is what a drain looks for
        assert ordered.result()[0] == 200
