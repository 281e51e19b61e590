"""An honest history of a verifier with a cache passes, and each violation planted in it is named."""

import random

import msgspec
import pytest
from checker.test_checker import counts, on_disk

from draftcell.lab.check.events import (
    AckEvent,
    AdmitEvent,
    AskEvent,
    BatchEvent,
    BatchJob,
    FaultEvent,
    MoveEvent,
    PrefixEvent,
    RefuseEvent,
    RepairEvent,
    SharesEvent,
    StoredEvent,
)
from draftcell.lab.check.target import target_reply
from draftcell.lab.report.report import assess
from draftcell.lab.scenario.spec import Scenario
from draftcell.protocol.phone import Request

PREFIX, PROMPT = "Help riders to travel. ", "Next train to Harrow?"  # six tokens each
VERIFIER = {"max_batch": 4, "fixed_ms": 30, "prefill_token_ms": 1, "max_batch_tokens": 60, "cache_tokens": 100}
GROUP = {"draft_tokens_s": 20, "agreement": 0.7, "round_trip_ms": 20, "prompt_bytes": 21, "reply_tokens": 100}
SCENARIO = {
    "seed": 1,
    "duration_s": 20,
    "warmup_s": 5,
    "verifier": VERIFIER,
    "uplink": {"capacity_mbit_s": 1},
    "prefix_bytes": {"trips": len(PREFIX)},
    "phones": [{**GROUP, "count": 2, "channel": 0.9, "prefix": "trips"}],
}
SESSIONS = ("a", "b")


def batch(t, jobs, cached, server=0):
    jobs = [BatchJob(*job) for job in jobs]
    seconds = (30 + sum(job.prefilled for job in jobs)) / 1000
    return BatchEvent(t, server, t + seconds, len(jobs), sum(job.position is not None for job in jobs), cached, jobs)


def honest(server_at=lambda second: 0, cold=()):
    """Two sessions get two tokens in each second. In the `cold` seconds the verifier first prefills everything."""
    history = [PrefixEvent(0, "trips", PREFIX), SharesEvent(0.1, 0, 1, {"0": 0.5, "1": 0.5})]
    for phone, name in enumerate(SESSIONS):
        tokens = target_reply(1, Request(PREFIX + PROMPT, phone, 38))
        history += [AskEvent(0, phone, 0, name, PROMPT, phone, 100, "trips"), AdmitEvent(0.2, phone, name)]
        history += [AckEvent(n + 1, phone, name, 2 * n, tokens[2 * n : 2 * n + 2]) for n in range(19)]
        history += [StoredEvent(21, name, tokens)]
    for second in range(19):
        position, server, rest = 2 * second, server_at(second), 0
        if second in (0, *cold):
            jobs = [("trips", 6, None, 0), *((name, 4 + position, None, 0) for name in SESSIONS)]
            history.append(batch(second + 0.5, jobs, 14 + 2 * position, server))
            rest = 2
        history.append(batch(second + 0.8, [(name, rest, position, 2) for name in SESSIONS], 22 + 2 * position, server))
    return history


def report(history, **changes):
    scenario = msgspec.convert(SCENARIO | changes, Scenario)
    return assess(sorted(history, key=lambda event: event.t), scenario, "flow")


def complaints(history, **changes):
    return " ".join(line for verdict in report(history, **changes).promises.values() for line in verdict.examples)


def changed(kind, index, job=None, history=None, **keys):
    history = history or honest()
    event = [event for event in history if isinstance(event, kind)][index]
    for key, value in keys.items():
        setattr(event if job is None else event.jobs[job], key, value)
    return history


def outage(kind, server=0, at_s=6.1, for_s=0.2):
    return [FaultEvent(at_s, kind, "primary", 0, server), RepairEvent(at_s + for_s, kind, "primary", 0, server)]


def after_six(second):
    return int(second >= 6)


NEW_EPOCH = SharesEvent(6.3, 0, 2, {"0": 0.5})
HONEST = {
    "one server": honest(),
    "a dropped text is prefilled again": honest(cold=[6]),
    "a restart": honest(cold=[6]) + outage("kill"),
    "a pause keeps the cache": honest() + outage("pause"),
    "another server's death": honest() + outage("kill", server=1),
    "a takeover": [*honest(after_six, cold=[6]), *outage("kill"), NEW_EPOCH],
    "a standby prefills": [*honest(), batch(3, [("trips", 6, None, 0), ("a", 8, None, 0)], 14, server=1)],
    "a deposed primary wakes": [
        *honest(after_six, cold=[6]),
        *outage("pause", for_s=10),
        NEW_EPOCH,
        batch(16.2, [("a", 0, 12, 2)], 44),
    ],
}
PLANTED = {
    "0.03000 s, not 0.04400 s": changed(BatchEvent, 0, end=0.53),
    "held 61 tokens, over the limit": changed(BatchEvent, 3, drafted=59),
    "does not list its jobs": changed(BatchEvent, 3, jobs=None),
    "did not list 2 different jobs: it had a 2 times": changed(BatchEvent, 3, job=1, name="a"),
    "did not list 3 different jobs: it listed 2": changed(BatchEvent, 3, sequences=3),
    "for a job that it only prefilled": changed(BatchEvent, 0, job=1, yielded=1),
    "matched more tokens than were drafted": changed(BatchEvent, 3, job=0, yielded=3),
    "checked the prefix": changed(BatchEvent, 0, job=0, position=0),
    "checked session a without 1 tokens": changed(BatchEvent, 1, job=0, prefilled=1),
    "checked session b without 1 tokens": changed(BatchEvent, 3, job=1, yielded=1),
    "without 1 tokens of the prefix": changed(BatchEvent, 0, job=0, prefilled=5),
    "server 0 checked session a without 18": honest() + outage("kill"),
    "server 0 checked session b without 18": honest() + outage("power_cut", server=2),
    "server 1 checked session a without 18": [*honest(after_six), *outage("kill"), NEW_EPOCH],
    "2 servers in turn checked cell 0": honest(after_six, cold=[6]),
    "which had 2 epochs and no lending": [*honest(after_six, cold=[6]), NEW_EPOCH, batch(13, [("a", 14, 26, 1)], 40)],
    "checked saved text of session a": [*honest(), batch(15, [("a", 0, 4, 2)], 78)],
    "left 101 tokens in a cache of 100": changed(BatchEvent, -1, cached=101),
    "more than it found or added": changed(BatchEvent, 3, cached=31),
    "said that it held 29 tokens, but went on to use 30": changed(BatchEvent, 3, cached=29),
    "neither a session nor a prefix": [*honest(), batch(3, [("c", 1, None, 0)], 1, server=1)],
    "session b of phone 1 has tokens that none of its checks yielded: they reached": changed(
        BatchEvent, -1, job=1, yielded=1
    ),
    "not of the scenario's length": changed(PrefixEvent, 0, text=PREFIX[:-1]),
    "before it was given": changed(PrefixEvent, 0, t=0.05),
    "did not use its group's prefix": changed(AskEvent, 0, prefix=None),
    "at position 0, not": changed(PrefixEvent, 0, text=PREFIX.upper()),
}


@pytest.mark.parametrize("name", HONEST)
def test_an_honest_history_passes(name):
    assert complaints(HONEST[name]) == ""


@pytest.mark.parametrize("complaint", PLANTED)
def test_a_planted_violation_is_named(complaint, tmp_path):
    assert complaint in complaints(PLANTED[complaint])
    from_file = assess(on_disk(PLANTED[complaint], tmp_path), msgspec.convert(SCENARIO, Scenario), "flow")
    assert counts(from_file) == counts(report(PLANTED[complaint]))


def test_a_lender_may_check():
    assert complaints(honest(after_six, cold=[6]), lend=True) == ""


@pytest.mark.parametrize(
    ("servers", "moves", "allowed"),
    [
        ([0], [1], True),  # where the sessions began
        ([0, 1], [1], True),  # and where they are
        ([0, 1, 2], [1], False),
        ([0, 1], [1, 0], False),  # a cell that they only passed through
    ],
)
def test_who_may_check_riders_who_have_moved(servers, moves, allowed):
    history = honest(lambda second: servers[second % len(servers)] if second > 3 else 0, cold=range(19))
    history += [MoveEvent(3.1 + n, phone, cell) for n, cell in enumerate(moves) for phone in (0, 1)]
    assert ("riders who had moved" not in complaints(history)) == allowed


def test_jitter_must_show_in_the_batch_times():
    history, rng, verifier = honest(), random.Random(1), VERIFIER | {"jitter": 0.5}
    assert "too little for the jitter" in complaints(history, verifier=verifier)
    for event in history:
        if isinstance(event, BatchEvent):
            event.end += (event.end - event.t) * rng.uniform(0, 0.5)
    assert complaints(history, verifier=verifier) == ""


def test_figures_before_and_outside_faults():
    history = honest(cold=[6])
    history += [RefuseEvent(0.1, 0, "a"), RefuseEvent(8, 1, "b"), *outage("kill")]
    history += [AskEvent(at_s, 0, 0, f"late{at_s}", PROMPT, 100 + at_s, 5, "trips") for at_s in (9, 16)]
    result = report(history, faults=[{"at_s": 6.1, "kind": "kill", "for_s": 0.2}])
    for figures in (result, result.cells[0]):
        assert figures.goodput_before_fault_tokens_s == round(8 / 1.1, 2)
        assert (figures.refusals, figures.refusals_before_fault) == (2, 1)
        assert (figures.first_token_outside_faults_s.count, figures.first_token_outside_faults_s.max) == (3, 4)
