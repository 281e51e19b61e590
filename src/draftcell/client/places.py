"""Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.

A request that is asked again is resumed from its reply's cell, by the hash of the text that was shown. So it cannot
start over in another cell, or be given a shorter or another copy unnoticed.

The places also go to the device's disk, for other runs of the app. A place is *opened* there when its reply is
admitted, and *closed* when the app has had its last token, so one that is left open shows that the app was killed.
A phone never vouches by the disk's copy. That holds digests and no text, and drops what an erasure has taken.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import msgspec

from draftcell.client import stored_places
from draftcell.client.credential import rider_of
from draftcell.client.stored_places import PLACES_KEPT, StoredPlace, StoredPlaces
from draftcell.client.vouching import Terms
from draftcell.ports import Clock
from draftcell.protocol.phone import Request, session_id

NEVER_OPENED = -1.0
LEAST_STEP_S = 0.001  # between two openings of a place, even if the date has gone back


class Storage(Protocol):
    """Keeps some bytes for each rider. It may lose them, raises nothing, and never makes its caller wait."""

    def read(self, rider: str, done: Callable[[bytes], object]) -> None: ...

    def update(self, rider: str, change: Callable[[bytes], bytes]) -> None:
        """The change may be made more than once."""


@dataclass(slots=True)
class Place:
    key: str = ""  # a digest of its request
    fleet: int = 0  # see `Status`
    session: bytes | None = None
    cell: int = 0  # that last admitted it
    shown: bool = False  # it has had tokens. A retry may still call it new.
    served_on: float = 0.0  # the date, which also counts time asleep
    length: int = 0  # of text that the app has been given
    text_hash: int = 0  # of that
    room: int = 0  # see `NamingAdmit`
    erasures: tuple[bytes, ...] = ()  # likewise
    engine: int = 0  # likewise
    guess_s: float | None = None  # of the links that served it, so how quick the phone's handshakes were
    opened_on: float = NEVER_OPENED  # the date, by which the runs that have read the reply are ordered
    closed: bool = True  # the last of those runs was given no more than `length`
    sure: bool = False  # and it was this one, so the phone may vouch for that
    maybe_stored: bool = False  # another run may have left it on the disk
    terms: Terms = field(default_factory=dict)

    def clear(self) -> None:
        """Its request has no reply."""
        self.session, self.length, self.text_hash, self.closed = None, 0, 0, True


def can_check(first: Place, engine: int) -> bool:
    """Whether a reply that this engine makes anew, and that has the place's hash, repeats all that was shown.

    An app that was killed was shown more than the hash covers. Only the same exact engine is sure to repeat that too.
    """
    return first.closed or (engine != 0 and engine == first.engine)


class Places:
    """Owns the places of the latest requests."""

    def __init__(self, clock: Clock, storage: Storage | None = None) -> None:
        self._clock = clock
        self._storage = storage
        self._places: dict[str, Place] = {}
        self._rider: str | None = None
        self._fleet = 0
        self._erasures: frozenset[bytes] = frozenset()  # of that rider in that fleet, that it has heard of

    def greeted_with(self, token: str) -> None:
        """A token names the rider whose places these are. The app may give it only as the first link opens."""
        if self._storage is not None:
            self._rider = rider_of(token)

    def served_by(self, fleet: int) -> None:
        if fleet != self._fleet:
            self._fleet, self._erasures = fleet, frozenset()

    def of(self, request: Request, new: bool) -> Place:
        key = session_id("", request).hex()
        place = self._places.get(key) or Place(key)
        place.maybe_stored = place.shown or not new
        self._keep(place)
        return place

    def terms_of(self, key: str) -> Terms:
        return self._places[key].terms if key in self._places else {}

    def _keep(self, place: Place) -> None:
        self._places.pop(place.key, None)
        self._places[place.key] = place
        if len(self._places) > PLACES_KEPT:
            del self._places[next(iter(self._places))]

    def read(self, place: Place, done: Callable[[StoredPlaces], object]) -> None:
        """What the disk has now, for `recall`. It calls back at once if that can have nothing for the place."""
        if self._storage is None or self._rider is None or not place.maybe_stored:
            done({})
        else:
            self._storage.read(self._rider, lambda data: done(stored_places.decode(data, self._clock.date())))

    def recall(self, place: Place, disk: StoredPlaces) -> None:
        """Bring the place up to date, if another run has opened it since this one. Call once there is a primary."""
        if place.fleet not in (0, self._fleet):
            place.clear()
            place.opened_on = NEVER_OPENED
        place.fleet = self._fleet
        stored = stored_places.find(disk, self._fleet, place.key)
        if stored is None or not self._erasures.issubset(stored.erasures):
            return
        if stored.opened_on > place.opened_on or stored_places.has_more(
            stored, place.session, place.cell, place.length
        ):
            for name, value in msgspec.structs.asdict(stored).items():
                setattr(place, name, value)
            place.shown, place.sure = True, False

    def open(self, place: Place) -> None:
        """The app is about to be given tokens of it."""
        place.opened_on = max(self._clock.date(), place.opened_on + LEAST_STEP_S)
        place.fleet, place.closed = self._fleet, False
        if place.key and self._erasures.issubset(place.erasures):
            self._keep(place)
        self.store(place)

    def store(self, place: Place) -> None:
        """One of which nothing was shown is taken off the disk. One that has no key is no request's."""
        self.forget(place.erasures)
        if not place.key:
            return
        stored = None
        if place.session is not None and (place.length or not place.closed):
            stored = StoredPlace(*(getattr(place, name) for name in StoredPlace.__struct_fields__))
        self._change(
            partial(stored_places.replaced, fleet=self._fleet, key=place.key, opened_on=place.opened_on, ours=stored)
        )

    def drop(self, place: Place) -> None:
        """Its cell no longer has the reply, whichever run stored it."""
        where = place.session, place.cell
        place.clear()
        self._drop_all(lambda each: (each.session, each.cell) == where)

    def forget(self, erasures: tuple[bytes, ...]) -> None:
        """Drop the places of replies that began before any of these erasures of the rider."""
        if not self._erasures.issuperset(erasures):
            known = self._erasures = self._erasures.union(erasures)
            self._drop_all(lambda each: not known.issubset(each.erasures))

    def forget_up_to(self, erased: Place) -> None:
        """An erasure whose id is not known has taken that reply, and so all that no later erasure had spared."""
        known = self._erasures.union(erased.erasures)
        self._drop_all(lambda each: known.issuperset(each.erasures))

    def _drop_all(self, gone: Callable[[Place | StoredPlace], bool]) -> None:
        self._places = {key: each for key, each in self._places.items() if each.session is None or not gone(each)}
        self._change(partial(stored_places.without, fleet=self._fleet, gone=gone))

    def _change(self, edit: Callable[[StoredPlaces], StoredPlaces]) -> None:
        """Other runs may have stored places too, so the edit is made to what the disk has by then."""
        if self._storage is None or self._rider is None:
            return
        today, fleet, erasures = self._clock.date(), self._fleet, self._erasures

        def change(data: bytes) -> bytes:
            places = edit(stored_places.decode(data, today))
            places = stored_places.without(places, fleet, lambda each: not erasures.issubset(each.erasures))
            return stored_places.encode(places)

        self._storage.update(self._rider, change)
