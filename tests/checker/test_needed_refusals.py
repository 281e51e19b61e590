"""A refusal for want of cache excuses a cell only if the history shows what would fill that cache."""

import msgspec
import pytest
from checker.test_checker import GROUP, SCENARIO

from draftcell.engine.limits import Limit
from draftcell.lab.check.events import AskEvent
from draftcell.lab.check.refusals import Refusals
from draftcell.lab.check.replies import CheckedReply
from draftcell.lab.scenario.spec import Scenario

FOUR_STATIONS = SCENARIO | {
    "servers": 4,
    "verifier": SCENARIO["verifier"] | {"prefill_token_ms": 0.1, "cache_tokens": 1000},
    "prefix_bytes": {"rules": 1200},
    "phones": [GROUP | {"count": 1, "channel": 1, "cells": 4}],
}


def reply(cell, tokens, prefix=None):
    return CheckedReply(AskEvent(0, 0, cell, "session", "", 1, tokens, prefix=prefix), model_seed=1)


@pytest.mark.parametrize(
    ("admitted", "refused", "needed"),
    [
        pytest.param([reply(0, 810)], [], True, id="its own text fills the cache"),
        pytest.param([reply(0, 790)], [], False, id="with no neighbour's text, nothing is kept for one"),
        pytest.param([reply(0, 410), reply(1, 400)], [], True, id="a neighbour's text takes the rest"),
        pytest.param([reply(0, 410), reply(1, 100)], [], False, id="a neighbour has little"),
        pytest.param([reply(cell, 250) for cell in range(4)], [], False, id="no cache holds three neighbours"),
        pytest.param([reply(0, 260, "rules")] * 2, [], True, id="a shared prefix counts"),
        pytest.param([reply(0, 100, "rules")] * 3, [], False, id="but only once"),
        pytest.param([reply(0, 410)], [(reply(0, 500), 19)], True, id="a longer request is ahead"),
        pytest.param([reply(0, 410)], [(reply(1, 500), 19)], True, id="a neighbour's request waits for room"),
        pytest.param([reply(0, 410)], [(reply(1, 500), 5)], False, id="that request has given up"),
        pytest.param([reply(0, 410)], [(reply(0, 400), 19)], False, id="the longer request would have fitted"),
        pytest.param([], [(reply(0, 400), 18), (reply(1, 410), 19)], False, id="every cache is empty"),
    ],
)
def test_a_request_of_a_hundred_tokens_is_refused(admitted, refused, needed):
    refusals = Refusals(msgspec.convert(FOUR_STATIONS, Scenario))
    for each in admitted:
        refusals.seated(each, each.cell)
    for each, t in refused:
        refusals.refused(each, t, Limit.CACHE)
    refusals.refused(reply(0, 100), 20, Limit.CACHE)
    assert ((0, 20) in refusals.needed_s) == needed
