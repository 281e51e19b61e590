"""How long cells were without a primary. A scraper would miss any outage that fits between two of its calls."""

from collections.abc import Mapping
from typing import NamedTuple

from draftcell.cell.cell import Cell

SHOWN_S = 60.0


class Outage(NamedTuple):
    cell: int
    first_at: float  # of the samples that saw it
    last_at: float


class Outages:
    """Owns those that this server ended. One that ends otherwise may only show that this server was cut off."""

    def __init__(self) -> None:
        self._open: dict[int, Outage] = {}
        self._ended: list[Outage] = []

    def sample(self, cells: Mapping[int, Cell], now: float) -> None:
        before, self._open = self._open, {}
        self._ended = [outage for outage in self._ended if now < outage.last_at + SHOWN_S]
        for number, cell in cells.items():
            outage = before.get(number)
            if cell.serving:
                if outage is not None and cell.context.copy.table:
                    self._ended.append(outage)
            elif (cell.replica.election and not cell.replica.spare) or (outage and cell.status().role == "primary"):
                self._open[number] = Outage(number, outage.first_at if outage else now, now)

    def longest_s(self, cell: int) -> float:
        return max((each.last_at - each.first_at for each in self._ended if each.cell == cell), default=0.0)
