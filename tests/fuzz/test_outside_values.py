"""Values that are well formed and well signed, and still absurd. Each is refused where it enters, or does no harm."""

import asyncio
import json
import random
import re
import time
from contextlib import suppress
from typing import get_args

import jwt
import msgspec
import pytest
from fuzz.bending import bends
from fuzz.rogues import EFFORT, Wire, crowded_cell
from fuzz.test_server_messages import Control, share_table
from hypothesis import example, given, settings
from hypothesis import strategies as st
from simulated import RIDERS

from draftcell import __version__
from draftcell.cell.link_texts import LinkTexts
from draftcell.cell.relay import RelayEvent
from draftcell.enforcer.gateway import KernelShaper
from draftcell.errors import TokenError
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.machine import Hardware
from draftcell.net.credentials import Credentials
from draftcell.protocol import peer
from draftcell.protocol.greeting import VERSION, Greeting
from draftcell.protocol.lending import Borrow, Excerpt, Lent, Loan, Need, Offer, Stock, Warm
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.protocol.phone import Finish, Request, session_id
from draftcell.protocol.shaper import Applied, Shares
from draftcell.settings import CellSettings, ControlSettings
from draftcell.uplink.control_port import ControlPort

SECRET = b"a secret that only this test signs with"
REQUEST = Request("Next train?", 1, 5)
SESSION = bytes(12)
EXCERPT = Excerpt(SESSION, REQUEST, 0, b"")

texts = st.text(st.characters(exclude_categories=()), max_size=70) | st.text("a\ud83d\ude87\0", max_size=4)
anything = st.recursive(st.none() | st.booleans() | st.integers() | st.floats() | texts, st.lists, max_leaves=4)


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    (file := tmp_path_factory.mktemp("fleet") / "secret").write_bytes(SECRET)
    return Credentials(str(file))


@settings(max_examples=300 * EFFORT, derandomize=True, database=None)
@given(texts, st.dictionaries(st.sampled_from(["sub", "exp", "aud", "iat", "nbf", "iss", "jti"]), anything, max_size=1))
@example("rider \ud83d", {})
def test_a_signed_token_is_refused_or_gives_a_name_that_can_be_sent_and_saved(credentials, name, odd):
    claims = {"aud": "phone", "sub": name, "exp": int(time.time()) + 600} | odd
    token = jwt.api_jws.encode(json.dumps(claims).encode(), jwt.Key.load(SECRET, "HS256"), "HS256")
    with suppress(TokenError):
        grant = credentials.grant("phone", token)
        assert len(session_id(grant.name, REQUEST)) == 12
        assert msgspec.msgpack.decode(peer.encode(grant))[0] == grant.name


@pytest.mark.parametrize(
    "message",
    [
        peer.Fetched(0, SESSION, "ann", peer.Piece(SESSION, 0, 0, b"odd", Finish.NOT_YET, None)),
        peer.Filled(0, 1, 1, [peer.Piece(SESSION, 2**63, 0, b"", Finish.NOT_YET, None)]),
        peer.Holdings(0, 1, 1, True, 0, 0, [], {}, True, {}),
        peer.Decline(0, 1, 1, peer.Record(2**64 - 1, 1, peer.Member("s0", 1), ())),
        Lent(0, 1, [([-1], Finish.NOT_YET)]),
        Offer(0, 2**40, 0, 0.1, 0.0),
        Stock(0, 1, {}, float("nan")),
        Warm(0, 1, [(EXCERPT, 65, 0.0)], [], 0, False),
        Borrow(0, 1, None, [Loan(EXCERPT, [1, 2], [1, 0])]),
        peer.FromRelay(0, [(1, RelayEvent.OPEN, b"\xc1")]),
        peer.ToRelay(0, [(1, RelayEvent.CLOSE, b"\xff")]),
    ],
    ids=lambda message: type(message).__name__,
)
def test_an_impossible_message_from_a_peer_closes_its_link(message):
    machine = crowded_cell("flow", 1).primary()
    wire = Wire(machine, machine.node.accept_peer)
    wire.tell(
        peer.encode(Greeting(VERSION, peer.Member("broken", 1), machine.verifier.fingerprint, release=__version__))
    )
    wire.tell(peer.encode(message))
    assert str(wire.reason).startswith("not a message between servers")


def lending_fleet(seed):
    """Not watched, since a server that is lied to may break promises. It may not raise."""
    verifier = {"max_batch": 4, "fixed_ms": 60, "prefill_token_ms": 1, "cache_tokens": 20_000}
    plan = {"seed": 1, "duration_s": 1000, "uplink": {"capacity_mbit_s": 10}, "verifier": verifier}
    plan |= {"servers": 4, "lend": True}
    scenario = msgspec.convert(plan | {"phones": [RIDERS | {"count": 10}, RIDERS | {"cell": 1, "count": 1}]}, Scenario)
    return Cluster(scenario, fleet_for(scenario, ControlSettings()), Hardware(), seed)


KINDS = {
    "writes": (peer.Write, peer.Confirm),
    "catching up": (peer.Lead, peer.Join, peer.Compare, peer.Holdings, peer.Fill, peer.Filled, peer.Decline),
    "elections": (peer.PreVote, peer.Witness, peer.HandoverRequest, *get_args(peer.AboutHandover)),
    "loans": (Need, Offer, Borrow, Lent),
    "polls": (Warm, Stock),
}


@pytest.mark.parametrize("seed", range(EFFORT))
@pytest.mark.parametrize("kinds", KINDS)
def test_no_absurd_value_from_a_peer_raises_in_a_server(monkeypatch, kinds, seed):
    rng, sim, encode, bent = random.Random(seed), lending_fleet(seed), LinkTexts.encode, []

    def encode_some_wrongly(texts, message):
        if not isinstance(message, KINDS[kinds]) or rng.random() > 0.2:
            return encode(texts, message)
        bent.append(rng.choice(list(bends(message)))[1])
        return peer.encode(bent[-1])

    sim.begin()
    sim.run_for(1)
    monkeypatch.setattr(LinkTexts, "encode", encode_some_wrongly)
    for machine in [*sim.machines.values()][:3]:
        sim.run_for(2)
        machine.process.pause()
        sim.run_for(1.5)
        machine.process.resume()
    assert len(bent) >= 3


def test_no_absurd_answer_from_a_shaper_raises_in_the_primary():
    trial = crowded_cell("flow", 4)
    for _, answer in bends(Applied(1, "", {"0": 1000}, ["0"])):
        trial.primary().node.cells[0].service.shares.received(peer.encode(answer))
        trial.run_for(0.05)
    trial.conclude()


CHANGE = Shares(0, 1, 2, True, {"ann": 5000, "bob": 1000}, {"ann": "10.0.0.2", "bob": "10.0.0.3"})
ADDRESSES = ["10.0.0.2\nqdisc del dev eth0 root", "10.0.0.2/8", "010.0.0.2", "::1", "10.0.0.\u0663", "1" * 5000]


def odd_changes():
    yield from (change for _, change in bends(CHANGE))
    yield from (msgspec.structs.replace(CHANGE, addresses={"ann": address}) for address in ADDRESSES)
    phones = range(3000)  # more than there are classes
    yield Shares(0, 1, 2, True, {f"p{n}": 1 for n in phones}, {f"p{n}": f"10.0.{n // 250}.{n % 250}" for n in phones})


def test_no_absurd_change_raises_in_a_shaper_or_overfills_it():
    for change in odd_changes():
        table = share_table()
        Control(table).tell(peer.encode(change))
        assert all(share > 0 for share in table.shares.values()) and sum(table.shares.values()) <= WHOLE_UPLINK


def test_no_absurd_change_raises_in_the_enforcer_or_gets_into_its_commands(monkeypatch):
    commands = []

    async def run(program, *arguments, script=""):
        commands.extend(script.splitlines())
        return ""

    async def enforce(change):
        gateway = KernelShaper(CellSettings(id=0, home="a"), "eth0", [])
        following, table = asyncio.create_task(gateway.follow()), ControlPort(0, gateway, lambda *_: None)
        for each in (change, CHANGE):
            (link := Control(table)).tell(peer.encode(each))
            while link.answer is None and link.reason is None:
                assert not following.done(), following.exception()
                await asyncio.sleep(0)
        following.cancel()

    monkeypatch.setattr("draftcell.enforcer.gateway._run", run)
    for change in odd_changes():
        asyncio.run(enforce(change))
    assert commands
    assert [line for line in commands if not re.fullmatch(r"(class|filter) \w+ dev dcell0 [a-z0-9:./ ]+", line)] == []
