"""Native code writes to the standard streams by their numbers, and may hold the GIL as it does."""

import signal
import subprocess
import sys

import pytest
from ops.test_standard_streams import full_pipe, running

pytestmark = pytest.mark.cluster

LOADED = """
import asyncio, ctypes, os, pathlib, resource, subprocess, sys
from draftcell import streams
from draftcell.server import trial
from draftcell.settings import ModelSettings
streams.never_wait_for("stdout"), streams.never_wait_for("stderr")
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
trial.load_verifier = lambda *arguments: None
asyncio.run(trial.TrialRecord(pathlib.Path()).load_verifier(ModelSettings(name="a/model"), None, "a"))
write = ctypes.PyDLL(None).write
"""


@pytest.mark.parametrize(
    "step",
    [
        "for file in (1, 2) * 1000: write(file, b'x' * 1000, 1000)",
        "subprocess.run('head -c 1000000 /dev/zero >&2', shell=True, check=True)",
    ],
    ids=["its own", "a child's"],
)
def test_a_model_is_not_held_up_by_streams_that_nobody_reads(step):
    with full_pipe() as (_, pipe), running(sys.executable, "-c", LOADED + step, stdout=pipe, stderr=pipe) as process:
        assert process.wait(40) == 0


def test_the_last_words_of_a_model_that_aborts_are_kept():
    command = sys.executable, "-c", LOADED + "write(2, b'out of memory', 13); os.abort()"
    done = subprocess.run(command, capture_output=True, timeout=60)
    assert (done.returncode, done.stderr) == (-signal.SIGABRT, b"out of memory")
