"""Reading a reply as text and calls, whichever API asked for it."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

import msgspec

from draftcell.client import Reply
from draftcell.gateway.bodies import Body
from draftcell.gateway.errors import ApiError
from draftcell.models.text import Text
from draftcell.models.tools import Delta
from draftcell.protocol.phone import Finish

Json = dict[str, object]


@dataclass
class Source:
    """An admitted reply, with what is needed to read it."""

    reply: Reply
    body: Body
    model: str
    prompt_tokens: int
    text: Text
    began: Callable[[], object]  # called at its first text


class Answer(ABC):
    """Reads one reply. Each API has a subclass that shapes it."""

    def __init__(self, source: Source) -> None:
        self._source = source
        self._reply = source.reply
        self._text: list[str] = []
        self._calls = source.body.call_reader()
        self._id = secrets.token_hex(12)
        self._created = int(time.time())

    @abstractmethod
    async def whole(self) -> Json: ...

    @abstractmethod
    def events(self) -> AsyncIterator[bytes]: ...

    @abstractmethod
    def failure(self, error: ApiError) -> bytes:
        """The end of a stream that has broken."""

    def keep(self) -> None:  # noqa: B027
        """It has ended or broken off. An API whose ids can be named later stores what the caller was given."""

    async def _pieces(self) -> AsyncIterator[Delta]:
        async for text in self._reply.text(self._source.text):
            if not self._text:
                self._source.began()
            self._text.append(text)
            for piece in [Delta(text)] if self._calls is None else self._calls.feed(text):
                yield piece
            if self._calls is not None and self._calls.stopped:
                return
        for piece in [] if self._calls is None else self._calls.flush(self._reply.finish == Finish.LENGTH):
            yield piece

    def _call_id(self, number: int) -> str:
        return f"call_{self._id}{number}"

    def _finish_reason(self) -> str:
        calls, finish, structured = self._calls, self._reply.finish, self._source.body.structured()
        if calls is not None and calls.stopped:
            return "stop"
        # The model's own stop strings end any reply, even inside a call or a JSON value.
        cut = finish == Finish.STOP_STRING and structured and not ((calls and calls.at_rest) or self._ended())
        if cut or finish == Finish.LENGTH:
            return "length"
        return "tool_calls" if calls is not None and calls.whole else "stop"

    def _ended(self) -> bool:
        """Whether a JSON value is whole, and its stop string only spelled the end token that followed it."""
        try:
            msgspec.json.decode("".join(self._text), type=msgspec.Raw)
        except (msgspec.DecodeError, RecursionError):
            return False
        return self._reply.tokens[-1] in self._source.text.controls.values()
