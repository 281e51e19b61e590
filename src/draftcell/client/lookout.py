"""Telling a radio that has dropped out from a cell that is only slow, sooner than heartbeats can.

After a change of address a phone's links are dead, and nothing says so. Only a fresh dial helps. But if silence alone
set one off, a cell that stalled for half a second would get a handshake from every phone. So the phone first calls its
standbys, which have little else to do. It dials only if they are silent too.
"""

from collections.abc import Callable
from math import inf

QUIET_S = 0.25
LEAST_ANSWER_S = 0.15
ANSWER_HANDSHAKES = 0.75  # three round trips
UNCALLED_S = 1.5  # by then every link has missed a heartbeat, so no call is needed
SLOW_HANDSHAKE_S = 0.8  # such a phone cannot spare the uplink for calls, and would gain little
# Each call makes the next wait `QUIET_S` longer, which wears off in this time. So the wait settles just above the
# cell's usual gaps, and however slow the cell is, calls are this far apart on average.
CALL_EVERY_S = 4.0


class Lookout:
    """Owns the times of a phone's calls."""

    def __init__(self) -> None:
        self.handshake_s = inf  # the quickest in this cell
        self._called_at = self._paid_at = -inf

    @property
    def slow(self) -> bool:
        return self.handshake_s > SLOW_HANDSHAKE_S

    def next_look(self, heard_at: float, now: float, call: Callable[[], object] | None) -> float:
        """When to look again. If that time has come, the radio is in doubt."""
        if self._called_at <= heard_at:
            if call is None or self.slow:
                return heard_at + UNCALLED_S
            if now < (call_at := heard_at + QUIET_S * (1 + max(self._paid_at - heard_at, 0) / CALL_EVERY_S)):
                return call_at
            self._called_at, self._paid_at = now, max(self._paid_at, now) + CALL_EVERY_S
            call()
        return self._called_at + max(LEAST_ANSWER_S, ANSWER_HANDSHAKES * self.handshake_s)
