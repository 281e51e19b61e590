"""Quiet cells of a hub, whose only rider once waited for good."""

from msgspec.structs import replace
from simulated import events, scenario

from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings


def hub(verifier, *groups, **keys):
    plan = scenario(*groups, stations=[{"server": 0, "cells": [3, 4, 5]}], **keys)
    return Trial(replace(plan, verifier=verifier), ControlSettings(), Hardware(workers=3), 1)


def served(sim, phone):
    return any(row["phone"] == phone for row in events(sim, "ack"))


def test_a_standbys_worker_gets_the_room_for_a_text_that_its_equal_part_would_keep_out():
    long = {"cell": 3, "count": 1, "prompt_bytes": 4400, "reply_tokens": 300}
    later = [{"cell": cell, "count": 1, "join_s": 900} for cell in (4, 5)]
    sim = hub(VerifierSpec(max_batch=8, fixed_ms=20, prefill_token_ms=0.1, cache_tokens=4000), long, *later)
    sim.run_until(lambda: served(sim, 0), 8, "the first token", step_s=0.5)


def test_notices_that_nobody_waits_for_any_more_do_not_hold_up_a_riders_prompt():
    rider = {"cell": 3, "count": 1, "join_s": 20, "prompt_bytes": 20, "reply_tokens": 3000}
    others = [rider | {"cell": cell, "count": count, "join_s": 0} for cell, count in [(3, 1), (4, 8), (5, 8)]]
    verifier = VerifierSpec(max_batch=64, fixed_ms=60, prefill_token_ms=2)
    sim = hub(verifier, rider, *others, notice_bytes=1200, notice_every_s=2)
    sim.run_for(20)
    sim.run_until(lambda: served(sim, 0), 12, "the first token", step_s=0.5)
