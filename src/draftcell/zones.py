"""Spreading a cell's servers over zones, which are sets of servers that may fail together (journal/zones.md).

Servers are chosen one at a time, each from the zone that has the fewest so far. The one exception is that two come
from outside the primary's zone before another comes from inside it, since a takeover needs a standby and a witness.
Where every server is its own zone, all of this keeps the order that it is given.
"""

from collections.abc import Callable, Iterable, Sequence
from math import inf

ZoneOf = Callable[[str], str]

TAKEOVER_SERVERS = 2
COPIES_OUTSIDE = 3  # of the primary's zone, so that one is left when any two servers fail


def crowding(zone: str, taken: Sequence[str]) -> float:
    """How bad it is to take a server of that zone next. `taken` has each chosen server's zone, the primary's first."""
    count = taken.count(zone)
    if zone == taken[0] and len(taken) - count < TAKEOVER_SERVERS:
        return inf
    return count


def needs_spare(taken: Sequence[str]) -> bool:
    """Whether to feed one more server outside the primary's zone. `taken` has each fed server's, the primary's first.

    Otherwise two failures could leave acks resting on that zone alone, and its loss would then take saved tokens.
    """
    inside = taken.count(taken[0])
    return inside > 1 and len(taken) - inside < COPIES_OUTSIDE


def least_crowded(names: Sequence[str], taken: Sequence[str], zone_of: ZoneOf) -> str:
    """The first of those whose zones are the least crowded."""
    if zone_of(names[0]) not in taken:
        return names[0]
    return min(names, key=lambda name: crowding(zone_of(name), taken))


def spread(primary: str, others: Iterable[str], zone_of: ZoneOf) -> list[str]:
    """The others, in the order in which that primary would take them."""
    left, ordered, taken = list(others), [], [zone_of(primary)]
    while left:
        name = least_crowded(left, taken, zone_of)
        left.remove(name)
        ordered.append(name)
        taken.append(zone_of(name))
    return ordered


class Ring:
    """Servers in the fleet file's order, but with those of each zone brought together behind its first."""

    def __init__(self, names: Iterable[str], zone_of: ZoneOf) -> None:
        self.zones: dict[str, list[str]] = {}
        for name in names:
            self.zones.setdefault(zone_of(name), []).append(name)
        self._names = [name for members in self.zones.values() for name in members]
        self._zone_at = [zone for zone, members in self.zones.items() for _ in members]
        self._place_of = {name: place for place, name in enumerate(self._names)}

    def following(self, home: str, count: int) -> list[str]:
        """So many other servers, or all that there are, spread over as many zones as there are.

        A step is as long as the home's zone, or the one that it leaves. So the servers of one zone go to different
        servers, and an edit changes only the cells whose steps pass over it.
        """
        place = self._place_of[home]
        chosen, taken = [home], [self._zone_at[place]]
        for _ in range(min(count, len(self._names) - 1)):
            step = max(len(self.zones[taken[0]]), len(self.zones[taken[-1]]))
            place = (place + step) % len(self._names)
            if self._zone_at[place] in taken:
                place = self._instead_of(place, chosen, taken)
            chosen.append(self._names[place])
            taken.append(self._zone_at[place])
        return chosen[1:]

    def _instead_of(self, place: int, chosen: list[str], taken: list[str]) -> int:
        """The place of a free server in the next of the least crowded zones, and as far into that zone if it can be."""
        zones = list(self.zones)
        first = zones.index(self._zone_at[place])
        free = [zone for zone in zones[first:] + zones[:first] if taken.count(zone) < len(self.zones[zone])]
        members = self.zones[min(free, key=lambda zone: crowding(zone, taken))]
        offset = (place - self._place_of[self.zones[zones[first]][0]]) % len(members)
        return next(self._place_of[name] for name in members[offset:] + members[:offset] if name not in chosen)
