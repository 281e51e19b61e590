"""The admin calls that delete sessions. Each answers only once no file of this server has a trace of them."""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.protocol.admin import ERASE_WITHIN_S, Erased, Erasure, ServerDate
from draftcell.replication.context import logger
from draftcell.sessions.births import born_on
from draftcell.sessions.erasures import owner

POLL_S = 0.02
COUNTS_KEPT = 100
UNREAD = (
    "its disk cannot read the files in corrupt-unread, which may be the last copy of other riders' replies; "
    "wait until they can be read or `retention_s` has passed, or delete that folder"
)


async def discard(node: Node) -> None:
    with suppress(UserError):  # the node says why
        await _until(lambda: not (node.drained() and node.indispensable()))
    node.discard()
    purge = node.copies.purge(unread_too=True)
    await _until(lambda: node.copies.purges_done >= purge)


def date_for_erasure(node: Node, phone: str) -> ServerDate:
    """With this, a new erasure takes every session that the rider has here, however wrong the dates have been."""
    sessions = [session for copy in node.copies.values() for session in copy.table.erasable_by({owner(phone)})]
    last, date = max((born_on(each.born, for_user=True) for each in sessions), default=0.0), node.copies.dates.latest()
    return ServerDate(date, last if last > date else 0.0, node.copies.dates.latest_of_peers())


def erasing(node: Node, packed: bytes) -> Callable[[], bool]:
    """Take an erasure. The result says whether it is on the disk, and its text in none of the files."""
    node.erasures.add(packed)
    node.spared.check()
    node.records.hurry(packed[0])
    written, purge = node.erasures.written, node.copies.purge()
    return lambda: node.erasures.synced >= written and node.copies.purges_done >= purge


class Eraser:
    """Owns the number of sessions that each recent erasure took, since it often comes from another server first."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._total = node.copies.erased
        self._counts: deque[tuple[bytes, int]] = deque(maxlen=COUNTS_KEPT)
        node.erasures.listeners.append(self._count)

    async def erase(self, erasure: Erasure) -> Erased:
        await _until(erasing(self._node, packed := owner(erasure.phone) + bytes.fromhex(erasure.id)))
        if self._node.copies.unread:
            raise UserError(UNREAD)
        if strays := self._node.copies.strays:
            raise UserError(
                f"its data folder has copies of sessions that are not its own; delete or move {', '.join(strays)}"
            )
        recorded = self._node.records.agrees(packed[0])
        return Erased(dict(self._counts).get(packed, 0), recorded, self._node.resources.fleet.edition)

    def _count(self, new: bytes) -> None:
        if count := self._node.copies.erased - self._total:
            self._total += count
            self._counts.append((new, count))
            logger.info("%s: erased %d sessions, at an operator's request", self._node.me.name, count)


async def _until(done: Callable[[], bool]) -> None:
    try:
        async with asyncio.timeout(ERASE_WITHIN_S):
            while not done():
                await asyncio.sleep(POLL_S)
    except TimeoutError:
        raise UserError("its disk has not finished deleting") from None
