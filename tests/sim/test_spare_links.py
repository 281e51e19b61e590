"""A planned move earns no extra time, so no admitted phone may have to dial in it."""

import pytest
from simulated import epochs, fleet, running

from draftcell.client.links import Links

LONG = {"cell": 0, "count": 6, "reply_tokens": 3000, "draft_tokens_s": 5}


def test_a_drain_among_weak_phones_that_keep_arriving_leaves_none_without_a_spare_link():
    riders = {"count": 80, "reply_tokens": 3000, "draft_tokens_s": 5}
    arriving = riders | {"count": 90, "join_s": [4, 26], "channel": [0.05, 0.1], "round_trip_ms": 300}
    sim = fleet({"max_batch": 16, "fixed_ms": 100}, riders, arriving, seed=4, uplink={"capacity_mbit_s": 4})
    sim.run_for(6)
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary() is not old, 17, "the handover")
    sim.conclude()


def with_far_phones(monkeypatch, **keys):
    """Two of eight take over 2 s to dial and resume, and dial nobody while they hear their primary directly."""
    due_times = Links._due_times

    def no_spares(links):
        far = links in [sim.riders[n].phone.links for n in (6, 7) if n in sim.riders and sim.riders[n].phone]
        return {} if far and links.primary and not links.primary.relayed else due_times(links)

    sim = running(LONG, LONG | {"count": 2, "round_trip_ms": 800}, for_s=0, **keys)
    monkeypatch.setattr(Links, "_due_times", no_spares)
    sim.run_for(8)
    return sim


def test_phones_with_no_spare_link_ride_out_a_return_home(monkeypatch):
    sim = with_far_phones(monkeypatch)
    home = sim.primary()
    repair = sim.faults.inject("kill")
    sim.run_for(6)
    repair()
    sim.run_until(lambda: sim.primary() is home, 20, "the return home")
    sim.run_for(8)
    assert not home.node.cells[0].service.relayed()
    sim.conclude()
    assert epochs(sim) == 3


@pytest.mark.parametrize("servers", [3, 5])
@pytest.mark.parametrize("padding", [0, 500])
def test_a_draining_server_bridges_them_until_they_have_dialled_its_successor(monkeypatch, padding, servers):
    sim = with_far_phones(
        monkeypatch, servers=servers, uplink={"capacity_mbit_s": 40, "bytes_per_draft_token": padding}
    )
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary() is not old, 10, "the handover")
    sim.run_until(lambda: not old.process.alive, 8, "the drain to end")
    sim.conclude()
    assert epochs(sim) == 2


PASSING = {"cell": 0, "count": 120, "questions": 1, "join_s": [0, 30], "reply_tokens": 100, "draft_tokens_s": 5}


def spare_links(sim):
    """The phones that have a link to any standby."""
    standbys = (machine for machine in sim.members(0) if machine is not sim.primary())
    return {phone for machine in standbys for phone in machine.node.cells[0].connections}


def test_where_riders_ask_once_and_leave_only_those_who_stay_open_spare_links():
    sim = running(LONG | {"count": 1, "join_s": 7}, PASSING, max_batch=64, fixed_ms=30, for_s=12)
    assert len(sim.primary().node.cells[0].connections) > 5
    assert spare_links(sim) == set()
    sim.run_for(7)
    assert spare_links(sim) == {"0"}


@pytest.mark.parametrize("kind", ["kill", "pause", "drain"])
def test_riders_who_have_put_their_spare_links_off_ride_out_a_fault(kind):
    sim = running(PASSING, max_batch=64, fixed_ms=30, for_s=12)
    old = sim.primary()
    assert spare_links(sim) == set()
    sim.faults.inject(kind)
    sim.run_for(6)
    assert sim.primary() is not old
    sim.conclude()


def test_a_large_crowd_puts_no_spare_link_off(monkeypatch):
    monkeypatch.setattr("draftcell.cell.spares.MOST_PHONES", 3)
    assert spare_links(running(PASSING, max_batch=64, fixed_ms=30, for_s=12))


def test_a_cell_whose_riders_leave_before_they_open_spares_is_drained_without_being_forced():
    sim = running(PASSING | {"count": 360, "join_s": [0, 18], "reply_tokens": 30}, max_batch=64, fixed_ms=30, for_s=3)
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_for(12)
    assert sim.primary() is not old
