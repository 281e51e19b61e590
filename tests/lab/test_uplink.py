import random
from collections import deque
from functools import partial
from itertools import pairwise

import msgspec
import pytest

from draftcell.lab.shaper.uplink import RadioUplink
from draftcell.lab.sim.world import World
from draftcell.protocol.shaper import Shares, applied_decoder
from draftcell.settings import CellSettings
from draftcell.uplink.control_port import ControlPort

# A million bytes a second, so that a share in millionths is also a rate in bytes a second.
CELL = CellSettings(id=0, home="s0", capacity_mbit_s=8, packet_overhead_bytes=50)


class Radio:
    def __init__(self, shares=None, world=None):
        self.world = world or World(0)
        self.start = self.world.now
        self.uplink = RadioUplink(CELL, self.world)
        self.uplink.set_shares(shares or {})
        self.arrived = {}

    def note(self, label):
        self.arrived[label] = self.world.now - self.start

    def send(self, label, size, phone="a", channel=1.0, round_trip_ms=0, pipe=None):
        pipe = pipe or self.uplink.open(phone, channel, round_trip_ms)
        pipe.up(size, partial(self.note, label))
        return pipe

    def until(self, t):
        self.world.run_to(self.start + t)
        return self.arrived


@pytest.mark.parametrize(("size", "cost"), [(1, 51), (1400, 1450), (1401, 1501), (2800, 2900), (10_000, 10_400)])
def test_a_message_pays_for_each_packet_at_share_times_channel(size, cost):
    radio = Radio({"a": 2000})
    radio.send("m", size, channel=0.25, round_trip_ms=40)
    assert radio.until(100) == pytest.approx({"m": cost / 500 + 0.02})


def test_idle_time_cannot_be_saved_up_or_borrowed():
    radio = Radio({"a": 1000, "idle": 900_000})
    radio.until(10)
    radio.send(2, 450, pipe=radio.send(1, 450))
    assert radio.until(20) == pytest.approx({1: 10.5, 2: 11})


def test_the_downlink_has_delay_and_no_limit():
    radio = Radio()
    pipe = radio.uplink.open("a", 0.01, 300)
    for label in range(1000):
        pipe.down(partial(radio.note, label))
    assert list(radio.until(1)) == list(range(1000))
    assert list(radio.arrived.values()) == pytest.approx([0.15] * 1000)


def test_links_of_one_phone_take_turns_by_packet():
    radio = Radio({"a": 1450})
    radio.send("long", 4200)
    radio.send("short", 95)
    assert radio.until(10) == pytest.approx({"short": 1.1, "long": 3.1})


@pytest.mark.parametrize(("before", "after", "end"), [(1000, 4000, 0.625), (1000, 0, 0.55), (0, 1000, 0.1)])
def test_a_share_change_applies_to_the_packet_on_the_air(before, after, end):
    radio = Radio({"a": before})
    radio.send("m", 950)
    radio.until(0.5)
    radio.uplink.set_shares({"a": after})
    assert radio.until(10) == pytest.approx({"m": end})


@pytest.mark.parametrize(("joiners", "end"), [(1, 0.1), (100, 0.1), (400, 0.4)])
def test_joiners_split_idle_airtime_up_to_one_percent_each(joiners, end):
    radio = Radio({"idle": 1_000_000})
    for phone in range(joiners):
        radio.send(phone, 950, str(phone))
    assert list(radio.until(10).values()) == pytest.approx([end] * joiners)


def test_joiners_get_nothing_while_shares_fill_the_air():
    radio = Radio({"busy": 1_000_000})
    radio.send("joiner", 950, "new")
    radio.until(0.05)
    radio.send("busy", 1_400_000, "busy")
    assert radio.until(10) == pytest.approx({"busy": 1.5, "joiner": 1.55})


def test_a_close_drops_the_queue_but_not_what_has_left():
    radio = Radio({"a": 1000})
    pipe = radio.send("left", 950, round_trip_ms=2000)
    radio.send("on the air", 950, pipe=pipe)
    radio.send("queued", 950, pipe=pipe)
    radio.until(1.25)
    radio.send("other link", 950)
    radio.until(1.5)
    pipe.close()
    radio.send("too late", 1, pipe=pipe)
    assert radio.until(10) == pytest.approx({"left": 2, "other link": 2.5})


def test_what_a_phone_sent_before_it_closed_is_charged_and_arrives_ahead_of_the_news():
    radio = Radio({"a": 1000})
    pipe = radio.send("on the air", 950, round_trip_ms=200)
    radio.send("queued", 950, pipe=pipe)
    pipe.finish(partial(radio.note, "closed"))
    radio.send("too late", 1, pipe=pipe)
    assert list(radio.until(10)) == ["on the air", "queued", "closed"]
    assert radio.arrived == pytest.approx({"on the air": 1.1, "queued": 2.1, "closed": 2.1})


def test_late_timers_cost_no_airtime():
    class Late(World):
        def call_at(self, when, callback):
            return super().call_at(when + 0.03, callback)

    radio = Radio({"a": 145_000}, Late(0))
    radio.send("m", 140_000)
    assert 1 - 1e-9 <= radio.until(10)["m"] <= 1.0301


def by_small_steps(script, step=1e-4):
    """The rules again, by brute force."""
    shares, links, arrived, script = {}, {}, {}, deque(script)
    for tick in range(10**6):
        while script and script[0][0] <= tick * step + 1e-9:
            _, phone, link, label, amount = script.popleft()
            if label is None:
                shares[phone] = amount
                continue
            turns = links.setdefault(phone, {})
            packets = [[min(amount - at, 1400) + 50, None] for at in range(0, amount, 1400)]
            packets[-1][1] = label
            turns.setdefault(link, deque()).extend(packets)
        sending = [phone for phone in links if links[phone]]
        if not sending and not script:
            return arrived
        idle = 1e6 - sum(shares.get(phone, 0) for phone in sending)
        joiners = sum(not shares.get(phone) for phone in sending)
        for phone in sending:
            budget, turns = (shares.get(phone) or min(10_000, idle / joiners)) * step, links[phone]
            while budget > 0 and turns:
                link, packets = next(iter(turns.items()))
                used = min(budget, packets[0][0])
                budget, packets[0][0] = budget - used, packets[0][0] - used
                if not packets[0][0]:
                    arrived[packets.popleft()[1]] = (tick + 1) * step
                    del turns[link]
                    turns |= {link: packets} if packets else {}
    raise AssertionError("never drained")


@pytest.mark.parametrize("seed", range(6))
def test_random_traffic_matches_a_brute_force_model(seed):
    rng = random.Random(seed)
    script = [(0, "hog", None, None, 960_000), (0.1, "hog", 0, "hog", 700_000)]
    for label in range(60):
        t, phone = rng.randrange(150) / 100, rng.choice("abcdefgh")
        if rng.random() < 0.3:
            script.append((t, phone, None, None, rng.choice([0, 0, 2500, 5000])))
        else:
            script.append((t, phone, rng.randrange(2), label, rng.randrange(1, 2500)))
    script.sort(key=lambda line: line[0])
    radio, pipes = Radio(), {}
    for t, phone, link, label, amount in script:
        radio.until(t)
        if label is None:
            radio.uplink.set_shares({phone: amount})
        else:
            pipes[phone, link] = radio.send(label, amount, phone, pipe=pipes.get((phone, link)))
    expected = by_small_steps(script)
    expected.pop(None, None)
    assert radio.until(100) == pytest.approx(expected, abs=0.002)


class Primary:
    def __init__(self, table):
        self.receiver = table.accept(self)
        self.answer = self.reason = None

    def send(self, data):
        self.answer = applied_decoder.decode(data)

    def close(self, reason=""):
        self.reason = reason

    def set(self, epoch, shares, whole=False, cell=0):
        self.receiver.received(msgspec.msgpack.encode(Shares(cell, epoch, 7, whole, shares)))
        return (self.answer.serial, self.answer.refusal) == (7, "")


@pytest.fixture
def table():
    radio, events = Radio(), []
    table = ControlPort(0, radio.uplink, lambda *event: events.append(event))
    table.radio, table.events = radio, events
    return table


def test_a_change_is_taken_whole_or_not_at_all(table):
    primary = Primary(table)
    assert primary.set(1, {"a": 600_000, "b": 400_000}, whole=True)
    assert not primary.set(1, {"a": 599_999, "c": 2})
    assert not primary.set(1, {"a": -1, "c": 600_001})
    assert not primary.set(1, {"a": 1}, cell=1)
    assert primary.set(1, {"c": 600_000, "a": 0})
    assert table.shares == {"b": 400_000, "c": 600_000}
    assert table.events == [(1, {"a": 0.6, "b": 0.4}, True), (1, {"c": 0.6, "a": 0}, False)]


def test_each_epoch_and_link_starts_whole_and_old_epochs_are_refused(table):
    old, again, new = Primary(table), Primary(table), Primary(table)
    assert not old.set(1, {"a": 1000})
    assert old.set(1, {"a": 1000}, whole=True)
    assert not again.set(1, {"b": 1000})
    assert again.set(1, {"a": 2000}, whole=True)
    assert not old.set(1, {"a": 3000})
    assert not again.set(2, {"b": 1000})
    assert new.set(3, {"b": 1000}, whole=True)
    assert not old.set(1, {"a": 3000}, whole=True)
    assert table.events[-1] == (3, {"a": 0, "b": 0.001}, True)


@pytest.mark.parametrize(("shares", "whole"), [({"b": 1000}, False), ({"b": -1}, True), ({"b": 1_000_001}, True)])
def test_a_refused_message_deposes_nobody(table, shares, whole):
    primary = Primary(table)
    assert primary.set(8, {"a": 1000}, whole=True)
    assert not Primary(table).set(99, shares, whole=whole)
    assert not primary.set(99, shares, whole=whole)
    assert primary.set(8, {"a": 2000})
    assert (table.epoch, table.shares) == (8, {"a": 2000})


def test_shares_outlive_their_link_and_garbage_closes_it(table):
    primary = Primary(table)
    primary.set(1, {"a": 1000}, whole=True)
    primary.receiver.received(b"\xc1")
    assert primary.reason.startswith("not a share change")
    primary.receiver.closed("gone")
    table.radio.send("m", 950)
    assert table.radio.until(5) == pytest.approx({"m": 1})


def fading_arrivals(seed):
    """Of a phone that always has something to send."""
    radio = Radio({"a": 400_000})
    pipe = radio.uplink.open("a", 0.5, 0, fading=0.8, seed=seed)
    for label in range(8000):
        radio.send(label, 950, pipe=pipe)
    return radio.until(40)


def test_a_fading_channel_is_drawn_again_every_two_seconds_on_its_own_phase():
    def changes(seed):
        times = list(fading_arrivals(seed).values())
        parts = [(after, 1000 / (after - before) / 200_000) for before, after in pairwise(times)]
        assert all(0.2 <= part <= 1 for _, part in parts)
        assert min(part for _, part in parts) < 0.4 < 0.8 < max(part for _, part in parts)
        steady = [now for now, then in pairwise(parts) if now[1] == pytest.approx(then[1])]
        return [now[0] for then, now in pairwise(steady) if now[1] != pytest.approx(then[1])]

    first, second = changes(1), changes(2)
    assert [after - before for before, after in pairwise(first)] == pytest.approx([2] * 19, abs=0.06)
    assert first == changes(1)
    assert abs(first[0] - second[0]) > 0.1


def test_fading_changes_the_speed_of_a_packet_that_is_on_the_air():
    def last_arrival(sizes):
        radio = Radio({"a": 200})
        pipe = radio.uplink.open("a", 1, 0, fading=0.9, seed=3)
        for label, size in enumerate(sizes):
            radio.send(label, size, pipe=pipe)
        return radio.until(100)[len(sizes) - 1]

    assert 7 < last_arrival([1350]) == pytest.approx(last_arrival([50] * 14))
