"""What a restart asks of etcd, and what etcd's own restart costs."""

import asyncio
import itertools
import secrets
import time

from ..calls import call


async def served_after_s(fleet, cell, began):
    end = None
    while end != "finished":
        async with call(fleet, cell=cell, within_s=30) as link:
            end = (await link.ask([secrets.token_hex(), 1, 1])).end
    return time.monotonic() - began


async def one_member_restarts(case):
    """With two candidates away there can be no recovery, so the cell would stop if that restart were a break."""
    async with case.fleet(7, etcd=True) as fleet:
        await asyncio.sleep(3)
        for server in fleet.servers[5:]:
            server.kill()
        for member in fleet.etcd:
            await asyncio.sleep(6)
            primary = fleet.servers[(await fleet.settle(30))[0][0]]
            member.restart()
            await asyncio.sleep(0.5)
            primary.kill()
            wait_s = await served_after_s(fleet, 0, time.monotonic())
            case.expect(f"whether {wait_s:.2f} s after {member.name} and {primary.name} is in time", wait_s < 5, True)
            primary.start()


async def all_restart(case):
    async with case.fleet(8, 8, etcd=True) as fleet:
        await asyncio.sleep(5)
        counts = [await fleet.etcd_calls()]
        await asyncio.sleep(5)
        counts.append(await fleet.etcd_calls())
        fleet.cut_power()
        began = time.monotonic()
        for server in fleet.servers:
            server.start()
        await fleet.settle(30)
        wait_s = max(await asyncio.gather(*(served_after_s(fleet, cell, began) for cell in range(8))))
        case.expect(f"whether {wait_s:.2f} s for every cell is in time", wait_s < 5, True)
        for after_s in 5, 10, 15:
            await asyncio.sleep(began + after_s - time.monotonic())
            counts.append(await fleet.etcd_calls())
        calls = [round((late - early) / 5) for early, late in itertools.pairwise(counts)]
        case.expect(f"whether the calls a second fell back: {calls}", 0 < calls[-1] <= 1.5 * calls[0], True)


CASES = one_member_restarts, all_restart
