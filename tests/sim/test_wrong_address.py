"""For a while, a server's name leads to another server, as when a resolver gives out a reused address."""

import pytest
from simulated import running


@pytest.mark.parametrize("answering", ["s0", "s1"])
def test_a_server_is_reached_once_its_address_is_right_again(answering):
    sim = running(2, for_s=2)
    fleet, ports, absent = sim.fleet, sim.backhaul.ports, sim.machines["s2"]
    absent.kill()
    ports[fleet.peer_url(fleet.server("s2"))] = ports[fleet.peer_url(fleet.server(answering))]
    sim.run_for(3)
    assert sim.primary().node._peers.failures["s2"].reason == f"{answering} answers at that address"
    absent.start(fleet)
    sim.run_until(sim.whole, 3, "the server to be a standby again")
    sim.conclude()
