"""An edit is judged by the verifiers that each cell would have: at once, and after the restarts that it needs."""

from collections.abc import Collection, Iterator

from draftcell.admin.causes import some
from draftcell.engine.lending.usable import usable_verifiers, verifiers_of_own_model
from draftcell.settings import Fleet


def uncovered(old: Fleet | None, new: Fleet, running: Collection[str]) -> Iterator[str]:
    """Why the edit would stop cells, or give them another's model. `running` are the verifiers at work now.

    A cell that was already in such a state is no objection, or no other edit could be made until that was mended.
    """
    had = verifiers_of_own_model(old) if old else {}
    usable, own = usable_verifiers(new), verifiers_of_own_model(new)
    pilot_cells = {cell.id for cell in new.pilot_cells()}
    was_lacking = {cell for cell, names in had.items() if not names}
    lacking = [cell for cell, names in own.items() if not names and cell not in was_lacking]
    if cells := [cell for cell in lacking if not usable[cell]]:
        advice = "Give one of each cell's candidates a verifier, or leave `lend` on"
        yield f"without lending, {_named(cells)} would have no verifier. {advice}"
    if cells := [cell for cell in lacking if usable[cell] and cell in pilot_cells]:
        advice = "Name some of each cell's candidates in `pilot.servers`, or leave `lend` on"
        yield f"pilot: without lending, {_named(cells)} could use none of its servers. {advice}"
    if cells := [cell for cell in lacking if usable[cell] and cell not in pilot_cells]:
        advice = "Add a verifier, or name others in `pilot.servers`"
        yield f"pilot: it takes every verifier of {_named(cells)}, which would then give its model too. {advice}"

    # Cells follow the new settings at once, but a server gains a verifier only when it restarts.
    served = [cell for cell, names in (usable_verifiers(old) if old else {}).items() if _any_of(names, running)]
    # Until then a pilot's cells may give the usual model, but no other cell may be left to the pilot's servers.
    meanwhile = {cell: usable[cell] if cell in pilot_cells or not names else names for cell, names in own.items()}
    if cells := [cell for cell in served if meanwhile.get(cell) and not _any_of(meanwhile[cell], running)]:
        advice = "First add the new verifiers and run `draftcell restart`, and then take the old ones out of use"
        yield f"{_named(cells)} would have no verifier that is running now. {advice}"


def _any_of(names: Collection[str], running: Collection[str]) -> bool:
    return any(name in running for name in names)


def _named(cells: list[int]) -> str:
    return f"{'cells' if cells[1:] else 'cell'} {some([str(cell) for cell in cells])}"
