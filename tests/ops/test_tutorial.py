"""The tutorial's commands, typed into one shell in order. Only the ports are changed, to free ones."""

import os
import re
import signal
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pytest
from tools import need

from draftcell.lab.cluster.processes import Ports

pytestmark = pytest.mark.cluster
TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"
STEP = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.DOTALL)
PORT = re.compile(r"\b(740[0-8]|8000)\b")
NEXT_STEP = "--- the next step ---"


def typed(script, folder):
    """What the script printed. Any command that fails ends it, and nothing that it started outlives it."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with (folder / "printed").open("w") as printed:
        command = [need("bash"), "-e", "-o", "pipefail", "-c", script]
        options = {"cwd": folder, "env": os.environ | {"PATH": path, "NO_PROXY": "127.0.0.1"}, "stdout": printed}
        with subprocess.Popen(command, start_new_session=True, **options) as shell:
            try:
                code = shell.wait(timeout=400)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGKILL)
    text = (folder / "printed").read_text()
    assert code == 0, text
    return text


def test_each_step_prints_what_the_tutorial_shows(tmp_path):
    need("curl")
    steps = STEP.findall(TUTORIAL.read_text())
    script = f"echo; echo {NEXT_STEP}\n".join(commands for commands, _ in steps)
    with closing(Ports()) as ports:
        free = {port: str(next(ports)) for port in set(PORT.findall(script))}
        outputs = typed(PORT.sub(lambda port: free[port[0]], script), tmp_path).split(NEXT_STEP)
    assert sum(bool(shown) for _, shown in steps) >= 6
    for (_, shown), output in zip(steps, outputs, strict=True):
        for line in shown.splitlines():
            pattern = ".*".join(map(re.escape, line.split("...")))
            assert re.search(f"^ ?{pattern}$", output, re.MULTILINE), (line, output)
