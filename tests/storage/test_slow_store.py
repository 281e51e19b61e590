"""A fleet's real store clients against an etcd that answers in order and slowly, on a clock that skips every wait."""

import asyncio
import json
import random
import selectors
from contextlib import suppress

import pytest
from storage.test_reaching_etcd import EMPTY
from storage.test_records import FailedError

from draftcell.records import etcd_connections
from draftcell.records.client import CellRecords, open_store
from draftcell.settings import RecordSettings

SERVERS, STEPS = 8, 3
NEEDED = SERVERS * STEPS * 3  # a read is one call, and a swap two


class Skipping(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout):
        self.now += timeout + 1e-6
        return []


class Etcd:
    """Stands in for every connection. A call takes its turn even if its caller has left."""

    def __init__(self):
        self.turn_s, self.calls, self.free_at, self.refusing = 0.001, 0, 0.0, False
        self.latest = self.silent = None  # members

    async def ask(self, url, path, body=None, headers=None, sending=lambda: None):
        sending()
        await asyncio.sleep(1000 * (url == self.silent))
        if body is None or self.refusing:
            return 503 if body else 200, b"", ""
        now = asyncio.get_running_loop().time()
        self.calls, self.free_at = self.calls + 1, max(self.free_at, now) + self.turn_s
        await asyncio.sleep(self.free_at - now)
        self.latest = url
        reply = EMPTY | {"succeeded": True, "responses": [{}] * len(json.loads(body)["success"])}
        return 200, json.dumps(reply).encode(), ""


@pytest.fixture
def etcd(monkeypatch):
    monkeypatch.setattr(random, "uniform", random.Random(1).uniform)
    etcd = Etcd()
    monkeypatch.setattr(
        etcd_connections.EtcdConnection, "ask", lambda to, *call, **more: etcd.ask(to.url, *call, **more)
    )
    monkeypatch.setattr(etcd_connections, "objection", lambda url, tls: asyncio.sleep(0, ""))
    return etcd


def seconds_for(life, servers=1, members=1):
    async def live(number):
        urls = tuple(f"http://127.0.0.1:{1 + each}" for each in range(members))
        records = CellRecords(open_store(RecordSettings(etcd=urls), number))
        try:
            await asyncio.wait_for(life(records), 300)
        finally:
            await records.close()

    async def fleet():
        await asyncio.gather(*map(live, range(servers)))

    loop = asyncio.SelectorEventLoop(clock := Skipping())
    loop.time = lambda: clock.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(fleet())
    return clock.now


def call(method, *arguments):
    answer = asyncio.get_running_loop().create_future()
    method(*arguments, answer.set_result, lambda reason: answer.set_exception(FailedError(reason)))
    return asyncio.shield(answer)


async def recover(records):
    """As in a real recovery, one failure means starting again."""
    while True:
        with suppress(FailedError):
            for _ in range(STEPS):
                assert await call(records.swap, 0, await call(records.read, 0), b"next")
            return


@pytest.mark.parametrize("members", [1, 3])
@pytest.mark.parametrize("calls_s", [20, 5, 2])
def test_a_fleet_wastes_less_than_half_of_a_slow_store(etcd, calls_s, members):
    etcd.turn_s = 1 / calls_s
    took_s = seconds_for(recover, SERVERS, members)
    assert took_s < 2 * NEEDED / calls_s


def test_swaps_that_queue_behind_slow_ones_do_not_fail(etcd):
    async def life(records):
        old, etcd.turn_s = await call(records.read, 0), 0.1
        assert all(await asyncio.gather(*(call(records.swap, cell, old, b"next") for cell in range(40))))

    assert seconds_for(life) > 8


def test_a_quick_store_that_falls_silent_is_given_under_two_seconds_each_time(etcd):
    async def life(records):
        await call(records.read, 0)
        etcd.turn_s = 1000
        for _ in range(3):
            with pytest.raises(FailedError, match="no answer in time"):
                await call(records.read, 0)

    assert seconds_for(life) < 6


def test_a_slow_store_that_refuses_for_a_moment_is_soon_asked_again(etcd):
    async def life(records):
        etcd.free_at = 10
        with pytest.raises(FailedError):
            await call(records.read, 0)
        await asyncio.sleep(9)
        etcd.refusing = True
        asyncio.get_running_loop().call_at(12, setattr, etcd, "refusing", False)
        await call(records.read, 0)

    assert 12 < seconds_for(life) < 13


def test_a_member_that_falls_silent_just_after_the_whole_store_has_stalled_is_passed_over(etcd):
    async def life(records):
        etcd.free_at = 14
        records.probe(len)
        await asyncio.sleep(15)
        await call(records.read, 0)
        etcd.silent = etcd.latest
        await call(records.read, 0)

    assert seconds_for(life, members=3) < 16
