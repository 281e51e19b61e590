"""Stations with verifiers of their own, faults that name servers, and dark cells."""

import pytest
from checker.test_checker import PROMPT, SCENARIO, broken, honest, report, stalled, target

from draftcell.engine.limits import Limit
from draftcell.lab.check.events import (
    AckEvent,
    AdmitEvent,
    AskEvent,
    BatchEvent,
    FaultEvent,
    LeaveEvent,
    RefuseEvent,
    RepairEvent,
    SharesEvent,
    StoredEvent,
)
from draftcell.lab.report.summary import print_summary

DEAD = [FaultEvent(1, "kill", servers=(2,)), RepairEvent(20.2, "kill", servers=(2,))]
PLANNED = [{"at_s": 1, "kind": "kill", "servers": [2], "for_s": 100}]


def struck(kind, leads, at_s=5.1, until_s=12):
    return [FaultEvent(at_s, kind, servers=(1, 2), leads=leads), RepairEvent(until_s, kind, servers=(1, 2))]


def unanswered(at_s):
    return [AskEvent(at_s, 7, 0, "waiting", PROMPT, 77, 10)]


def answered(at_s):
    seated = (
        AskEvent(at_s, 8, 0, "new", PROMPT, 88, 1),
        SharesEvent(at_s, 0, 1, {"0": 0.4, "8": 0.1}),
        AdmitEvent(at_s, 8, "new"),
    )
    tokens = target(88, 1)
    return [
        *seated,
        BatchEvent(at_s, 1, at_s + 0.1, 1, 0),
        AckEvent(at_s + 0.2, 8, "new", 0, tokens),
        StoredEvent(21, "new", tokens),
    ]


@pytest.mark.parametrize("own", [{"max_batch": 1}, {"fixed_ms": 60}, {"max_batch_tokens": 3}])
def test_a_batch_is_held_to_its_own_stations_verifier(own):
    assert broken(honest(), stations=[{"server": 0, "verifier": own}]) == {"bench"}
    assert not broken(honest(), stations=[{"server": 1, "verifier": own}])


@pytest.mark.parametrize(
    ("kind", "leads", "due_s", "promise"),
    [
        ("power_cut", [0], 17, "resume"),
        ("power_cut", [], 10.1, "resume"),
        ("kill", [0], 10.1, "resume"),
        ("kill", [], 7, "fair"),
        ("drain", [0], 7, "fair"),
    ],
)
def test_the_time_that_a_fault_of_some_servers_earns(kind, leads, due_s, promise):
    assert not broken(stalled(5, due_s - 0.05) + struck(kind, leads))
    assert broken(stalled(5, due_s + 0.05) + struck(kind, leads)) == {promise}


def test_a_planned_fault_must_strike_those_very_servers(capsys):
    print_summary(result := report(honest() + DEAD, faults=PLANNED))
    assert result.held and "kill s2" in capsys.readouterr().out
    assert broken(honest() + struck("kill", []), faults=PLANNED) == {"bench"}


@pytest.mark.parametrize(
    ("events", "dark"),
    [
        (unanswered(4.9), True),
        (unanswered(5.1), False),
        (unanswered(2) + answered(10.5), False),
        (unanswered(2) + answered(3.5), True),
        (unanswered(2) + struck("power_cut", [0], 3, 6), False),
        (unanswered(2) + struck("power_cut", [], 3, 6), True),
    ],
)
def test_a_cell_is_dark_if_no_new_request_gets_a_token_while_somebody_waits_with_the_power_on(events, dark):
    assert broken(honest() + DEAD + events, faults=PLANNED) == ({"resume"} if dark else set())
    assert not broken(honest() + DEAD + events)


@pytest.mark.parametrize(("left_s", "dark"), [(None, True), (3.5, True), (10.5, False)])
def test_a_full_cell_may_refuse_everybody_only_while_it_sheds_riders(left_s, dark):
    refusals = [RefuseEvent(t, 7, "waiting", reason=Limit.FAILOVER) for t in range(3, 20)]
    history = [
        event for event in honest() if not (left_s and isinstance(event, AckEvent) and event.phone and event.t > left_s)
    ]
    history += DEAD + unanswered(2) + refusals + [LeaveEvent(left_s, 1)] * bool(left_s)
    assert broken(history, faults=PLANNED) == ({"resume"} if dark else set())


@pytest.mark.parametrize(("cache_tokens", "dark"), [(250, False), (260, True), (4000, True)])
def test_a_refusal_for_want_of_cache_counts_only_if_the_replies_take_nine_tenths_of_one(cache_tokens, dark):
    refusals = [RefuseEvent(t, 7, "waiting", reason=Limit.CACHE) for t in range(3, 20)]
    verifier = SCENARIO["verifier"] | {"prefill_token_ms": 0.1, "cache_tokens": cache_tokens}
    assert ("resume" in broken(honest() + DEAD + unanswered(2) + refusals, faults=PLANNED, verifier=verifier)) == dark


def test_first_token_times_count_the_unanswered_and_a_long_dead_server_is_no_fault():
    result = report(honest() + DEAD + unanswered(12))
    assert result.first_token_s.max == result.first_token_outside_faults_s.max == 8
    later = report(honest() + struck("kill", [], 6, 20.2) + unanswered(12))
    assert (later.first_token_s.max, later.first_token_outside_faults_s.max) == (8, 1)
