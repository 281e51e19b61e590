"""Time limits that leave out the time in which this process did not run. Its own suspension is nobody else's fault."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from draftcell.client.links import TICK_S
from draftcell.net.clock import RealClock
from draftcell.ports import Clock


def _nothing() -> bool:
    return False


class Patience:
    """Calls `give_up` once it has waited for `seconds`. It waits in short steps, and a late one counts as no longer."""

    def __init__(
        self,
        clock: Clock,
        seconds: float,
        give_up: Callable[[], object],
        excused: Callable[[], bool] = _nothing,
    ) -> None:
        self.left_s = self._seconds = seconds
        self._clock = clock
        self._give_up = give_up
        self._excused = excused
        self._renewed = False
        self._step()

    def renew(self) -> None:
        """The whole wait begins again, from the end of this step."""
        self._renewed = True

    def outlasts(self, seconds: float) -> bool:
        return seconds < (self._seconds if self._renewed else self.left_s)

    def cancel(self) -> None:
        """It also lets go of its callbacks, whose owner usually holds it."""
        self._timer.cancel()
        self._give_up, self._excused = _nothing, _nothing

    def _step(self) -> None:
        self._step_s = min(self.left_s, TICK_S)
        self._timer = self._clock.call_at(self._clock.time() + self._step_s, self._count)

    def _count(self) -> None:
        if self._renewed:
            self.left_s, self._renewed = self._seconds, False
        elif not self._excused():
            self.left_s -= self._step_s
        if self.left_s > 0:
            self._step()
        else:
            self._give_up()


@asynccontextmanager
async def awake_timeout(seconds: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`."""
    async with asyncio.timeout(None) as timeout:
        patience = Patience(RealClock(), seconds, lambda: timeout.reschedule(0))
        try:
            yield
        finally:
            patience.cancel()
