"""The admin port's calls for a cell's notice. Any server takes them, and passes them on to the cell's primary."""

import asyncio
from contextlib import suppress

import msgspec
from aiohttp import web

from draftcell.admin.client import AdminClient, AdminError, AdminRefusedError
from draftcell.admin.notices import call_board
from draftcell.cell.node import Node
from draftcell.engine.seating.board import Board
from draftcell.errors import UserError
from draftcell.models.notices import PUBLISH_WITHIN_S, checked
from draftcell.net.credentials import Credentials

LOOK_EVERY_S = 0.1
UNSAVED = "the cell has changed servers or stalled, so the notice may or may not be in place; send it again"
DOUBTED = "a server that may have a later notice is away; start it, or publish the notice again"


async def notice(node: Node, credentials: Credentials, request: web.Request) -> web.Response:
    """A refusal leaves the old notice in place. A 503 is worth a retry."""
    cell, fleet = int(request.match_info["cell"]), node.resources.fleet
    body = None if request.method == "GET" else await request.read() if request.method == "PUT" else b"{}"
    saved = None if body is None else checked(body)
    try:
        if (board := node.board(cell)) is not None:
            if saved is not None:
                await _publish(board, saved)
            elif board.doubted and "publishing" not in request.query:
                raise AdminError(DOUBTED)
            answer = msgspec.json.encode(msgspec.structs.replace(board.current, version=board.version))
        elif "here" in request.query:
            raise AdminError(f"it is not serving cell {cell}")
        else:
            async with AdminClient(fleet, reader=credentials, audience="notices") as admin:
                answer = await call_board(admin, fleet, cell, body)
    except AdminRefusedError:
        raise
    except AdminError as error:
        raise web.HTTPServiceUnavailable(text=f"{error}\n") from None
    return web.Response(body=answer, content_type="application/json")


async def _publish(board: Board, saved: str) -> None:
    done = asyncio.Queue[str]()
    board.publish(saved, done.put_nowait)
    for _ in range(round(PUBLISH_WITHIN_S / LOOK_EVERY_S)):
        with suppress(TimeoutError):
            if objection := await asyncio.wait_for(done.get(), LOOK_EVERY_S):
                raise UserError(objection)
            return
        if board.closed:
            break
    raise AdminError(UNSAVED)
