"""A server whose date is wrong keeps no rider out."""

import asyncio
import sys

import pytest
from real_fleet import real_fleet, until

from draftcell.client import Client, Request
from draftcell.lab.check.target import target_reply
from draftcell.server.dates import error_s

AHEAD = """import os, runpy, time
time.time = lambda right=time.time: right() + 3600 * os.path.exists({!r})
runpy.run_module("draftcell", run_name="__main__")"""


@pytest.mark.parametrize(
    ("leads_s", "wrong_s"), [([], 0), ([99], 0), ([99, 98], 98), ([-99, -99], -99), ([99, -99], 0), ([99, 99, 0], 0)]
)
def test_only_a_majority_shows_that_a_date_is_wrong(leads_s, wrong_s):
    assert error_s(leads_s) == wrong_s


@pytest.mark.parametrize(("leads_s", "wrong_s"), [([], 70), ([99], 70), ([1], 0), ([99, 1, 1], 1)])
def test_a_date_counts_as_wrong_until_a_majority_shows_otherwise(leads_s, wrong_s):
    assert error_s(leads_s, before_s=70) == wrong_s


@pytest.mark.cluster
def test_a_primary_that_takes_good_tokens_for_expired_gives_up_its_cell_until_its_date_is_right(tmp_path, monkeypatch):
    async def ride():
        urls = [fleet.settings.phone_url(server) for server in fleet.settings.servers]
        async with Client(urls, fleet.credentials.issue("phone", "ada", 900), tls=fleet.tls, patience_s=60) as client:
            return [token async for token in client.ask(request, new=True)]

    request, ahead = Request("Next train?", 7, 10), tmp_path / "ahead"
    with real_fleet(tmp_path, secure=True) as fleet:
        fleet.kill("a")
        monkeypatch.setattr("real_fleet.DRAFTCELL", (sys.executable, "-c", AHEAD.format(str(ahead))))
        fleet.start("a")
        fleet.settled("a")
        ahead.touch()
        assert asyncio.run(ride()) == target_reply(1, request)
        assert "ahead of most servers" in fleet.http("a", "/status")[1]
        ahead.unlink()
        until(lambda: fleet.cell("a").get("serving"), 90)
