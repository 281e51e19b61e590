"""The processes in which a server runs a plug-in's code, since only a process can be stopped wherever it has hung."""

import os
import secrets
import signal
import socket
import struct
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from threading import Event
from typing import NoReturn, TypeVar

import psutil

from draftcell.models.plugin import workers
from draftcell.models.plugin.interfaces import EngineError
from draftcell.streams import finish_log, never_wait_for

FIRST_START_S = 3600.0  # which may download weights
RESTART_S = 60.0  # besides twice the first start
STEP_S = 0.05
TRANSFER_S = 2  # with no progress in the middle of a message
END_WITHIN_S = 10.0
SIGNAL_WEIGHT = 1 / 4  # not nothing, since a request may itself draw the kernel's killer by the memory that it takes
# It leads the group, and ends it when the server's end of its input closes. No plug-in's code runs in it, so it acts
# even if the engine has hung or died, and it keeps the group's number from being used again.
KEEPER = ("/bin/sh", "-c", "trap '' INT TERM HUP; read _; \"$@\"; kill -s KILL 0", "keeper")
OWN_PYTHON = sys.executable, "-P", "-m"
SWEEP = (*OWN_PYTHON, workers.__name__)  # which it runs first, for workers that have left the group

T = TypeVar("T")


class HungError(EngineError):
    """The process did not answer in time, and has been killed."""


class SignalledError(EngineError):
    """Something other than the server killed or stopped the process."""


def weight(error: EngineError) -> float:
    """How far one failure counts against the request that met it."""
    return SIGNAL_WEIGHT if isinstance(error, SignalledError) else 1.0


def despite_signals(start: Callable[[], T]) -> T:
    """A start that something else has killed says as little about the plug-in, and is tried again."""
    for _ in range(round(1 / SIGNAL_WEIGHT) - 1):
        with suppress(SignalledError):
            return start()
    return start()


class ClosedError(Exception):
    """The server is stopping, and waits for no answer."""


class Program:
    """One module or script that runs an engine's code. It owns how long that first took to load."""

    def __init__(
        self,
        module: str,
        closed: Event,
        python: Sequence[str] = OWN_PYTHON,
        environment: Mapping[str, str] = os.environ,
    ) -> None:
        self.command = *python, module
        self.environment = environment
        self.closed = closed
        self.first_start_s: float | None = None


class Child:
    """Owns one process, and the group of all that it starts, such as the workers that hold an accelerator."""

    def __init__(self, program: Program, first_message: bytes) -> None:
        """It loads meanwhile, and `loaded` waits for that."""
        self._program, self._began, self._mark = program, time.monotonic(), secrets.token_hex(16)
        try:
            near, far = socket.socketpair()
            for option in (socket.SO_SNDTIMEO, socket.SO_RCVTIMEO):
                near.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", TRANSFER_S, 0))
            self._pipe = Connection(near.detach())
            self._keeper = subprocess.Popen((*KEEPER, *SWEEP, self._mark), stdin=subprocess.PIPE, process_group=0)
            with far:
                self._process = subprocess.Popen(
                    (*program.command, str(far.fileno())),
                    stdin=subprocess.DEVNULL,
                    pass_fds=[far.fileno()],
                    process_group=self._keeper.pid,
                    env={**program.environment, workers.MARK: self._mark},
                )
            self._pipe.send_bytes(first_message)
        except OSError as error:
            raise EngineError(f"its process cannot be started: {error}") from None

    @property
    def running(self) -> bool:
        return not self._pipe.closed and self._process.poll() is None

    def loaded(self) -> bytes:
        first_s = self._program.first_start_s
        answer = self.call(None, FIRST_START_S if first_s is None else RESTART_S + 2 * first_s)
        self._program.first_start_s = first_s or time.monotonic() - self._began
        return answer

    def call(self, message: bytes | None, within_s: float) -> bytes:
        """Blocks. If it raises, the group has ended."""
        try:
            if message is not None:
                self._pipe.send_bytes(message)
            return self._receive(within_s)
        except BlockingIOError:
            stopped = self.running and psutil.Process(self._process.pid).status() == psutil.STATUS_STOPPED
            self.close()
            if stopped:
                raise SignalledError("its process was stopped") from None
            raise HungError(f"it did not answer in {within_s:.1f} s") from None
        except (EOFError, OSError):
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(10 * STEP_S)
            killed = self._process.returncode == -signal.SIGKILL
            self.close()
            if killed:
                raise SignalledError("its process was killed") from None
            raise EngineError("its process has ended") from None
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """Waits a while for the group to end, as the next process needs the memory that it holds."""
        if self._pipe.closed:
            return
        self._pipe.close()
        group, until = self._keeper.pid, time.monotonic() + END_WITHIN_S
        strays = workers.kill_marked(self._mark)
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(group, signal.SIGKILL)
        while (self._process.poll() is None or _runs(group, strays)) and time.monotonic() < until:
            time.sleep(STEP_S / 10)
        self._keeper.communicate()

    def _receive(self, within_s: float) -> bytes:
        """Steps are counted, so that a pause of the whole machine is no hang. A worker may keep the pipe open."""
        for _ in range(int(within_s / STEP_S) + 1):
            if self._program.closed.is_set():
                raise ClosedError
            ended = self._process.poll() is not None
            if self._pipe.poll(0 if ended else STEP_S):
                return self._pipe.recv_bytes()
            if ended:
                raise EOFError
        raise BlockingIOError


def _runs(group: int, strays: set[int]) -> bool:
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (pid in strays or os.getpgid(pid) == group) and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                return True
    return False


def run_child(main: Callable[[Connection], None]) -> NoReturn:
    """The far end. It does not wait for a plug-in's threads or workers as it exits."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # these are for the server, which may need to drain
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)  # a terminal may stop a background group that writes to it
    never_wait_for("stdout")
    never_wait_for("stderr")
    try:
        main(Connection(int(sys.argv[1])))
    except (EOFError, ConnectionError):
        pass
    except BaseException:
        traceback.print_exc()
    finally:
        finish_log()
        os._exit(1)
