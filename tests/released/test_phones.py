"""A released phone's own bytes, replayed to today's servers, whose answers are read as that phone reads them."""

import json
from pathlib import Path

import msgspec
from msgspec import Struct
from simulated import running, target

from draftcell.lab.scenario.spec import draw_phones
from draftcell.protocol.phone import Request

REQUEST = Request("Wann fährt der Zug? 🚆", 7, 60, stop=("never",))
RESUMED_AT = 30


class Message(Struct, array_like=True):
    """These are frozen copies. A released phone ignores added fields, and closes the link on any other tag."""


class Status(Message, tag=16):
    epoch: int
    serving: bool
    servers: list[str]
    padding: int


class Admit(Message, tag=17):
    ticket: int
    session: bytes


class Order(Struct, array_like=True):
    send_at: int
    step: int
    send_max: int
    draft_max: int


class Ack(Message, tag=18):
    ticket: int
    position: int
    tokens: list[int]
    finish: int
    stamp: int
    order: Order


class Replay:
    def __init__(self, sim, frames):
        self.heard = []
        url = sim.fleet.phone_url(sim.fleet.server(sim.primary().name))
        spec = msgspec.structs.replace(draw_phones(sim.scenario)[0], phone="rider", channel=1.0, round_trip_ms=2)
        link, last_s = sim.stations[0].dial(spec, url, self), frames[0][0]
        for at_s, frame in frames[:-1]:
            sim.run_for(2 * (at_s - last_s))
            link.send(bytes.fromhex(frame))
            last_s = at_s
        sim.run_for(1)
        link.send(bytes.fromhex(frames[-1][1]))
        sim.run_for(0.5)
        self.acks = [message for message in self.heard if isinstance(message, Ack)]
        self.tokens = [token for ack in self.acks for token in ack.tokens]

    def received(self, data):
        self.heard.append(msgspec.msgpack.decode(data, type=Status | Admit | Ack))

    def closed(self, reason):
        raise AssertionError(f"the server closed the link: {reason}")


def test_a_released_phone_asks_drafts_leaves_and_resumes():
    sim = running(1, fixed_ms=60)
    first, second = (Replay(sim, frames) for frames in json.loads(Path(__file__).with_name("phone.json").read_text()))
    assert RESUMED_AT <= len(first.tokens) < REQUEST.max_tokens
    assert first.tokens == target(REQUEST)[: len(first.tokens)]
    assert second.tokens == target(REQUEST)[RESUMED_AT:]
    assert second.acks[-1].finish == 2
