"""Which reserve each lone standby has agreed to (`replication.cover`), judged from the messages that servers get.

An agreement begins when the primary is told that the standby goes by a write that names the reserve. It ends as soon
as the standby gets a write that names another or none, since it may then take over without that reserve.
"""

from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from draftcell.cell.link_texts import PACKED
from draftcell.lab.sim.machine import Machine
from draftcell.protocol import peer
from draftcell.protocol.greeting import greetings
from draftcell.protocol.peer import Confirm, Member, Record, Write


@dataclass
class CoverOffer:
    reserve: Member | None
    since: int  # the first write that named it
    taken_by: Member | None = None


class Covers:
    """Owns the latest offer that each primary has made to each standby."""

    def __init__(self) -> None:
        self._offers: dict[tuple[int, int, Member, str], CoverOffer] = {}  # by cell, epoch, primary and standby

    def read(self, cell: int, record: Record) -> Record:
        """The record, as if it named the reserve that its only standby has agreed to."""
        if not record.lone:
            return record
        standby = record.standbys[0]
        offer = self._offers.get((cell, record.epoch, record.primary, standby.name))
        if offer is None or offer.reserve is None or offer.taken_by != standby:
            return record
        return replace(record, skips=True, reserve=offer.reserve)

    def overheard(self, machine: Machine, greeting: bytes, data: bytes, sent: bool) -> None:
        """A tap on the links that other servers have opened to this one."""
        if sent or data is greeting:
            return
        try:
            message = peer.messages.decode(data.removeprefix(PACKED))
        except (msgspec.DecodeError, UnicodeError):  # a script's server may send anything
            return
        if isinstance(message, Write) and message.in_step:
            self._offered(machine, message)
        elif isinstance(message, Confirm) and message.covered:
            self._confirmed(machine, greeting, message)

    def _offered(self, standby: Machine, write: Write) -> None:
        key = write.cell, write.epoch, write.record.primary, standby.name
        last = self._offers.get(key)
        if last is None or (last.reserve != write.cover and last.since < write.seq):
            self._offers[key] = CoverOffer(write.cover, write.seq)

    def _confirmed(self, primary: Machine, greeting: bytes, confirm: Confirm) -> None:
        standby = greetings.decode(greeting).sender
        offer = self._offers.get((confirm.cell, confirm.epoch, primary.member_for(confirm.cell), standby.name))
        if offer is not None and confirm.seq >= offer.since:
            offer.taken_by = standby
