"""A phone with no radio, as each of a station gateway's is."""

import pytest
from msgspec.structs import replace
from simulated import running, target

from draftcell.client.links import Links
from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.radio import Handset
from draftcell.protocol import phone as wire
from draftcell.settings import cell_urls


@pytest.mark.parametrize("wired", [False, True])
def test_it_calls_no_standby_at_a_silence_and_still_resumes_in_time(monkeypatch, wired):
    sim, callers = running(1), set()
    handset = Handset(replace(draw_phones(sim.scenario)[0], phone="app", channel=1.0), sim.stations[0])
    phone = Phone(sim.world, handset, NoDrafter(), cell_urls(sim.fleet, 0), 0, "app", wired=wired)
    call = Links._call
    monkeypatch.setattr(Links, "_call", lambda links, lines: (callers.add(links), call(links, lines)))
    session = phone.ask(request := wire.Request("Trains?", 1, 2000), Listener())
    sim.run_for(15)
    sim.faults.pause(sim.primary(0))
    sim.run_for(0.2)
    shown = len(session.tokens)
    sim.run_until(lambda: len(session.tokens) > shown, 4.8, "the reply to go on")
    assert session.tokens == target(request)[: len(session.tokens)]
    assert (phone.links in callers) != wired
