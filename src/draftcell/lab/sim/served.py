"""For how long each cell has been served, measured from outside. Sessions expire by that, and not by the wall clock."""

from bisect import bisect_right
from collections import defaultdict

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.machine import Machine

SAMPLE_S = 0.25


class ServedTime:
    """A cell that has left the fleet file counts as served, since its copies are then deleted by the wall clock."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._served_at: defaultdict[int, list[float]] = defaultdict(list)
        cluster.world.after(SAMPLE_S, self._sample)

    def seconds(self, cell: int, until: float) -> float:
        """`until` is by the world's clock."""
        return bisect_right(self._served_at[cell], until) * SAMPLE_S

    def _sample(self) -> None:
        cluster = self._cluster
        removed = cluster.stations.keys() - {cell.id for cell in cluster.fleet.cells}
        for cell in removed.union(*map(served_by, cluster.machines.values())):
            self._served_at[cell].append(cluster.world.now)
        cluster.world.after(SAMPLE_S, self._sample)


def served_by(machine: Machine) -> dict[int, int]:
    """The cells that it takes itself to be serving, each with its epoch."""
    cells = machine.node.cells.items() if machine.process.alive and not machine.process.paused else ()
    return {number: cell.service.primary.epoch for number, cell in cells if cell.service and cell.serving}
