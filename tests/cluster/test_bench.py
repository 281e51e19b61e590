"""`bench` and `compare` on real processes."""

import json
import signal
import subprocess

import pytest
from cluster.runs import PHONES, draftcell, processes_in, results, scenario, until
from tools import need

from draftcell.lab.cluster.processes import DRAFTCELL

pytestmark = pytest.mark.cluster
KEYS = {
    "ask": {"phone", "cell", "session", "prompt", "seed", "max_tokens"},
    "admit": {"phone", "session"},
    "ack": {"phone", "session", "position", "tokens"},
    "leave": {"phone"},
    "shares": {"cell", "epoch", "set"},
    "batch": {"server", "end", "sequences", "drafted"},
    "fault": {"kind", "target", "cell", "server"},
    "repair": {"kind", "target", "cell", "server"},
    "stored": {"session", "tokens"},
}


@pytest.mark.parametrize("options", [(), ("--etcd", "--secure")], ids=["sqlite", "etcd and TLS"])
def test_killing_the_primary_loses_nothing(tmp_path, options):
    if options:
        need("etcd")
    plan = scenario(tmp_path, 7, (4, "kill", "primary", 1), warmup_s=1)
    draftcell("bench", plan, *options, "--out", tmp_path / "out")
    report, history = results(tmp_path / "out")

    times = [event["t"] for event in history]
    assert times == sorted(times)
    assert times[0] >= 0
    for kind, keys in KEYS.items():
        assert keys <= next(event for event in history if event["event"] == kind).keys()
    (fault,) = (event for event in history if event["event"] == "fault")
    later = [event for event in history if event["t"] > fault["t"] + 0.3]
    assert {event["server"] for event in later if event["event"] == "batch"} - {fault["server"]}
    assert len({event["phone"] for event in later if event["event"] == "ack"}) == 40

    first_seen = {}
    for ack in (event for event in history if event["event"] == "ack"):
        for offset in range(len(ack["tokens"])):
            first_seen.setdefault((ack["session"], ack["position"] + offset), ack["t"])
    goodput = sum(1 <= t < 7 for t in first_seen.values()) / 6
    assert report["goodput_tokens_s"] == report["cells"][0]["goodput_tokens_s"] == pytest.approx(goodput, abs=0.01)
    assert 0 < report["worst_resumes"]["primary_crash"]["resume_s"] <= 5
    assert {"s0", "s1", "s2", "shaper0", "phones0"} <= {process["name"] for process in report["processes"]}
    assert not processes_in(tmp_path)


def test_a_sick_or_silent_primary_is_replaced(tmp_path):
    faults = (2, "hang_verifier", "primary", 4), (7, "partition", "primary", 2.5), (11, "full_disk", "primary", 3)
    draftcell("bench", scenario(tmp_path, 14, *faults), "--out", tmp_path / "out")
    report, history = results(tmp_path / "out")
    for fault, (at_s, _, _, for_s) in zip(report["faults"], faults, strict=True):
        during = [event for event in history if event["event"] == "batch" and at_s + 0.5 < event["t"] < at_s + for_s]
        assert during[-1]["server"] != fault["server"]
        assert 0.1 < fault["resume_s"]["max"] < for_s


def test_a_cell_that_stops_is_reported_as_broken(tmp_path):
    plan = scenario(tmp_path, 5, (1.5, "pause", "standby", 3), servers=2)
    assert "Fair         BROKEN" in draftcell("bench", plan, "--out", tmp_path / "out", code=1).stdout
    report, _ = results(tmp_path / "out")
    assert [name for name, verdict in report["promises"].items() if not verdict["held"]] == ["fair"]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_stopping_the_runner_leaves_no_process(tmp_path, number):
    command = [*DRAFTCELL, "bench", scenario(tmp_path, 60, (0, "pause", "standby", 50)), "--out", tmp_path / "out"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as runner:
        next(line for line in runner.stderr if "pause of" in line)
        until(lambda: any(process.status() == "stopped" for process in processes_in(tmp_path)))
        runner.send_signal(number)
        assert "Traceback" not in runner.stderr.read()
    until(lambda: not processes_in(tmp_path), 5)
    if number == signal.SIGINT:
        assert [path.name for path in (tmp_path / "out").iterdir()] == ["process-logs"]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_nor_does_stopping_it_while_its_servers_start(tmp_path, number):
    command = [*DRAFTCELL, "bench", scenario(tmp_path, 60), "--out", tmp_path / "out"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as runner:
        until(lambda: any("serve" in process.info["cmdline"] for process in processes_in(tmp_path)))
        runner.send_signal(number)
        assert "Traceback" not in runner.stderr.read()
    until(lambda: not processes_in(tmp_path), 5)


def test_compare_sets_each_run_beside_the_ceiling(tmp_path):
    shown = draftcell("compare", scenario(tmp_path, 3, warmup_s=1), "verifier-only", "fifo:3", "--out", tmp_path).stdout
    comparison = json.loads((tmp_path / "compare.json").read_text())
    plain, drafting = comparison["rows"]
    assert comparison["yardstick_tokens_s"]["verifier_only"] == pytest.approx(16 / 0.03, abs=0.1)
    assert 0 < plain["of_ceiling"] < 1 and 0 < drafting["of_ceiling"] < 1
    assert not any(event.get("drafted") for event in results(tmp_path / "verifier-only")[1])
    assert f"{drafting['of_ceiling']:.1%}" in shown
    report, history = results(tmp_path / "fifo-3")
    assert report["goodput_tokens_s"] == drafting["goodput_tokens_s"]
    assert any(event.get("drafted") for event in history)
    assert all(event["drafted"] <= 3 * event["sequences"] for event in history if event["event"] == "batch")


def test_a_full_disk_reaches_a_hubs_workers(tmp_path):
    hub = {"verifier": {"max_batch": 128, "fixed_ms": 30.0}, "stations": [{"server": 0, "cells": [0, 1]}]}
    plan = scenario(tmp_path, 6, (2, "full_disk", "primary", 3), phones=[PHONES | {"count": 5, "cells": 2}], **hub)
    subprocess.run([*DRAFTCELL, "bench", plan, "--out", tmp_path / "out"], capture_output=True, check=False)
    assert "No space left on device" in (tmp_path / "out/process-logs/s0.log").read_text()
