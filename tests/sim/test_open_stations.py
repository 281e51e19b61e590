"""A station with no verifier, whose primary reaches only some of the fleet's."""

import pytest
from open_bugs import open_bug, promised
from sim.test_guests_vetted import asking, bare_station
from sim.test_last_verifiers import cut_from_the_verifiers, line
from simulated import flowing

from draftcell.protocol import phone as wire


@open_bug("only-a-spare-reaches-the-verifiers")
def test_riders_go_on_if_only_a_spare_reaches_the_verifiers():
    sim = line(4, 2)
    assert "s3" not in [each.name for each in sim.members()[:3]]
    cut_from_the_verifiers(sim, *(each.name for each in sim.members()[:3]))
    sim.run_for(10)
    promised(len(flowing(sim)) == 4, "they wait out the cut")


@pytest.mark.parametrize(
    "restarts", [False, pytest.param(True, marks=open_bug("final-error-while-a-verifier-is-down"))]
)
def test_a_prompt_that_fits_a_verifier_which_is_down_gets_no_final_error(restarts):
    sim = bare_station(caches=(4000, 4000, 4000, 40_000, 40_000))
    for name in "s4", "s5":
        sim.faults.kill(sim.machines[name])
    if restarts:
        sim.faults.kill(sim.machines["s0"])()
    sim.run_for(10)
    answer = asking(sim, wire.Request("x" * 24_000, 1, 5)).wait_for(wire.Refuse | wire.Error)
    promised(isinstance(answer, wire.Refuse), f"she is told: {answer}")
