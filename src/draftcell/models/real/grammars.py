"""Which tokens a grammar allows next. Phones write the grammars, so llguidance runs only in other processes."""

import os
import signal
import socket
import subprocess
import sys
import time
import weakref
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from tempfile import TemporaryFile
from threading import Lock

import numpy as np
import psutil
from msgspec import msgpack
from numpy.typing import NDArray

from draftcell.models.real import grammar_trial
from draftcell.models.real.grammar_steps import COMPILE_WITHIN_S, MESSAGE_BYTES, Ended, MaskAnswer, Started, Task
from draftcell.models.real.tokenizer import RealText

STUCK_S = 10.0  # a process that has had no turn for this long says nothing about its grammar
WAKE_AFTER_S = 1.0  # without an answer. A stopped process uses no CPU, so no limit would ever end the wait.
FREE_STEP_S = 0.001  # of CPU for each token, which is not billed
FROM_OUTSIDE = {-signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT, -signal.SIGHUP}

_words: msgpack.Decoder[Started | MaskAnswer | Ended] = msgpack.Decoder(Started | MaskAnswer | Ended)


class NoAnswerError(Exception):
    """A grammar's process has not answered. That differs between servers, so no token may follow from it."""


class LostProcessError(NoAnswerError):
    """It was killed or could not start, through no fault of the grammar."""


class CostlyGrammarError(NoAnswerError):
    """It ran out of its time or its memory, or crashed."""


class Grammars:
    """Owns the forking process of one model's vocabulary, and starts it again if it has gone."""

    def __init__(self, text: RealText, vocabulary: int) -> None:
        self.vocabulary = vocabulary
        self._text = text
        self._end_tokens = sorted(token for token in text.end_tokens if token < vocabulary)
        self.writable: NDArray[np.bool_] = np.array([bool(text.piece(token)) for token in range(vocabulary)])
        self.writable[self._end_tokens] = True
        self._forker: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._lock = Lock()

    def trial(self, grammar: str) -> tuple[str, float]:
        """Why the grammar cannot be obeyed, if it cannot, and the CPU that finding out took. Blocks, on any thread.

        Nothing is remembered, or the time that this takes would tell one phone of another's grammar.
        """
        if not self._end_tokens:
            return "the model has no end token", 0.0
        if "%llguidance" in grammar:
            return "it may not set llguidance's options", 0.0
        with closing(self.start(Task(grammar, trial=True))) as process:
            try:
                return process.answer(time.monotonic() + STUCK_S).problem, process.cpu_s
            except CostlyGrammarError:
                if process.status == -signal.SIGPROF:
                    return f"it takes over {COMPILE_WITHIN_S} s to compile", max(process.cpu_s, COMPILE_WITHIN_S)
                return f"the compiler failed on it, or needed over {grammar_trial.MOST_MB} MB", process.cpu_s

    def start(self, task: Task) -> "_GrammarProcess":
        """It does not wait for the process."""
        try:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                process = _GrammarProcess(ours, self._wake)
                socket.send_fds(self.orders(), [b"!"], [theirs.fileno()])
        except OSError as error:
            raise LostProcessError from error
        process.send(task)
        return process

    def orders(self) -> socket.socket:
        """The link to the forking process, which takes about half a second to become ready."""
        with self._lock:
            if self._forker is None or self._forker[0].poll() is not None:
                self._forker = self._start_forker()
            return self._forker[1]

    def _wake(self) -> None:
        if self._forker is not None and self._forker[0].poll() is None:
            with suppress(ProcessLookupError):
                os.killpg(self._forker[0].pid, signal.SIGCONT)

    def _start_forker(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        # To llguidance, a token that starts with the byte 0xFF is a control token.
        pieces = (b"" if token in self._end_tokens else self._text.piece(token) for token in range(self.vocabulary))
        tokens = [piece or b"\xff<%d>" % token for token, piece in enumerate(pieces)]
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs, TemporaryFile() as vocabulary:
            vocabulary.write(msgpack.encode((tokens, self._end_tokens)))
            vocabulary.seek(0)
            forker = subprocess.Popen(
                [sys.executable, "-P", "-m", grammar_trial.__name__, str(theirs.fileno())],
                stdin=vocabulary,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,  # a panic may quote a grammar or a reply
                pass_fds=[theirs.fileno()],
                process_group=0,  # Ctrl-C is for the server
            )
        ours.setblocking(False)
        weakref.finalize(self, _stop, forker, ours)
        return forker, ours


def _stop(forker: subprocess.Popen[bytes], orders: socket.socket) -> None:
    orders.close()
    forker.kill()
    forker.wait()


class _GrammarProcess:
    """Owns the link to one grammar's process. Closing it ends the process."""

    def __init__(self, link: socket.socket, wake: Callable[[], object]) -> None:
        self.close = weakref.finalize(self, link.close)
        self.cpu_s = 0.0
        self.status: int | None = None
        self._link = link
        self._pid = 0
        self._wake, self._wake_at = wake, 0.0

    def send(self, message: object) -> None:
        """It cannot block, since each question waits for the answer to the last."""
        self._wake_at = time.monotonic() + WAKE_AFTER_S
        try:
            self._link.send(msgpack.encode(message))
        except OSError as error:
            raise LostProcessError from error

    def answer(self, until: float) -> MaskAnswer:
        while self.status is None:
            if (word := self._read(min(until, self._wake_at))) is None:
                if (now := time.monotonic()) >= self._wake_at:
                    self._wake_at = now + WAKE_AFTER_S
                    self._wake()
                if now >= until:
                    raise NoAnswerError
                continue
            if isinstance(word, Started):
                self._pid = word.pid
                continue
            self.cpu_s = word.cpu_s
            if isinstance(word, MaskAnswer):
                return word
            self.status = word.status
        raise LostProcessError if self.status in FROM_OUTSIDE else CostlyGrammarError

    def _read(self, until: float) -> Started | MaskAnswer | Ended | None:
        try:
            self._link.settimeout(max(until - time.monotonic(), 0))
            message = self._link.recv(MESSAGE_BYTES)
        except (TimeoutError, BlockingIOError):
            if self._pid:
                with suppress(psutil.Error):
                    self.cpu_s = sum(psutil.Process(self._pid).cpu_times()[:2])
            return None
        except OSError as error:
            raise LostProcessError from error
        if not message:
            raise LostProcessError
        return _words.decode(message)


class Match:
    """Owns one reply's process. Even a deep copy of a matcher shares its lexer, so replies cannot share one."""

    def __init__(self, grammars: Grammars, task: Task) -> None:
        self.task = task
        self.costly = False  # and so it will never answer again
        self._grammars = grammars
        self._process: _GrammarProcess | None = None
        self._asked: list[int] | None = None
        self._mask: bytes | None = None  # after those tokens, once it has come
        self._billed_s = 0.0

    def follow(self, reply: Sequence[int]) -> None:
        """Start on the mask after `reply`, if the process is free."""
        with suppress(NoAnswerError):
            self._ask(list(reply), 0.0)

    def allowed(self, reply: Sequence[int], until: float) -> NDArray[np.bool_]:
        """For each token, whether it may follow `reply`. None may, if llguidance has reached one of its limits.

        No control token may, but for one that ends the reply. With those a phone could open a system turn, and a
        grammar has too many ways to ask for one to be judged by its text.

        If there is no answer by `until`, the work goes on for a later call.
        """
        bits = np.frombuffer(self._ask(list(reply), until), np.uint8)
        size = self._grammars.vocabulary
        if not bits.size:
            return np.zeros(size, bool)
        fitting: NDArray[np.bool_] = np.unpackbits(bits, count=size, bitorder="little").view(np.bool_)
        return fitting & self._grammars.writable

    def bill(self) -> float:
        """The CPU since the last bill. Ordinary steps are free, so a failover's replay puts no phone in debt."""
        if self._process is None:
            return 0.0
        owed_s = max(self._process.cpu_s - FREE_STEP_S * len(self._asked or ()) - self._billed_s, 0.0)
        self._billed_s += owed_s
        return owed_s

    def _ask(self, reply: list[int], until: float) -> bytes:
        try:
            self._process = self._process or self._grammars.start(self.task)
            while self._mask is None or self._asked != reply:
                if self._mask is None and self._asked is not None:
                    self._mask = self._process.answer(until).mask
                else:
                    self._process.send(reply)
                    self._asked, self._mask = reply, None
            return self._mask
        except LostProcessError:
            self._process, self._asked, self._mask, self._billed_s = None, None, None, 0.0
            raise
        except CostlyGrammarError:
            self.costly = True
            raise
