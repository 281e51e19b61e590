"""A server and its front fail as one, whichever of the two is killed or paused."""

import socket

import pytest
from real_fleet import front_of, real_fleet, riders, until

from draftcell.net.process import CRASHED

pytestmark = pytest.mark.cluster


def leader(fleet, names):
    return next((name for name in names if fleet.cell(name).get("serving")), None)


def flowing(times):
    before = len(times)
    until(lambda: len(times) > before + 200)


def test_a_server_ends_with_its_front(tmp_path):
    with real_fleet(tmp_path) as fleet, riders(fleet, "pq") as times:
        front_of(fleet, "a").kill()
        assert fleet.servers["a"].process.wait(30) == CRASHED
        until(lambda: leader(fleet, "bc"))
        flowing(times)
        assert "the phones' links has ended" in fleet.log("a")


def test_a_server_stands_still_while_its_front_does_and_then_returns(tmp_path):
    with real_fleet(tmp_path) as fleet, riders(fleet, "pq") as times:
        front = front_of(fleet, "a")
        front.suspend()
        until(lambda: leader(fleet, "bc"))
        flowing(times)
        with pytest.raises(OSError, match="timed out"):
            fleet.http("a", "/status")
        front.resume()
        fleet.settled("a")
        flowing(times)


@pytest.mark.parametrize("paused", [False, True])
def test_a_killed_server_leaves_no_front_on_its_port(tmp_path, paused):
    def port_is_free():
        try:
            socket.create_server(("127.0.0.1", fleet.settings.servers[0].port)).close()
        except OSError:
            return False
        return True

    with real_fleet(tmp_path) as fleet:
        until(lambda: "listening for phones" in fleet.log("a"))
        assert not port_is_free()
        if paused:
            front_of(fleet, "a").suspend()
        fleet.kill("a")
        until(port_is_free)
