"""Calls between a parent and a worker. Only those two hold the socket, so what comes on it is trusted."""

import asyncio
import inspect
import pickle
import socket
import threading
from collections.abc import Awaitable
from itertools import count
from typing import Any, cast

from draftcell.errors import UserError
from draftcell.net.process import stop_at_once
from draftcell.server.front.wire import LENGTH_BYTES, Frames

RETURNED, RAISED = "<returned>", "<raised>"  # in place of a method's name


def _frame(number: int, name: str, *arguments: object) -> bytes:
    """A call with the number 0 gets no answer."""
    body = pickle.dumps((number, name, arguments))
    return len(body).to_bytes(LENGTH_BYTES) + body


class Channel(asyncio.Protocol):
    """Calls the other end's methods by name, in order. A `UserError` goes back to whoever asked."""

    def __init__(self, methods: object) -> None:
        self.closed = asyncio.Event()
        self._methods = methods
        self._frames = Frames()
        self._numbers = count(1)
        self._asked: dict[int, asyncio.Future[Any]] = {}
        self._answering: set[asyncio.Task[None]] = set()

    async def open(self, link: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=link)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast("asyncio.Transport", transport)

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
        for number in list(self._asked):
            self._settle(number, RAISED, UserError("a worker process has ended"))

    def tell(self, name: str, *arguments: object) -> None:
        self._send(0, name, *arguments)

    def ask(self, name: str, *arguments: object) -> asyncio.Future[Any]:
        answer = self._asked[number := next(self._numbers)] = asyncio.Future[Any]()
        self._send(number, name, *arguments)
        if self.closed.is_set():
            self.connection_lost(None)
        return answer

    def data_received(self, data: bytes) -> None:
        try:
            for body in self._frames.cut(data):
                self._take(*pickle.loads(body))
        except Exception as error:  # the loop would only close the socket
            stop_at_once("stopping after an internal error", error)

    def _take(self, number: int, name: str, arguments: tuple[Any, ...]) -> None:
        if name in (RETURNED, RAISED):
            self._settle(number, name, *arguments)
        elif number:
            self._answering.add(task := asyncio.create_task(self._answer(number, name, arguments)))
            task.add_done_callback(self._answered)
        else:
            getattr(self._methods, name)(*arguments)

    async def _answer(self, number: int, name: str, arguments: tuple[Any, ...]) -> None:
        try:
            result: object | Awaitable[object] = getattr(self._methods, name)(*arguments)
            self._send(number, RETURNED, await result if inspect.isawaitable(result) else result)
        except UserError as error:
            self._send(number, RAISED, UserError(str(error)))

    def _answered(self, task: asyncio.Task[None]) -> None:
        self._answering.discard(task)
        if not task.cancelled():
            task.result()

    def _settle(self, number: int, how: str, value: Any) -> None:
        if not (answer := self._asked.pop(number)).cancelled():
            answer.set_result(value) if how == RETURNED else answer.set_exception(value)

    def _send(self, number: int, name: str, *arguments: object) -> None:
        if not self._transport.is_closing():
            self._transport.write(_frame(number, name, *arguments))


class WaitingChannel:
    """Asks a `Channel`, from any thread, and waits for the answer."""

    def __init__(self, link: socket.socket) -> None:
        self._link = link
        self._answers = link.makefile("rb")
        self._one_at_a_time = threading.Lock()

    def ask(self, name: str, *arguments: object) -> Any:
        with self._one_at_a_time:
            self._link.sendall(_frame(1, name, *arguments))
            _, how, (value,) = pickle.loads(self._answers.read(int.from_bytes(self._answers.read(LENGTH_BYTES))))
        if how == RAISED:
            raise value
        return value
