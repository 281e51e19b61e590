"""A cell with a disk on site, which its home server can commit with while both are cut off from all else.

The record names the two machines. Each can be fenced only by the other, so everything else must go through one of them:

- A write needs a listed process of the site, and the site's two are enough (`quorum`).
- A takeover merges a listed process of the site, or else takes a census (`inheritance`).
- The two may begin a term in doubt, with no store and no other server (`claims`).
- So a process of the site that has just started may have forgotten such a term. A primary elsewhere counts on it only
  after a census, or once one that it already counts on has confirmed a later write.
"""

from math import inf
from typing import Protocol

from draftcell.protocol.peer import Member
from draftcell.replication import quorum
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.doubt import Doubt
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.timing import ABSENT_S, HEARTBEAT_S


class _Primary(PrimaryCore, Protocol):
    doubt: Doubt


class Site:
    """One primary's view of the site that its records name. With none, it restricts nothing."""

    def __init__(self, context: Context, primary: _Primary) -> None:
        self._context = context
        self._primary = primary

    @property
    def needed(self) -> tuple[str, ...]:
        """The two servers, one of which must confirm each write, unless this is one of them."""
        site = next((record.site for record in self._primary.membership.binding if record.site), ())
        return () if self._context.me.name in site else site

    def slow(self) -> list[str]:
        """Those whom the site's two need not wait for, which is well before they are late.

        An ack that a cut had held for longer would begin a wait that the cut does not excuse, and a lent session needs
        that time to come home.
        """
        context, in_sync = self._context, self._primary.in_sync
        if not self._primary.membership.record.site:
            return []
        since, trip_s = context.clock.time() - HEARTBEAT_S, context.longest_round_trip_s
        owing = (name for name, each in in_sync.followers.items() if each.owes_since < since - trip_s([name]))
        return [*in_sync.late, *owing]

    def admits(self, follower: Follower) -> bool:
        """Whether acks and the record may count on that process."""
        if follower.name not in self.needed:
            return True
        return any(each is follower or each.fresh_at > follower.joined_at for each in self._trusted())

    def to_name(self, standbys: tuple[Member, ...]) -> tuple[str, ...]:
        """The site for the next record, which follows the fleet file by way of none.

        The two begin a term only while both of their files name the site, but a restored folder brings an old file
        back. So each of them must have dropped it first, unless the operator has taken that server out of the fleet.
        """
        context, binding = self._context, self._primary.membership.binding
        if (site := binding[0].site) and site != context.site:
            dropped = any(each.condition and each.condition.site != site for each in self._trusted())
            both = all(self._has_dropped(name, site) for name in site)
            return () if both and (dropped or not self.needed) else site
        listed = {context.me.name, *(member.name for member in standbys)}
        free = all(record.site in ((), context.site) for record in binding)
        return site or (context.site if free and listed.issuperset(context.site) else ())

    def silent(self, now: float) -> bool:
        """No process of the site that it counts on has been heard of late, so nothing can be confirmed."""
        fed = self._primary.in_sync.fed  # a drained one answers, and is sent no writes
        heard_at = max((each.heard_at for each in self._trusted() if each.name in fed), default=-inf)
        return bool(self.needed) and now > heard_at + ABSENT_S + self._context.longest_round_trip_s(self.needed)

    def unlisted(self, now: float) -> bool:
        """This is the home, and its disk has caught up, but the records do not let the two go on."""
        primary, site = self._primary, self._primary.membership.record.site
        followers = primary.in_sync.followers
        if site != self._context.site or site[:1] != (self._context.me.name,) or site[1] not in followers:
            return False
        disk, listed = followers[site[1]], quorum.on_site(followers, primary.membership.binding)
        if disk.stage == Stage.FILLED:  # it comes into step only once the store has the doubt's news
            return bool(primary.membership.trouble) and not primary.doubt.recorded
        return disk.confirming and not listed and disk.in_step_at < now - ABSENT_S < disk.fresh_at

    def _has_dropped(self, name: str, site: tuple[str, ...]) -> bool:
        follower = self._primary.in_sync.followers.get(name)
        said = follower is not None and follower.condition is not None and follower.condition.site != site
        return said or name == self._context.me.name or not self._context.in_fleet(name)

    def _trusted(self) -> list[Follower]:
        primary = self._primary
        known = (*primary.membership.bound, *primary.census.present)
        followers = filter(None, map(primary.in_sync.followers.get, self.needed))
        return [each for each in followers if each.member and each.member in (*known, each.stand_in)]
