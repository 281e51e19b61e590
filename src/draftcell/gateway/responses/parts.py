"""A rider's response that broke off. She may read more of it through another gateway, which only the cell knows."""

import asyncio
from contextlib import suppress

from draftcell.client import Client, ClientError, Reply

MEASURED_WITHIN_S = 0.5  # of the break, since any later the reply may have gone on elsewhere


class Part:
    """Owns the length that the reply had in the cell when its stream ended here."""

    def __init__(self, phone: Client, reply: Reply, last_event: int, stopped: bool) -> None:
        """If its rider has `stopped` it, the cell may have a few tokens that were still on their way here."""
        self.last_event = last_event
        self._phone = phone
        self._session = reply.saved.session
        self._length = len(reply.tokens)
        self._measuring: asyncio.Task[None] | None = None
        if stopped:
            reply.cancel()  # a link keeps its order, so the reply has stopped growing when it is measured
            self._measuring = asyncio.create_task(self._measure())

    async def is_all(self) -> bool:
        """Whether the reply has gone no further since."""
        if self._measuring is not None:
            await asyncio.shield(self._measuring)
        length = await self._phone.unfinished_length(self._session)
        return length is not None and length <= self._length

    async def _measure(self) -> None:
        with suppress(ClientError, TimeoutError):
            async with asyncio.timeout(MEASURED_WITHIN_S):
                self._length = await self._phone.unfinished_length(self._session) or self._length
