"""The admin calls that delete sessions. Each answers only once no file of this server has a trace of them."""

import asyncio
from collections.abc import Callable

from draftcell.cell.erasure import Erasing
from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.protocol.admin import ERASE_WITHIN_S, Erased, Erasure
from draftcell.replication.context import logger

POLL_S = 0.02


async def discard(node: Node) -> None:
    node.discard()
    await _purge(node)


async def erase(node: Node, erasure: Erasure) -> Erased:
    erasing = Erasing(node, erasure)
    await _until(lambda: not erasing.unconfirmed, "its standbys or the record store have not taken the erasure")
    await _purge(node)
    if erasing.sessions:
        logger.info("%s: erased %d sessions of one rider, at an operator's request", node.me.name, erasing.sessions)
    return erasing.answer


async def _purge(node: Node) -> None:
    purge = node.copies.purge()
    await _until(lambda: node.copies.purges_done >= purge, "its disk has not finished deleting")


async def _until(done: Callable[[], bool], otherwise: str) -> None:
    try:
        async with asyncio.timeout(ERASE_WITHIN_S):
            while not done():
                await asyncio.sleep(POLL_S)
    except TimeoutError:
        raise UserError(otherwise) from None
