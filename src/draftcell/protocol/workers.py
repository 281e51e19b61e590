"""Which of a server's processes has which cell."""

from typing import Annotated

from msgspec import Meta, Struct

MOST_WORKERS = 64

WorkerNumber = Annotated[int, Meta(ge=0, lt=MOST_WORKERS)]


class Workers(Struct, array_like=True, frozen=True):
    """It is fixed for as long as the server runs, so a machine never has two copies of a cell."""

    count: Annotated[int, Meta(ge=1, le=MOST_WORKERS)] = 1
    placed: dict[int, WorkerNumber] = {}  # the cells that it could hold at its start

    def of(self, cell: int) -> int:
        return self.placed.get(cell, cell) % self.count


ONE = Workers()
