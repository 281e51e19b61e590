import re
from base64 import b64decode

import pytest

from draftcell.errors import UserError
from draftcell.lab.commands import study as command
from draftcell.lab.study import cache
from draftcell.lab.study.cells import Effort
from draftcell.lab.study.questions import QUESTIONS
from draftcell.lab.study.runs import Ceiling, StudyRun

TINY = Effort(seeds=1, duration_s=6, warmup_s=5, shrink=64)


@pytest.fixture(autouse=True)
def in_process(monkeypatch):
    monkeypatch.setattr(command, "QUICK", TINY)
    monkeypatch.setattr(command, "interruptible", lambda: None)


def made_up(**broken):
    def measure(scenario, arm):
        if isinstance(arm, Ceiling):
            return StudyRun(goodput_tokens_s=None if arm.floor_tokens_s == 5 else 9000)
        control, count = arm.control, scenario.phones[0].count
        return StudyRun(
            goodput_tokens_s=5000 - 100 * control.least_floor_tokens_s - abs(control.draft_length - 6),
            draft_length=control.draft_length,
            broken=broken.get(control.policy, []),
            shares=[1 / (phone + 2) for phone in range(count)],
        )

    return measure


def test_the_report_answers_every_question_and_loads_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "measure", made_up(fifo=["fair"]))
    command.study(quick=True, out=tmp_path, jobs=1)
    page = (tmp_path / "report.html").read_text()
    pictures = re.findall(r'src="data:image/png;base64,([^"]+)"', page)
    assert list(map(b64decode, pictures)) == [(tmp_path / f"{name}.png").read_bytes() for name in QUESTIONS]
    assert not re.search(r'(src|href)="(?!data:|#)', page)
    assert "<td>4,800* (6)</td>" in page  # fifo's best length, with its broken promise
    assert "<td>5</td><td>4,498</td><td>10.0%</td><td>0.00</td><td>none</td>" in page
    assert "1/64 of what the labels say" in page


def test_a_broken_promise_fails_the_study_unless_it_is_a_baselines_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "measure", made_up(fifo=["exact", "fair"], flow=["fair"]))
    said = "draftcell: fifo broke the promise exact in 8 of its runs; flow broke the promise fair in 8 of its runs. "
    with pytest.raises(SystemExit, match=said):
        command.study("modes", quick=True, out=tmp_path, jobs=1)
    assert (tmp_path / "report.html").exists()


def test_a_second_study_makes_only_the_missing_runs_and_gives_the_same_report(tmp_path):
    command.study("floor", quick=True, out=tmp_path, jobs=2)
    first = (tmp_path / "report.html").read_bytes()
    lost, *kept = sorted(tmp_path.glob("runs/*/*.json"))
    times = [path.stat().st_mtime_ns for path in kept]
    lost.unlink()
    command.study("floor", quick=True, out=tmp_path, jobs=1)
    assert lost.exists()
    assert [path.stat().st_mtime_ns for path in kept] == times
    assert (tmp_path / "report.html").read_bytes() == first


def test_bad_input_gets_one_line(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(UserError, match="flor: a question must be one of lengths, "):
        command.study("flor", out=tmp_path)
    with pytest.raises(UserError, match="--jobs"):
        command.study(jobs=0, out=tmp_path)
    with pytest.raises(UserError, match="Not a directory"):
        command.study(out=tmp_path / "file")
    assert [path.name for path in tmp_path.iterdir()] == ["file"]
