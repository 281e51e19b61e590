"""What an operator does to a fleet, at whatever moment. Each returns what undoes it."""

from contextlib import suppress

from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.faults import LOOK_EVERY_S, Repair
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial


def remove_cell(cluster: Cluster, cell: int) -> Repair:
    """Take a cell out of the fleet file, unless it is the last."""
    removed = tuple(each for each in cluster.fleet.cells if each.id == cell and len(cluster.fleet.cells) > 1)
    cluster.reload(replace(cluster.fleet, cells=tuple(each for each in cluster.fleet.cells if each not in removed)))
    return lambda: cluster.reload(replace(cluster.fleet, cells=(*cluster.fleet.cells, *removed)))


def retire(cluster: Trial, machine: Machine, custody: Custody) -> Repair:
    """`drain --erase`, which deletes the server's sessions as soon as it says that it is drained.

    The server must itself keep a copy that the record counts on. One that only the storm has made the last is spared.
    """
    process, node, going = machine.process, machine.node, [True]

    def spared() -> bool:
        return not all(cluster.watch.counts_on(cell, machine.name) for cell in custody.needed(machine, {}))

    def discard() -> None:
        if going and node.resources.draining and node.drained() and not spared():
            emptied = {(cell, process) for cell in node.copies if cell not in node.cells}
            with suppress(UserError):  # for a removed cell, so the operator tries again
                node.discard()
                cluster.watch.emptied |= emptied
                going.clear()
        if going:
            process.run_after(LOOK_EVERY_S, node, discard)

    def give_up() -> None:
        going.clear()
        process.run(cluster, node.undrain)

    for command in (node.drain, discard):
        cluster.call(machine, command)
    return give_up
