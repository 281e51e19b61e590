"""The id of a rider's response, which has all that any gateway needs to give its events again.

It names the session, and says how to read its tokens. It is no secret and needs no signature: a cell gives a session
only to its own rider, so a forged id can only garble her own text.
"""

import base64
import struct
import time
from typing import NamedTuple, Self

from draftcell.client.api import Saved
from draftcell.gateway.bodies import Body
from draftcell.models.text import Text
from draftcell.models.thinking import Thinking
from draftcell.models.written import WrittenChat
from draftcell.protocol.phone import SESSION_ID_BYTES
from draftcell.protocol.wording import Wording

PREFIX = "resp_"
THINKING = Thinking.NONE, Thinking.POSSIBLE, Thinking.BEGUN  # by their numbers in an id

_packed = struct.Struct(f">{SESSION_ID_BYTES}s5IB5?")


class Bookmark(NamedTuple):
    session: bytes
    cell: int  # that admitted it. The cell knows where it has gone since.
    created: int
    prompt_tokens: int
    template: int  # of its model's wording
    model: int  # likewise
    thinking: int
    has_tools: bool
    may_call: bool
    free: bool
    include_reasoning: bool
    has_stops: bool  # they would not fit in an id, so its events cannot be given again

    @classmethod
    def of(cls, saved: Saved, chat: WrittenChat, wording: Wording, prompt_tokens: int, body: Body) -> Self:
        return cls(
            session=saved.session,
            cell=saved.cell,
            created=int(time.time()),
            prompt_tokens=prompt_tokens,
            template=wording.template,
            model=wording.name,
            thinking=THINKING.index(chat.thinking),
            has_tools=chat.has_tools,
            may_call=chat.may_call,
            free=chat.free,
            include_reasoning=body.include_reasoning,
            has_stops=bool(chat.stop),
        )

    @classmethod
    def read(cls, response_id: str) -> Self | None:
        """None for an id that no rider was given."""
        try:
            bookmark = cls(*_packed.unpack(base64.urlsafe_b64decode(response_id.removeprefix(PREFIX) + "==")))
        except (ValueError, struct.error):
            return None
        in_range = bookmark.thinking < len(THINKING) and max(bookmark.cell, bookmark.template, bookmark.model) < 2**31
        return bookmark if in_range and bookmark.id == response_id else None

    @property
    def id(self) -> str:
        return PREFIX + base64.urlsafe_b64encode(_packed.pack(*self)).decode().replace("=", "")

    @property
    def wording(self) -> Wording:
        return Wording(self.template, self.model)

    def chat(self, text: Text) -> WrittenChat:
        """As much of the chat as its reader needs."""
        thinking = THINKING[self.thinking]
        return WrittenChat(text, (), "", thinking, has_tools=self.has_tools, may_call=self.may_call, free=self.free)
