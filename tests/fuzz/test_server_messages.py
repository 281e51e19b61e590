"""Messages between servers and shapers. These hold the secret and are believed, but may be broken, late or repeated."""

import random

import msgspec
import pytest
from fuzz.rogues import EFFORT, Wire, crowded_cell, twisted
from hypothesis import given, settings
from hypothesis import strategies as st

from draftcell import __version__
from draftcell.lab.shaper.uplink import RadioUplink
from draftcell.lab.sim.world import World
from draftcell.protocol import peer
from draftcell.protocol.greeting import VERSION, Greeting, greetings
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.protocol.shaper import Applied, Shares, applied_decoder, shares_decoder
from draftcell.settings import CellSettings
from draftcell.uplink.control_port import ControlPort


def malformed(rng, message, decoder):
    while True:
        data = twisted(rng, peer.encode(message))
        try:
            decoder.decode(data)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            return data


def overhear(machine, heard):
    """Keeps every message that the server gets, with the way to give it again."""
    peers = machine.node._peers
    receive = peers.receive

    def keep(sender, message):
        heard.setdefault(type(message), []).append((machine, sender, peer.encode(message)))
        receive(sender, message)

    peers.receive = keep


def busy_fleet(seed):
    trial, heard = crowded_cell("flow", 14, seed + 1, max_batch=8, cells=2, servers=4, lend=True), {}
    for machine in trial.machines.values():
        overhear(machine, heard)
    trial.run_for(2)
    trial.move(0, 1)
    repair = trial.faults.inject("pause", trial.primary(0))
    trial.run_for(2)
    repair()
    trial.settle()
    assert len(heard) >= 15, f"too few kinds of message to test: {heard.keys()}"
    return trial, heard


@pytest.mark.parametrize("seed", range(EFFORT))
def test_a_malformed_message_from_a_peer_closes_only_its_link(seed):
    rng, (trial, heard) = random.Random(seed), busy_fleet(seed)
    for _ in range(1000):
        machine, _, data = rng.choice(rng.choice(list(heard.values())))
        wire = Wire(machine, machine.node.accept_peer)
        greeting = Greeting(VERSION, peer.Member("broken", 1), machine.verifier.fingerprint, release=__version__)
        if rng.random() < 0.2:
            wire.tell(malformed(rng, greeting, greetings))
        else:
            wire.tell(peer.encode(greeting))
            wire.tell(malformed(rng, peer.messages.decode(data), peer.messages))
        assert wire.reason.startswith("not a message between servers")
    trial.conclude()


@pytest.mark.parametrize("seed", range(EFFORT))
def test_old_messages_from_peers_break_no_promise_when_they_come_again(seed):
    rng, (trial, heard) = random.Random(seed), busy_fleet(seed)
    for _ in range(400):
        machine, sender, data = rng.choice(rng.choice(list(heard.values())))
        machine.node._peers.receive(sender, peer.messages.decode(data))
        trial.run_for(0.01)
    trial.conclude()


def test_a_malformed_answer_from_a_shaper_does_not_stop_the_primary():
    rng, trial = random.Random(1), crowded_cell("flow", 10)
    for _ in range(50):
        trial.run_for(0.15)
        trial.primary().node.cells[0].service.shares.received(malformed(rng, Applied(1, "no"), applied_decoder))
    trial.conclude()


class Control:
    def __init__(self, table):
        self.answer = self.reason = None
        self.tell = table.accept(self).received

    def send(self, data):
        self.answer = applied_decoder.decode(data)

    def close(self, reason):
        self.reason = reason


def share_table():
    return ControlPort(0, RadioUplink(CellSettings(id=0, home="a"), World(0)), lambda *change: None)


amounts = st.sampled_from([-1, 0, 1000, 400_000, WHOLE_UPLINK, WHOLE_UPLINK + 1, 2**64 - 1])
tables = st.dictionaries(st.sampled_from(["", "a", "b", "c"]), amounts)
changes = st.builds(Shares, st.sampled_from([0, 0, 0, 1]), st.integers(-1, 4), st.just(1), st.booleans(), tables)


@settings(max_examples=200 * EFFORT, derandomize=True, deadline=None, database=None)
@given(st.lists(st.tuples(st.integers(0, 1), changes), max_size=20))
def test_a_shaper_takes_changes_whole_within_capacity_and_from_the_highest_epoch(steps):
    table, highest = share_table(), 0
    links = [Control(table), Control(table)]
    for number, change in steps:
        before, state = dict(table.shares), dict(vars(table))
        links[number].tell(peer.encode(change))
        if links[number].answer.refusal:
            assert (table.shares, vars(table)) == (before, state)
        else:
            wanted = ({} if change.whole else before) | change.shares
            assert table.shares == {phone: share for phone, share in wanted.items() if share}
            assert (change.cell, change.epoch >= highest) == (0, True)
            highest = change.epoch
        assert sum(table.shares.values()) <= WHOLE_UPLINK
        assert all(share > 0 for share in table.shares.values())


def test_a_malformed_change_closes_its_link_and_changes_no_share():
    rng, table = random.Random(1), share_table()
    Control(table).tell(peer.encode(Shares(0, 1, 1, True, {"a": 1000})))
    for _ in range(1000 * EFFORT):
        link = Control(table)
        link.tell(malformed(rng, Shares(0, 2, 2, True, {"b": 5000}), shares_decoder))
        assert (link.reason.startswith("not a share change"), table.shares) == (True, {"a": 1000})
