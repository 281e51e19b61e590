"""Reading or publishing a cell's notice, at whichever server is its primary."""

import asyncio

from draftcell.admin.client import STATUS_WITHIN_S, AdminClient, AdminError
from draftcell.errors import UserError
from draftcell.models.notices import PUBLISH_WITHIN_S
from draftcell.settings import Fleet, ServerSettings


async def call_board(admin: AdminClient, fleet: Fleet, cell: int, body: bytes | None = None) -> bytes:
    """The notice as JSON, after any new one. All candidates are asked at once, so a silent one costs no wait."""
    settings = next((each for each in fleet.cells if each.id == cell), None)
    if settings is None:
        raise UserError(f"the fleet has no cell {cell}")

    async def call(server: ServerSettings, method: str, within_s: float) -> tuple[ServerSettings, bytes]:
        sent = body if method == "PUT" else None
        path = f"/cells/{cell}/notice?here{'&publishing' * (body is not None)}"
        async with admin.request(method, server, path, within_s, sent) as response:
            return server, await response.read()

    servers = filter(None, map(fleet.server, fleet.candidates(settings)))
    looks, reasons = [asyncio.create_task(call(server, "GET", STATUS_WITHIN_S)) for server in servers], []
    try:
        for look in asyncio.as_completed(looks):
            try:
                primary, current = await look
                break
            except AdminError as error:
                reasons.append(str(error))
        else:
            raise AdminError("; ".join(sorted(reasons)))
    finally:
        for look in looks:
            look.cancel()
        await asyncio.gather(*looks, return_exceptions=True)
    return current if body is None else (await call(primary, "PUT", PUBLISH_WITHIN_S + 1))[1]
