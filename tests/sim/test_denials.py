"""The primary judges every token by its own settings, at the moment at which it lets the link in."""

import asyncio
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace
from sim.test_restarted_apps import App
from simulated import LONG, Probe, epochs, flowing, running

from draftcell.net.credentials import Credentials
from draftcell.protocol import phone as wire
from draftcell.server.keeping_up import KeepingUp
from draftcell.server.later import EditionProgress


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


@pytest.mark.parametrize(("role", "mark"), [(0, wire.BY_PRIMARY), (1, "")], ids=["the primary", "a standby"])
def test_only_the_primary_marks_its_denial_as_final(role, mark):
    sim = running(2, for_s=3)
    revoke(machine := sim.members()[role])
    probe = Probe(sim, machine, relays=True)
    sim.run_for(0.5)
    assert probe.reason == f"{wire.DENIED}{wire.REVOKED}{mark}"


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


def test_an_ask_whose_token_expires_while_it_waits_starts_no_reply(monkeypatch):
    vetted, sim = [], running(2, for_s=3)
    monkeypatch.setattr(sim.primary().node.resources.verifier, "vet", lambda request, done, _: vetted.append(done))
    (probe := Probe(sim)).send(wire.Ask(1, LONG))
    sim.run_for(0.2)
    (link,) = sim.primary().node.cells[0].connections["probe"]
    link.grant = link.grant._replace(expires=0)
    for done in vetted:
        done("", 0.0)
    sim.run_for(0.5)
    assert "expired" in probe.reason and not probe.all(wire.Admit)


def behind_its_standbys(keeper_says):
    """The primary's keeper answers only when the test lets it, by calling what is returned."""
    sim = running(4, for_s=4)
    primary, *standbys = sim.members()

    async def obey(order, body):
        return msgspec.json.encode(keeper_says)

    async def catch_up():
        task = keeping_up.start()
        await asyncio.sleep(0)
        task.cancel()

    keeping_up = KeepingUp(primary.node, obey)
    for machine in standbys:
        sim.call(machine, partial(machine.node.reload, replace(sim.fleet, edition="2-later")))
    sim.run_for(0.1)
    return sim, lambda: sim.call(primary, lambda: asyncio.run(catch_up()))


def test_requests_wait_and_replies_go_on_until_a_later_editions_denials_are_in_force():
    sim, catch_up = behind_its_standbys(EditionProgress(2, stuck=False))
    revoked, other = Probe(sim), Probe(sim, name="other")
    for probe in (revoked, other):
        probe.send(wire.Ask(1, LONG))
    assert flowing(sim, 0.5) and not (revoked.all(wire.Admit) or other.all(wire.Admit))
    revoke(sim.primary())
    catch_up()
    other.wait_for(wire.Ack)
    assert "revoked" in revoked.reason and not revoked.all(wire.Admit)


def test_a_home_that_cannot_take_a_later_edition_hands_its_cell_over_and_stays_a_standby():
    sim, catch_up = behind_its_standbys(EditionProgress(2, stuck=True))
    home = sim.primary()
    catch_up()
    sim.run_for(25)
    assert (home.status(0).role, epochs(sim)) == ("standby", 2)
    sim.conclude()


def test_a_server_stays_unfit_to_lead_when_those_with_the_later_edition_fall_silent():
    sim, catch_up = behind_its_standbys(EditionProgress(2, stuck=True))
    home, *standbys = sim.members()
    catch_up()
    for machine in standbys:
        sim.faults.inject("kill", machine)
    sim.run_for(3)
    sim.call(home, home.node.editions.on_news)
    assert home.node.resources.outdated and not home.node.resources.behind


def cannot_take_edition_2(sim, machine):
    """It has that edition's denials in force, and has failed to take the rest."""

    async def obey(order, body):
        return msgspec.json.encode(EditionProgress(2, stuck=True))

    async def catch_up():
        task = keeping_up.start()
        await asyncio.sleep(0)
        task.cancel()

    keeping_up = KeepingUp(machine.node, obey)
    sim.call(machine, lambda: asyncio.run(catch_up()))


def test_a_cell_stays_at_home_if_no_server_can_take_an_edition_although_the_home_finds_that_out_first():
    sim = running(4, for_s=4)
    home = sim.primary()
    for machine in sim.members():
        cannot_take_edition_2(sim, machine)
        sim.run_for(3)
    assert (sim.primary(), epochs(sim)) == (home, 1)
    sim.conclude()


def test_a_home_can_be_drained_and_gets_its_cell_back_while_no_server_can_take_an_edition():
    sim = running(4, for_s=4)
    home = sim.primary()
    for machine in sim.members():
        cannot_take_edition_2(sim, machine)
    sim.run_for(1)
    sim.call(home, home.node.drain)
    sim.run_until(lambda: sim.serving() and sim.primary() is not home, 5, "a handover")
    sim.call(home, home.node.undrain)
    sim.run_until(lambda: sim.serving() and sim.primary() is home, 15, "the return home")
    sim.conclude()


@pytest.mark.parametrize("taker", [1, 2])
def test_a_home_that_cannot_take_an_edition_hands_its_cell_to_the_standby_that_has_it(taker):
    sim = running(4, for_s=4)
    home, successor = sim.primary(), sim.members()[taker]
    cannot_take_edition_2(sim, home)
    sim.call(successor, partial(successor.node.reload, replace(sim.fleet, edition="2-later")))
    sim.run_for(10)
    assert (sim.primary(), epochs(sim)) == (successor, 2)
    sim.conclude()


@pytest.mark.parametrize("behind", [False, True])
def test_a_phone_that_the_primary_denies_waits_for_no_other_server_unless_the_primary_is_behind(behind):
    sim = running(2, for_s=3)
    revoke(sim.primary())
    sim.faults.inject("pause", sim.members()[2])
    sim.primary().node.resources.behind = behind
    app = App(sim, 0, None)
    session = app.phone.ask(LONG, app)
    sim.run_for(0.3)
    assert (session.over, app.phone.denial) == (not behind, wire.REVOKED)
