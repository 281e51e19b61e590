"""What every message between servers starts with."""

from msgspec import Struct

from draftcell.protocol.phone import Count


class CellMessage(Struct, array_like=True, tag=True, gc=False):
    cell: Count
