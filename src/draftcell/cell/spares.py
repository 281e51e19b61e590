"""Whether a cell's new phones may put their spare links off, or must hurry them.

A spare link costs a phone and a standby as much to open as the link to the primary does. Where riders ask once and
leave within seconds, spares are half of all connections, and next to none is ever used. Without one, a failover
costs the phone a handshake, which is short only in a small crowd (journal/spare-links.md).
But a planned move waits for spares, and such riders would leave before they opened any in the usual way.
"""

from collections.abc import Mapping, Sequence

from draftcell.engine.seating.connections import PhoneConnection

PUT_OFF_S = 10  # a phone that has stayed this long opens its spares in any cell
AT_ONCE_MS = 1
MOST_PHONES = 160  # whose handshakes, with TLS, take a new primary a fifth of a second
MARGIN = 8  # short stays beyond long ones, before spares are put off


class Spares:
    """Owns the count of short stays, and the advice that follows from it."""

    def __init__(self, links: Mapping[str, Sequence[PhoneConnection]]) -> None:
        self.put_off_ms = 0
        self._links = links
        self._passing = False  # riders stay for only seconds
        self._short_stays = 0  # less the long ones, from 0 to `MARGIN`

    def left(self, stay_s: float) -> None:
        """A phone has closed its last link, and is not expected back."""
        if stay_s < PUT_OFF_S:
            self._short_stays = min(self._short_stays + 1, MARGIN)
        else:
            self._short_stays = max(self._short_stays - 1, 0)

    def review(self, steady: bool, moving: bool = False) -> None:
        """A cell is steady while it is served and its standbys are well. It is moving while a move is wanted."""
        if not steady or len(self._links) > MOST_PHONES:
            self._short_stays = 0
        if self._short_stays == 0:
            self._passing = False
        elif self._short_stays == MARGIN:
            self._passing = True
        if not self._passing:
            self.put_off_ms = 0
        elif moving:
            self.put_off_ms = AT_ONCE_MS
        else:
            self.put_off_ms = 1000 * PUT_OFF_S

    def none_due(self, now: float) -> bool:
        """Whether every phone may still lack spares, so that their absence says nothing about a standby."""
        oldest = next(iter(self._links.values()), ())
        return all(1000 * (now - link.opened_at) < self.put_off_ms for link in oldest)
