"""The process in which a plug-in's `Engine` reads requests and tokens, and all that a server asks of it there.

Each answer is checked and made of plain values here, so that none of a plug-in's objects reaches the server.
"""

import pickle
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from operator import index
from typing import Annotated

import msgspec
from msgspec import Meta

from draftcell.errors import UserError
from draftcell.models.base import NO_LIMIT, Part
from draftcell.models.plugin.child import run_child
from draftcell.models.plugin.find import describe, find_engine
from draftcell.models.plugin.interfaces import Engine, EngineError
from draftcell.models.plugin.template import sum_of
from draftcell.models.text import ChatMessage, Tool, traits
from draftcell.protocol.phone import Request
from draftcell.protocol.requests import over_context
from draftcell.protocol.wording import Checksum

PIECES_S = 0.001
Count = Annotated[int, Meta(ge=0, lt=NO_LIMIT)]
# The tokenizer's fingerprint, control tokens, stop strings and end tokens, whether it encodes, which of `TRAITS` it
# has, and its template's sum.
Facts = tuple[
    int, dict[str, Count], tuple[Annotated[str, Meta(min_length=1)], ...], tuple[Count, ...], bool, list[str], Checksum
]


def facts(engine: Engine) -> Facts:
    text = engine.text
    text.count("Hello")
    _warm(engine)
    controls = {spelling: index(token) for spelling, token in text.controls.items()}
    ends = sorted(map(index, getattr(text, "end_tokens", ())))
    encodes = bool(getattr(text, "encode", None))
    claimed = text.tokenizer, controls, tuple(text.stop_strings), ends, encodes, traits(text), sum_of(text)
    found: Facts = msgspec.convert(claimed, Facts)
    return found


def _warm(engine: Engine) -> None:
    """Whatever loads at its first use does so now, while there is time for that."""
    for tools in ((), [Tool("hello")]):
        with suppress(Exception):
            chat_prompt(engine, [ChatMessage("user", "Hello")], tools)
    with suppress(Exception):
        first_read(engine, Request("Hello", 0, 1), NO_LIMIT)
    pieces(engine, [0])


def parts(engine: Engine, session: bytes, request: Request) -> tuple[Part, ...]:
    pairs = [(part.key, index(part.tokens)) for part in engine.parts(session, request)]
    if not pairs or pairs[-1][0] != session:
        raise EngineError("the last of its parts must have the session as its key")
    return tuple(Part(*pair) for pair in msgspec.convert(pairs, list[tuple[bytes, Count]], builtin_types=[bytes]))


def read(engine: Engine, request: Request, context_tokens: int) -> tuple[str, tuple[Part, ...]]:
    """The objection, and the parts of a session with no name if the engine itself has none."""
    if reason := engine.objection(request):
        return _plain(reason), ()
    split = parts(engine, b"", request)
    return over_context(sum(part.tokens for part in split), context_tokens), split


def first_read(engine: Engine, request: Request, context_tokens: int) -> tuple[str, tuple[Part, ...]]:
    """It tries all that the server's own thread will wait for, so a request that hangs any of it is never admitted."""
    reason, split = read(engine, request, context_tokens)
    if not reason:
        with suppress(Exception):  # which costs only guesses
            encode(engine, request.text)
    return reason, split


def slow_objection(engine: Engine, request: Request) -> str:
    return _plain(engine.slow_objection(request) or "")


def chat_prompt(engine: Engine, messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> str:
    return _plain(engine.text.chat_prompt(messages, tools))


def count(engine: Engine, prompt: str) -> int:
    return index(engine.text.count(prompt))


def encode(engine: Engine, text: str) -> list[int]:
    return msgspec.convert(list(map(index, engine.text.encode(text))), list[Count])  # type: ignore[attr-defined]


def pieces(engine: Engine, tokens: Sequence[int]) -> dict[int, bytes | None]:
    """The first, and as many more as come quickly, since a server's loop waits. None where the engine fails."""
    found: dict[int, bytes | None] = {}
    until = time.monotonic() + PIECES_S
    for token in tokens:
        found[token] = None
        with suppress(Exception):
            found[token] = bytes(memoryview(engine.text.piece(token)))
        if time.monotonic() > until:
            break
    return found


def _plain(text: str) -> str:
    return text.encode(errors="replace").decode()


def main(server: Connection) -> None:
    """Answers each call with its value or with why there is none. The first names the model."""
    model = server.recv_bytes().decode()

    def answer(function: Callable[..., object], arguments: Sequence[object]) -> tuple[object, str | None]:
        try:
            return function(find_engine(model), *arguments), None
        except Exception as error:
            return None, _plain(str(error) if isinstance(error, UserError) else describe(error))

    server.send_bytes(pickle.dumps(answer(facts, ())))
    while True:  # no variable holds a rider's text while it waits
        server.send_bytes(pickle.dumps(answer(*pickle.loads(server.recv_bytes()))))


if __name__ == "__main__":
    run_child(main)
