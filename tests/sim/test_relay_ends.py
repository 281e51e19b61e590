"""A standby that wins the cell passes on nothing more from the last primary, which may have skipped its disk."""

from simulated import by_two_ways, running

from draftcell.cell.cell import Cell


def test_a_new_primary_relays_for_nobody_from_the_moment_that_it_wins(monkeypatch):
    def begin_and_look(cell, primary):
        before = sum(link.onward is not None for link in cell.links())
        occupant = begin(cell, primary)
        relayed.append((before, sum(link.onward is not None for link in cell.links())))
        return occupant

    begin, relayed = Cell._begin, []
    monkeypatch.setattr(Cell, "_begin", begin_and_look)
    by_two_ways(monkeypatch, lambda phone: phone >= 12)
    sim = running({"count": 20, "reply_tokens": 3000}, max_batch=64)
    sim.faults.inject("cut_from_phones")
    sim.run_until(lambda: len(relayed) > 1, 30, "the standby that relays for most phones to take the cell")
    before, after = relayed[1]
    assert before > 0 and after == 0
