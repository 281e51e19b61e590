"""The rate that a phone really gets from two ways of timing its packets: `python benchmarks/uplink_timers.py`"""

import asyncio
from math import ceil

import uvloop

from draftcell.lab.shaper.uplink import PACKET_BYTES, RadioUplink
from draftcell.net.clock import RealClock
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.settings import CellSettings

CELL = CellSettings(id=0, home="s0")


def replayed(clock, share, packets, packet_s, done):
    uplink = RadioUplink(CELL, clock)
    uplink.set_shares({"phone": round(share * WHOLE_UPLINK)})
    uplink.open("phone", 1.0, 0).up(packets * PACKET_BYTES, done)


def chained(clock, share, packets, packet_s, done):
    """Each packet starts when the timer of the last one fires."""
    if packets:
        clock.call_at(clock.time() + packet_s, lambda: chained(clock, share, packets - 1, packet_s, done))
    else:
        done()


async def main():
    clock = RealClock()
    for share in (0.001, 0.01, 0.1, 0.5):
        packet_s = (PACKET_BYTES + CELL.packet_overhead_bytes) * 8 / (CELL.capacity_mbit_s * 1e6 * share)
        packets = ceil(1 / packet_s)
        for send in (replayed, chained):
            began, done = clock.time(), asyncio.Event()
            send(clock, share, packets, packet_s, done.set)
            await done.wait()
            print(f"share {share:<5} {send.__name__:<9} {packets * packet_s / (clock.time() - began):6.1%} of its rate")


uvloop.run(main())
