"""Which neighbours stand by for each of one server's cells.

Were a hub's cells all to take the next servers in the ring, those would copy every cell, and then inherit every cell.
"""

from collections.abc import Mapping


def deal(cells: int, strengths: Mapping[str, float], own_cells: Mapping[str, int], places: int) -> list[list[str]]:
    """For each cell, all of the neighbours in its order of preference. `strengths` lists them nearest first.

    Every cell's first heir is chosen, then every second one, and so on for so many places. Each goes to the neighbour
    that would then hold the fewest cells for its strength.
    """
    held, orders = {name: own_cells.get(name, 0) for name in strengths}, [list[str]() for _ in range(cells)]
    for order in orders * min(places, len(strengths)):
        order.append(min((name for name in held if name not in order), key=lambda n: (held[n] + 1) / strengths[n]))
        held[order[-1]] += 1
    return [list(dict.fromkeys((*order, *strengths))) for order in orders]
