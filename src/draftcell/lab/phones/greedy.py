"""A phone that keeps within every stated limit, and makes a server do as much as it can. It ignores refusals."""

import zlib
from collections.abc import Callable
from typing import Literal, get_args

from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.ports import Clock, Link, Receiver
from draftcell.protocol import limits
from draftcell.protocol import phone as wire

Habit = Literal["blocks", "quotes", "prompts", "switches", "strays", "drafts", "hellos"]
HABITS: tuple[Habit, ...] = get_args(Habit)
STEP_S = 0.1
EACH_STEP = 20  # of the smaller messages
LONG_PROMPT_BYTES = 30_000


class GreedyPhone:
    """Owns one link to one server, which it dials again whenever that closes."""

    def __init__(
        self, clock: Clock, dial: Callable[[str, Receiver], Link], url: str, cell: int, name: str, habit: Habit
    ) -> None:
        self.admissions = self.refusals = 0
        self._clock, self._dial, self._url, self._cell, self._name = clock, dial, url, cell, name
        self._act: Callable[[], None] = getattr(self, f"_{habit}")
        self._link: Link | None = None
        self._ticket = 0
        self._sessions: list[bytes] = []
        self._reply: list[int] = []  # of the first session
        self._finished = False
        self._step()

    def stop(self) -> None:
        self._timer.cancel()
        self._hang_up()

    def received(self, data: bytes) -> None:
        message = wire.to_phone.decode(data)
        self.refusals += isinstance(message, wire.Refuse | wire.Wait)
        if isinstance(message, wire.Admit):
            self.admissions += 1
            if message.session not in self._sessions and len(self._sessions) < 2:
                self._sessions.append(message.session)
        elif isinstance(message, wire.Ack) and not self._finished:
            self._reply[message.position :] = message.tokens
            self._finished = bool(message.finish)

    def closed(self, reason: str) -> None:
        self._link = None

    def _step(self) -> None:
        self._timer = self._clock.call_at(self._clock.time() + STEP_S, self._step)
        self._act()

    def _send(self, message: wire.PhoneMessage) -> None:
        if self._link is None:
            self._link = self._dial(self._url, self)
            self._link.send(wire.encode(wire.Hello(wire.VERSION, self._cell, self._name, prefixes=0)))
        self._link.send(wire.encode(message))

    def _hang_up(self) -> None:
        link, self._link = self._link, None
        if link is not None:
            link.close()

    def _next(self) -> int:
        self._ticket += 1
        return self._ticket

    def _open(self, sessions: int, prompt_bytes: int = 1) -> bool:
        """True once it has that many long sessions."""
        if (seed := len(self._sessions)) < sessions:
            self._send(wire.Ask(self._next(), wire.Request("?" * prompt_bytes, seed, limits.MAX_REPLY_TOKENS)))
        return seed >= sessions

    def _blocks(self) -> None:
        blocks = tuple(f"{self._ticket}.{place} " for place in range(limits.MAX_BLOCKS))
        self._send(wire.Ask(self._next(), wire.Request("?", 0, 1, prefix=blocks)))

    def _prompts(self) -> None:
        """It asks again as soon as it has been admitted, which is once its prompt is prefilled."""
        if self._ticket <= self.admissions + self.refusals:
            self._send(wire.Ask(self._next(), wire.Request(f"{self._ticket}".ljust(LONG_PROMPT_BYTES), 0, 1)))

    def _switches(self) -> None:
        """Each resume puts one long text out of the cache, and needs the other."""
        if self._ticket <= self.admissions + self.refusals and self._open(2, LONG_PROMPT_BYTES):
            self._send(wire.Resume(self._next(), self._sessions[self.admissions % 2], 0, waited_ms=5000))
        self._send(wire.Alive())

    def _quotes(self) -> None:
        """It quotes one word eight times, and the server must find it in a reply that keeps growing."""
        if not self._open(1) or not self._reply:
            return
        word = reply_text(Words(), self._reply[:1]).encode()
        quotes: list[wire.Passage] = [wire.Said(self._sessions[0], 0, len(word), zlib.crc32(word))] * limits.MAX_QUOTES
        for _ in range(EACH_STEP):
            self._send(wire.Compose(self._next(), wire.Request("?", 0, 0), 0, quotes))

    def _strays(self) -> None:
        for _ in range(EACH_STEP):
            ticket = self._next()
            self._send(wire.Resume(ticket, ticket.to_bytes(wire.SESSION_ID_BYTES), 1, from_cell=self._cell + 1))

    def _drafts(self) -> None:
        if self._open(1):
            tokens = list(range(1, limits.MAX_DRAFT_TOKENS + 1))
            shape = bytes(byte for token in tokens for byte in (1 + token % 3 % token, 200))
            for _ in range(EACH_STEP):
                self._send(wire.Draft(len(self._reply), tokens, False, 0, 0, 1000, shape=shape))

    def _hellos(self) -> None:
        """Each new link is sent all the named prefixes."""
        self._hang_up()
        self._send(wire.Alive())
