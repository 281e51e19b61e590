"""A real model's tokenizer and its view of requests, from a worker. So only the parent loads the model's libraries."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from math import inf
from time import monotonic
from typing import NamedTuple, cast

from draftcell.models.base import Part, RequestReader
from draftcell.models.memo import Memo
from draftcell.models.text import OPTIONAL, ChatMessage, Text, Tool
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request
from draftcell.server.hub.channel import Channel, WaitingChannel

PAGE_TOKENS = 256
PAGE_S = 0.002
AHEAD_EVERY_S = 0.1


class Declared(NamedTuple):
    values: dict[str, object]  # of the text
    methods: list[str]  # the optional ones that the text has
    reads_ahead: bool

    @classmethod
    def by(cls, reader: RequestReader) -> "Declared":
        names = "tokenizer", "controls", "stop_strings", *OPTIONAL
        found = {name: each for name in names if (each := getattr(reader.text, name, None)) is not None}
        values = {name: each for name, each in found.items() if not callable(each)}
        return cls(values, list(found.keys() - values), type(reader).read_ahead is not RequestReader.read_ahead)


def pieces_of(text: Text, tokens: list[int]) -> dict[int, bytes]:
    """The first, and as many more as come quickly. A corpus may need the whole vocabulary's."""
    found, until = {}, monotonic() + PAGE_S
    for token in tokens:
        found[token] = text.piece(token)
        if monotonic() > until:
            break
    return found


class ParentText:
    """Fills `Text`, with just the optional members that the parent's has."""

    tokenizer: int
    controls: Mapping[str, int]
    stop_strings: tuple[str, ...]

    def __init__(self, parent: WaitingChannel, declared: Declared) -> None:
        self._parent = parent
        self._ask = partial(parent.ask, "verifier")
        self._pieces: dict[int, bytes] = {}
        vars(self).update(declared.values, **{name: partial(self._ask, f"text.{name}") for name in declared.methods})

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> str:
        return cast("str", self._ask("text.chat_prompt", messages, tools))

    def count(self, prompt: str) -> int:
        return cast("int", self._ask("text.count", prompt))

    def piece(self, token: int) -> bytes:
        if token not in self._pieces:
            page = range(first := token - token % PAGE_TOKENS, first + PAGE_TOKENS)
            self._pieces |= self._parent.ask("pieces", [token, *(other for other in page if other not in self._pieces)])
        return self._pieces[token]


class ParentReader(RequestReader):
    """It waits for the parent a few times for each session, and never for a turn."""

    def __init__(self, channel: Channel, waiting: WaitingChannel) -> None:
        declared: Declared = waiting.ask("declared")
        self.text: Text = ParentText(waiting, declared)
        self._look_at = 0.0 if declared.reads_ahead else inf
        self._coming: set[bytes] = set()  # the sessions that the parent has been told of
        self._channel = channel
        self._ask = partial(waiting.ask, "verifier")
        self._parts = Memo[tuple[bytes, Request], tuple[Part, ...]](lambda key: self._ask("parts", *key), MAX_SEATS)

    def objection(self, request: Request) -> str:
        return cast("str", self._ask("objection", request))

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        self._channel.ask("vet", request, context_tokens).add_done_callback(lambda answer: done(*answer.result()))

    def at_hand(self, request: Request) -> bool:
        return cast("bool", self._ask("at_hand", request))

    def guests_objection(self, request: Request) -> str | None:
        return cast("str | None", self._ask("guests_objection", request))

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]]) -> None:
        if (now := monotonic()) >= self._look_at:
            self._look_at, running = now + AHEAD_EVERY_S, dict(requests)
            if running.keys() != self._coming:
                new = {session: request for session, request in running.items() if session not in self._coming}
                self._channel.tell("coming", new, self._coming - running.keys())
                self._coming = set(running)

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return self._parts((session, request))
