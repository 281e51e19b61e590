"""When a primary should give its cell to a standby, and to which."""

from collections.abc import Callable
from math import inf

from draftcell.protocol.peer import Condition
from draftcell.replication.follower import Follower
from draftcell.replication.primary import Primary

LOOK_EVERY_S = 0.1
ASK_EVERY_S = 0.3
RECENT_S = 0.5
SETTLED_S = 3.0  # that the home server has stood by, and no crowd has come, before its cell goes back
CROWD = 1.02  # the growth in linked phones that counts as one
STRAGGLERS_S = 3.0  # with no further phone linking up, the rest keep no spare links
FIRST_LINK_S = 8.0
LONGEST_REBUILD_S = 0.5  # of the verifier's caches, so that a planned move keeps every wait under 2 s
CLOSED_S, CLOSE_EVERY_S = 12.0, 60.0  # to new sessions, so that a busy cell's replies run out and it can go home
DRAIN_PATIENCE_S = 15.0
UNREACHED = "it hears neither the shaper nor any phone"


class Handover:
    def __init__(self, primary: Primary, sweep: Callable[[float], float], linking: Callable[[float], bool]) -> None:
        """`sweep` starts giving every session a turn, and returns how long that will take.

        `linking` says whether some phones could not yet follow a planned move in time.
        """
        self._linking = linking
        self._primary = primary
        self._sweep = sweep
        self._swept_at = -inf
        self._look_at = 0.0
        self._closed_at = -inf
        self._emptying = False  # for a drain
        self._draining_since: float | None = None
        self._crowd = (-1, 0.0)  # how many phones were linked here after the last crowd, and when that came
        self._linked: dict[str, tuple[int, float]] = {}  # by standby: the most phones that it has had, and since when

    def due(self, now: float) -> bool:
        return now >= self._look_at

    def closing(self, now: float) -> bool:
        """Whether to refuse new sessions, since they would need caches rebuilt, or links opened, after a move."""
        return self._emptying or now < self._closed_at + CLOSED_S

    def consider(self, now: float, home: str, own: Condition, trouble: str, rebuild_s: float) -> None:
        """`trouble` is why this server cannot serve the cell, if it cannot."""
        self._look_at = now + LOOK_EVERY_S
        self._draining_since = (self._draining_since or now) if own.draining else None
        self._emptying = own.draining and (self._emptying or rebuild_s > 0 or self._linking(now))
        if rebuild_s:
            # Reading, here or on a successor, makes a batch longer than the controller allows for.
            # So no session may sit out more than one.
            self._sweep(now)
        phones, crowd_at = self._crowd
        self._crowd = (own.phones, now) if own.phones > CROWD * phones + 1 else (min(phones, own.phones), crowd_at)
        out_of_patience = now - (self._draining_since or now) > DRAIN_PATIENCE_S
        for follower, condition in self._fit(now, home):
            # Phones that have a spare link to the successor resume in a round trip; the others must dial.
            quiet_s = now - self._linked[follower.name][1]
            linked = condition.phones >= own.phones or quiet_s > (STRAGGLERS_S if condition.phones else FIRST_LINK_S)
            light = rebuild_s <= LONGEST_REBUILD_S and not self._linking(now)
            smooth = not condition.draining and ((linked and light) or out_of_patience)
            settled = now - max(follower.in_step_at, self._crowd[1]) >= SETTLED_S
            homeward = follower.name == home and settled and linked and not condition.draining
            if homeward and not light and now >= self._closed_at + CLOSE_EVERY_S:
                self._closed_at = now
            reason = "" if trouble == UNREACHED and not condition.phones else trouble
            if not reason and smooth and own.draining:
                reason = "it is draining"
            elif not reason and smooth and settled and follower.name == home:
                reason = "the cell's home server is back"
            if not reason:
                continue
            if trouble or now < self._swept_at + ASK_EVERY_S:
                self._look_at = now + ASK_EVERY_S
                self._primary.hand_over(follower, reason)
            else:
                # A phone may be most of the way through its 2 s, and has yet to find the new primary.
                self._look_at = self._swept_at = now + self._sweep(now)
            return

    def _fit(self, now: float, home: str) -> list[tuple[Follower, Condition]]:
        """The standbys that could take the cell, best first."""
        primary = self._primary
        listed = [
            (follower, follower.condition)
            for member in primary.membership.record.standbys
            if (follower := primary.in_sync.of(member)) is not None and follower.condition is not None
        ]
        before, self._linked = self._linked, {}
        for follower, condition in listed:
            most, since = before.get(follower.name, (-1, now))
            self._linked[follower.name] = (condition.phones, now) if condition.phones > most else (most, since)
        fit = [(f, c) for f, c in listed if f.confirming and now - f.fresh_at < RECENT_S and c.healthy]
        return sorted(fit, key=lambda pair: (pair[1].draining, pair[0].name != home, pair[1].seats))
