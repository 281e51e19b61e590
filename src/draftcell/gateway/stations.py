"""The stations that a gateway may be at."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field


@dataclass
class Stations:
    """Each cell's servers, and the cell in use. Callers only choose among these, since a server is shown tokens."""

    servers: Mapping[int, Sequence[str]]
    cell: int
    names: Mapping[str, int] = field(default_factory=dict)  # the cells of those that were found by name
