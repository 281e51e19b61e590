"""Which neighbours stand by for each of one server's cells.

Were a hub's cells all to take the next servers in the ring, those would copy every cell, and then inherit every cell.
"""

from collections.abc import Mapping

TIE, LEADING = 0.5, 2.0  # further copies that a first heir counts for: while the hub runs, and once it is lost


def deal(cells: int, strengths: Mapping[str, float], own_cells: Mapping[str, int], places: int) -> list[list[str]]:
    """For each cell, all of the neighbours in its order of preference. `strengths` lists them nearest first.

    Every cell's first heir is chosen, then every second one, and so on for so many places. Each goes to the neighbour
    that would then hold the fewest cells for its strength. One more place is for when the hub is lost, and spares the
    first heirs, who are then at their busiest. Those are not next to each other, or they would share a cell's acks.
    """
    held, orders = {name: float(own_cells.get(name, 0)) for name in strengths}, [list[str]() for _ in range(cells)]
    nearest = list(strengths)
    for place in range(min(places + 1, len(nearest))):
        names = nearest if place else nearest[::2] + nearest[1::2]
        for order in orders:
            order.append(min((name for name in names if name not in order), key=lambda n: (held[n] + 1) / strengths[n]))
            held[order[-1]] += 1
        for order in orders:
            held[order[0]] += TIE * (place == 0) + LEADING * (place == places - 1)
    return [list(dict.fromkeys((*order, *strengths))) for order in orders]
