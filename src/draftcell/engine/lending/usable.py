"""Which verifiers each cell may use, by the settings. Primaries, `apply`, `restart` and `status` all go by this."""

from collections.abc import Callable, Sequence

from draftcell.engine.lending.helpers import narrowed, pool
from draftcell.settings import Fleet


def pool_of(fleet: Fleet, cell: int, candidates: Sequence[str], has_verifier: Callable[[str], bool]) -> list[str]:
    """Without lending, only a cell's candidates may see its prompts. Its home is the first of them."""
    if not fleet.lend:
        return [name for name in candidates if has_verifier(name)]
    nearest = pool(fleet.ring, candidates[0], has_verifier)
    if has_verifier(candidates[0]):
        return nearest
    return narrowed(nearest, cell, fleet.zone_of)


def usable_verifiers(fleet: Fleet) -> dict[int, list[str]]:
    """By cell, whatever their models. With lending, a pilot's cells use its servers however far away those are."""
    has_verifier = set(fleet.verifiers()).__contains__
    usable = {cell.id: pool_of(fleet, cell.id, fleet.candidates(cell), has_verifier) for cell in fleet.cells}
    if fleet.lend:
        pilot_servers = fleet.pilot_servers()
        for cell in fleet.pilot_cells():
            usable[cell.id] = list(dict.fromkeys([*usable[cell.id], *pilot_servers]))
    return usable


def verifiers_of_own_model(fleet: Fleet) -> dict[int, list[str]]:
    """By cell, those of its usable verifiers that are to run the model which its station should give."""
    pilot_cells = {cell.id for cell in fleet.pilot_cells()}
    pilot_servers = set(fleet.pilot_servers())
    return {
        cell: [name for name in names if (name in pilot_servers) == (cell in pilot_cells)]
        for cell, names in usable_verifiers(fleet).items()
    }
