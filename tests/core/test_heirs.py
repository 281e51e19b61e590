"""Where a hub's cells and their copies are once the hub is lost."""

from draftcell.heirs import deal

NEIGHBOURS = "abcdefg"


def three_cells():
    return deal(3, dict.fromkeys(NEIGHBOURS, 64), dict.fromkeys(NEIGHBOURS, 1), 3)


def test_no_heir_also_follows_another_of_the_hubs_cells():
    orders = three_cells()
    assert {order[0] for order in orders}.isdisjoint(name for order in orders for name in order[1:4])


def test_no_neighbours_cell_has_heirs_for_both_of_its_standbys():
    assert [order[0] for order in three_cells()] == ["a", "c", "e"]
