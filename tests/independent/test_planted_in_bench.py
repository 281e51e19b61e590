"""Each check of a bench run finds a violation planted in a history and report that otherwise hold."""

import pytest
from independent.check_bench import BenchCheck

TOKENS = [1102, 31688, 21140, 31551, 12641]
PHONE = {"cell": 0, "draft_tokens_s": 9, "agreement": 0.5, "channel": 1, "round_trip_ms": 20}
KILL = {"kind": "kill", "target": "primary", "cell": 0}
SCENARIO = {
    "seed": 1,
    "warmup_s": 2,
    "duration_s": 12,
    "verifier": {"max_batch": 64, "fixed_ms": 30, "per_sequence_ms": 1, "per_token_ms": 1},
    "phones": [PHONE | {"count": 1, "agreement": [0.4, 0.9], "channel": [[0, 0.05], [100, 1]]}],
    "faults": [KILL | {"at_s": 3}],
}
REPORT = {"goodput_tokens_s": 0.3, "cells": [{"cell": 0, "goodput_tokens_s": 0.3}], "phones": [PHONE | {"phone": 0}]}


def event(t, name, **keys):
    return {"t": t, "event": name, "phone": 0, "session": "a", **keys}


def ask(t, seed=2, **keys):
    return event(t, "ask", cell=0, prompt="Next train to Harrow?", seed=seed, max_tokens=5, **keys)


def ack(t, start, end, epoch=2):
    return event(t, "ack", position=start, tokens=TOKENS[start:end], epoch=epoch)


def batch(t, end, sequences=1, drafted=2):
    return event(t, "batch", server=0, end=end, sequences=sequences, drafted=drafted)


def good():
    return {
        "ask": ask(0),
        "shares": event(0.1, "shares", cell=0, epoch=2, set={"0": 1}),
        "admit": event(0.1, "admit"),
        "batch": batch(0.2, 0.234),
        "next batch": batch(0.234, 0.268),
        "first": ack(1, 0, 2),
        "second": ack(2.9, 2, 3),
        "fault": event(3, "fault", server=0, **KILL),
        "repeat": ack(4, 0, 3),
        "last": ack(7.9, 3, 5),
        "stored": event(13, "stored", tokens=TOKENS),
    }


def found(changes, report=REPORT):
    history = [each for each in (good() | changes).values() if each]
    return {violation.check for violation in BenchCheck(SCENARIO, history, report).violations}


def test_the_good_run_holds():
    assert found({}) == set()


def test_a_primary_that_wakes_may_send_what_it_saved():
    assert found({"repeat": ack(4, 3, 4), "last": ack(7.9, 4, 5, epoch=3)}) == set()


PLANTED = {
    "a wait within the old epoch": ("progress", {"repeat": ack(4, 3, 4), "last": ack(7.9, 4, 5)}),
    "a wait within the new epoch": ("progress", {"repeat": ack(4, 3, 4, epoch=3), "last": ack(7.9, 4, 5, epoch=3)}),
    "time goes back": ("order", {"repeat": ack(2, 0, 3)}),
    "a missing key": ("format", {"repeat": event(4, "ack", tokens=[])}),
    "a session that nobody asked for": ("format", {"repeat": ack(4, 0, 3) | {"session": "b"}}),
    "a repeated seed": ("seed", {"repeat": ask(4, session="b", phone=1)}),
    "a wrong token": ("exact", {"repeat": ack(4, 0, 1) | {"tokens": [5]}}),
    "a wrong stored token": ("exact", {"stored": event(13, "stored", tokens=[*TOKENS[:4], 5])}),
    "an ack to another phone": ("owner", {"repeat": ack(4, 0, 3) | {"phone": 1}}),
    "a gap": ("gap", {"repeat": ack(4, 4, 5)}),
    "a short stored session": ("lost", {"stored": event(13, "stored", tokens=TOKENS[:4])}),
    "no stored session": ("lost", {"stored": None}),
    "a slow token": ("progress", {"second": ack(3.1, 2, 3), "fault": event(3.2, "fault", server=0, **KILL)}),
    "a slow resume": ("resume", {"last": ack(8.1, 3, 5)}),
    "shares beyond capacity": ("capacity", {"repeat": event(4, "shares", cell=0, epoch=2, set={"1": 0.001})}),
    "a share taken away": ("floor", {"repeat": event(4, "shares", cell=0, epoch=2, set={"0": 0})}),
    "shares from an old epoch": ("share_epoch", {"repeat": event(4, "shares", cell=0, epoch=1, set={})}),
    "too large a batch": ("batch_size", {"next batch": batch(0.3, 0.6, sequences=65)}),
    "too quick a batch": ("batch_time", {"next batch": batch(0.3, 0.333)}),
    "two batches at once": ("batch_overlap", {"next batch": batch(0.23, 0.3)}),
    "tokens from no batch": ("unverified", {"next batch": None}),
    "a fault that was left out": ("fault_missing", {"fault": None, "last": ack(4.5, 3, 5)}),
}


@pytest.mark.parametrize(("check", "changes"), PLANTED.values(), ids=PLANTED)
def test_a_violation_planted_in_the_history_is_found(check, changes):
    assert found(changes) == {check}


def test_a_thousand_and_first_seat_is_found():
    crowd = {}
    for n in range(1, 1002):
        crowd[n, "ask"] = ask(13, seed=n + 2, session=str(n), phone=n)
        crowd[n, "admit"] = event(13, "admit", session=str(n), phone=n)
    assert found(crowd) == {"seats"}


@pytest.mark.parametrize(
    ("check", "changes"),
    [
        ("goodput", {"goodput_tokens_s": 0.6}),
        ("goodput", {"cells": [{"cell": 0, "goodput_tokens_s": 0.5}]}),
        ("phones", {"phones": []}),
        ("phones", {"phones": [PHONE | {"phone": 0, "agreement": 0.95}]}),
    ],
)
def test_a_violation_planted_in_the_report_is_found(check, changes):
    assert found({}, REPORT | changes) == {check}
