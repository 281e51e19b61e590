"""The operator who publishes a scenario's notices, over the admin ports."""

import asyncio
from collections.abc import Container

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.notices import call_board
from draftcell.history import History
from draftcell.lab.scenario import notices
from draftcell.lab.scenario.spec import Scenario
from draftcell.ports import Clock
from draftcell.settings import Fleet


async def publish_notices(
    scenario: Scenario, phones: Container[int], fleet: Fleet, clock: Clock, start: float, history: History
) -> None:
    """For the cells whose first phone is among these, so each has one operator however the phones are spread."""

    async def publish(cell: int) -> None:
        for due_s, text in notices.schedule(scenario, cell):
            await asyncio.sleep(start + due_s - clock.time())
            first_at = max(clock.time(), start)
            history.add(**notices.posting(cell, text, first_at))
            while True:
                try:
                    await call_board(admin, fleet, cell, notices.body(text))
                    break
                except AdminError:
                    await asyncio.sleep(notices.RETRY_S)
            history.add(**notices.published(cell, text, first_at, clock.time()))

    firsts, count, total = dict[int, int](), 0, scenario.phone_counts.total()
    for cell, group in scenario.placed():
        firsts.setdefault(cell, min(count, total - 1))
        count += group.count
    async with AdminClient(fleet) as admin:
        await asyncio.gather(*(publish(cell) for cell, first in firsts.items() if first in phones))
