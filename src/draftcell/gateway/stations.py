"""The stations that a gateway may be at."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from draftcell.models.text import Text


class Model(NamedTuple):
    """What a phone must know of a cell's model, to put a chat in its words."""

    name: str
    text: Text
    context_tokens: int | None


@dataclass
class Stations:
    """Each cell's servers, and the cell in use. Callers only choose among these, since a server is shown tokens."""

    servers: Mapping[int, Sequence[str]]
    cell: int
    names: Mapping[str, int] = field(default_factory=dict)  # the cells of those that were found by name
    models: dict[int, Model] = field(default_factory=dict)  # by cell, since a pilot's have their own
