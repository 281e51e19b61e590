"""A primary's side of a `cover`: which server may stand in for its lone standby.

Every write to that standby names the stand-in, or none. A standby that has everything goes by the last write that it
took. So acks may skip it only while every write since one that it confirmed has named the same stand-in.
"""

from typing import NamedTuple, Protocol

from msgspec.structs import replace

from draftcell.protocol.peer import Confirm, Member, Record
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.follower import Follower
from draftcell.replication.site import Site


class StandInOffer(NamedTuple):
    standby: Member
    reserve: Member


class _Primary(PrimaryCore, Protocol):
    site: Site


class StandIn:
    """Owns what one primary has asked its standbys to agree to."""

    def __init__(self, context: Context, primary: _Primary) -> None:
        self._context = context
        self._primary = primary
        self._offer: StandInOffer | None = None
        self._since = 0  # the first write that says so
        self._agreed = False
        self._asked: dict[str, Member] = {}  # the standbys that may still go by some offer

    def named_to(self, name: str) -> Member | None:
        return self._offer.reserve if self._offer and self._offer.standby.name == name else None

    def read(self, record: Record) -> Record:
        """As acks must honour it."""
        if not (self._asked and record.lone and record.standbys[0].name in self._asked):
            return record
        if self._agreed and self._offer and self._offer.standby in record.standbys:
            return self._context.cover.read(record)
        return replace(record, skips=False)

    def review(self) -> None:
        if (offer := self._choose()) != self._offer:
            self._offer, self._since, self._agreed = offer, self._primary.seq + 1, False
            if offer:
                self._asked[offer.standby.name] = offer.standby

    def confirmed(self, follower: Follower, confirm: Confirm) -> None:
        """A restarted standby speaks for the listed one once acks may rest on it."""
        standby = self._asked.get(follower.name)
        if standby is None or confirm.seq < self._since or not confirm.covered:
            return
        record, reserve = self._primary.membership.record, self.named_to(follower.name)
        if reserve is None:
            self._context.cover.agree(record, self._asked.pop(follower.name), None)
        elif follower.progress(standby):
            self._agreed = self._context.cover.agree(record, standby, reserve)

    def _choose(self) -> StandInOffer | None:
        """A stand-in that has failed would block the standby's takeover, so it goes as soon as that can be told."""
        primary, record = self._primary, self._primary.membership.record
        if not record.lone or primary.site.needed:
            return None
        standby, in_sync = record.standbys[0], primary.in_sync
        offer = self._offer if self._offer and self._offer.standby == standby else None
        fit = {name: each for name, each in in_sync.followers.items() if each.confirming and name not in in_sync.late}
        if standby.name not in fit or not (offer or primary.membership.trouble):
            return offer
        offers = [
            StandInOffer(standby, member)
            for name in record.candidates
            if name in fit and name != standby.name and (member := fit[name].member)
        ]
        return offer if offer in offers else next(iter(offers), None)
