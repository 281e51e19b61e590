"""Crowds that a pool admits and then cannot serve in time. Each names its file in journal/bugs."""

import msgspec
from msgspec.structs import replace
from open_bugs import open_bug, promised
from sim.test_shared_verifiers import GPU, ONCE, first_times_s
from sim.test_spare_links import spare_links
from simulated import Probe, events, fleet, running

from draftcell.lab.scenario.spec import StationSpec
from draftcell.lab.sim.cpu import Cores
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.verifier import Accelerator
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

FAIR_S = 2.0
LOOK_S = 0.25
AT_ONCE = {"cell": 0, "join_s": 3, "questions": 1, "round_trip_ms": 10, "channel": 1}


def pool(verifier, stations, *groups, verifiers=3):
    """Stations with no verifier, and after them the verifiers that they share."""
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(stations)]
    return fleet(verifier, *groups, servers=stations + verifiers, lend=True, stations=absent)


def served(sim):
    return {row["session"] for row in events(sim, "ack") if row["tokens"]}


def longest_wait_s(sim):
    """Between two tokens of one reply."""
    last, longest_s = {}, 0.0
    for row in events(sim, "ack"):
        if row["tokens"]:
            longest_s = max(longest_s, row["t"] - last.get(row["session"], row["t"]))
            last[row["session"]] = row["t"]
    return longest_s


def longest_wait_of_probes_s(sim, probes, for_s, each_second):
    """The same for probes, from their first token on, and to within `LOOK_S`. One that waits for a seat has none."""
    grew_at, longest_s = {}, 0.0
    for look in range(round(for_s / LOOK_S)):
        for probe in probes:
            if probe.all(wire.Admit):
                probe.send(wire.Alive())
            elif look * LOOK_S % 1 == 0:
                each_second(probe)
        sim.run_for(LOOK_S)
        for probe in probes:
            count = len(probe.tokens())
            if count and not any(ack.finish for ack in probe.all(wire.Ack)):
                longest_s = max(longest_s, sim.now_s - grew_at.setdefault((probe, count), sim.now_s))
    return longest_s


@open_bug("surge-collapses-the-stations")
def test_stations_that_are_all_short_of_cpu_do_not_keep_changing_standbys():
    usual = ONCE | {"cell": 0, "cells": 2, "count": 2, "join_s": [1, 2], "reply_tokens": 3000}
    surge = ONCE | {"cell": 0, "cells": 2, "count": 80, "join_s": [4, 6], "reply_tokens": 100}
    plan = pool(GPU | {"max_batch": 8}, 4, usual, surge, verifiers=2).scenario
    sim = Trial(plan, ControlSettings(), Hardware(call_s=2.5e-5), seed=1)
    core = Cores(sim.world, 1)
    for number in range(4):
        sim.machines[f"s{number}"].process._cores = core
    sim.run_for(4)
    assert served(sim)
    before = sum(map(len, sim.store.versions.values()))
    sim.run_for(8)
    changes = sum(map(len, sim.store.versions.values())) - before
    promised(changes <= 4, f"with no fault, the two cells' records changed {changes} times in 8 s")


@open_bug("surge-collapses-the-stations")
def test_a_rider_who_was_never_admitted_holds_no_links_to_the_standbys():
    sim = fleet({"max_batch": 1, "fixed_ms": 100}, {"count": 40, "reply_tokens": 3000})
    sim.run_for(12)
    refused = {row["phone"] for row in events(sim, "refuse")} - {row["phone"] for row in events(sim, "admit")}
    assert len(refused) > 10
    linked = spare_links(sim) & set(map(str, refused))
    promised(not linked, f"{len(linked)} of {len(refused)} refused riders hold spare links")


@open_bug("crowd-overfills-a-pool")
def test_a_crowd_at_many_stations_is_admitted_to_no_more_turns_than_the_pool_has():
    sim = pool({"max_batch": 1, "fixed_ms": 200}, 10, AT_ONCE | {"cells": 10, "count": 8, "reply_tokens": 200})
    sim.run_for(11)
    assert served(sim)
    promised(longest_wait_s(sim) <= FAIR_S, f"a rider waited {longest_wait_s(sim):.1f} s")


@open_bug("crowd-overfills-a-pool")
def test_or_to_more_text_than_its_caches_hold():
    verifier = {"max_batch": 64, "fixed_ms": 10, "prefill_token_ms": 0.3, "cache_tokens": 15_000}
    sim = pool(verifier, 10, AT_ONCE | {"cells": 10, "count": 12, "prompt_bytes": 100, "reply_tokens": 1000})
    sim.run_for(5)
    assert served(sim)
    promised(1000 * len(served(sim)) <= 3 * 15_000, f"{len(served(sim))} replies of 1,000 tokens share 45,000")


@open_bug("returning-riders-overfill-the-caches")
def test_running_replies_keep_their_turns_when_more_riders_return_than_the_caches_hold():
    verifier = {"max_batch": 64, "fixed_ms": 40, "prefill_token_ms": 2, "cache_tokens": 3000}
    sim, left = pool(verifier, 1, {"count": 1, "join_s": 900}), {}
    sim.run_for(2)
    for number in range(22):
        probe, request = Probe(sim, name=f"rider{number}"), wire.Request(f"{number:03} " * 500, 1, 400)
        probe.ask(request)
        sim.run_until(probe.tokens, 3, "a first token")
        probe.send(wire.Leave())
        sim.run_for(0.1)
        probe.link.close()
        left[f"rider{number}"] = request, len(probe.tokens())
    sim.run_for(12)
    back = {Probe(sim, name=name): place for name, place in left.items()}
    waited_s = longest_wait_of_probes_s(sim, back, 20, lambda probe: probe.resume(*back[probe]))
    assert any(probe.tokens() for probe in back)
    promised(waited_s <= FAIR_S, f"a running reply waited {waited_s:.1f} s")


@open_bug("lost-helper-with-short-prompts")
def test_riders_with_short_prompts_keep_their_turns_when_a_full_pool_loses_a_helper():
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 0.02, "cache_tokens": 400_000}
    riders = {"cells": 4, "count": 90, "join_s": [1, 8], "questions": 1, "prompt_bytes": 100, "reply_tokens": 80}
    sim = pool(verifier, 4, riders | {"draft_tokens_s": 0.001})
    sim.run_for(8)
    assert events(sim, "refuse") and longest_wait_s(sim) <= FAIR_S
    assert all("s6" not in sim.record(cell).names for cell in range(4))
    sim.faults.inject("kill", sim.machines["s6"])
    sim.run_for(4)
    promised(longest_wait_s(sim) <= FAIR_S, f"a rider waited {longest_wait_s(sim):.1f} s")


@open_bug("sampled-crowd-passes-for-a-hang")
def test_a_crowd_whose_tokens_are_dear_to_choose_keeps_its_turns(monkeypatch):
    """The stand-in takes no penalties, so here a temperature makes a token dear."""
    submit = Accelerator.submit

    def with_dear_choices(verifier, jobs, done):
        dear = sum(job.request.temperature > 0 for job in jobs)
        verifier._settings = replace(verifier._settings, fixed_ms=30 + 50 * dear)
        submit(verifier, jobs, done)

    monkeypatch.setattr(Accelerator, "submit", with_dear_choices)
    sim = running({"count": 1, "join_s": 900}, max_batch=64, fixed_ms=30, for_s=3)
    request = wire.Request("Next train?", 1, 3000, 0.7)
    probes = [Probe(sim, name=f"rider{number}") for number in range(60)]
    waited_s = longest_wait_of_probes_s(sim, probes, 12, lambda probe: probe.send(wire.Ask(1, request)))
    assert any(probe.tokens() for probe in probes)
    promised(waited_s <= FAIR_S, f"a running reply waited {waited_s:.1f} s")


@open_bug("staff-wait-behind-the-crowd")
def test_staff_who_asked_before_a_crowd_came_are_not_refused_at_a_station_with_no_verifier():
    verifier = {"max_batch": 32, "fixed_ms": 30, "prefill_token_ms": 4, "cache_tokens": 200_000}
    crowd = {"count": 80, "join_s": [4, 6], "prompt_bytes": 400, "reply_tokens": 60, "think_s": 0.2}
    staff = {"cell": 0, "count": 2, "staff": True, "join_s": 1, "prompt_bytes": 400, "reply_tokens": 10, "think_s": 1}
    sim = pool(verifier, 4, crowd, staff, verifiers=2)
    sim.run_for(4)
    assert {row["phone"] for row in events(sim, "admit")} == {80, 81}
    sim.run_for(18)
    refusals = [row for row in events(sim, "refuse", 4) if row["phone"] >= 80]
    promised(not refusals, f"staff were refused {len(refusals)} times")


@open_bug("standby-lost-with-its-primary")
def test_a_newcomer_soon_has_a_token_or_a_refusal_although_one_standby_prefills_slowly():
    verifier = {"max_batch": 16, "fixed_ms": 20, "prefill_token_ms": 0.5, "cache_tokens": 100_000}
    riders = {"count": 10, "join_s": 3, "prompt_bytes": 4000, "reply_tokens": 1000}
    slow = msgspec.convert({"server": 2, "verifier": {"prefill_token_ms": 10}}, StationSpec)
    plan = replace(fleet(verifier, riders, servers=4, losses=2).scenario, stations=(slow,))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(8)
    asked = {row["session"] for row in events(sim, "ask")}
    assert len(asked) == 10
    unanswered = asked - first_times_s(sim, "ack").keys() - first_times_s(sim, "refuse").keys()
    promised(not unanswered, f"after 5 s, {len(unanswered)} of them had neither")
