"""An ask that lists its phone's erasures is saved only if it lists them all."""

from sim.test_expiry_by_line import erase
from simulated import Probe, running, target

from draftcell.protocol import phone as wire


def recalled(*erasures):
    return wire.Request("I live at 14 Zebrafinch Close.", 1, 5, circle=wire.Circle(bytes(16), 0, erasures))


def test_an_ask_that_an_erasure_has_overtaken_is_not_saved():
    sim = running(1)
    probe = Probe(sim)
    session = probe.ask(recalled())
    probe.finish()
    erase(sim)
    probe = Probe(sim)
    probe.send(wire.Ask(1, recalled()))
    assert probe.wait_for(wire.Error).code == wire.ERASED_SINCE
    assert all(each.node.copies[0].table.get(session) is None for each in sim.members())
    probe.send(wire.Enquire(1))
    assert probe.ask(recalled(*probe.wait_for(wire.Kept).erasures)) == session
    probe.finish()
    assert probe.tokens() == target(recalled())


def test_every_server_gives_a_phone_one_sealing_key_until_it_is_erased():
    def keys(name="probe"):
        probes = [Probe(sim, machine, name) for machine in sim.members()]
        for probe in probes:
            probe.send(wire.Enquire(1))
        return {probe.wait_for(wire.Kept).key for probe in probes}

    sim = running(1)
    (before,), (others,) = keys(), keys("other")
    erase(sim)
    (after,) = keys()
    assert len({before, after, others}) == 3 and keys("other") == {others}
