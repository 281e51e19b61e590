"""A primary that goes deaf loses one standby before the other. Its cell should still go to the warm one."""

import pytest
from sim.test_prefill import running
from simulated import flowing, longest_gap_s
from warm import shared

COLD, WARM = "s1", "s2"
RIDERS = 8


def one_cold_standby():
    sim = running(RIDERS, for_s=0, group={"prompt_bytes": 1200, "join_s": 0, "reply_tokens": 3000})
    wake = sim.faults.hang_verifier(sim.machines[COLD])
    sim.run_for(20)
    wake()
    sim.run_for(1.5)
    return sim


def goes_deaf(sim, apart_s):
    """It stops hearing the warm standby that long before the rest. Returns how long a successor then takes."""
    old = sim.primary()
    assert [sim.machines[name].node.cells[0].condition().cold for name in (COLD, WARM)] == [True, False]
    sim.store.swap_late = lambda *swap: None  # or it would unlist the warm one, which is the loss of a standby
    sim.faults.cut_from_records(old)
    sim.faults.cut([(WARM, old.name)])
    sim.run_for(apart_s)
    sim.faults.inject("deafen", old)
    return sim.run_until(lambda: sim.record(0).epoch > 1, 3, "a successor")


@pytest.mark.parametrize("apart_s", [0, 0.7, 1.5, 3])
def test_the_warm_standby_takes_over_although_the_primary_stopped_hearing_it_first(apart_s):
    sim = shared(one_cold_standby)
    since_s = sim.now_s
    goes_deaf(sim, apart_s)
    sim.run_for(8)
    assert sim.record(0).primary.name == WARM
    assert len(flowing(sim)) == RIDERS and longest_gap_s(sim, since_s) < 5


def test_a_warm_standby_that_cannot_claim_the_cell_is_soon_passed_over():
    sim = shared(one_cold_standby)
    sim.faults.cut_from_records(sim.machines[WARM])
    assert goes_deaf(sim, 1.5) < 2
    assert sim.record(0).primary.name == COLD
