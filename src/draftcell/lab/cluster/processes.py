"""Child processes that cannot outlive this one, and ports that stay free for them."""

import asyncio
import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Self

from draftcell.errors import UserError
from draftcell.lab.shaper.preamble import Address

LOOPBACK = "127.0.0.1"
MODULE = (sys.executable, "-P", "-m")
DRAFTCELL = (*MODULE, "draftcell")
POLL_S = 0.02
START_WITHIN_S = 60.0
# Below the range that the system hands to outgoing connections, any of which could take a killed server's port.
PORT_RANGE = (10_000, 32_000)
PORT_TRIES = 1000
# Waits for its input to close, which happens however this process ends, then kills its whole process group.
WARDEN = "trap '' HUP INT TERM; read line; kill -9 0"


def interruptible() -> None:
    """Make SIGTERM a Ctrl-C, and hear that even in a shell's background, so that folders are cleared away too."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))


def own_cores(processes: int) -> list[list[int]]:
    """This process's cores in equal parts. The parts are empty if there are too few, or the system cannot pin."""
    cores = sorted(os.sched_getaffinity(0)) if hasattr(os, "sched_setaffinity") else []
    each = len(cores) // processes
    return [cores[part * each :][:each] for part in range(processes)]


@asynccontextmanager
async def running(*arguments: object) -> AsyncIterator[asyncio.subprocess.Process]:
    """A draftcell command whose output the caller reads. It is ended on the way out."""
    process = await asyncio.create_subprocess_exec(*DRAFTCELL, *map(str, arguments), stdout=subprocess.PIPE)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.terminate()
        await process.communicate()


class Ports:
    """Free TCP ports. Each is claimed by holding the UDP port of the same number, which other runs respect."""

    def __init__(self) -> None:
        self._claims: list[socket.socket] = []

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> int:
        for _ in range(PORT_TRIES):
            port = random.SystemRandom().randrange(*PORT_RANGE)
            if self.claim(port):
                return port
        raise UserError(f"found no free port from {PORT_RANGE[0]} to {PORT_RANGE[1]}")

    def claim(self, port: int) -> bool:
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind((LOOPBACK, port))
            socket.create_server((LOOPBACK, port)).close()
        except OSError:
            claim.close()
            return False
        self._claims.append(claim)
        return True

    def close(self) -> None:
        for claim in self._claims:
            claim.close()


class LabProcess:
    """One named program, which can be started again after it has ended. Its output is added to its log."""

    def __init__(self, name: str, command: Sequence[object], log: Path, group: int, cores: Sequence[int]) -> None:
        self.name = name
        self.command = [str(word) for word in command]
        self.log = log
        self.wanted = False  # whether it is meant to be running
        self._group = group
        self._cores = cores  # any, if there are none
        self.start()

    def start(self) -> None:
        # A flag that the environment gives to this command is not meant for the commands that it starts.
        env = {key: value for key, value in os.environ.items() if not key.startswith("DRAFTCELL_")}
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                process_group=self._group,
                bufsize=0,
                env=env,
            )
        if self._cores:
            os.sched_setaffinity(self.process.pid, self._cores)
        self.wanted = True

    @property
    def running(self) -> bool:
        return self.process.poll() is None

    def tell(self, line: bytes) -> None:
        """A process that has ended needs no telling."""
        if self.process.stdin is not None and not self.process.stdin.closed:
            with suppress(BrokenPipeError):
                self.process.stdin.write(line + b"\n")

    def kill(self) -> None:
        self.wanted = False
        self.process.kill()

    def terminate(self) -> None:
        self.wanted = False
        self.process.terminate()

    async def ended(self, within_s: float = START_WITHIN_S) -> None:
        """Wait for it to end, and kill it if it takes too long."""
        self.wanted = False
        deadline = time.monotonic() + within_s
        while self.running:
            if time.monotonic() > deadline:
                self.process.kill()
            await asyncio.sleep(POLL_S)
        self.reap()

    def reap(self) -> None:
        self.process.wait()
        if self.process.stdin is not None:
            self.process.stdin.close()

    async def listening(self, address: Address) -> None:
        deadline = time.monotonic() + START_WITHIN_S
        while self.running and time.monotonic() < deadline:
            with suppress(OSError), socket.create_connection(address, timeout=1):
                return
            await asyncio.sleep(POLL_S)
        raise UserError(f"{self.name} did not start: {self.last_words()}")

    def last_words(self) -> str:
        lines = self.log.read_text(errors="replace").strip().splitlines() or ["it wrote nothing"]
        return f"{lines[-1].removeprefix('draftcell: ')} (see {self.log})"


class Children:
    """They share a process group of their own, so Ctrl-C reaches only their parent, and a warden ends them all."""

    def __init__(self, logs: Path) -> None:
        logs.mkdir(parents=True, exist_ok=True)
        self.all: list[LabProcess] = []
        self._logs = logs
        self._warden = subprocess.Popen(["/bin/sh", "-c", WARDEN], stdin=subprocess.PIPE, process_group=0)
        self.group = self._warden.pid

    def start(self, name: str, *command: object, cores: Sequence[int] = ()) -> LabProcess:
        self.all.append(LabProcess(name, command, self._logs / f"{name}.log", self.group, cores))
        return self.all[-1]

    def close(self) -> None:
        self._warden.communicate()
        for child in self.all:
            child.kill()
            child.reap()
