"""A shaper's side of its control port: which share changes it takes."""

from collections.abc import Callable
from typing import Protocol

import msgspec

from draftcell.ports import Link
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.protocol.shaper import Applied, Shares, shares_decoder

# Called with the epoch, each phone's new share as a fraction of 1, and whether that is a whole table.
OnShares = Callable[[int, dict[str, float], bool], object]


class Radio(Protocol):
    """What holds phones to their shares."""

    def set_shares(self, changes: dict[str, int]) -> None: ...

    def locate(self, addresses: dict[str, str], whole: bool) -> list[str]:
        """Take phones' addresses. Returns the phones among them that it cannot hold."""

    def when_in_force(self, callback: Callable[[str], object]) -> None:
        """Call back, in order, once all that it has been told has taken effect, or with why it has not."""


class ControlPort:
    """Owns a shaper's table. It stays in force when a link closes, so phones keep their uplink in a failover."""

    def __init__(self, cell: int, radio: Radio, on_shares: OnShares) -> None:
        self.shares: dict[str, int] = {}
        self.cell = cell
        self._radio = radio
        self._on_shares = on_shares
        self.epoch = self._serial = 0
        self._author: Link | None = None  # only the link that sent this epoch's latest whole table may amend it

    def accept(self, link: Link) -> "_Control":
        return _Control(self, self._radio, link)

    def apply(self, message: Shares, link: Link) -> str:
        """Take the change whole, or say why none of it was taken."""
        if message.cell != self.cell:
            return f"this is the shaper of cell {self.cell}"
        if self.outdated(message, link):
            same = message.epoch == self.epoch
            return "a later table has come on another link" if same else f"epoch {self.epoch} has begun"
        if not message.whole and not self._continues(message, link):
            return "each epoch and each link must start with a whole table"
        if any(share < 0 for share in message.shares.values()):
            return "a share cannot be negative"
        changes = dict.fromkeys(self.shares, 0) | message.shares if message.whole else message.shares
        table = self.shares | changes
        if sum(table.values()) > WHOLE_UPLINK:
            return "the shares would exceed the capacity"
        for phone, share in changes.items():
            if not share:
                del table[phone]
        self.shares, self.epoch, self._serial, self._author = table, message.epoch, message.serial, link
        self._radio.set_shares(changes)
        if changes or message.whole:
            fractions = {phone: share / WHOLE_UPLINK for phone, share in changes.items()}
            self._on_shares(message.epoch, fractions, message.whole)
        return ""

    def outdated(self, message: Shares, link: Link) -> bool:
        """It is from before the table that is in force."""
        earlier = (message.epoch, message.serial) < (self.epoch, self._serial)
        return earlier and message.cell == self.cell and not self._continues(message, link)

    def _continues(self, message: Shares, link: Link) -> bool:
        return message.epoch == self.epoch and link is self._author


class _Control:
    def __init__(self, table: ControlPort, radio: Radio, link: Link) -> None:
        self._radio = radio
        self._table = table
        self._link = link

    def received(self, data: bytes) -> None:
        try:
            message = shares_decoder.decode(data)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            self._link.close(f"not a share change: {error}")
            return
        table = self._table
        before = table.shares if message.epoch > table.epoch and message.cell == table.cell else {}
        later = table.epoch if table.outdated(message, self._link) else 0
        refusal = table.apply(message, self._link)
        unbound = [] if refusal else self._radio.locate(message.addresses, message.whole)

        def answer(failure: str) -> None:
            applied = Applied(message.serial, refusal or failure, before, unbound, later)
            self._link.send(msgspec.msgpack.encode(applied))

        self._radio.when_in_force(answer)

    def closed(self, reason: str) -> None:
        pass
