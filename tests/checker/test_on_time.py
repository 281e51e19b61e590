"""The figures of riders who are on time, on histories small enough to work out by hand."""

import msgspec
import pytest

from draftcell.lab.check.events import AckEvent, AdmitEvent, AskEvent, BatchEvent, BatchJob, LeaveEvent, RefuseEvent
from draftcell.lab.check.target import target_reply
from draftcell.lab.report.report import assess
from draftcell.lab.report.summary import print_summary
from draftcell.lab.scenario.spec import Scenario
from draftcell.protocol.phone import Request

PROMPT = "x" * 40  # ten tokens
LENGTH = 20
PHONES = {"count": 4, "draft_tokens_s": 20, "agreement": 0.7, "channel": 1, "round_trip_ms": 20}
SCENARIO = {
    "seed": 1,
    "duration_s": 100,
    "warmup_s": 10,
    "verifier": {"max_batch": 4, "fixed_ms": 30},
    "uplink": {"capacity_mbit_s": 1},
    "phones": [PHONES | {"prompt_bytes": 40, "reply_tokens": LENGTH}],
    "faults": [{"at_s": 50, "kind": "kill", "for_s": 1}],
}


def rider(phone, asked_s, halves_s=(), refused_s=None, left_s=None):
    """Each half of her reply comes that long after she asked. The first is due at 2 s, and the second at 4 s."""
    name, tokens = f"s{phone}", target_reply(1, Request(PROMPT, phone, LENGTH))
    events = [AskEvent(asked_s, phone, 0, name, PROMPT, phone, LENGTH)]
    if refused_s is not None:
        events.append(RefuseEvent(asked_s + refused_s, phone, name))
    if halves_s:
        events.append(AdmitEvent(asked_s + halves_s[0], phone, name))
    for position, after_s in zip((0, 10), halves_s, strict=False):
        events.append(AckEvent(asked_s + after_s, phone, name, position, tokens[position : position + 10]))
    if left_s is not None:
        events.append(LeaveEvent(asked_s + left_s, phone))
    return events


def report(history):
    return assess(sorted(history, key=lambda event: event.t), msgspec.convert(SCENARIO, Scenario), "flow")


@pytest.mark.parametrize(
    ("story", "on_time", "whole", "parked"),
    [
        ({"halves_s": (1.9, 3.9)}, 1, 1, 0),
        ({"halves_s": (2.1, 2.2)}, 0, 1, 0),
        ({"halves_s": (0.1, 4.1)}, 0, 1, 0),
        ({"halves_s": (3.1, 3.2)}, 0, 1, 1),
        ({"halves_s": (3.1, 3.2), "refused_s": 0.1}, 0, 1, 0),
        ({"halves_s": (1.5, 1.6), "refused_s": 0.1}, 1, 1, 0),
        ({"refused_s": 0.1}, 0, 0, 0),
        ({}, 0, 0, 1),
        ({"halves_s": (1,)}, 0, 0, 0),
        ({"halves_s": (1,), "left_s": 3.9}, 1, 0, 0),
    ],
)
def test_one_riders_story(story, on_time, whole, parked):
    result = report(rider(0, 20, **story))
    assert (result.counted_asks, result.on_time, result.whole, result.parked) == (1, on_time, whole, parked)


@pytest.mark.parametrize(("asked_s", "halves_s", "counted"), [(8, (1, 3), 0), (8, (3, 4), 1), (89, (), 1), (91, (), 0)])
def test_who_counts(asked_s, halves_s, counted):
    assert report(rider(0, asked_s, halves_s)).counted_asks == counted


def test_the_calm_and_the_final_parts_have_their_own_riders(capsys):
    history = rider(0, 39, (1, 2)) + rider(1, 41, refused_s=1) + rider(2, 71, (1, 2)) + rider(3, 72, (5, 6))
    history.append(BatchEvent(1, 0, 1.1, 1, 0, 45, [BatchJob("s0", 45, None, 0)]))
    result = report(history)
    assert (result.on_time, result.calm_on_time, result.final_on_time) == (0.5, 1, 0.5)
    assert (result.on_time_answers_s, result.prefill_ratio) == (2 / 80, 45 / 30)
    print_summary(result)
    assert "on_time 50.0% of 4 asks" in capsys.readouterr().out
