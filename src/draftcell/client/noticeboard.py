"""A phone's copy of its cell's notice. The primary's status names the version, which is fetched on demand."""

from math import inf

import msgspec

from draftcell.client.links import Links, ServerLink
from draftcell.models.notices import Notice
from draftcell.models.text import Tool
from draftcell.protocol.phone import NOTICE_MARK, Look, Posted, encode

LOOK_AGAIN_S = 1.5

_tools = msgspec.json.Decoder(tuple[Tool, ...])


class Noticeboard:
    def __init__(self) -> None:
        self.held = Notice()
        self._asked: tuple[ServerLink, int, str] | None = None
        self._asked_text = False
        self._again_at = -inf

    @property
    def names(self) -> dict[str, str]:
        """The text, under the name by which its cell knows it."""
        return {NOTICE_MARK + self.held.version: self.held.text} if self.held.text else {}

    def current(self, links: Links, with_text: bool, now: float) -> Notice | None:
        """None until this phone has the version that the primary names. Call again soon."""
        line = links.primary
        if line is None or line.status is None:
            return None
        if not line.status.notice:
            return Notice()
        if line.status.notice == self.held.version and (self.held.text is not None or not with_text):
            return self.held
        asking = line, line.epoch, line.status.notice
        if asking != self._asked or with_text > self._asked_text or now > self._again_at:
            self._asked, self._asked_text, self._again_at = asking, with_text, now + LOOK_AGAIN_S
            links.send(encode(Look(with_text)))
        return None

    def posted(self, posted: Posted) -> None:
        self.held, self._asked = Notice(posted.version, posted.text, _tools.decode(posted.tools)), None
