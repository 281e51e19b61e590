"""A phone that hears its primary, while nothing that it sends gets there."""

import pytest
from msgspec.structs import replace
from simulated import running

from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.radio import Handset
from draftcell.protocol import phone as wire
from draftcell.protocol.packed import read_phone
from draftcell.settings import cell_urls


class CutAfterHello:
    def __init__(self, link):
        self.close, self.reached, self._link = link.close, True, link

    def send(self, data):
        if isinstance(read_phone(data), wire.Hello):
            self._link.send(data)


@pytest.mark.parametrize("slow", [False, True])
@pytest.mark.parametrize("cut", [False, True])
def test_a_rider_who_moves_resumes_though_the_way_up_to_the_primary_is_cut(cut, slow):
    sim = running(1, {"cell": 1, "count": 5})
    handset = Handset(replace(draw_phones(sim.scenario)[0], phone="app", channel=1.0), sim.stations[0])
    if slow:
        handset.spec = replace(handset.spec, round_trip_ms=450)
    urls = cell_urls(sim.fleet, 1)

    class Network:
        def dial(self, url, receiver):
            link = handset.dial(url, receiver)
            return CutAfterHello(link) if cut and url == urls[0] and phone.cell == 1 else link

    phone = Phone(sim.world, Network(), NoDrafter(), cell_urls(sim.fleet, 0), 0, "app")
    session = phone.ask(wire.Request("Trains?", 1, 2000), Listener())
    sim.run_until(lambda: session.tokens, 10, "a first token")
    handset.station, shown = sim.stations[1], len(session.tokens)
    phone.move(urls, 1)
    sim.run_for(5)
    assert len(session.tokens) > shown


def test_a_rider_who_comes_back_without_a_seat_does_not_wait_for_the_way_up_to_be_mended():
    sim = running(1, {"count": 5})
    handset = Handset(replace(draw_phones(sim.scenario)[0], phone="app", channel=1.0), sim.stations[0])
    urls, dialled, tunnel = cell_urls(sim.fleet, 0), [], []

    class Network:
        def dial(self, url, receiver):
            dialled.append(link := handset.dial(url, receiver))
            if tunnel and sim.world.time() < tunnel[0]:
                link.close()
            return CutAfterHello(link) if tunnel and url == urls[0] else link

    phone = Phone(sim.world, Network(), NoDrafter(), urls, 0, "app")
    session = phone.ask(wire.Request("Trains?", 1, 2000), Listener())
    sim.run_until(lambda: session.tokens, 10, "a first token")
    tunnel.append(sim.world.time() + 20)
    for link in dialled:
        link.close()
    sim.run_for(20)
    shown = len(session.tokens)
    sim.run_until(lambda: phone.links.primary, 15, "a link to the primary")
    sim.run_for(5)
    assert len(session.tokens) > shown
