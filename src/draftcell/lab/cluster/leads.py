"""Who leads each cell, as the servers tell it."""

from collections.abc import Iterable
from typing import NamedTuple

from draftcell.admin.client import AdminClient
from draftcell.protocol.admin import CellStatus, ServerStatus
from draftcell.settings import ServerSettings


class CellLeader(NamedTuple):
    server: str
    status: CellStatus


async def find_leads(admin: AdminClient, servers: Iterable[ServerSettings], within_s: float) -> dict[int, CellLeader]:
    """The serving primary of each cell that has one."""
    leads: dict[int, CellLeader] = {}
    for name, status in (await admin.statuses(servers, within_s)).items():
        for cell in status.cells if isinstance(status, ServerStatus) else ():
            newest = cell.cell not in leads or cell.epoch > leads[cell.cell].status.epoch
            if cell.role == "primary" and cell.serving and newest:
                leads[cell.cell] = CellLeader(name, cell)
    return leads
