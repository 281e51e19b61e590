"""Recent responses, for requests that name one by its id. Vercel's provider does so by default."""

import asyncio
from collections import OrderedDict

import msgspec

from draftcell.gateway.errors import ApiError
from draftcell.gateway.responses.items import Turn

KEPT_S = 900.0  # as long as a cell keeps a reply by default
MOST_BYTES = 64 << 20
ENTRY_BYTES = 600  # for a key and a timer

_turns = msgspec.json.Decoder(list[Turn])


class Memory:
    """Only the loop may keep or forget. Any thread may recall."""

    def __init__(self) -> None:
        self._kept: OrderedDict[str, tuple[bytes, asyncio.TimerHandle]] = OrderedDict()
        self._bytes = 0

    def keep(self, key: str, turns: list[Turn]) -> None:
        data = msgspec.json.encode(turns)
        self._kept[key] = data, asyncio.get_running_loop().call_later(KEPT_S, self._forget, key)
        self._bytes += len(data) + ENTRY_BYTES
        while self._bytes > MOST_BYTES:
            self._forget(next(iter(self._kept)))

    def recall(self, key: str, field: str) -> tuple[list[Turn], int]:
        """With their size in bytes."""
        if (found := self._kept.get(key)) is None:
            code = "item_not_found" if field == "input" else "previous_response_not_found"
            message = f"{field} names {key}, which this gateway does not hold; send whole items, with store: false"
            raise ApiError(400, code, message, param=field)
        return _turns.decode(found[0]), len(found[0])

    def _forget(self, key: str) -> None:
        data, timer = self._kept.pop(key)
        timer.cancel()
        self._bytes -= len(data) + ENTRY_BYTES
