"""Cells with no shaper, whose radio would carry far more than their stated capacity."""

import secrets
from itertools import pairwise

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, events, scenario, target

from draftcell.client.pacer import Pacer
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.lab.scenario.spec import fleet_for
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import SimShaper
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

CAPACITY_BYTES_S = 12_500
HUGE = "x" * 130_000


class Unshaped(Trial):
    def __init__(self, *groups, capacity_mbit_s=CAPACITY_BYTES_S * 8 / 1e6, padding=0, **keys):
        plan = scenario(*groups, **{"max_batch": 64, "fixed_ms": 30} | keys)
        fleet = fleet_for(plan, ControlSettings())
        cell = replace(fleet.cells[0], shaper=None, capacity_mbit_s=capacity_mbit_s, bytes_per_draft_token=padding)
        super().__init__(plan, ControlSettings(), Hardware(), seed=1, fleet=replace(fleet, cells=(cell,)))

    def reload(self, fleet):
        self.stations[0] = SimShaper(replace(fleet.cells[0], capacity_mbit_s=1e5), "", self.backhaul, self.note)
        super().reload(fleet)


@pytest.fixture
def arrivals(monkeypatch):
    """The size of each message that reaches a server."""
    sizes, received = [], PhoneConnection.received

    def note(connection, data):
        sizes.append(len(data) + 52)
        received(connection, data)

    monkeypatch.setattr(PhoneConnection, "received", note)
    return sizes


@pytest.fixture(params=["paces itself", "ignores its share"])
def any_phone(request, monkeypatch):
    if request.param == "ignores its share":
        monkeypatch.setattr(Pacer, "follow", lambda pacer, status: None)


def longest_wait_s(sim):
    times = {}
    for row in sim.rows:
        if row["event"] in ("admit", "ack"):
            times.setdefault(row["session"], []).append(row["t"])
    return max(late - early for each in times.values() for early, late in pairwise(each))


@pytest.mark.parametrize(
    ("group", "padding", "least"),
    [({"prompt_bytes": 16_000, "reply_tokens": 30}, 0, 0.7), ({"draft_tokens_s": 60}, 100, 0.15)],
    ids=["prompts", "heavy drafts"],
)
def test_phones_that_want_more_keep_within_the_capacity(any_phone, arrivals, group, padding, least):
    sim = Unshaped({"count": 5, "think_s": 0} | group, padding=padding, max_batch=2)
    sim.run_for(20)
    arrivals.clear()
    sim.run_for(90)
    assert least * CAPACITY_BYTES_S < sum(arrivals) / 90 < 1.05 * CAPACITY_BYTES_S
    assert longest_wait_s(sim) < 2
    assert len({row["phone"] for row in events(sim, "admit", 60)}) == 5


def test_a_phone_deep_in_debt_keeps_its_tokens_coming_and_resumes_after_a_kill(any_phone):
    sim = Unshaped({"count": 4, "prompt_bytes": 130_000, "reply_tokens": 3000})
    sim.run_for(15)
    assert len(events(sim, "admit")) == 4
    assert longest_wait_s(sim) < 2
    sim.primary().kill()
    sim.run_for(15)
    assert longest_wait_s(sim) < 5
    assert len({row["phone"] for row in events(sim, "ack", 28)}) == 4
    assert not events(sim, "refuse") + events(sim, "wait") + events(sim, "error")


def test_the_shares_that_phones_are_told_fit_the_uplink_and_keep_the_floor():
    sim = Unshaped(40, capacity_mbit_s=40)
    probes = [Probe(sim, name=f"probe{number}") for number in range(3)]
    for probe in probes:
        probe.ask(LONG)
    sim.run_for(5)
    links = sim.primary().node.cells[0].connections
    seated = sim.primary().node.cells[0].service.shares.shares
    assert 2_500_000 < sum(links[phone][0].throttle.account.bytes_s for phone in seated) <= 5_000_000
    for number, probe in enumerate(probes):
        assert probe.all(wire.Status)[-1].share_bytes_s == links[f"probe{number}"][0].throttle.account.bytes_s >= 5000


def test_dialling_again_earns_nothing_but_a_resume_never_waits():
    sim = Unshaped({"count": 1, "join_s": 900})
    first, request = Probe(sim), wire.Request(HUGE, 1, 3000)
    first.ask(request)
    first.link.close()
    second = Probe(sim)
    second.resume(request, 0)
    second.wait_for(wire.Admit, within_s=0.5)
    second.link.close()
    third = Probe(sim)
    third.send(wire.Ask(2, wire.Request(secrets.token_hex(500), 1, 5)))
    assert sim.run_until(lambda: third.all(wire.Admit), 30, "the debt to be paid") > 7


def test_a_link_that_is_not_read_keeps_its_seat_and_one_far_ahead_is_closed():
    sim = Unshaped({"count": 1, "join_s": 900})
    probe = Probe(sim)
    probe.ask(LONG)
    junk = wire.Draft(0, [1], False, 0, 0, 0, HUGE.encode())
    for _ in range(4):
        probe.send(junk)
    sim.run_for(25)
    assert not probe.all(wire.Refuse | wire.Wait)
    assert probe.tokens() == target(LONG)[: len(probe.tokens())]
    assert len(probe.tokens()) > 12
    assert sim.primary().name == "s0"
    for _ in range(70):
        probe.send(junk)
    sim.run_for(1)
    assert not probe.link.open


def test_an_ample_uplink_delays_no_prompt(any_phone):
    sim = Unshaped({"count": 3, "prompt_bytes": 130_000, "reply_tokens": 200, "think_s": 2}, capacity_mbit_s=40)
    sim.run_for(20)
    asked = {row["session"]: row["t"] for row in events(sim, "ask")}
    waits_s = [row["t"] - asked[row["session"]] for row in events(sim, "admit")]
    assert len(waits_s) > 6
    assert max(waits_s) < 0.2
