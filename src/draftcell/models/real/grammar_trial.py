"""The process that forks one more for each grammar that is tried or followed, and says how each of those ended.

llguidance can loop for ever, fill the memory or overflow its stack, and a thread cannot be stopped. A fork from here
takes a millisecond, since this process has the vocabulary ready, one thread, and no model.
"""

import os
import resource
import select
import signal
import socket
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import psutil
from llguidance import LLTokenizer, TokenizerWrapper
from msgspec import msgpack

from draftcell.models.real.grammar_steps import Ended, serve

MOST_MB = 256  # that one grammar may add


class _Vocabulary:
    """A tokenizer, as llguidance takes one."""

    bos_token_id = None

    def __init__(self, tokens: list[bytes], end_tokens: list[int]) -> None:
        self.tokens = tokens
        self.eos_token_id = end_tokens[0] if end_tokens else 0

    def __call__(self, text: bytes) -> list[int]:
        return []  # only forcing would need text to be split


class _Forker:
    """Owns the processes. Each link that is sent to it gets one, which lives until the link's other end is closed."""

    def __init__(self, orders: socket.socket, tokenizer: LLTokenizer) -> None:
        self._orders = orders
        self._tokenizer = tokenizer
        self._running: dict[int, int] = {}  # from a link to its process
        self._poll = select.poll()

    def run(self) -> None:
        deaths, wakeup = os.pipe2(os.O_NONBLOCK)
        signal.set_wakeup_fd(wakeup)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        for source in (deaths, self._orders.fileno()):
            self._poll.register(source, select.POLLIN)
        while True:
            for source, _ in self._poll.poll():
                if source == deaths:
                    os.read(deaths, 4096)
                    self._reap()
                elif source != self._orders.fileno():
                    self._close(source)
                elif links := socket.recv_fds(self._orders, 1, 1)[1]:
                    self._fork(links[0])
                else:
                    for link in list(self._running):
                        self._close(link)
                    return

    def _fork(self, link: int) -> None:
        try:
            pid = os.fork()
        except OSError:
            os.close(link)
            return
        if not pid:
            self._serve(link)
        self._running[link] = pid
        self._poll.register(link, select.POLLHUP)

    def _serve(self, link: int) -> NoReturn:
        try:
            signal.set_wakeup_fd(-1)
            os.dup2(link, 0)
            os.closerange(3, max(link, self._orders.fileno(), *self._running) + 1)
            serve(socket.socket(fileno=0), self._tokenizer)
            os._exit(0)
        finally:
            os._exit(1)

    def _reap(self) -> None:
        with suppress(ChildProcessError):
            while (ended := os.wait4(-1, os.WNOHANG))[0]:
                pid, status, usage = ended
                word = msgpack.encode(Ended(usage.ru_utime + usage.ru_stime, os.waitstatus_to_exitcode(status)))
                for link in [link for link, its in self._running.items() if its == pid]:
                    del self._running[link]
                    with suppress(OSError):  # the link stays open, since closing it unread would discard this
                        os.write(link, word)

    def _close(self, link: int) -> None:
        if pid := self._running.pop(link, 0):
            os.kill(pid, signal.SIGKILL)
        self._poll.unregister(link)
        os.close(link)


def main(orders: int) -> None:
    """The vocabulary comes on standard input. The limits that are set here pass to every fork."""
    tokens, end_tokens = msgpack.decode(sys.stdin.buffer.read())
    tokenizer = LLTokenizer(TokenizerWrapper(_Vocabulary(tokens, end_tokens)), eos_token=end_tokens or None)
    signal.signal(signal.SIGPROF, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    most_bytes = psutil.Process().memory_info().vms + MOST_MB * 2**20
    resource.setrlimit(resource.RLIMIT_AS, (most_bytes, most_bytes))
    with suppress(OSError):  # if many grammars together fill the machine, these go before the server does
        Path("/proc/self/oom_score_adj").write_text("1000")
    _Forker(socket.socket(fileno=orders), tokenizer).run()


if __name__ == "__main__":
    main(int(sys.argv[1]))
