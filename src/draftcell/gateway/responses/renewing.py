"""A response's id names its first cell for good. So that cell's pointer to the reply must last as long as the reply."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

from draftcell.client import Client
from draftcell.client.saved import Saved
from draftcell.gateway.responses.bookmark import Bookmark

RENEW_EVERY_S = 3.0


@contextmanager
def renewing(client: Client, bookmark: Bookmark) -> Iterator[None]:
    """While the response is read. That sends nothing unless the phone is at another cell, as after a gateway's move."""
    saved = Saved(bookmark.session, bookmark.cell)

    async def keep_renewing() -> None:
        while True:
            client.renew(saved)
            await asyncio.sleep(RENEW_EVERY_S)

    renewals = asyncio.create_task(keep_renewing())
    try:
        yield
    finally:
        renewals.cancel()
        client.renew(saved)
