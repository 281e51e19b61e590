"""Starting a server, as one process or as a parent with workers."""

import asyncio
import signal
from dataclasses import replace

from draftcell.errors import UserError
from draftcell.net.process import crash
from draftcell.net.security import Security
from draftcell.replication.context import logger
from draftcell.server.config import Config, Launch, check_config
from draftcell.server.hub.plan import plan_workers, usable_cores
from draftcell.server.keeper import Keeper
from draftcell.server.outgoing import OutgoingFile
from draftcell.server.process import run_alone
from draftcell.server.signals import Signals


async def run_server(launch: Launch) -> None:
    keeper = Keeper(launch, signals := Signals())
    asyncio.get_running_loop().set_exception_handler(crash)
    signals.catch(signal.SIGHUP)
    outgoing = (outgoing_file := OutgoingFile(launch.data)).for_start()
    while not keeper.running:
        fleet = await keeper.first_fleet()
        try:
            check_config(launch, fleet)
            await _run(Config(replace(launch, outgoing=outgoing), fleet, Security(fleet)), keeper, signals)
        except UserError as error:
            if keeper.running or signals.ending or not (outgoing or await keeper.fetch()):
                raise
            other = "the model that its settings name" if outgoing else "the record store's later settings"
            logger.warning("%s: %s; trying %s", launch.name, error, other)
            outgoing = None
    outgoing_file.drop()
    if signals.again:
        signals.start_again()


async def _run(config: Config, keeper: Keeper, signals: Signals) -> None:
    workers = plan_workers(config.fleet, config.launch.name, usable_cores(), config.launch.workers)
    if workers.count == 1:
        await run_alone(config, keeper, signals)
    else:
        from draftcell.server.hub.parent import run_parent

        await run_parent(config, workers, keeper, signals)
