"""What each home of the cell records provides."""

from typing import Protocol

ANSWER_WITHIN_S = 2.0
TRY_FOR_S = 1.8  # a store gives up a little early, so that it can say why


class StoreError(Exception):
    """No sure answer. A swap may have landed, or may still land."""


class Store(Protocol):
    name: str

    async def read(self, cell: int) -> bytes | None: ...

    async def swap(self, cell: int, old: bytes | None, new: bytes) -> bool:
        """True: it landed, and cannot land again. False: it did not land, and never will."""

    async def close(self) -> None: ...
