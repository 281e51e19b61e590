"""Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.

A request that is asked again is resumed from its reply's cell, by the hash of the text that was shown. So it cannot
start over in another cell, or be given a shorter or another copy unnoticed.

The places also go to the device's disk, for a later run of the app. That copy may lag what was shown, so a phone never
vouches by it. It holds digests and no text, and drops what an erasure has taken.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Protocol

import msgspec

from draftcell.client.credential import rider_of
from draftcell.client.vouching import Terms
from draftcell.ports import Clock
from draftcell.protocol.phone import Count, Hash, Request, SessionId, session_id

PLACES_KEPT = 256
LONGEST_RETENTION_S = 86_400


class Storage(Protocol):
    """Keeps some bytes for each rider. It may lose them, and raises nothing."""

    def read(self, rider: str) -> bytes: ...

    def update(self, rider: str, change: Callable[[bytes], bytes]) -> None: ...


@dataclass(slots=True)
class Place:
    key: str = ""  # a digest of its request
    session: bytes | None = None
    cell: int = 0  # that last admitted it
    shown: bool = False  # it has had tokens. A retry may still call it new.
    served_on: float = 0.0  # the date, which also counts time asleep
    length: int = 0  # of text that the app has been given
    text_hash: int = 0  # of that
    room: int = 0  # see `NamingAdmit`
    erasures: tuple[bytes, ...] = ()  # likewise
    guess_s: float | None = None  # of the links that served it, so how quick the phone's handshakes were
    sure: bool = False  # the app was given no more than `length`, so the phone may vouch for that
    maybe_stored: bool = False  # an earlier run may have left it on the disk
    terms: Terms = field(default_factory=dict)


class StoredPlace(msgspec.Struct):
    """The fields of a place that outlast the app."""

    session: SessionId
    cell: Count
    served_on: float
    length: Count
    text_hash: Hash
    room: Count
    erasures: tuple[bytes, ...]
    guess_s: float | None = None


class Places:
    """Owns the places of the latest requests."""

    def __init__(self, clock: Clock, storage: Storage | None = None) -> None:
        self._clock = clock
        self._storage = storage
        self._places: dict[str, Place] = {}
        self._rider: str | None = None
        self._erasures: frozenset[bytes] = frozenset()  # of that rider, that it has heard of

    def greeted_with(self, token: str) -> None:
        """A token names the rider whose places these are. The app may give it only as the first link opens."""
        if self._storage is not None:
            self._rider = rider_of(token)

    def of(self, request: Request, new: bool) -> Place:
        key = session_id("", request).hex()
        place = self._places[key] = self._places.pop(key, Place(key, maybe_stored=not new))
        if len(self._places) > PLACES_KEPT:
            del self._places[next(iter(self._places))]
        return place

    def recall(self, place: Place) -> None:
        """Fill the place in from what an earlier run of the app stored. Call once a link is open."""
        stored = self._stored(place)
        if self._rider is not None:
            place.maybe_stored = False
        if stored is not None:
            for name, value in msgspec.structs.asdict(stored).items():
                setattr(place, name, value)
            place.shown = True

    def guess_s(self, place: Place) -> float:
        """The `guess_s` of the earlier run that stored the place, if one did."""
        stored = self._stored(place)
        if stored is None or stored.guess_s is None:
            return inf
        return stored.guess_s

    def _stored(self, place: Place) -> StoredPlace | None:
        if self._storage is None or self._rider is None or not place.maybe_stored:
            return None
        return _living(self._storage.read(self._rider), self._clock.date(), self._erasures).get(place.key)

    def store(self, place: Place) -> None:
        """One that has no text is taken off the disk. One that has no key is no request's."""
        if not place.key:
            return
        self.forget(place.erasures)
        if place.session is None or not place.length:
            self._change({place.key: None})
        else:
            self._change({place.key: StoredPlace(*(getattr(place, name) for name in StoredPlace.__struct_fields__))})

    def forget(self, erasures: tuple[bytes, ...]) -> None:
        """Drop the places of replies that began before any of these erasures of the rider."""
        if self._erasures.issuperset(erasures):
            return
        self._erasures = self._erasures.union(erasures)
        for key, place in list(self._places.items()):
            if place.session is not None and not self._erasures.issubset(place.erasures):
                del self._places[key]
        self._change({})

    def _change(self, news: dict[str, StoredPlace | None]) -> None:
        """Another process of the same rider may have stored places too, so these are added to what the disk has."""
        if self._storage is None or self._rider is None:
            return
        today, erasures = self._clock.date(), self._erasures

        def change(data: bytes) -> bytes:
            places = [each for each in _living(data, today, erasures).items() if each[0] not in news]
            places += [(key, stored) for key, stored in news.items() if stored and erasures.issubset(stored.erasures)]
            return msgspec.json.encode(dict(places[-PLACES_KEPT:]))

        self._storage.update(self._rider, change)


def _living(data: bytes, today: float, erasures: frozenset[bytes]) -> dict[str, StoredPlace]:
    """The stored places whose replies may still exist. A damaged file counts as empty."""
    try:
        places = msgspec.json.decode(data, type=dict[str, StoredPlace])
    except (msgspec.DecodeError, UnicodeError):
        return {}
    young = {key: each for key, each in places.items() if today < each.served_on + LONGEST_RETENTION_S}
    return {key: each for key, each in young.items() if erasures.issubset(each.erasures)}
