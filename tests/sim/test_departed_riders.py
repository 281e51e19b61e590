"""Riders who had their replies and left do not keep newcomers out of a cell that has a new primary."""

import pytest
from sim.test_handover import without_shaper
from sim.test_shares_kept import LONG_REPLIES, SEATS, SHORT, few_seats
from simulated import LONG, Probe, read_and_leave, running

__all__ = ["few_seats"]


def pass_through(sim):
    for number in range(SEATS):
        read_and_leave(sim, SHORT, name=f"left{number}")


def change_primary(sim, fault):
    old = sim.primary()
    sim.faults.inject(fault)
    sim.run_until(lambda: sim.primary() not in (None, old) and sim.serving(), 8, "a new primary")
    sim.run_for(1)


@pytest.mark.usefixtures("few_seats")
@pytest.mark.parametrize("fault", ["kill", "drain"])
def test_a_newcomer_is_seated_and_a_phone_that_has_not_left_keeps_its_share(fault):
    sim = running({"count": 2, **LONG_REPLIES}, max_batch=64, fixed_ms=20)
    pass_through(sim)
    Probe(sim, name="ended").ask(SHORT)
    sim.run_for(0.5)
    change_primary(sim, fault)
    Probe(sim).ask(LONG)
    assert set(sim.stations[0].table.shares) == {"ended", "probe", *map(str, sim.riders)}


@pytest.mark.usefixtures("few_seats")
def test_with_no_shaper_to_say_who_has_left_no_seat_is_kept_for_a_reply_that_ended_long_ago():
    sim = without_shaper({"count": 2, **LONG_REPLIES})
    pass_through(sim)
    sim.run_for(3)
    change_primary(sim, "kill")
    assert Probe(sim).ask(LONG)
