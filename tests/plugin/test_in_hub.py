"""Plug-in engines on servers with workers, which must do what servers without them do."""

import asyncio
from functools import partial

import pytest
from plugin import test_cell
from real_fleet import first_tokens, real_fleet, until

from draftcell.client import Request
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster

hubs = partial(real_fleet, workers=dict.fromkeys("ab", 2), start_s=120)


@pytest.mark.parametrize(
    "case",
    [
        test_cell.test_an_engine_whose_tokenizer_cannot_encode_gains_from_a_corpus_of_text,
        test_cell.test_more_riders_than_the_engine_has_sequences_take_turns,
        test_cell.test_a_new_notice_is_prefilled_before_its_first_rider_asks,
    ],
)
def test_as_without_workers(case, tmp_path, monkeypatch):
    monkeypatch.setattr(test_cell, "real_fleet", hubs)
    case(tmp_path)


def test_a_standby_with_workers_reads_running_prompts_ahead(tmp_path):
    counted = tmp_path / "counted"
    counted.touch()
    with hubs(tmp_path, "ab", model=ModelSettings(name=f"plugin:planted:HasNoCache:{counted}"), lend=False) as fleet:
        asyncio.run(first_tokens(fleet, Request("Say who reads this", 1, 500, decoding=test_cell.ENDLESS)))
        until(lambda: str(fleet.servers["b"].process.pid) in counted.read_text().split())
