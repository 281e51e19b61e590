"""`draftcell scale`"""

import sys

from rich.console import Console
from rich.table import Table

from draftcell.errors import UserError
from draftcell.lab.sim.scale import FAILURES, measure

LEAST_CELLS, MOST_CELLS = 10, 1000


def scale(*cells: int) -> None:
    """Simulate fleets of several sizes, and show how messages, record writes and failover time grow.

    Example: `draftcell scale 40 100 200 400`

    Parameters
    ----------
    cells
        The sizes to try, each with one server a cell. The default is 40 and 400.
    """
    if not all(LEAST_CELLS <= size <= MOST_CELLS for size in cells):
        raise UserError(f"a fleet must have from {LEAST_CELLS} to {MOST_CELLS} cells")
    console = Console()
    with console.status("Simulating"):
        fleets = [measure(size) for size in cells or (40, 400)]
    table = Table("cells", *(str(fleet.cells) for fleet in fleets), box=None)
    table.add_row("messages a second, from each server", *(f"{fleet.messages_s:.0f}" for fleet in fleets))
    table.add_row("links of the busiest server", *(str(fleet.links) for fleet in fleets))
    table.add_row("record reads a second, from each server", *(f"{fleet.record_reads_s:.2f}" for fleet in fleets))
    table.add_row("record writes a second, in all", *(f"{fleet.record_writes_s:.2f}" for fleet in fleets))
    for index, what in enumerate(FAILURES):
        failures = [fleet.failures[index] for fleet in fleets]
        table.add_row(f"kill {what}: record writes", *(str(failure.record_writes) for failure in failures))
        table.add_row(f"kill {what}: slowest resume", *(f"{failure.resume_s:.2f} s" for failure in failures))
    table.add_row("promises", *("held" if fleet.held else "BROKEN" for fleet in fleets))
    console.print(table)
    sys.exit(0 if all(fleet.held for fleet in fleets) else 1)
