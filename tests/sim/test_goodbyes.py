"""The simulated radio delivers what a phone sent just before it closed its link."""

from types import SimpleNamespace

from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.sim.links import NetworkStack, Port
from draftcell.lab.sim.network import Backhaul
from draftcell.lab.sim.radio import SimShaper
from draftcell.lab.sim.world import World
from draftcell.settings import CellSettings


def test_a_last_message_arrives_ahead_of_the_close():
    world, heard = World(0), []
    backhaul = Backhaul(world, 0.001, 0)
    server = SimpleNamespace(received=heard.append, closed=heard.append)
    backhaul.listen("ws://s0", Port(NetworkStack(world, "s0"), lambda link: server))
    station = SimShaper(CellSettings(id=0, home="s0"), "ws://shaper0", backhaul, lambda *_, **keys: None)
    link = station.dial(draw_phones(load_scenario("quiet"))[0], "ws://s0", SimpleNamespace())
    world.run_to(world.now + 1)
    link.send(b"goodbye")
    link.close()
    world.run_to(world.now + 1)
    assert heard == [b"goodbye", "the other end closed the link"]
