"""A server that keeps an old edition does not take the servers that were added since for removed."""

from functools import partial

import pytest
from msgspec.structs import replace
from sim.test_site_disk import DISK, HOME, SITE, STAYERS, sited
from simulated import running

removed_or_unknown = pytest.mark.parametrize(
    ("edition", "gone"), [("1-earlier", False), ("2-rival", False), ("3-rival", False), ("", False), ("3-later", True)]
)


def give(sim, name, edition):
    """Every other server has an edition that lacks this one. Only the later one has removed it."""
    servers = tuple(each for each in sim.fleet.servers if each.name != name)
    fleet = replace(sim.fleet, servers=servers, cells=(replace(sim.fleet.cells[0], site_disk=None),), edition=edition)
    fleet = replace(fleet, removed=(name,) if edition.endswith("later") else ())
    for machine in (sim.machines[each.name] for each in servers):
        sim.call(machine, partial(machine.node.reload, fleet))
    sim.run_for(10)


@removed_or_unknown
def test_a_former_candidate_is_forgotten_only_if_an_edit_has_removed_it(edition, gone):
    sim = running(STAYERS, servers=10)
    last = sim.fleet.candidates(sim.fleet.cells[0])[-1]
    servers = tuple(sorted(sim.fleet.servers, key=lambda each: each.name == last))
    sim.reload(replace(sim.fleet, servers=servers, edition="2-moved"))
    sim.run_until(lambda: last in dict(sim.record(0).former), 10, "the record to name it")
    give(sim, last, edition)
    assert (last not in sim.record(0).all_candidates) == gone


@removed_or_unknown
def test_a_silent_disk_has_left_its_site_only_if_an_edit_has_removed_it(edition, gone):
    sim = sited()
    sim.reload(replace(sim.fleet, edition="2-site"))
    sim.run_for(3)
    sim.faults.inject_into("kill", [sim.machines[DISK]])
    give(sim, DISK, edition)
    assert (sim.primary().name, sim.record(0).site) == (HOME, () if gone else SITE)
