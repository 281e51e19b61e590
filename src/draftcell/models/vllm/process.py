"""A server's end of vLLM's process, which runs in an environment of its own."""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from threading import Event

import msgspec

from draftcell.models.plugin.child import Child, Program
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.vllm.cores import thread_variables
from draftcell.models.vllm.messages import Loaded, PassRow, Scores, StartVllm
from draftcell.protocol.phone import encode
from draftcell.settings import ModelSettings

LAUNCH = Path(__file__).with_name("launch.py")
# A pass may compile a kernel for a new shape. The server hands its cells over long before it gives the process up.
HUNG_S = 120.0
HAS_VLLM = "import importlib.util, tomllib; assert importlib.util.find_spec('vllm').origin"
FORCED = {
    "VLLM_NO_USAGE_STATS": "1",
    "VLLM_DO_NOT_TRACK": "1",
    "HF_HUB_DISABLE_TELEMETRY": "1",
    "HF_HUB_OFFLINE": "1",  # the server has fetched the model's files
    "VLLM_ENABLE_V1_MULTIPROCESSING": "0",
    "VLLM_USE_V2_MODEL_RUNNER": "0",  # `worker` drives the first one
}
USUAL = {
    "VLLM_LOGGING_LEVEL": "ERROR",
    "VLLM_HOST_IP": "127.0.0.1",  # or torch's process group would listen on the network
    "GLOO_SOCKET_IFNAME": "lo",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",  # a CPU reads the weights more quickly from huge pages
    "PYTHONWARNINGS": "ignore::FutureWarning,ignore:resource_tracker",  # which finds its files already unlinked
}

_decode_loaded = msgspec.msgpack.Decoder(Loaded | str).decode
_decode_scores = msgspec.msgpack.Decoder(list[Scores]).decode


def find_python(settings: ModelSettings) -> str:
    """The one that the settings name, or else the one beside the `vllm` command, or else this one."""
    if settings.vllm_python:
        return settings.vllm_python
    if command := shutil.which("vllm"):
        return shutil.which("python3", path=str(Path(command).resolve().parent)) or sys.executable
    return sys.executable


def check_python(python: str) -> None:
    """Without these, its process could not even say what is wrong."""
    if subprocess.run((python, "-c", HAS_VLLM), stdin=subprocess.DEVNULL, capture_output=True).returncode:
        advice = "set model.vllm_python to the Python, 3.11 or later, of an environment that has it"
        raise EngineError(f"{python} has no vLLM: {advice}")


def vllm_program(settings: ModelSettings, closed: Event) -> Program:
    check_python(python := find_python(settings))
    threads = thread_variables(settings.threads, sorted(os.sched_getaffinity(0)))
    environment = USUAL | dict(os.environ) | threads | FORCED
    return Program(str(LAUNCH), closed, (python, "-P"), environment)


class VllmProcess:
    """Owns the process. Every call blocks, and after an `EngineError` the process has ended."""

    def __init__(self, program: Program, start: StartVllm) -> None:
        self._child = Child(program, encode(start))
        loaded = _decode_loaded(self._child.loaded())
        if isinstance(loaded, str):
            self.close()
            raise EngineError(loaded)
        self.loaded: Loaded = loaded

    @property
    def running(self) -> bool:
        return self._child.running

    def close(self) -> None:
        self._child.close()

    def run(self, rows: list[PassRow]) -> list[Scores]:
        return _decode_scores(self._child.call(encode(rows), HUNG_S))
