"""Phones that do not keep to the protocol, for the simulator. They reach the servers with no shaper in between."""

import os
import random
from itertools import count

import msgspec

from draftcell.lab.scenario.spec import Group, Scenario, UplinkSpec, VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone
from draftcell.protocol.phone import Hello, encode, to_phone
from draftcell.settings import ControlSettings

# FUZZ_SEEDS=100 tries a hundred times as many.
EFFORT = int(os.environ.get("FUZZ_SEEDS", "1"))
NUMBERS = [0, 1, 2, 63, 64, 65, 1000, 8192, 8193, 32_767, 65_535, 65_536, 2**31 - 1]
TEXTS = ["", " ", "a", "\0", "\n", "%s%d", "{0}", "é" * 64, "🚇" * 16, "\u202e", "\ufffd", "x" * 64]
ODD = [None, True, -1, 2**31, 2**63, 2**64 - 1, -(2**63), 0.5, float("nan"), float("inf"), "", "x" * 2000, b"", [], {}]


def crowded_cell(policy, phones, seed=1, max_batch=16, **scenario):
    crowd = {"draft_tokens_s": (5, 60), "agreement": (0.4, 0.9), "channel": (0.35, 1), "round_trip_ms": (10, 40)}
    cells = scenario.pop("cells", 1)
    group = Group(count=phones, cells=cells, join_s=(0, 1), prompt_bytes=50, reply_tokens=(16, 300), **crowd)
    verifier, uplink = VerifierSpec(max_batch=max_batch, fixed_ms=30), UplinkSpec(capacity_mbit_s=10)
    plan = Scenario(seed=seed, duration_s=1000, verifier=verifier, uplink=uplink, phones=(group,), **scenario)
    return Trial(plan, ControlSettings(policy=policy), Hardware(), seed)


class Wire:
    """One link into a server's core, which keeps what the server says."""

    address = ""

    def __init__(self, machine, accept):
        self.said, self.reason = [], None
        self._process = machine.process
        self._receiver = accept(self)

    @property
    def open(self):
        return self.reason is None and self._process.alive

    def send(self, data):
        self.said.append(data)

    def ping(self, answered):
        self._process.run_after(0, self, answered)

    def read(self, on):
        pass

    def close(self, reason=""):
        self.reason = reason

    def tell(self, data):
        if self.open:
            self._receiver.received(data)

    def hang_up(self):
        if self.open:
            self.reason = ""
            self._receiver.closed("the connection was lost")


class Rogue:
    """Remembers enough of its session to send messages that get past the first checks."""

    def __init__(self, trial, name, cell=0):
        self.trial, self.name, self.cell = trial, name, cell
        self.wire = None
        self.heard = []
        self.session, self.position, self.stamp, self.finished = bytes(12), 0, 0, True
        self.seeds = count()

    def dial(self, machine=None):
        machine = machine or self.trial.primary(self.cell)
        if machine.process.alive:
            self.wire = Wire(machine, machine.node.accept_phone)
            self.wire.tell(encode(Hello(phone.VERSION, self.cell, self.name)))

    def say(self, message):
        if self.wire is None or not self.wire.open:
            self.dial()
        if self.wire is not None:
            self.wire.tell(message if isinstance(message, bytes) else encode(message))

    def listen(self):
        while self.wire is not None and self.wire.said:
            message = to_phone.decode(self.wire.said.pop(0))
            self.heard.append(message)
            if isinstance(message, phone.Admit):
                self.session = message.session
            elif isinstance(message, phone.Ack):
                self.position, self.stamp = message.position + len(message.tokens), message.stamp
                self.finished = bool(message.finish)


def twisted(rng: random.Random, data: bytes) -> bytes:
    """The message with one value, or a few bytes, changed."""

    def twist(value):
        if isinstance(value, list) and value and rng.random() < 0.9:
            at = rng.randrange(len(value))
            return value[:at] + rng.choice([[twist(value[at])]] * 6 + [[], [value[at]] * 2]) + value[at + 1 :]
        return rng.choice(ODD + NUMBERS)

    at = rng.randrange(len(data))
    return rng.choice(
        [
            encode(twist(msgspec.msgpack.decode(data))),
            encode(twist(msgspec.msgpack.decode(data))),
            data[:at],
            data[:at] + rng.randbytes(rng.randint(1, 3)) + data[at + 1 :],
            data[:at] + b"\xa2\xed\xa0" + data[at + 1 :],  # a string that is not UTF-8
            data[:at] + b"\xdd\xff\xff\xff\xff",  # an array of four billion
            bytes([data[0] + 1]) + data[1:] + b"\x91" * 15_000 + b"\xc0",  # one field more, nested deeply
            rng.randbytes(rng.randint(0, 40)),
        ]
    )
