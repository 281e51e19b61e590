"""`draftcell plan --zones`, and the progress that a plan shows."""

import os
import subprocess

import pytest
from simulated import scenario

from draftcell.errors import UserError
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.lab.commands.plan import plan
from draftcell.lab.plan.pooled import FleetDemand, Tried, always_busy, fleet_slice, sizes
from draftcell.lab.scenario.spec import load_scenario
from draftcell.tomlfile import write_toml


def test_the_work_of_the_line_is_what_its_file_says():
    assert always_busy(load_scenario("line"), FleetDemand(37, 3, 1)) / 3 == pytest.approx(0.57, abs=0.01)


@pytest.mark.parametrize(("busy", "losses", "first"), [(0.01, 1, 5), (4, 1, 5), (4.1, 1, 10), (4, 2, 10), (90, 1, 115)])
def test_the_first_size_is_the_least_whose_survivors_can_do_the_work(busy, losses, first):
    tried = sizes(busy, FleetDemand(1, 5, losses))
    assert tried[0] == first and tried[-1] >= 3 * first and len(tried) < 15
    assert tried == sorted(set(tried)) and not any(size % 5 for size in tried)


@pytest.mark.parametrize(("zones", "verifiers", "in_slice"), [(3, 3, 3), (5, 30, 5), (10, 30, 5)])
def test_each_verifier_of_a_slice_has_its_part_of_the_asks(zones, verifiers, in_slice):
    part = fleet_slice(load_scenario("line"), FleetDemand(300, zones, 2), verifiers)
    (fault,) = part.faults
    assert len(part.present_verifiers) == in_slice and not part.present_verifiers.keys() & set(part.cells)
    assert part.phone_counts.total() / part.duration_s / in_slice == pytest.approx(300 / verifiers, rel=0.01)
    assert len(part.present_verifiers.keys() & set(fault.servers)) == part.losses == 2


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"zones": 3}, "needs --arrivals-s"),
        ({"losses": 2}, "needs --zones"),
        ({"zones": 2, "losses": 2, "arrivals_s": 1}, "more than --losses"),
        ({"arrivals_s": 5000}, "for one station"),
    ],
)
def test_options_that_do_not_fit_together_are_refused(options, complaint):
    with pytest.raises(UserError, match=complaint):
        plan(**options)


@pytest.fixture
def crowd(tmp_path):
    """A reply has 20 tokens, which is a second's work for a verifier with `costs`."""
    riders = {"count": 1, "reply_tokens": 20}
    write_toml(tmp_path / "crowd.toml", scenario(riders, duration_s=4, warmup_s=1))
    return str(tmp_path / "crowd.toml")


@pytest.fixture
def costs(tmp_path):
    (tmp_path / "costs.toml").write_text("verifier = { max_batch = 2, fixed_ms = 100 }")
    return tmp_path / "costs.toml"


@pytest.fixture
def short_runs(monkeypatch):
    """They are made in this process, which alone has the shorter times."""
    monkeypatch.setattr("draftcell.lab.commands.plan.answers", lambda work, jobs, _: (work(job) for job in jobs))
    monkeypatch.setattr("draftcell.lab.plan.pooled.LONGEST_S", 24)
    monkeypatch.setattr("draftcell.lab.plan.pooled.LOSS_AT_S", 6)


def test_a_fleet_is_given_more_verifiers_until_its_riders_are_on_time(crowd, costs, short_runs, monkeypatch, capsys):
    monkeypatch.setattr("draftcell.lab.plan.pooled.sizes", lambda *_: [2, 12, 14])
    plan(zones=2, arrivals_s=2.4, costs=costs, crowd=crowd)
    *_, too_few, enough, answer = capsys.readouterr().out.splitlines()
    assert float(too_few.split()[1].rstrip("%")) < 99 <= float(enough.split()[1].rstrip("%"))
    assert answer == "12 verifiers, 6 in each zone, keep 99% of riders on time."


def test_a_plan_fails_if_no_size_will_do(crowd, costs, short_runs, monkeypatch):
    monkeypatch.setattr("draftcell.lab.plan.pooled.try_size", lambda _, __, size: Tried(size, 1.0, 0.1, held=False))
    with pytest.raises(SystemExit, match="no size kept 99% on time"):
        plan(zones=2, arrivals_s=1, costs=costs, crowd=crowd)


@pytest.mark.parametrize("terminal", [True, False])
def test_progress_is_a_bar_on_a_terminal_and_lines_elsewhere_and_never_on_standard_output(crowd, costs, terminal):
    command = *DRAFTCELL, "plan", "--costs", costs, "--crowd", crowd, "--processes", "1", "--arrivals-s", "0.5"
    variables = os.environ | {"TTY_COMPATIBLE": str(int(terminal)), "TERM": "xterm"}
    done = subprocess.run(command, capture_output=True, text=True, check=True, env=variables)
    assert "2 riders with no drafts" in done.stderr
    assert ("%" in done.stderr, "Simulating" in done.stderr) == (terminal, not terminal)
    assert "\nno drafts " in done.stdout and "\x1b" not in done.stdout
