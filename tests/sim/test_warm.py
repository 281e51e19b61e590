"""A test that runs on a shared fleet can fail, and leaves no trace on the next."""

import subprocess
import sys
from pathlib import Path

TESTS = """
import os, pytest
from warm import shared

made = []

def make():
    made.append(os.getpid())
    return []

@pytest.mark.parametrize("turn", range(2))
def test_is_made_once_and_stays_as_made(turn):
    fleet = shared(make)
    fleet.append(turn)
    assert (fleet, made) == ([turn], [os.getppid()])

def test_fails(): assert shared(make) == "another"
def test_raises(): shared(make).pop()
def test_exits(): shared(make); os._exit(0)
def test_patches(monkeypatch): shared(make)
"""


def test_each_verdict_reaches_the_report(tmp_path):
    (tmp_path / "test_inner.py").write_text(TESTS)
    env = {"PYTHONPATH": str(Path(__file__).parents[1]), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    done = subprocess.run([sys.executable, "-m", "pytest", "-p", "warm"], cwd=tmp_path, env=env, capture_output=True)
    for said in ("4 failed, 2 passed", "assert [] == 'another'", "IndexError", "process died", "a patch could"):
        assert said in done.stdout.decode()
