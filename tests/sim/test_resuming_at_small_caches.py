"""A reply that resumes at a station whose own cache could never hold it."""

import pytest
from simulated import Probe, fleet

from draftcell.lab.sim.verifier import Accelerator
from draftcell.models.base import NO_LIMIT
from draftcell.protocol import phone as wire

GPU = {"max_batch": 16, "fixed_ms": 60, "prefill_token_ms": 0.02, "cache_tokens": 100_000}
LONG = wire.Request("List the stations.", 2**40, 8000, decoding=wire.Decoding(ignore_eos=True))
NOBODY_YET = [{"cell": cell, "count": 1, "join_s": 900} for cell in (0, 1)]


def after_a_tunnel(sim):
    """She asks in cell 1, and comes out in cell 0 once her seat there has been freed."""
    sim.run_for(3)
    first = Probe(sim, cell=1)
    first.ask(LONG)
    sim.run_for(13)
    moved = Probe(sim, cell=0)
    moved.resume(LONG, 0, from_cell=1)
    sim.run_for(3)
    return moved


def goes_on(sim, moved):
    had = len(moved.tokens())
    moved.send(wire.Alive())
    sim.run_for(2)
    return len(moved.tokens()) > had


def is_open(sim):
    newcomer = Probe(sim, name="bob", cell=0)
    newcomer.send(wire.Ask(1, wire.Request("Next train?", 1, 8)))
    sim.run_for(1)
    return bool(newcomer.tokens())


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("absent", [False, True])
def test_it_goes_on_at_a_standby_with_a_larger_one(lend, absent):
    stations = [{"server": 0, "verifier": {"cache_tokens": 4096, "absent": absent}}]
    sim = fleet(GPU, *NOBODY_YET, servers=4, lend=lend, stations=stations)
    assert goes_on(sim, after_a_tunnel(sim)) and is_open(sim)


def test_it_needs_no_room_beyond_its_engines_context_at_a_station_with_no_verifier(monkeypatch):
    context = property(lambda verifier: 2000 if verifier.fingerprint else NO_LIMIT)
    monkeypatch.setattr(Accelerator, "context_tokens", context)
    stations = [{"server": 0, "verifier": {"absent": True}}]
    sim = fleet(GPU | {"cache_tokens": 6000}, *NOBODY_YET, servers=4, lend=True, stations=stations)
    assert goes_on(sim, after_a_tunnel(sim)) and is_open(sim)


def test_if_no_cache_in_reach_could_hold_it_then_it_waits_and_keeps_nobody_out():
    small = [{"server": server, "verifier": {"cache_tokens": 4096}} for server in (0, 1, 2)]
    sim = fleet(GPU, *NOBODY_YET, servers=7, lend=False, stations=[*small, {"server": 3, "cells": [1]}])
    moved = after_a_tunnel(sim)
    assert moved.all(wire.Wait | wire.Refuse) and not moved.all(wire.Error)
    moved.resume(LONG, 0, from_cell=1)
    sim.run_for(0.1)
    assert is_open(sim)
