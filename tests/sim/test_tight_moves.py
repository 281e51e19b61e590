"""Planned moves among verifiers with caches and batches of 300 ms, where every term of the budget counts."""

from simulated import fleet, running


def slow_fleet(slots, prefill_token_ms, cache_tokens, cells, **keys):
    """Each cell is a count of riders, their longest prompt and their longest round trip."""
    verifier = {"max_batch": slots, "fixed_ms": 300, "prefill_token_ms": prefill_token_ms, "cache_tokens": cache_tokens}
    groups = [
        {"cell": cell, "count": count, "prompt_bytes": [30, prompt], "round_trip_ms": [10, trip]}
        for cell, (count, prompt, trip) in enumerate(cells)
    ]
    sim = fleet(verifier, *groups, servers=len(cells), **keys)
    sim.run_for(12)
    return sim


def drain(sim, within_s=90):
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: not old.process.alive, within_s, "the drain to end")
    sim.conclude()


def test_a_drain_allows_for_the_prefill_that_its_successor_has_left():
    cells = [(31, 300, 40), (31, 900, 40), (9, 300, 150), (31, 300, 40)]
    drain(slow_fleet(16, 1.0, 23_200, cells, lend=False, seed=11), within_s=30)  # so not to the busy standby


def test_a_drain_draws_sessions_to_busy_helpers_only_as_their_waits_allow():
    cells = [(15, 900, 40), (15, 300, 40), (15, 900, 150), (15, 300, 150)]
    drain(slow_fleet(8, 2.5, 6450, cells, lend=True, seed=16))


def test_a_return_home_allows_for_the_homes_running_batch():
    sim = slow_fleet(
        8, 1.0, 18_300, [(24, 300, 150), (24, 300, 150), (24, 900, 150), (24, 300, 40)], lend=True, seed=147
    )
    home, repair = sim.primary(), sim.faults.inject("pause")
    sim.run_for(9)
    repair()
    since_s = sim.now_s
    sim.run_until(lambda: sim.primary() is home, 60, "the return home")
    sim.conclude(waits_from_s=since_s)


def test_a_home_that_is_measuring_its_verifier_stops_for_the_turns():
    """More phones have links to it than it has room for, which makes it measure again just as the cell comes."""
    riders = {"prefix": "trips", "channel": [0.2, 1], "prompt_bytes": [100, 900], "reply_tokens": [20, 200]}
    cells = (36, [0, 1], 0), (4, [0, 1], 4), (9, [0, 5], 0)
    groups = [
        riders | {"cell": cell, "count": count, "join_s": join_s, "ranked": ranked}
        for cell, (count, join_s, ranked) in enumerate(cells)
    ]
    keys = {"uplink": {"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}, "prefix_bytes": {"trips": 1200}}
    sim = fleet({"max_batch": 8, "fixed_ms": 300, "jitter": 0.1, "per_token_ms": 1.875}, *groups, **keys, seed=7132)
    sim.run_for(8.43)
    home, repair = sim.primary(), sim.faults.inject("pause")
    sim.run_for(5)
    repair()
    sim.run_until(lambda: sim.primary() is home, 20, "the return home")
    sim.conclude()


def test_a_drain_is_not_held_up_by_newcomers_that_wait_on_its_successor():
    cells = [(48, 900, 40), (31, 900, 150), (31, 900, 150), (48, 900, 40)]
    drain(slow_fleet(16, 1.0, 24_000, cells, lend=False, seed=38))


def test_a_drain_outlasts_brief_spells_of_readiness_in_which_the_waits_never_fit(monkeypatch):
    sim = running({"count": 4, "reply_tokens": 3000}, fixed_ms=100, for_s=3)
    old = sim.primary()
    with monkeypatch.context() as patch:
        patch.setattr("draftcell.engine.lending.guard.Guard.ready_for", lambda guard, name, now: now % 2 < 1.5)
        patch.setattr("draftcell.cell.handover.rule.timely", lambda *move: False)
        sim.faults.inject("drain")
        sim.run_for(35)
        assert old.process.alive and sim.primary() is old
    sim.run_until(lambda: not old.process.alive, 5, "the drain to end")
    sim.conclude()
