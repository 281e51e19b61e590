"""A real model's tokenizer and its view of requests, from a worker. So only the parent loads the model's libraries."""

from collections.abc import Callable, Mapping, Sequence
from functools import cache, partial
from typing import cast

from draftcell.models.base import Part, RequestReader
from draftcell.models.memo import Memo
from draftcell.models.text import ChatMessage, Text, Tool
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request
from draftcell.server.hub.channel import Channel, WaitingChannel


class ParentText:
    """Fills `Text`."""

    def __init__(self, parent: WaitingChannel) -> None:
        self._ask = partial(parent.ask, "verifier")
        self.tokenizer: int = self._ask("text.tokenizer")
        self.controls: Mapping[str, int] = self._ask("text.controls")
        self.stop_strings: tuple[str, ...] = self._ask("text.stop_strings")
        self.end_tokens = self._ask("text.end_tokens")
        self.encode = partial(self._ask, "text.encode")
        self._piece = cache(partial(self._ask, "text.piece"))

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = ()) -> str:
        return cast("str", self._ask("text.chat_prompt", messages, tools))

    def count(self, prompt: str) -> int:
        return cast("int", self._ask("text.count", prompt))

    def piece(self, token: int) -> bytes:
        return cast("bytes", self._piece(token))


class ParentReader(RequestReader):
    """It waits for the parent a few times for each session, and never for a turn."""

    def __init__(self, channel: Channel, waiting: WaitingChannel) -> None:
        self.text: Text = ParentText(waiting)
        self._channel = channel
        self._ask = partial(waiting.ask, "verifier")
        self._parts = Memo[tuple[bytes, Request], tuple[Part, ...]](lambda key: self._ask("parts", *key), MAX_SEATS)

    def objection(self, request: Request) -> str:
        return cast("str", self._ask("objection", request))

    def vet(self, request: Request, done: Callable[[str, float], object]) -> None:
        self._channel.ask("vet", request).add_done_callback(lambda answer: done(*answer.result()))

    def at_hand(self, request: Request) -> bool:
        return cast("bool", self._ask("at_hand", request))

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return self._parts((session, request))
