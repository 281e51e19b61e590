"""Reading replies as thinking, text and calls, whichever API asked for it."""

import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from draftcell.client import Reply
from draftcell.gateway.bodies import Body
from draftcell.gateway.errors import ApiError
from draftcell.gateway.events import event
from draftcell.gateway.messages import is_json
from draftcell.gateway.responses.bookmark import Bookmark
from draftcell.gateway.responses.streamed import Streamed
from draftcell.models.replies import Delta
from draftcell.models.thinking import ThoughtCounter
from draftcell.models.written import WrittenChat
from draftcell.protocol.phone import Finish

PADDED_TO_BYTES = 64

Json = dict[str, object]


class ReplyReading:
    """One reply, as its thinking, its text and its calls."""

    def __init__(self, reply: Reply, chat: WrittenChat, repeatable: bool = False) -> None:
        """One that is `repeatable` has the same pieces and ids each time that its session is read."""
        self.reply = reply
        self.reader = chat.reader()
        self._chat = chat
        self._thought = ThoughtCounter(chat.text, chat.thinking)
        self._repeatable = repeatable
        self._id = reply.saved.session.hex() if repeatable else secrets.token_hex(12)

    def pieces(self) -> AsyncIterator[Delta]:
        return self.reply.pieces(self.reader, self._chat.text, by_token=self._repeatable)

    def reasoning_tokens(self) -> int:
        return self._thought.count(self.reply.tokens)

    def call_id(self, number: int) -> str:
        return f"call_{self._id}{number}"

    def item_id(self, number: int) -> str:
        """An id recalls its text, so none may give another away. But a rider's are of use only to her."""
        return f"{self._id}{number}" if self._repeatable else secrets.token_hex(12)

    def finish_reason(self) -> str:
        if self.reader.stopped:
            return "stop"
        if self.reply.finish == Finish.LENGTH:
            return "length"
        # The model's own stop strings end any reply, even inside its thinking, a call or a JSON value.
        if self.reply.finish == Finish.STOP_STRING and not (self.reader.at_rest or self._json_ended()):
            return "length"
        return "tool_calls" if self.reader.whole else "stop"

    def _json_ended(self) -> bool:
        """Whether a JSON value is whole, and its stop string only spelled the end token that followed it."""
        whole = not self._chat.free and is_json(self.reader.message.content)
        return whole and self.reply.tokens[-1] in self._chat.text.controls.values()


@dataclass
class Source:
    """An admitted request, with what is needed to answer it."""

    first: ReplyReading
    later: AsyncIterator[ReplyReading]  # its other choices, each asked for once the last has been read
    body: Body
    model: str
    prompt_tokens: int
    began: Callable[[], object]  # called at its first text
    bookmark: Bookmark | None = None  # for a rider, who may ask for its events again
    streamed: Streamed | None = None  # hers


class Answer(ABC):
    """Reads one request's replies. Each API has a subclass that shapes them."""

    def __init__(self, source: Source) -> None:
        self._source = source
        self._began = False
        self._created = source.bookmark.created if source.bookmark else int(time.time())

    @abstractmethod
    async def whole(self) -> Json: ...

    @abstractmethod
    def events(self) -> AsyncIterator[bytes]: ...

    @abstractmethod
    def failure(self, error: ApiError) -> bytes:
        """The end of a stream that has broken."""

    def keep(self) -> None:  # noqa: B027
        """It has ended or broken off. An API whose ids can be named later stores what the caller was given."""

    def _take(self, piece: Delta) -> bool:
        """Note that a piece has come, and say whether the caller is to be given it."""
        if not self._began:
            self._began = True
            self._source.began()
        return self._source.body.include_reasoning or not piece.reasoning

    def _delta_event(self, data: Json, name: str = "") -> bytes:
        """On request it is padded, so that its size on an encrypted link does not give away its text's."""
        if not self._source.body.stream_options.include_obfuscation:
            return event(data, name)
        missing = -len(event(data, name)) % PADDED_TO_BYTES
        return event(data | {"obfuscation": secrets.token_urlsafe(missing)[:missing]}, name)
