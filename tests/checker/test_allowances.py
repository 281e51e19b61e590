"""What the checker allows for, and a planted violation just outside each allowance."""

import pytest
from checker import test_caches
from checker.test_checker import GROUP, broken, honest, report

from draftcell.lab.check.events import BatchEvent, LeadEvent, ModelEvent, SharesEvent


@pytest.mark.parametrize(("gaps", "promises"), [(2, set()), (3, {"fair"})])
def test_short_gaps_in_a_share_add_up(gaps, promises):
    changes = [
        SharesEvent(3 + gap + after_s, 0, 1, {"0": share})
        for gap in range(gaps)
        for after_s, share in [(0, 0), (0.2, 0.5)]
    ]
    assert broken([*honest(), *changes]) == promises


@pytest.mark.parametrize("alike", [[], [1]])
def test_two_models_allow_lending_only_for_the_one_that_the_primary_lacks(alike):
    history = [*test_caches.honest(lambda second: second // 10, cold=[10]), ModelEvent(0, 7), LeadEvent(0, 0, alike)]
    assert ("had its model and no lending" in test_caches.complaints(history, lend=False)) == bool(alike)
    assert test_caches.complaints(history, lend=True) == ""


@pytest.mark.parametrize(("epoch", "verifiers", "too_many"), [(1, 2, True), (2, 2, False), (2, 3, True)])
def test_a_cell_that_left_its_hub_before_the_history_began_adds_one_verifier(epoch, verifiers, too_many):
    history = [SharesEvent(0, 0, 1, {}), SharesEvent(0, 3, epoch, {})]
    history += [BatchEvent(second, server, second + 1, 1, 0) for second in range(1, 10) for server in range(verifiers)]
    phones = [GROUP | {"count": 1, "channel": 1, "cell": cell} for cell in (0, 3)]
    verdict = report(history, phones=phones, stations=[{"server": 0, "cells": [0, 3]}], lend=False).promises["bench"]
    assert any("more verifiers were at work" in example for example in verdict.examples) == too_many
