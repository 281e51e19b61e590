"""A session belongs to one engine, whichever servers lead its cell and whatever they run."""

import pytest
from msgspec.structs import replace
from simulated import MODEL_SEED, Probe, events, fleet, flowing, longest_gap_s, tokens_s

from draftcell.lab.check.target import target_reply
from draftcell.lab.scenario.spec import Fault
from draftcell.lab.sim import switching
from draftcell.models.standin.hashed import TOKENIZER
from draftcell.protocol import phone as wire
from draftcell.settings import PilotSettings

OLD, NEW = MODEL_SEED, MODEL_SEED + 1
BARE = {"max_batch": 16, "fixed_ms": 60}
CACHED = BARE | {"prefill_token_ms": 0.2}
KINDS = pytest.mark.parametrize("verifier", [BARE, CACHED], ids=["bare", "cached"])
REQUEST = wire.Request("When is the last train?", seed=2**40, max_tokens=400)


def started(verifier=BARE, cells=(4, 4, 4), servers=5, lend=True, **keys):
    groups = [{"cell": n, "count": each} if isinstance(each, int) else each for n, each in enumerate(cells)]
    sim = fleet(
        verifier, *({"reply_tokens": [20, 120]} | group for group in groups), servers=servers, lend=lend, **keys
    )
    sim.run_for(5)
    return sim


def new(sim):
    return replace(sim.fleet.model, seed=NEW)


def pilot_at(sim, station):
    switching.switch(sim, sim.fleet.model, PilotSettings(stations=(station,), model=new(sim)))


def models_given(sim, for_s=10):
    """By cell, the models of the replies that begin in the next while."""
    since_s = sim.now_s
    sim.run_for(for_s)
    asks, given = {row["session"]: row for row in events(sim, "ask", since_s)}, {}
    for ack in events(sim, "ack", since_s):
        if (ask := asks.get(ack["session"])) and not ack["position"]:
            request = wire.Request(ask["prompt"], ask["seed"], 1)
            (seed,) = [seed for seed in (OLD, NEW) if target_reply(seed, request) == ack["tokens"][:1]]
            given.setdefault(ask["cell"], set()).add(seed)
    return given


def finish(sim, request, position=0, **where):
    probe = Probe(sim, **where)
    probe.resume(request, position)
    probe.finish(120)
    return probe.tokens()


def begun(sim, request=REQUEST, **where):
    probe = Probe(sim, **where)
    probe.ask(request)
    sim.run_until(probe.tokens, 3, "a first token")
    return probe


def with_another_tokenizer(monkeypatch):
    monkeypatch.setattr(
        "draftcell.lab.sim.verifier.Accelerator.tokenizer", property(lambda self: TOKENIZER + (self.seed == NEW))
    )


@KINDS
@pytest.mark.parametrize("lend", [True, False])
def test_the_whole_fleet_changes_with_one_server_dead_and_no_wait_over_2_s(verifier, lend):
    sim = started(verifier, servers=6, lend=lend)
    repair = sim.faults.kill(sim.machines["s5"])
    sim.run_for(5)
    switching.switch(sim, new(sim))
    assert models_given(sim) == {0: {NEW}, 1: {NEW}, 2: {NEW}}
    repair()
    sim.conclude()
    assert not events(sim, "error")


@KINDS
def test_a_pilot_is_given_at_one_station_and_is_undone_before_any_restart(verifier):
    sim = started(verifier)
    pilot_at(sim, "s0")
    assert [machine.verifier.seed for machine in sim.machines.values()] == [NEW, NEW, OLD, OLD, OLD]
    sim.settle()
    assert models_given(sim) == {0: {NEW}, 1: {OLD}, 2: {OLD}}
    switching.apply(sim, sim.fleet.model)
    sim.run_for(1)
    assert models_given(sim) == {0: {OLD}, 1: {OLD}, 2: {OLD}}
    switching.switch(sim, sim.fleet.model)
    assert {machine.verifier.seed for machine in sim.machines.values()} == {OLD}
    sim.conclude()


@KINDS
@pytest.mark.parametrize("victim", ["s0", "s1"])
def test_a_pilots_replies_survive_the_loss_of_either_of_its_verifiers(verifier, victim):
    sim = started(verifier)
    pilot_at(sim, "s0")
    sim.settle()
    sim.run_for(8)
    sim.faults.inject("kill", sim.machines[victim], int(victim[1]))
    sim.run_for(3)
    assert models_given(sim)[0] == {OLD}  # since no other verifier could take over from the one that is left
    sim.conclude(waits_from_s=sim.now_s - 10)


def test_the_last_verifiers_of_an_engine_stay_until_its_replies_end():
    sim = started(cells=(2,), servers=4)
    probe = begun(sim, request := replace(REQUEST, max_tokens=2000))
    switching.apply(sim, new(sim))
    sim.world.after(0, keep_alive := lambda: (probe.send(wire.Alive()), sim.world.after(1, keep_alive)))
    for name in "s3", "s2":
        switching.restart(sim, [sim.machines[name]])
    probe.link.close()
    sim.machines["s0"].node.drain()
    sim.run_until(lambda: sim.primary().name != "s0" and sim.serving(), 20, "the cell to move")
    shown, probe = probe.tokens(), Probe(sim)
    probe.resume(request, len(shown))
    sim.machines["s1"].node.drain()
    sim.run_for(0.5)
    assert sim.primary().verifier.seed == NEW or sim.run_until(lambda: sim.primary().verifier.seed == NEW, 20, "a move")
    shown, probe = shown + probe.tokens(), Probe(sim)
    probe.resume(request, len(shown))
    sim.run_for(15)
    assert all(sim.machines[name].node.running_out() and not sim.machines[name].node.drained() for name in ("s0", "s1"))
    probe.finish(200)
    assert shown + probe.tokens() == target_reply(OLD, request)
    probe.send(wire.Leave())
    sim.run_until(lambda: all(sim.machines[name].node.drained() for name in ("s0", "s1")), 15, "both to be free")


def test_a_primary_that_is_the_last_verifier_stays_before_its_successor_has_asked_it_to():
    sim = started(cells=({"count": 2, "reply_tokens": 3000},), servers=4)
    switching.apply(sim, new(sim))
    for name in "s3", "s2", "s1":
        sim.faults.kill(sim.machines[name])()
        sim.run_for(3)
        sim.settle()
    last = sim.machines["s0"].node
    last.lender.texts.warm = lambda warm, now: {}  # as if the successor's polls were late
    last.drain()
    sim.run_until(lambda: last.cells[0].replica.spare, 20, "its place to be taken")
    sim.run_for(1)
    assert last.running_out() and not last.drained()


@KINDS
def test_a_reply_whose_engine_has_gone_is_readable_and_goes_on_when_that_returns(verifier):
    sim = started(verifier, cells=(2,), servers=3)
    old, probe = sim.fleet.model, begun(sim)
    probe.send(wire.Leave())
    switching.switch(sim, new(sim))
    (probe := Probe(sim)).resume(REQUEST, 0)
    assert "no verifier in reach" in probe.wait_for(wire.Wait).reason  # once the cell has looked for one
    for asking in lambda each: each.send(wire.Ask(1, REQUEST)), lambda each: each.resume(REQUEST, 0):
        asking(probe := Probe(sim))
        assert "no verifier in reach" in probe.wait_for(wire.Refuse | wire.Wait).reason
        assert (saved := probe.tokens()) and saved == target_reply(OLD, REQUEST)[: len(saved)]
    assert any("their engine" in each.text for each in sim.primary().node.concerns())
    assert flowing(sim) == {0, 1}
    switching.switch(sim, old)
    assert finish(sim, REQUEST) == target_reply(OLD, REQUEST)
    sim.conclude(outsiders=True)


def test_a_request_that_had_no_token_takes_the_new_engine():
    sim = started(cells=(2,), servers=3)
    sim.machines["s0"].verifier.hang()
    (probe := Probe(sim)).send(wire.Ask(1, REQUEST))
    sim.run_for(0.1)
    probe.send(wire.Leave())
    sim.run_for(0.1)
    sim.machines["s0"].verifier.wake()
    assert not probe.tokens() and sim.primary().node.copies[0].table.get(wire.session_id("probe", REQUEST))
    switching.switch(sim, new(sim))
    assert finish(sim, REQUEST) == target_reply(NEW, REQUEST)
    sim.faults.kill(sim.primary())
    sim.run_for(3)
    assert finish(sim, REQUEST) == target_reply(NEW, REQUEST)


def moved_far(verifier, lend, monkeypatch):
    """With a pilot's reply, which the fleet file no longer says where to check. Gives its tokens and the new link."""
    monkeypatch.setattr("draftcell.engine.lending.helpers.POOL", 5)
    sim = started(verifier, ({"cell": 0, "count": 1}, {"cell": 5, "count": 1}), servers=14, lend=lend)
    pilot_at(sim, "s0")
    sim.settle()
    probe = begun(sim)
    switching.apply(sim, sim.fleet.model)
    probe.link.close()
    shown, probe = probe.tokens(), Probe(sim, cell=5)
    probe.resume(REQUEST, len(shown), from_cell=0)
    return sim, shown, probe


@KINDS
@pytest.mark.parametrize("lend", [True, False])
def test_a_rider_takes_a_pilots_reply_to_a_station_far_from_its_verifiers(verifier, lend, monkeypatch):
    _, shown, probe = moved_far(verifier, lend, monkeypatch)
    probe.finish(120)
    assert shown + probe.tokens() == target_reply(NEW, REQUEST) and not probe.all(wire.Refuse | wire.Wait)


def test_such_a_reply_goes_on_through_a_failover_there(monkeypatch):
    sim, shown, probe = moved_far(BARE, True, monkeypatch)
    sim.run_for(2)
    sim.faults.kill(sim.primary(5))
    sim.run_for(2)
    shown, probe = shown + probe.tokens(), Probe(sim, cell=5)
    probe.resume(REQUEST, len(shown))
    sim.run_for(3)
    assert len(probe.tokens()) > 5 and not probe.all(wire.Refuse | wire.Wait)


def test_a_phone_is_given_only_an_engine_with_its_tokenizer(monkeypatch):
    with_another_tokenizer(monkeypatch)
    sim = started(cells=(2,))
    pilot_at(sim, "s0")
    sim.settle()

    def asks(tokenizer, seed):
        (probe := Probe(sim, tokenizer=tokenizer)).send(
            wire.Ask(1, request := replace(REQUEST, seed=seed, max_tokens=9))
        )
        sim.run_for(3)
        probe.link.close()
        made_by = [each for each in (OLD, NEW) if probe.tokens() == target_reply(each, request)]
        return made_by or [error.message for error in probe.all(wire.Error)] or probe.reason

    assert asks(TOKENIZER, 1) == [OLD] and asks(TOKENIZER + 1, 2) == asks(0, 3) == [NEW]
    assert "another tokenizer" in asks(TOKENIZER + 1, 1)[0]
    assert asks(TOKENIZER + 2, 4).startswith(f"{wire.DENIED}the phone's tokenizer")
    assert {*flowing(sim)} == {0, 1}


def test_one_server_with_an_odd_engine_begins_no_reply_and_says_so():
    sim = started(cells=(6,), servers=3)
    sim.faults.kill(odd := sim.machines["s0"])
    sim.run_for(3)
    odd.start(replace(sim.fleet, model=new(sim)))
    sim.settle()
    assert models_given(sim) == {0: {OLD}}
    assert any("has its engine, [hash, seed 2]" in each.text for each in odd.node.concerns())
    sim.conclude(waits_from_s=10)


@KINDS
@pytest.mark.parametrize("victim", ["s0", "s1"])
def test_a_station_with_no_verifier_is_served_through_its_own_loss_or_a_helpers(verifier, victim):
    absent = [{"server": 0, "verifier": {"absent": True}}, {"server": 2, "verifier": {"absent": True}}]
    sim = started(verifier, cells=(12, 4), stations=absent)
    assert tokens_s(sim, range(12)) / 12 > 0.6 * tokens_s(sim, range(12, 16)) / 4
    sim.faults.plan(Fault(at_s=sim.now_s, kind="kill", servers=(int(victim[1]),), for_s=8))
    sim.run_for(15)
    sim.conclude()
    assert not sim.machines["s0"].node.lender.sequences and not sim.machines["s2"].node.lender.sequences


def test_a_cell_returns_to_a_home_that_has_no_verifier():
    sim = started(CACHED, cells=(6,), servers=4, stations=[{"server": 0, "verifier": {"absent": True}}])
    switching.restart(sim, [sim.machines["s0"]])
    assert sim.settle() < 5
    sim.conclude()


@pytest.mark.parametrize(("before", "after"), [(BARE, 0.2), (CACHED, 0.0)], ids=["to a cache", "from a cache"])
def test_the_new_model_may_have_a_cache_or_none(before, after):
    sim = started(before, servers=4)
    switching.switch(sim, replace(new(sim), prefill_token_ms=after))
    assert models_given(sim) == {0: {NEW}, 1: {NEW}, 2: {NEW}}
    assert longest_gap_s(sim, 5) < 2 and not events(sim, "error") and not events(sim, "refuse") + events(sim, "wait")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="refusals-in-a-change-of-model.md")
def test_a_fleet_that_a_restart_would_not_fill_refuses_nobody_in_a_change_of_model():
    groups = [{"cell": cell, "count": 14, "reply_tokens": [10, 60]} for cell in range(4)]
    sim = started({"max_batch": 2, "fixed_ms": 100}, groups, servers=4)
    switching.apply(sim, new(sim))
    *first, last_but_one, _ = switching.outdated(sim)
    for machine in first:
        switching.restart(sim, [machine])
    since_s = sim.now_s
    sim.call(last_but_one, last_but_one.node.drain)
    sim.run_for(8)
    assert not events(sim, "refuse", since_s) + events(sim, "wait", since_s)
