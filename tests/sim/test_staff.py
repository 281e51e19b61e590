"""Staff have seats kept for them, and are prefilled first."""

import pytest
from simulated import Probe, events, fleet

from draftcell.lab.report.report import assess
from draftcell.lab.sim.cluster import as_events
from draftcell.protocol import phone as wire

SLOW = {"max_batch": 4, "fixed_ms": 100}
CACHED = {"max_batch": 16, "fixed_ms": 20, "prefill_token_ms": 0.5}
BRIEF = {"reply_tokens": [3, 10]}


def judged(sim, for_s):
    sim.run_for(for_s)
    scenario = sim.end()
    report = assess(as_events(sim.history()), scenario, "flow")
    assert report.held, report.promises
    return report


def test_staff_are_admitted_while_riders_are_refused():
    staff = {"count": 1, "staff": True, "think_s": [1, 5], **BRIEF}
    sim = fleet(SLOW, {"count": 150, "join_s": [1, 3], **BRIEF}, staff | {"count": 3}, staff | {"join_s": 20})
    report = judged(sim, 40)
    assert report.refused_phones > 100 and not any(phone.refusals for phone in report.phones[150:])
    assert report.staff_first_token_s.count > 10 and report.staff_first_token_s.max < 2


def test_the_first_of_the_staff_to_reach_a_full_cell_gets_the_next_seat():
    sim = fleet(SLOW, {"count": 150, **BRIEF}, {"count": 1, "staff": True, "join_s": 20, **BRIEF})
    assert judged(sim, 30).staff_first_token_s.max < 3
    assert len([row for row in events(sim, "refuse") if row["phone"] == 150]) <= 3


def test_staff_pass_a_crowd_that_waits_for_its_prefill():
    crowd = {"count": 40, "prompt_bytes": 2000, "join_s": [2, 2.5]}
    sim = fleet(CACHED, crowd, {"count": 2, "staff": True, "prompt_bytes": 2000, "join_s": [4, 5], "questions": 1})
    report = judged(sim, 25)
    assert report.first_token_s.p50 > 3 and report.staff_first_token_s.max < 1.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first-of-the-staff-is-refused.md")
def test_the_first_of_the_staff_to_reach_a_full_cell_is_never_refused():
    sim = fleet(SLOW, {"count": 80, "reply_tokens": 1000}, {"count": 1, "staff": True, "join_s": 6, **BRIEF})
    sim.run_for(8)
    assert not [row for row in events(sim, "refuse") if row["phone"] == 80]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first-of-the-staff-is-refused.md")
def test_the_first_of_the_staff_is_not_refused_where_riders_hold_every_share(monkeypatch):
    monkeypatch.setattr("draftcell.control.estimates.reserves.MAX_ADMITTED", 10)
    sim = fleet(SLOW, {"count": 10, "reply_tokens": 1000}, {"count": 1, "staff": True, "join_s": 4, **BRIEF})
    sim.run_for(6)
    assert not [row for row in events(sim, "refuse") if row["phone"] == 10]


def test_everyone_resumes_from_a_full_cell_whose_room_for_resumes_staff_have_asked_for():
    long = {"reply_tokens": 1000}
    sim = fleet(SLOW, {"count": 80, **long}, {"count": 5, "staff": True, "join_s": 6, **long})
    sim.run_for(9)
    assert not [row for row in events(sim, "admit") if row["phone"] >= 80]
    sim.faults.inject("kill")
    judged(sim, 8)


def test_a_phone_that_turns_its_own_ask_away_as_staff_can_still_be_refused():
    riders = {"count": 3, "prompt_bytes": 2000, "reply_tokens": 1000}
    sim = fleet(CACHED | {"cache_tokens": 6000}, riders)
    sim.run_for(4)
    (rider := Probe(sim)).wait_for(wire.Status)
    sim.primary().staff.add("probe")
    (staff := Probe(sim)).wait_for(wire.Status)
    rider.send(wire.Ask(1, wire.Request("x" * 4000, 1, 5)))
    sim.run_until(lambda: sim.primary().status(0).phones == 4, 2, "a seat", step_s=0.001)
    staff.send(wire.Ask(2, wire.Request("y" * 14_000, 1, 5)))
    staff.wait_for(wire.Refuse)
    assert "staff go first" in rider.wait_for(wire.Refuse).reason
