"""What a fault of some servers strikes: the cells for its event's `leads` and `backs`, and the rest of a station."""

from collections.abc import Collection, Mapping

from draftcell.settings import Fleet


def station_of(fleet: Fleet, server: str) -> set[str]:
    """All that stays together when its backhaul is cut: it, its site disk, and its cells' shapers and phones."""
    cells = [cell for cell in fleet.cells if server in (cell.home, cell.site_disk)]
    return {server}.union(*({*cell.site, f"shaper{cell.id}", f"phones{cell.id}"} for cell in cells))


def cells_struck(
    fleet: Fleet, kind: str, struck: Collection[str], primaries: Mapping[int, str], up: Collection[str]
) -> list[int]:
    """Those that they lead. A power cut also stops any cell that it leaves with one candidate, as acks need two."""
    left = set(up) - set(struck)
    stopped = {cell.id for cell in fleet.cells if kind == "power_cut" and len(left & set(fleet.candidates(cell))) < 2}
    stopped |= {cell.id for cell in fleet.cells if kind == "backhaul_cut" and cell.home in struck}
    return sorted(stopped | {cell for cell, name in primaries.items() if name in struck})


def cells_backed(struck: Collection[str], backers: Mapping[int, Collection[str]]) -> list[int]:
    """Those in which each of them is a standby or the reserve."""
    return sorted(cell for cell, names in backers.items() if all(name in names for name in struck))
