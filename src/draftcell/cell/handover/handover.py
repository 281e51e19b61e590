"""The decision to hand a cell over.

A primary in trouble asks the first standby that would do better, at once. A planned handover, for a drain, for the
return home or to be rid of relays, earns no extra time. So it goes in steps: choose a successor, ask it to get ready,
wait until it is, and only then ask it to take the cell.
"""

from collections.abc import Callable
from math import inf

from draftcell.cell.handover.reach import UNREACHED, Reach
from draftcell.cell.handover.shunning import Shunning
from draftcell.cell.handover.successors import Successor, Successors
from draftcell.cell.handover.trouble import Cause, Trouble
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.peer import Condition
from draftcell.replication.primary import Primary

LOOK_EVERY_S = 0.1
ASK_EVERY_S = 0.3
REACHED_S = 0.3  # so that phones that come back to every server together start no handover
SETTLED_S = 3.0  # that the home server has stood by, and no crowd has come, before its cell goes back
CROWD = 1.02  # the growth in linked phones that counts as one
OVERFULL = 1.2  # sessions that resume may fill a verifier so far past its room for new ones
DRAIN_PATIENCE_S = 15.0
GAP_TRIPS = 5  # between servers, from the last ack of one primary to the first of the next
GAP_S = 0.5  # for the swap, the disks, the phones' resumes and slack
DRAINING = "it is draining"
HOMEWARD = "the cell's home server is back"


class Handover:
    """Owns the progress of a handover during one epoch."""

    def __init__(
        self,
        primary: Primary,
        successors: Successors,
        reach: Reach,
        shunning: Shunning,
        warm: Callable[[str, float], bool],
    ) -> None:
        """`warm` has the cell's text prefilled for a successor, and says whether enough of it has been."""
        self.held = ""  # why a planned handover is not being made
        self.held_since = 0.0
        self.too_slow = False  # a planned handover would itself break the 2 s
        self.unsafe = False  # it would, for that reason or because the successor's cache is cold
        self.stopping = False  # the server will stop soon, drained or not
        self.asked_for: Trouble | None = None  # the trouble for which a standby was last asked to take the cell
        self._primary = primary
        self._successors = successors
        self._reach = reach
        self._shunning = shunning
        self._warm = warm
        self._look_at = self._ask_at = 0.0
        self._draining_since: float | None = None
        self._crowd = (-1, 0.0)  # how many phones were linked here after the last crowd, and when that came

    def due(self, now: float) -> bool:
        return now >= self._look_at

    def consider(
        self, now: float, home: str, own: Condition, sessions: int, trouble: Trouble | None, wait_s: float
    ) -> None:
        """`wait_s` is the longest wait in progress."""
        self.held_since = self.held_since if self.held else now
        self._look_at, self.held, self.too_slow, self.unsafe = now + LOOK_EVERY_S, "", False, False
        self._watch(now, own)
        fit = self._successors.fit(now, home, sessions, stalling=trouble is not None and trouble.cause is Cause.SLOW)
        sought_at = max((s.joined_at for s in fit), default=-inf)
        trouble = trouble or self._reach.trouble(now, sought_at, max((s.condition.phones for s in fit), default=0))
        if trouble is None:
            self.asked_for = None
        elif helper := next((s for s in fit if self._helps(s, trouble, sessions, now)), None):
            if not trouble.bearable or self._warm(helper.name, now):
                self.asked_for = trouble
                self._ask(helper, trouble.reason, now)
            return
        chosen = self._choose(fit, home, own, now)
        if chosen is not None and self._cleared(chosen, own, sessions, wait_s, now):
            reason = DRAINING if own.draining else HOMEWARD
            if self._shunning.relays and not own.draining:
                self.asked_for, reason = UNREACHED, UNREACHED.reason
            self._ask(chosen, reason, now)

    def _watch(self, now: float, own: Condition) -> None:
        self._draining_since = (self._draining_since or now) if own.draining else None
        phones, crowd_at = self._crowd
        self._crowd = (own.phones, now) if own.phones > CROWD * phones + 1 else (min(phones, own.phones), crowd_at)

    def _helps(self, successor: Successor, trouble: Trouble, sessions: int, now: float) -> bool:
        if trouble.cause is Cause.SLOW:
            return (successor.condition.room or 0) * OVERFULL >= sessions
        if trouble.cause is Cause.UNREACHED:
            if not successor.condition.phones:
                return False
            self._successors.prepare(successor, self._reach.sample, planned=False)
            return successor.reached_s(now) >= REACHED_S
        return True

    def _choose(self, fit: list[Successor], home: str, own: Condition, now: float) -> Successor | None:
        """The successor of a planned handover, if one is wanted."""
        staying = [successor for successor in fit if not successor.condition.draining]
        if own.draining:
            self.held = "" if staying else "no standby is fit to take the cell"
            linked = (successor for successor in staying if successor.linked(own.phones, now))
            return next(linked, None) or next(iter(staying), None)
        if relays := self._shunning.relays:
            return next((successor for name in relays for successor in staying if successor.name == name), None)
        for successor in staying:
            if successor.name == home and now - max(successor.follower.in_step_at, self._crowd[1]) >= SETTLED_S:
                return successor
        return None

    def _cleared(self, successor: Successor, own: Condition, sessions: int, wait_s: float, now: float) -> bool:
        """Ask the successor to get ready, and say whether the handover would now keep every promise.

        A drain goes ahead in the end without its successor being ready. One that could break the promise goes
        ahead only if the server is about to stop, since a crash would be worse.
        """
        gap_s = wait_s + GAP_TRIPS * successor.round_trip_s + GAP_S
        self.unsafe = self.too_slow = sessions > 0 and gap_s > PROMISED_WAIT_S
        if self._primary.membership.trouble:
            self.held = "the record store does not answer"
        elif self.too_slow:
            self.held = _too_long(successor, gap_s)
        if own.draining or not self.held:
            self._successors.prepare(successor, self._reach.sample, planned=True)
            if not self._warm(successor.name, now):
                self.unsafe = sessions > 0
                self.held = self.held or f"the sessions are still being prefilled for {successor.name}"
        self.held = self.held or successor.unready(own.phones, sessions, now)
        out_of_patience = now - (self._draining_since or now) > DRAIN_PATIENCE_S
        return not self.held or (out_of_patience and (self.stopping or not self.unsafe))

    def _ask(self, successor: Successor, reason: str, now: float) -> None:
        if now >= self._ask_at:
            self._ask_at = now + ASK_EVERY_S
            self._primary.hand_over(successor.follower, reason)


def _too_long(successor: Successor, gap_s: float) -> str:
    trip = f"with a round trip of {successor.round_trip_s * 1000:.0f} ms to {successor.name}"
    return f"phones would wait {gap_s:.1f} s {trip}, and the limit is {PROMISED_WAIT_S:.0f} s"
