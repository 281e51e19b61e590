"""Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember."""

from dataclasses import dataclass, field

from draftcell.client.vouching import Terms
from draftcell.protocol.phone import Request, session_id

PLACES_KEPT = 256
LONGEST_RETENTION_S = 86_400


@dataclass(slots=True)
class Place:
    session: bytes | None = None
    cell: int = 0  # that last admitted it
    shown: bool = False  # it has had tokens. A retry may still call it new.
    served_on: float = 0.0  # the date, which also counts time asleep
    length: int = 0  # of the most that the app has been given
    text_hash: int = 0  # of that
    room: int = 0  # see `NamingAdmit`
    sure: bool = False  # so it is worth vouching for
    terms: Terms = field(default_factory=dict)


class Places:
    """Owns the places of the latest requests, under digests, so it holds no text."""

    def __init__(self) -> None:
        self._places: dict[bytes, Place] = {}

    def of(self, request: Request) -> Place:
        key = session_id("", request)
        place = self._places[key] = self._places.pop(key, Place())
        if len(self._places) > PLACES_KEPT:
            del self._places[next(iter(self._places))]
        return place
