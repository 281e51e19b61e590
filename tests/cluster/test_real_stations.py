"""A hub with a verifier of its own, and faults that name servers, on real processes."""

import pytest
from cluster.runs import PHONES, draftcell, results, scenario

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
