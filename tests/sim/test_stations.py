"""Scenarios with stations that differ, and with faults that name servers, in the simulator."""

import json

import pytest
from simulated import running, scenario

from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings


def fault(at_s, kind, servers, for_s):
    return {"at_s": at_s, "kind": kind, "servers": servers, "for_s": for_s}


def run(folder, *groups, **keys):
    report = simulate(scenario(*groups, duration_s=14, **keys), ControlSettings(), folder)
    return report, [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]


def test_a_hub_serves_its_cells_on_its_own_verifier(tmp_path):
    hub = {"server": 1, "cells": [0, 7], "verifier": {"max_batch": 32, "fixed_ms": 100}}
    report, history = run(tmp_path, 20, {"cell": 7, "count": 20}, stations=[hub])
    batches = [row for row in history if row["event"] == "batch" and row["t"] > 1]
    assert report.held and [cell.cell for cell in report.cells] == [0, 7]
    assert {(row["server"], round(row["end"] - row["t"], 3)) for row in batches} <= {(0, 0.06), (1, 0.1), (2, 0.06)}
    assert {row["server"] for row in batches if row["sequences"] > 8} == {1}


def test_a_power_cut_of_some_servers_spares_the_rest(tmp_path):
    report, history = run(tmp_path, 3, {"cell": 3, "count": 3}, servers=6, faults=[fault(4, "power_cut", [0, 1, 2], 4)])
    struck, repaired = (row for row in history if row["event"] in ("fault", "repair"))
    assert (struck["servers"], struck["leads"], repaired["servers"]) == ([0, 1, 2], [0], [0, 1, 2])
    assert report.held and [cell.longest_wait_s > 4 for cell in report.cells] == [True, False]


def test_a_power_cut_also_strikes_a_cell_that_it_leaves_with_one_server(tmp_path):
    report, history = run(tmp_path, 3, faults=[fault(2, "power_cut", [1, 2], 7)])
    assert report.held and [row["leads"] for row in history if row["event"] == "fault"] == [[0]]


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_fault_past_the_end_outlasts_other_repairs_and_ends_before_the_read_back(kind, tmp_path):
    faults = [fault(2, kind, [0], 100), fault(5, "power_cut", [0, 4], 1), fault(8, kind, [0], 1)]
    report, history = run(tmp_path, 3, servers=5, faults=faults)
    assert report.held and report.handovers == 0
    assert max(row["t"] for row in history if row.get("drafted") and row["server"] == 0) < 3
    assert [row["t"] > 14 for row in history if row["event"] == "repair"] == [False, False, True]


def test_the_repair_of_a_power_cut_starts_no_server_that_is_under_a_kill():
    sim = running(1, for_s=1)
    repair = sim.faults.inject("kill", sim.machines["s2"])
    sim.faults.inject("power_cut")()
    sim.run_for(2)
    assert [machine.process.alive for machine in sim.machines.values()] == [True, True, False]
    repair()
    sim.settle()


def test_a_run_that_ends_with_a_stopped_cell_has_a_report(tmp_path, monkeypatch):
    monkeypatch.setattr("draftcell.lab.sim.faults.Faults._launch", lambda *_, **__: None)
    report, _ = run(tmp_path, 1, faults=[fault(12, "power_cut", [0, 1, 2], 1)])
    assert not report.held and report.goodput_tokens_s > 0
    assert "cell 0 could not be read back" in report.promises["bench"].examples[0]
    assert (tmp_path / "report.json").exists()
