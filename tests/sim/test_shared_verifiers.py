"""Stations with no verifier share a few quick ones, through surges and losses."""

from collections import Counter

import pytest
from sim.test_shedding import in_bursts
from simulated import events, fleet

from draftcell.cell.peers import Peers
from draftcell.protocol.lending import Borrow, Lent, Warm

# Three of these answer about twenty riders a second, and prefill is half of their work.
GPU = {"max_batch": 32, "fixed_ms": 20, "per_sequence_ms": 0.3, "prefill_token_ms": 0.3, "cache_tokens": 200_000}
ONCE = {"questions": 1, "prompt_bytes": [400, 1200], "reply_tokens": [20, 60]}


def line(stations, verifiers, asks_s, join_s, zones=(), **keys):
    """The verifiers are listed after the stations. Riders come at that rate, whether or not others were served."""
    count = round(asks_s * (join_s[1] - join_s[0]) / stations)
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(stations)]
    zoned = [{"server": stations + number, "zone": zone} for number, zone in enumerate(zones)]
    riders = ONCE | {"cell": 0, "cells": stations, "count": count, "join_s": join_s}
    return fleet(GPU, riders, servers=stations + verifiers, lend=True, stations=absent + zoned, **keys)


def first_times_s(sim, kind):
    """By session: from its first ask to the first such event that is no mere sign of progress."""
    asked, times_s = {row["session"]: row["t"] for row in events(sim, "ask")}, {}
    for row in events(sim, kind):
        if row.get("tokens", True):
            times_s.setdefault(row["session"], row["t"] - asked[row["session"]])
    return times_s


def test_a_station_finds_verifiers_however_far_off_the_file_lists_them():
    riders = ONCE | {"cell": 18, "count": 2, "join_s": 1}
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(37)]
    sim = fleet(GPU, riders, servers=39, lend=True, stations=absent)
    sim.run_for(3)
    assert len(first_times_s(sim, "ack")) == 2


def test_a_station_with_no_verifier_polls_only_ten_of_many(monkeypatch):
    polled, send = set(), Peers.send

    def noted(peers, name, message, **keys):
        if isinstance(message, Warm) and message.cell == 8:
            polled.add(name)
        send(peers, name, message, **keys)

    monkeypatch.setattr(Peers, "send", noted)
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(17)]
    sim = fleet(GPU, ONCE | {"cell": 8, "count": 2, "join_s": 1}, servers=30, lend=True, stations=absent)
    sim.run_for(3)
    assert len(first_times_s(sim, "ack")) == 2
    assert len(polled) == 10


def test_a_helper_runs_a_reply_on_at_its_own_pace_with_few_messages(monkeypatch):
    sent, send = Counter(), Peers.send

    def counted(peers, name, message, **keys):
        sent[type(message)] += 1
        send(peers, name, message, **keys)

    monkeypatch.setattr(Peers, "send", counted)
    absent = [{"server": 0, "verifier": {"absent": True}}]
    riders = ONCE | {"count": 1, "join_s": 1, "reply_tokens": 200}
    sim = fleet(GPU, riders, servers=3, lend=True, stations=absent, station_round_trip_ms=20)
    sim.run_for(6.5)
    assert sum(len(row["tokens"]) for row in events(sim, "ack")) == 200
    assert sent[Borrow] < 8 and sent[Lent] < 35
    sim.conclude()


def test_a_helper_with_batches_of_a_millisecond_sends_no_leg_that_its_primary_would_refuse():
    absent = [{"server": 0, "verifier": {"absent": True}}]
    riders = ONCE | {"count": 1, "join_s": 1, "reply_tokens": 400}
    sim = fleet(GPU | {"fixed_ms": 1}, riders, servers=3, lend=True, stations=absent)
    sim.run_for(3)
    assert sum(len(row["tokens"]) for row in events(sim, "ack")) == 400
    sim.conclude()


def test_in_a_surge_nobody_is_parked_most_who_start_are_on_time_and_the_rest_get_in_later():
    sim = line(4, 3, 45, [1, 9])
    sim.run_for(26)
    first_s, refused_s = first_times_s(sim, "ack"), first_times_s(sim, "refuse")
    asks = [row["session"] for row in events(sim, "ask")]
    assert len(refused_s) > len(asks) / 5 and set(first_s) == set(asks)
    assert max(min(first_s[each], refused_s.get(each, 99)) for each in asks) < 3
    taken = [each for each in asks if each not in refused_s]
    assert len(taken) > len(asks) / 3 and sum(first_s[each] < 2 for each in taken) > 0.95 * len(taken)
    sim.conclude()


@pytest.mark.parametrize(("zones", "lost"), [((), ["s6"]), (("a", "a", "b", "b"), ["s6", "s7"])], ids=["one", "a zone"])
def test_many_cells_together_leave_the_room_for_a_silent_loss_at_the_peak(zones, lost):
    sim = line(6, len(zones) or 3, 50, [1, 7], zones)
    sim.run_for(7)
    assert events(sim, "refuse")
    for name in lost:
        sim.faults.inject("pause", sim.machines[name])
    sim.run_for(4)
    last, longest_s = {}, 0.0
    for row in (row for row in events(sim, "ack") if row["tokens"]):
        longest_s = max(longest_s, row["t"] - last.get(row["session"], row["t"]))
        last[row["session"]] = row["t"]
    assert 1 < longest_s < 2
    sim.conclude()


def test_after_a_loss_the_room_that_was_kept_for_it_seats_riders():
    sim = line(4, 3, 12, [1, 14])
    sim.run_for(4)
    sim.faults.inject("kill", sim.machines["s4"])
    sim.run_for(12)
    assert not events(sim, "refuse", 6) and max(first_times_s(sim, "ack").values()) < 2.5
    sim.conclude()


def test_a_station_is_not_shut_out_by_the_riders_of_its_only_helper():
    verifier = {"max_batch": 32, "fixed_ms": 25, "prefill_token_ms": 0.2, "cache_tokens": 400_000}
    riders = {"cell": 0, "cells": 5, "count": 60, "join_s": [0, 40], "questions": 1}
    riders |= {"prompt_bytes": [20, 1000], "reply_tokens": [100, 300]}
    sim = fleet(verifier, riders, servers=5, lend=True, stations=[{"server": 4, "verifier": {"absent": True}}])
    sim.run_for(10)
    in_bursts(sim, [sim.machines[name] for name in ("s0", "s1", "s2")], 0.12, 0.02, for_s=12)
    sim.run_to(40)
    assert not events(sim, "refuse", 32)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="guests-get-only-what-is-left.md")
def test_in_an_overload_a_station_starts_as_many_riders_as_those_that_have_verifiers():
    riders = ONCE | {"cell": 0, "cells": 4, "count": 100, "join_s": [1, 9]}
    sim = fleet(GPU, riders, servers=4, lend=True, stations=[{"server": 3, "verifier": {"absent": True}}])
    sim.run_for(11)
    first_s = first_times_s(sim, "ack")
    started = Counter(row["cell"] for row in events(sim, "ask") if first_s.get(row["session"], 99) < 2.5)
    assert started[3] > 0.9 * min(started[0], started[1], started[2])


def test_a_station_keeps_its_helpers_while_all_of_them_are_short_of_cpu():
    verifier = {"max_batch": 32, "fixed_ms": 25, "prefill_token_ms": 0.2, "cache_tokens": 400_000}
    riders = {"cell": 4, "count": 5, "reply_tokens": 3000}
    sim = fleet(verifier, riders, servers=5, lend=True, stations=[{"server": 4, "verifier": {"absent": True}}])
    sim.run_for(5)
    in_bursts(sim, [sim.machines[name] for name in ("s0", "s1", "s2", "s3")], 0.15, 0.08, for_s=12)
    sim.conclude()


def test_a_cell_goes_home_from_an_heir_with_no_verifier_while_its_riders_come_and_go():
    riders = ONCE | {"count": 45, "join_s": [0, 30], "reply_tokens": [100, 400]}
    absent = [{"server": number, "verifier": {"absent": True}} for number in (1, 2)]
    zoned = [each | {"zone": zone} for each, zone in zip(absent, "ab", strict=True)]
    sim = fleet(GPU, riders, servers=5, lend=True, stations=zoned)
    sim.run_for(6)
    repair = sim.faults.kill(sim.machines["s0"])
    sim.run_for(3)
    assert not sim.fleet.has_verifier(sim.primary().name)
    repair()
    sim.run_until(lambda: sim.record(0).primary.name == "s0", 10, "the return home")
