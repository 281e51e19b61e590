"""A server's workers as one: each is replaced for as long as the server runs, and all stop together."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable

from draftcell.errors import UserError
from draftcell.replication.context import logger
from draftcell.server.hub.life import WorkerLife

WATCH_EVERY_S = 0.1
HUNG_S = 5.0  # its standbys have taken its cells long before
START_WITHIN_S = 120.0
MOST_FAILED_STARTS = 3  # in a row, after which the whole server ends, as one without workers would have
WHOLE_WITHIN_S = 3.0
STARTING = "one of its workers is starting, so try again"


class Crew:
    """Owns the present life of each worker. It fills `Draining`."""

    def __init__(
        self, name: str, count: int, new_life: Callable[[int], WorkerLife], desks: list[socket.socket]
    ) -> None:
        self.lives = [new_life(number) for number in range(count)]
        self.replaced = 0
        self.ending = self.stopping = False
        self._name = name
        self._new_life = new_life
        self._desks = desks

    async def start(self) -> None:
        await asyncio.gather(*(_unless_damaged(life, life.start()) for life in self.lives))
        await asyncio.gather(*(_unless_damaged(life, life.open(self._desks)) for life in self.lives))

    def ready(self) -> list[WorkerLife]:
        return [life for life in self.lives if life.ready]

    async def muster(self) -> bool:
        """Wait a little for any worker that is starting. True if all are ready."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WHOLE_WITHIN_S):
                while self.ready() != self.lives:
                    await asyncio.sleep(WATCH_EVERY_S)
        return self.ready() == self.lives

    def tell(self, name: str, *arguments: object) -> None:
        for life in self.lives:
            if life.started:
                life.channel.tell(name, *arguments)

    def brief_again(self) -> None:
        """A change cannot wait for a worker that is slow to start, so that one starts afresh."""
        for life in self.lives:
            if life.briefed and not life.ready:
                life.outdated = True
                life.process.kill()

    def drain(self, stopping: bool = False) -> None:
        self.ending, self.stopping = True, self.stopping or stopping

    def set_draining(self, draining: bool) -> None:
        """For an operator's order that one worker has taken. Another may hang or end before it does."""
        self.brief_again()
        for life in self.lives:
            life.standing = life.standing._replace(draining=draining)
        self.tell("drain" if draining else "undrain")

    def draining(self) -> bool:
        return any(life.standing.draining for life in self.lives)

    def drained(self) -> bool:
        return all(life.drained for life in self.lives)

    def running_out(self) -> bool:
        return any(life.running_out for life in self.lives)

    async def keep(self, number: int) -> None:
        failures, life = 0, self.lives[number]
        while True:
            if not failures:
                await life.channel.closed.wait()
            await life.bury()
            logger.warning("%s: worker %d has ended, so another is starting", self._name, number)
            self.replaced += 1
            standing, life = life.standing, self._new_life(number)
            life.standing, self.lives[number] = standing, life
            try:
                await life.start()
                await life.open(self._desks)
                failures = 0
            except UserError as error:
                if not (life.outdated or await life.found_damage()):
                    logger.error("%s: worker %d did not start: %s", self._name, number, error)
                    if (failures := failures + 1) == MOST_FAILED_STARTS:
                        raise

    def watch(self) -> None:
        """Call every `WATCH_EVERY_S`. Calls are counted, not time, so a pause of the whole server ends no worker."""
        for life in self.lives:
            life.silent_s += WATCH_EVERY_S
            if life.silent_s > (HUNG_S if life.ready else START_WITHIN_S) and life.process.poll() is None:
                logger.error("%s: worker %d has hung, so it is killed", self._name, life.number)
                life.process.kill()
                life.silent_s = 0.0
        if self.ending:
            self.tell("drain", self.stopping)
        elif self.draining():
            self.tell("report")

    async def stop(self) -> None:
        """Call once nothing keeps them any more."""
        for life in (ready := self.ready()):
            life.channel.tell("stop")
        for life in ready:
            await life.channel.closed.wait()
            await life.bury()

    def kill(self) -> None:
        for life in self.lives:
            life.process.kill()
            life.process.wait()


async def _unless_damaged(life: WorkerLife, step: Awaitable[None]) -> None:
    """Damage fails no start. A server without workers, too, starts again as often as it finds some."""
    try:
        await step
    except UserError:
        if not await life.found_damage():
            raise
