"""A cell whose copies outside its primary's zone all fail together."""

from open_bugs import open_bug, promised
from sim.test_zones import outside_copies_lack, stations
from simulated import flowing, running


@open_bug("zone-lost-after-both-standbys")
def test_every_token_is_saved_outside_the_primarys_zone_when_both_standbys_and_the_spare_are_lost():
    sim = running(4, servers=6, stations=stations("XXYYZZ"))
    fed = [each for name, each in sim.machines.items() if sim.fleet.zone_of(name) != "X" and each.node.copies[0].table]
    assert len(fed) == 3 and outside_copies_lack(sim, "X") == 0
    sim.faults.inject_into("pause", fed)
    most = 0
    for _ in range(300):
        sim.run_for(0.01)
        most = max(most, outside_copies_lack(sim, "X"))
    assert len(flowing(sim)) == 4
    promised(most == 0, f"{most} acknowledged tokens were only in the primary's zone")
