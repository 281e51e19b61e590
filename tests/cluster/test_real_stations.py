"""A hub with a verifier of its own, and faults that name servers, on real processes."""

import pytest
from cluster.runs import PHONES, draftcell, results, scenario

from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.scenario.spec import load_scenario

pytestmark = pytest.mark.cluster


def test_a_hub_loses_its_power_while_another_server_stays_dead(tmp_path):
    faults = [
        {"at_s": 1, "kind": "kill", "servers": [4], "for_s": 100},
        {"at_s": 5, "kind": "power_cut", "servers": [0, 4], "for_s": 2},
    ]
    hub = {"server": 0, "cells": [8, 9], "verifier": {"max_batch": 32, "fixed_ms": 50.0}}
    phones = [PHONES | {"cell": 8, "cells": 2, "count": 5}]
    draftcell(
        "bench", scenario(tmp_path, 10, servers=5, stations=[hub], phones=phones, faults=faults), "--out", tmp_path
    )
    report, history = results(tmp_path)
    changes = [row for row in history if row["event"] in ("fault", "repair")]
    expected = [([4], []), ([0, 4], [8, 9]), ([0, 4], None), ([4], None)]
    assert [(row["servers"], row.get("leads")) for row in changes] == expected and changes[-1]["t"] > 10
    times = {(row["server"] == 0, round(row["end"] - row["t"], 3)) for row in history if row["event"] == "batch"}
    assert report["held"] and times == {(True, 0.05), (False, 0.03)}


def test_a_fault_lists_the_cells_of_a_server_that_was_too_busy_to_say_what_it_leads(tmp_path):
    async def hear_nothing_from_the_home(cluster, start):
        ask = cluster.admin.statuses

        async def ask_the_others(servers, within_s):
            return await ask([each for each in servers if each.name != "s0"], within_s)

        cluster.admin.statuses = ask_the_others
        await cluster.servers["s0"].ended(60)
        cluster.admin.statuses = ask

    faults = [{"at_s": 2, "kind": "kill", "servers": [0], "for_s": 1}]
    plan = load_scenario(scenario(tmp_path, 4, phones=[PHONES | {"count": 5}], faults=faults))
    run_bench(plan, Setup(), tmp_path, hear_nothing_from_the_home)
    assert [row["leads"] for row in results(tmp_path)[1] if row["event"] == "fault"] == [[0]]


def test_a_fault_lists_the_cells_in_which_it_strikes_only_standbys(tmp_path):
    faults = [{"at_s": 2, "kind": "kill", "servers": [1, 2], "for_s": 1}]
    plan = scenario(tmp_path, 4, servers=4, phones=[PHONES | {"count": 5}], faults=faults)
    draftcell("bench", plan, "--out", tmp_path)
    assert [(row["leads"], row["backs"]) for row in results(tmp_path)[1] if row["event"] == "fault"] == [([], [0])]
