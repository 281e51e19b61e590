"""`draftcell breakdown`, on a history that is small enough to work out by hand, and on real processes."""

import subprocess
import sys
import time

import msgspec
import pytest
from cluster.runs import PHONES, draftcell, scenario

from draftcell.errors import UserError
from draftcell.lab.breakdown import processes, verifiers
from draftcell.lab.breakdown.requests import RequestPhases
from draftcell.lab.breakdown.trace import Trace
from draftcell.lab.check.events import (
    AckEvent,
    AdmitEvent,
    AskEvent,
    BatchEvent,
    BatchJob,
    FaultEvent,
    RefuseEvent,
    RepairEvent,
)
from draftcell.lab.cluster.thread_use import Threads
from draftcell.lab.commands.breakdown import breakdown
from draftcell.lab.report.report import ProcessReport, ThreadUse
from draftcell.lab.scenario.limit import least_busy_s
from draftcell.lab.scenario.spec import Scenario, VerifierSpec

COSTS = {"max_batch": 2, "fixed_ms": 100, "per_sequence_ms": 50, "per_token_ms": 50, "prefill_token_ms": 10}
SCENARIO = {
    "seed": 1,
    "duration_s": 20,
    "verifier": COSTS,
    "uplink": {"capacity_mbit_s": 1000},
    "stations": [{"server": 0, "verifier": {"absent": True}}],
    "phones": [PHONES | {"count": 2, "round_trip_ms": 100}],
}
PROMPT = "x" * 120  # 30 tokens
HISTORY = [
    AskEvent(0, 0, 0, "quick", PROMPT, 0, 1),
    AskEvent(0, 1, 0, "refused", PROMPT, 1, 3),
    RefuseEvent(0.1, 1, "refused"),
    AdmitEvent(0.2, 0, "quick"),
    BatchEvent(0.2, 1, 0.7, 1, 0, 31, [BatchJob("quick", 30, 0, 1)]),
    AckEvent(0.8, 0, "quick", 0, [7]),
    AdmitEvent(4, 1, "refused"),
    BatchEvent(4, 1, 4.5, 1, 0, 62, [BatchJob("refused", 30, 0, 1)]),
    AckEvent(4.6, 1, "refused", 0, [7]),
    FaultEvent(5, "kill", servers=(1,)),
    BatchEvent(6, 2, 6.61, 1, 2, 33, [BatchJob("refused", 31, 1, 2)]),
    AckEvent(6.7, 1, "refused", 1, [8, 9]),
    RepairEvent(15, "kill", servers=(1,)),
]


@pytest.fixture
def trace():
    return Trace(msgspec.convert(SCENARIO, Scenario), HISTORY)


def row(table, start):
    """The cells that follow the first, in the first row that starts so."""
    lines = ([cell.strip(" *") for cell in line.split("|")[1:-1]] for line in table.splitlines() if "|" in line)
    return next(cells[1:] for cells in lines if cells[0].startswith(start))


@pytest.mark.parametrize(
    ("changes", "seconds"), [({}, 0.2 + 0.4 + 0.6), ({"max_batch_tokens": 16}, 0.4 + 0.4 + 0.6), ({"jitter": 0.5}, 1.5)]
)
def test_the_limit_has_full_batches_and_one_prefill(changes, seconds):
    assert least_busy_s(VerifierSpec(**COSTS | changes), 60, 4) == pytest.approx(seconds)


def test_the_limit_is_shared_by_the_servers_that_have_a_verifier(trace):
    assert row(verifiers.limit(trace), "All that was asked")[:3] == ["60", "4", "0.60 s"]


def test_a_requests_phases_and_its_limit(trace):
    phases = RequestPhases(trace).phases()
    assert row(phases, "Ask to admission") == ["0.20 s", "4.00 s", "4.00 s", "4.00 s"]
    assert row(phases, "Ask to first token")[::3] == ["0.80 s", "4.60 s"]
    assert row(phases, "The limit")[0] == "0.60 s"
    assert row(phases, "Ask to last token")[::3] == ["0.80 s", "6.70 s"]


def test_the_slowest_has_its_cause(trace):
    slowest = RequestPhases(trace).slowest()
    assert row(slowest, "Mostly refusals") == ["50%", "100%", "100%"]
    assert row(slowest, "Mostly prefill") == ["50%", "0%", "0%"]


def test_a_dead_verifiers_time_is_not_idle_time(trace):
    assert row(verifiers.uses(trace), "0 s")[1:7] == ["2", "6.0%", "2.0%", "0.0%", "2.0%", "90.0%"]
    assert row(verifiers.uses(trace), "5 s")[1:7] == ["1", "3.1%", "1.0%", "1.0%", "1.0%", "93.9%"]


def test_a_recovery_is_timed_from_its_fault(trace):
    recoveries = verifiers.recoveries(trace)
    assert row(recoveries, "kill of s1")[2] == "1.70 s"
    assert row(recoveries, "... other verifiers")[2:] == ["1.61 s", "s2, which took 1 of 1"]
    assert row(recoveries, "... its verifiers")[2] == "never"


def test_a_threads_computing_is_counted_and_its_sleep_is_not():
    """It is not the main thread, as in a server's writer."""
    program = """
import time
from concurrent.futures import ThreadPoolExecutor

def compute():
    while time.thread_time() < 0.3:
        sum(range(9999))

with ThreadPoolExecutor(1) as pool:
    print(flush=True)
    input()
    pool.submit(compute).result()
    print(flush=True)
    input()
"""
    threads = Threads(warmup_s=0)
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        threads.sample("child", child.pid, 0)
        child.stdin.write(b"\n")
        child.stdin.flush()
        child.stdout.readline()
        time.sleep(0.5)
        threads.sample("child", child.pid, 1)
        child.communicate(b"\n")
    use = threads.uses["child"]
    assert 0.25 <= use.computing_s + use.kernel_s <= 0.5 and use.measured_s >= 0.8


def test_the_phones_of_many_machines_share_a_row(trace):
    loads = [ProcessReport(name, 1, 10, 1, ThreadUse(measured_s=1)) for name in ("phones0-0", "phones12-1")]
    assert "The bench: phones (2)" in processes.uses(loads, trace)


def test_a_folder_without_a_run_is_refused(tmp_path):
    with pytest.raises(UserError, match="cannot read the file"):
        breakdown(tmp_path)
    (tmp_path / "report.json").write_text("{}")
    with pytest.raises(UserError, match="not a report"):
        breakdown(tmp_path)


@pytest.mark.cluster
def test_a_run_on_real_processes_has_a_row_for_each_kind(tmp_path):
    draftcell("bench", scenario(tmp_path, 3, phones=[PHONES | {"count": 5}]), "--out", tmp_path)
    page = draftcell("breakdown", tmp_path).stdout
    for kind in ("Servers with a verifier: main (3)", "The bench: phones (1)", "The bench: shaper (1)"):
        assert len(row(page, kind)) == 7
    assert "is not the scenario" in draftcell("breakdown", tmp_path, "--scenario", "quiet", code=2).stderr
