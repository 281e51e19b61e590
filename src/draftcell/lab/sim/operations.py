"""What an operator does to a fleet, at whatever moment. Each returns what undoes it."""

from msgspec.structs import replace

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

    The server must itself keep a copy that the record counts on, if its fleet file has the cell. Any other is spared if
    the storm has made it the last.
    """
    process, node, going = machine.process, machine.node, [True]

    def spared() -> bool:
        kept = {cell for cell in node.cells if cluster.watch.counts_on(cell, machine.name)}
        return not custody.needed(machine, {}) <= kept

    def discard() -> None:
        if going and node.resources.draining and node.drained() and not spared():
            cluster.watch.emptied |= {(cell, process) for cell in node.copies if cell not in node.cells}
            node.discard()
        elif going:
            process.run_after(LOOK_EVERY_S, node, discard)

    def give_up() -> None:
        going.clear()
        process.run(cluster, node.undrain)

    for command in (node.drain, discard):
        cluster.call(machine, command)
    return give_up
