"""The places that a device keeps for one rider, and the rules by which several runs of an app share them.

A place is named by its fleet and its request. One that names no fleet was stored by 0.7.0, and counts for any.
"""

from collections.abc import Callable

import msgspec

from draftcell.protocol.phone import Count, Hash, SessionId

PLACES_KEPT = 256
LONGEST_RETENTION_S = 86_400


class StoredPlace(msgspec.Struct):
    """The fields of a `Place` that outlast the app."""

    session: SessionId
    cell: Count
    served_on: float
    length: Count
    text_hash: Hash
    room: Count
    erasures: tuple[bytes, ...]
    guess_s: float | None = None
    opened_on: float = 0.0
    closed: bool = False
    engine: Count = 0


StoredPlaces = dict[str, StoredPlace]  # the latest last


def decode(data: bytes, today: float) -> StoredPlaces:
    """The places whose replies may not have expired. A damaged file counts as empty."""
    try:
        places = msgspec.json.decode(data, type=StoredPlaces)
    except (msgspec.DecodeError, UnicodeError):
        return {}
    return {name: each for name, each in places.items() if today < each.served_on + LONGEST_RETENTION_S}


def encode(places: StoredPlaces) -> bytes:
    return msgspec.json.encode(dict(list(places.items())[-PLACES_KEPT:]))


def _name(fleet: int, key: str) -> str:
    return f"{fleet}:{key}" if fleet else key


def find(places: StoredPlaces, fleet: int, key: str) -> StoredPlace | None:
    return places.get(_name(fleet, key)) or places.get(key)


def guess_s(places: StoredPlaces, key: str) -> float | None:
    """It is wanted before any server has named its fleet, and says more of the phone than of the fleet."""
    return next((each.guess_s for name, each in reversed(places.items()) if name.endswith(key)), None)


def has_more(theirs: StoredPlace, session: bytes | None, cell: int, length: int) -> bool:
    """Whether it covers more of the same reply."""
    return (theirs.session, theirs.cell) == (session, cell) and theirs.length > length


def replaced(places: StoredPlaces, fleet: int, key: str, opened_on: float, ours: StoredPlace | None) -> StoredPlaces:
    """With our place for that request, or with none.

    The run that opened a reply last has all that the others were shown. So an earlier one may not change its place.
    A run that was suspended can open it last by an old admission, so one cell's reply never gets a shorter place.
    """
    theirs = find(places, fleet, key)
    if theirs is not None and theirs.opened_on > opened_on:
        return places
    if ours is not None and theirs is not None and has_more(theirs, ours.session, ours.cell, ours.length):
        closed = ours.closed and theirs.closed
        ours = msgspec.structs.replace(ours, length=theirs.length, text_hash=theirs.text_hash, closed=closed)
    others = {name: each for name, each in places.items() if name not in (key, _name(fleet, key))}
    return others if ours is None else others | {_name(fleet, key): ours}


def without(places: StoredPlaces, fleet: int, gone: Callable[[StoredPlace], bool]) -> StoredPlaces:
    """What one fleet has lost says nothing of another's replies."""
    ours = "", str(fleet)
    return {name: each for name, each in places.items() if not (name.rpartition(":")[0] in ours and gone(each))}
