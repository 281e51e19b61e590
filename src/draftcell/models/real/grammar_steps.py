"""One grammar, inside a process of its own. Every call into llguidance has a timer on which the kernel ends it."""

import os
import signal
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager

from llguidance import LLMatcher, LLTokenizer
from msgspec import Struct, msgpack

from draftcell.models.chats import common_length
from draftcell.models.real.grammar_errors import LIMITS, explained

# Without this, llguidance allows only its tokenizer's own split of forced text. With it, any token whose bytes fit
# is allowed, so a mask follows from the reply's text alone.
OPTIONS = '\n%llguidance {"no_forcing": true}\n'
MESSAGE_BYTES = 2**17  # holds a grammar, a reply, or a mask for a million ids

# All of these are times of CPU, so a busy machine refuses no grammar.
COMPILE_WITHIN_S = 0.2  # the largest plain schema that a request can carry takes half of it
AGAIN_WITHIN_S = 3 * COMPILE_WITHIN_S  # a grammar that only just passed must not fail on the next server
LONGEST_STEP_S = 0.2
ALLOWANCE_S = 1.0  # for its steps, that a reply begins with and can save up
STEP_S = 0.004  # each token adds this. Free text takes a tenth of it with 49,000 ids, and half with 250,000.


class Task(Struct):
    """The first message to a process. Unless it is a `trial`, each later one is a reply whose next mask is wanted."""

    grammar: str
    trial: bool = False
    exact: bool = True  # take the same steps on any server, so that even llguidance's limits strike alike


class Started(Struct, tag=True):
    pid: int


class MaskAnswer(Struct, tag=True):
    cpu_s: float  # of the process so far
    mask: bytes = b""  # a bit for each token; empty if llguidance has reached one of its limits
    problem: str = ""


class Ended(Struct, tag=True):
    cpu_s: float
    status: int  # minus the signal, if one ended it


def serve(link: socket.socket, tokenizer: LLTokenizer) -> None:
    link.send(msgpack.encode(Started(os.getpid())))
    task = msgpack.decode(link.recv(MESSAGE_BYTES), type=Task)
    if task.trial:
        problem = _problem(task.grammar, tokenizer)
        link.send(msgpack.encode(MaskAnswer(time.process_time(), problem=problem)))
        return
    steps = _MaskSteps(task, tokenizer)
    while reply := link.recv(MESSAGE_BYTES):
        mask = steps.mask(msgpack.decode(reply))
        link.send(msgpack.encode(MaskAnswer(time.process_time(), mask)))


@contextmanager
def _within(cpu_s: float) -> Iterator[None]:
    signal.setitimer(signal.ITIMER_PROF, cpu_s)
    yield
    signal.setitimer(signal.ITIMER_PROF, 0)


def _compile(grammar: str, tokenizer: LLTokenizer, within_s: float) -> LLMatcher:
    with _within(within_s):
        return LLMatcher(tokenizer, grammar + OPTIONS, log_level=0, limits=LIMITS)


def _problem(grammar: str, tokenizer: LLTokenizer) -> str:
    if not (matcher := _compile(grammar, tokenizer, COMPILE_WITHIN_S)).is_error():
        return ""
    with _within(AGAIN_WITHIN_S):  # its parts together cost about what it did
        return explained(grammar, matcher.get_error()).encode(errors="replace").decode()


class _MaskSteps:
    """Owns one reply's matcher and its allowance."""

    def __init__(self, task: Task, tokenizer: LLTokenizer) -> None:
        self._task = task
        self._tokenizer = tokenizer
        self._matcher = _compile(task.grammar, tokenizer, AGAIN_WITHIN_S)
        self._tokens: list[int] = []
        self._mask: bytes | None = None  # after those tokens
        self._allowance_s = ALLOWANCE_S

    def mask(self, reply: list[int]) -> bytes:
        if reply[: len(self._tokens)] != self._tokens:
            self._go_back(common_length(reply, self._tokens))
        for token in reply[len(self._tokens) :]:
            if self._task.exact:
                self._next_mask()
            self._allowance_s = min(self._allowance_s + STEP_S, ALLOWANCE_S)
            with self._spending():
                self._matcher.consume_token(token)
            self._tokens.append(token)
            self._mask = None
        mask = self._next_mask()
        return b"" if self._matcher.is_error() else mask

    def _go_back(self, length: int) -> None:
        with self._spending():
            went = not (self._task.exact or self._matcher.is_error()) and self._matcher.rollback(
                len(self._tokens) - length
            )
        if not went:
            self._matcher, length = _compile(self._task.grammar, self._tokenizer, AGAIN_WITHIN_S), 0
        self._tokens, self._mask, self._allowance_s = self._tokens[:length], None, ALLOWANCE_S

    def _next_mask(self) -> bytes:
        if self._mask is None:
            with self._spending():
                self._mask = self._matcher.compute_bitmask()
        return self._mask

    @contextmanager
    def _spending(self) -> Iterator[None]:
        began = time.thread_time()
        with _within(min(self._allowance_s, LONGEST_STEP_S)):
            yield
        self._allowance_s -= time.thread_time() - began
        if self._allowance_s < 1e-6:  # the timer is only looked at on the kernel's tick, and cannot be set to nothing
            signal.raise_signal(signal.SIGPROF)
