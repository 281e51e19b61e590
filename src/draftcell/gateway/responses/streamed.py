"""What a gateway has streamed to one rider, by which it vouches for her to a cell in doubt."""

from typing import NamedTuple

from draftcell.client import Client
from draftcell.client.saved import Saved
from draftcell.gateway.responses.bookmark import Bookmark

RESPONSES_KEPT = 16


class Sent(NamedTuple):
    saved: Saved  # with the length and the hash of its tokens, and none of its text
    last_event: int


class Streamed:
    """Owns a note of each of her latest responses."""

    def __init__(self, phone: Client) -> None:
        self.phone = phone
        self._sent: dict[Bookmark, Sent] = {}  # and not by session, whose id a later reply may have too

    def note(self, response: Bookmark, saved: Saved, last_event: int) -> None:
        self._sent.pop(response, None)
        self._sent[response] = Sent(saved, last_event)
        if len(self._sent) > RESPONSES_KEPT:
            del self._sent[next(iter(self._sent))]

    def all_shown(self, response: Bookmark, starting_after: int) -> Saved | None:
        """All that she was shown of that response, if this gateway knows.

        Her own number proves nothing. But if it is past those sent here, another gateway has shown her more.
        """
        sent = self._sent.get(response)
        return sent.saved if sent is not None and starting_after <= sent.last_event else None
