"""A hub's workers know nothing of each other, and share one verifier's batches."""

from msgspec.structs import replace
from simulated import events, scenario

from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

QUICK = VerifierSpec(max_batch=32, fixed_ms=8, prefill_token_ms=0.01, cache_tokens=200_000)


def test_no_batch_has_a_session_twice_though_its_rider_moves_between_two_workers():
    walkers = {"cell": 0, "count": 6, "move_s": [1, 1.5], "reply_tokens": [200, 400], "draft_tokens_s": [1, 2]}
    stations = [{"server": 0, "cells": [0, 1]}]
    plan = scenario(walkers, {"cell": 1, "count": 1}, lend=True, stations=stations)
    sim = Trial(replace(plan, verifier=QUICK), ControlSettings(), Hardware(workers=2), 1)
    sim.run_for(8)
    assert len(events(sim, "move")) > 20
    names = [[job[0] for job in batch["jobs"]] for batch in events(sim, "batch")]
    assert [each for each in names if len(set(each)) < len(each)] == []
