"""Which faults come on top of the losses that admission keeps room for.

A pool keeps room for the loss of `losses` zones, and that room is meant to be spent. So for 15 minutes after a verifier
is lost, the cells go on admitting as if it were there. One loss more in that time is part of the failover in a narrow
pool, and its cells have 5 s from it. A wide pool has the margin to keep the 2 s, and so has one with no caches to fill.

A cell is promised 2 s when it loses both standbys, even with its reserve, whatever `losses` is. So it gets no time if
those are all that the pool has lost.
"""

from collections.abc import Iterable

from draftcell.lab.check.events import KILLS, FaultEvent
from draftcell.lab.scenario.spec import Scenario

ROOM_SPENT_FOR_S = 15 * 60
WIDEST_NARROW_POOL = 8  # zones with a verifier
SILENCES = ("pause", "stutter", "partition", "isolate", "backhaul_cut", "mute", "deafen")
TAKES_A_VERIFIER = (*KILLS, *SILENCES, "hang_verifier", "slow_verifier")


class Losses:
    """Owns the zone of each server that has a verifier."""

    def __init__(self, scenario: Scenario) -> None:
        self._zones = {server: f"s{server}" for server in range(scenario.servers)}
        absent = False
        for station in scenario.stations:
            self._zones[station.server] = station.zone or f"s{station.server}"
            if station.verifier.absent:
                absent = True
                del self._zones[station.server]
        pooled = (scenario.lend or absent) and scenario.verifier.prefill_token_ms > 0
        self._narrow = pooled and len(set(self._zones.values())) <= WIDEST_NARROW_POOL
        self._room_for = scenario.losses
        self._cells = scenario.cells

    def cells_given_time(self, fault: FaultEvent, unrepaired: Iterable[FaultEvent]) -> list[int]:
        """None, unless the fault takes a verifier and leaves more zones short of one than the pool keeps room for."""
        if not (self._narrow and self._struck(fault)):
            return []
        losses = [each for each in (*unrepaired, fault) if self._struck(each) and fault.t - each.t <= ROOM_SPENT_FOR_S]
        zones = {zone for loss in losses for zone in self._struck(loss)}
        if len(zones) <= self._room_for:
            return []
        return [cell for cell in self._cells if not all(loss.strikes_only_backers_of(cell) for loss in losses)]

    def _struck(self, fault: FaultEvent) -> set[str]:
        if fault.kind not in TAKES_A_VERIFIER:
            return set()
        return {zone for server, zone in self._zones.items() if fault.befalls(server)}
