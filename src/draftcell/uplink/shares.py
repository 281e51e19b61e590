"""The uplink shares of one epoch, and the link on which the shaper is told of them.

A shaper refuses epochs below the highest that it has seen, which keeps a deposed primary out. But it may remember one
that the store and every disk have lost. So a primary that still leads after such a refusal numbers its shares above it.

One message is unanswered at a time, and later changes are merged. So however slow the shaper, a change is in force
within two of its answers.
"""

from collections.abc import Callable, Mapping
from math import inf

import msgspec

from draftcell.ports import Link, Network
from draftcell.protocol.limits import FLOOR_SHARE, WHOLE_UPLINK
from draftcell.protocol.phone import encode
from draftcell.protocol.shaper import Shares, applied_decoder
from draftcell.replication.context import Context
from draftcell.replication.primary import Primary

RETURNING_SHARE = WHOLE_UPLINK // 50  # the largest boost that a phone is given to reconnect with
HEADROOM_SEATS = 4  # left free after a squeeze, so that the next joins do not change every share
DELAY_CREEP_S = 0.002  # the most that one slow answer adds to the measured delay
REDIAL_S = 0.1
PING_EVERY_S = 0.5
ANSWER_WITHIN_S = 2.5
LAST_EPOCH = 2**63  # a shaper that names one above this is broken


def allot(
    wishes: Mapping[str, float], returning: list[str], capacity: int = WHOLE_UPLINK, most_boost: int = RETURNING_SHARE
) -> dict[str, int]:
    """Give every phone the floor. What is left goes first to those that are reconnecting, then as wished.

    Those that are reconnecting get their own wishes, which are largest for the weakest, and then an equal boost.
    """
    spare = max(0, capacity - FLOOR_SHARE * len(wishes))
    extras = {phone: max(0, int(wish * WHOLE_UPLINK) - FLOOR_SHARE) for phone, wish in wishes.items()}
    first = _fit({phone: min(extras.pop(phone), RETURNING_SHARE) for phone in returning}, spare)
    spare -= sum(first.values()) - FLOOR_SHARE * len(first)
    boost = min(most_boost, spare // len(returning)) if returning else 0
    return _fit(extras, spare - boost * len(returning)) | {phone: share + boost for phone, share in first.items()}


def _fit(extras: dict[str, int], spare: int) -> dict[str, int]:
    wished = max(sum(extras.values()), spare, 1)
    return {phone: FLOOR_SHARE + extra * spare // wished for phone, extra in extras.items()}


def _leads_since(primary: Primary, moment: float) -> bool:
    """A successor sends shares only after it has claimed the record and fenced this primary's writes.

    A site that is cut off has only the second to go by.
    """
    membership = primary.membership
    unchallenged = membership.unchallenged_since(moment) or bool(membership.record.site and membership.trouble)
    return unchallenged and primary.fresh_at > moment


class ShareTable:
    """Owns the shares in force, and the link to the shaper."""

    def __init__(
        self, context: Context, epoch: int, network: Network, url: str | None, on_applied: Callable[[], object]
    ) -> None:
        self.shares: dict[str, int] = {}
        self.serial = 0  # of the last change
        self.applied = 0
        self.delay_s = 0.0  # until a change takes effect
        self._unanswered = False
        self._unsent: dict[str, int] = {}
        self._unsent_addresses: dict[str, str] = {}
        self._owed_since = inf  # the shaper has had changes to take, and has taken none
        self.inherited: dict[str, int] = {}  # the last primary's, which knew each phone's channel
        self.heard_at = context.clock.time()
        self.url = url
        self._context = context
        self._epoch = epoch  # as the shaper is told
        self._later: tuple[int, float] | None = None  # an epoch that the shaper has named, and when
        self._asking: Callable[[float], object] | None = None  # awaits the last primary's shares, before any is sent
        self._network = network
        self._on_applied = on_applied
        self._link: Link | None = None
        self._dialled_at = self._sent_at = -inf
        self._addresses: dict[str, str] = {}  # of the phones that have links
        self._unbound: set[str] = set()
        self.trouble = ""

    def binds(self, phone: str) -> bool:
        """Whether a shaper holds the phone to its share, so that this server need not."""
        return self.url is not None and not self.trouble and phone not in self._unbound

    def stuck_s(self, now: float) -> float:
        """For how long the shaper has taken no change, beyond the time that it is given."""
        return max(now - self._owed_since - ANSWER_WITHIN_S, 0.0)

    def locate(self, phone: str, address: str) -> None:
        """The address is empty once the phone has no link."""
        if self.url is None or address == self._addresses.get(phone, ""):
            return
        self._unbound.discard(phone)
        if address:
            self._addresses[phone] = address
        else:
            del self._addresses[phone]
        if self._link is not None:
            self._send({}, {phone: address})

    def ask_first(self, on_inherited: Callable[[float], object]) -> None:
        """Call before the first tick. No table is sent until the shaper has been asked for the last primary's."""
        self._asking = None if self.url is None else on_inherited

    def close(self) -> None:
        if self._link is not None:
            self._link.close()
            self._link = None

    def add(self, phone: str) -> bool:
        """Give a newcomer the floor. False if the others must be squeezed first."""
        fits = sum(self.shares.values()) + FLOOR_SHARE <= WHOLE_UPLINK
        if fits:
            self.shares[phone] = FLOOR_SHARE
            self._send({phone: FLOOR_SHARE})
        return fits

    def remove(self, phone: str) -> None:
        if self.shares.pop(phone, 0):
            self._send({phone: 0})

    def replace(self, shares: dict[str, int]) -> None:
        """Set the share of every seated phone."""
        before, self.shares = self.shares, shares
        changes = {phone: share for phone, share in shares.items() if before.get(phone) != share}
        if changes := changes | dict.fromkeys(sorted(before.keys() - shares.keys()), 0):
            self._send(changes)

    def tick(self, now: float, primary: Primary) -> None:
        if self.url is None:
            return
        if now - max(self.heard_at, self._dialled_at) > ANSWER_WITHIN_S:
            self.close()
        if self._later is not None and _leads_since(primary, self._later[1]):
            self._context.log(f"the shaper has seen epoch {self._later[0]}, which nobody leads, so shares go above it")
            self.close()
            self._epoch, self._later, self._dialled_at = self._later[0] + 1, None, -inf
        if self._link is None and now - self._dialled_at >= REDIAL_S:
            self._dialled_at = now
            self._link = self._network.dial(self.url, self)
            self._unbound.clear()
            if self._asking:  # an amendment, which changes nothing as it is refused
                self._link.send(encode(Shares(self._context.cell, self._epoch, self.serial, False, {})))
            self._send_whole()
        elif now - self._sent_at >= PING_EVERY_S and self._link is not None and not self._unanswered:
            self._send({})

    def received(self, data: bytes) -> None:
        try:
            applied = applied_decoder.decode(data)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            self.close()
            self.closed("what answers at its address is not a shaper")
            return
        self.heard_at = self._context.clock.time()
        if self._asking and not applied.later:
            self.inherited = applied.before or self.inherited
            if applied.before:
                self._asking(self.heard_at)
            self._asking = None
            self._send_whole()
        elif applied.refusal:
            if self._epoch <= applied.later < LAST_EPOCH and self._later is None:
                self._later = applied.later, self.heard_at
            self.close()
            self.closed(applied.refusal)
        else:
            self.applied, self.trouble = applied.serial, ""
            self.delay_s = min((self.heard_at - self._sent_at) / 2, self.delay_s + DELAY_CREEP_S)
            self.inherited = applied.before or self.inherited
            unmoved = (phone for phone in applied.unbound if phone not in self._unsent_addresses)
            self._unbound.update(phone for phone in unmoved if phone in self._addresses)
            self._unanswered, self._owed_since = False, inf
            if self._unsent or self._unsent_addresses:
                self._send({})
            self._on_applied()

    def closed(self, reason: str) -> None:
        if not self.trouble:
            self._context.log(f"the shaper is not taking shares: {reason}")
        self._link, self.trouble = None, reason or "no reason given"

    def _send_whole(self) -> None:
        self._unanswered, self._unsent, self._unsent_addresses = self._asking is not None, {}, {}
        self._send(self.shares, self._addresses, whole=True)

    def _send(self, shares: dict[str, int], addresses: dict[str, str] | None = None, whole: bool = False) -> None:
        self.serial += 1
        if self.url is None:
            self.applied = self.serial
            return
        now = self._context.clock.time()
        self._owed_since = min(self._owed_since, now)
        if self._link is None:  # the next one starts with a whole table
            return
        self._unsent |= shares
        self._unsent_addresses |= addresses or {}
        if not self._unanswered:
            message = Shares(self._context.cell, self._epoch, self.serial, whole, self._unsent, self._unsent_addresses)
            self._unanswered, self._unsent, self._unsent_addresses, self._sent_at = True, {}, {}, now
            self._link.send(encode(message))
