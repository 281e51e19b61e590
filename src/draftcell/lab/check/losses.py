"""Which faults come on top of the losses that admission keeps room for.

A pool keeps room for the loss of `losses` zones, and that room is meant to be spent. So for 15 minutes after a verifier
is lost, the cells go on admitting as if it were there. One loss more in that time is part of the failover in a narrow
pool, and every cell has 5 s from it. A wide pool has the margin to keep the 2 s, and so has one with no caches to fill.
"""

from collections.abc import Iterable

from draftcell.lab.check.events import KILLS, FaultEvent
from draftcell.lab.scenario.spec import Scenario

ROOM_SPENT_FOR_S = 15 * 60
WIDEST_NARROW_POOL = 8  # zones with a verifier
SILENCES = ("pause", "stutter", "partition", "isolate", "backhaul_cut", "mute", "deafen")
TAKES_A_VERIFIER = (*KILLS, *SILENCES, "etcd_leader", "hang_verifier", "slow_verifier")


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

    def beyond_the_room(self, fault: FaultEvent, unrepaired: Iterable[FaultEvent]) -> bool:
        """Whether the fault takes a verifier, and leaves more zones short of one than the pool keeps room for."""
        zones = self._struck(fault)
        if not (self._narrow and zones):
            return False
        for earlier in unrepaired:
            if fault.t - earlier.t <= ROOM_SPENT_FOR_S:
                zones |= self._struck(earlier)
        return len(zones) > self._room_for

    def _struck(self, fault: FaultEvent) -> set[str]:
        if fault.kind not in TAKES_A_VERIFIER:
            return set()
        return {zone for server, zone in self._zones.items() if fault.befalls(server)}
