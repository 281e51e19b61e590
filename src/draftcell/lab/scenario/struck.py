"""Which cells a fault of some servers strikes, for its event's `leads`."""

from collections.abc import Collection, Mapping

from draftcell.settings import Fleet


def cells_struck(
    fleet: Fleet, kind: str, struck: Collection[str], primaries: Mapping[int, str], up: Collection[str]
) -> list[int]:
    """Those that they lead. A power cut also stops any cell that it leaves with one candidate, as acks need two."""
    left = set(up) - set(struck)
    stopped = {cell.id for cell in fleet.cells if kind == "power_cut" and len(left & set(fleet.candidates(cell))) < 2}
    return sorted(stopped | {cell for cell, name in primaries.items() if name in struck})
