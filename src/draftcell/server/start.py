"""Starting a server, as one process or as a station with workers."""

import asyncio
import signal

from draftcell.net.process import crash
from draftcell.server.process import Launch, catch, checked_site, run_alone
from draftcell.server.station.plan import plan_workers, usable_cores


async def run_server(launch: Launch) -> None:
    site, signals = checked_site(launch), asyncio.Queue[signal.Signals]()
    asyncio.get_running_loop().set_exception_handler(crash)
    catch(signals, signal.SIGHUP)
    workers = plan_workers(site.fleet, launch.name, usable_cores(), launch.workers)
    if workers.count == 1:
        await run_alone(site, signals)
    else:
        from draftcell.server.station.station import run_station

        await run_station(site, workers, signals)
