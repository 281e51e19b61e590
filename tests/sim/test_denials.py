"""The primary judges every token by its own settings, at the moment at which it lets the link in."""

from simulated import LONG, Probe, running

from draftcell.net.credentials import Credentials
from draftcell.protocol import phone as wire


def listener(machine):
    return machine.node.resources.listener


def revoke(machine):
    listener(machine)._tokens.become(Credentials(None, revoked=["probe"]))


def linked_to_a_standby(sim):
    probe = Probe(sim, standby := sim.members()[1])
    probe.wait_for(wire.Status)
    return probe, standby.node.cells[0].connections["probe"][0]


def test_a_standby_that_missed_a_revocation_cannot_relay_for_that_name():
    revoke((sim := running(2, for_s=3)).primary())
    probe, _ = linked_to_a_standby(sim)
    probe.send(wire.Alive(lost=True))
    sim.run_for(0.5)
    assert probe.reason == f"{wire.DENIED}the token has been revoked"


def test_a_reply_outlasts_its_token_through_a_relay_too():
    Probe(sim := running(2, for_s=3)).ask(LONG)
    probe, link = linked_to_a_standby(sim)
    link.grant = link.grant._replace(expires=0)
    probe.send(wire.Alive(lost=True))
    sim.run_for(0.5)
    probe.resume(LONG, 0)
    probe.wait_for(wire.Ack)


def test_a_link_that_waits_in_the_lobby_while_its_name_is_revoked_is_not_let_in():
    lobby = listener((sim := running(2, for_s=3)).primary()).lobby
    lobby._left_s = 0  # as in a rush
    probe = Probe(sim)
    sim.run_until(lambda: lobby.waiting, 1, "the link to wait")
    revoke(sim.primary())
    sim.call(sim.primary(), lambda: lobby._next_spell(0))
    sim.run_for(0.5)
    assert (probe.reason, probe.heard) == (f"{wire.DENIED}the token has been revoked", [])
