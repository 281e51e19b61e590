"""One sick etcd member of three delays no server for long. The clock skips every wait."""

import asyncio
import json
import random
from collections import Counter

import pytest
from storage.test_reaching_etcd import EMPTY
from storage.test_slow_store import call, recover, seconds_for

from draftcell.records import etcd as etcd_store
from draftcell.records import etcd_connections

FIRST = "http://127.0.0.1:1"


def now():
    return asyncio.get_running_loop().time()


class Etcd:
    """A member's disk holds up whatever goes through the log, and not its version or status."""

    def __init__(self):
        self.disks_s, self.calls, self.token, self.hash_s = Counter(), Counter(), None, 0.05

    async def ask(self, url, path, body=None, headers=None, sending=lambda: None):
        sending()
        self.calls[name := path.rpartition("/")[2]] += 1
        await asyncio.sleep(0.002)
        if body is None or name == "status":
            return 200, b"{}", ""
        if name == "txn" and headers.get("Authorization") != self.token:
            return 401, b"invalid auth token", ""
        await asyncio.sleep(min(self.disks_s[url], 7) + self.hash_s * (name == "authenticate"))
        if self.disks_s[url] > 7:
            return 503, b"request timed out", ""
        if name == "range":
            return 400, b"user name is empty", ""
        steps = [{}] * len(json.loads(body).get("success", ()))
        return 200, json.dumps(EMPTY | {"succeeded": True, "responses": steps, "token": self.token}).encode(), ""


@pytest.fixture
def etcd(monkeypatch):
    monkeypatch.setattr(random, "uniform", lambda least, most: most)
    etcd = Etcd()
    monkeypatch.setattr(
        etcd_connections.EtcdConnection, "ask", lambda to, *call, **more: etcd.ask(to.url, *call, **more)
    )
    monkeypatch.setattr(etcd_connections, "objection", lambda url, tls: asyncio.sleep(0, ""))
    monkeypatch.setattr(etcd_store, "_account", lambda settings: etcd.token and {"name": "root", "password": "open"})
    return etcd


@pytest.mark.parametrize("token", [None, "good"], ids=["open", "with passwords"])
@pytest.mark.parametrize("growth", [1.02, 1.1, 1.5])
def test_a_member_that_slows_gradually_is_left(etcd, growth, token):
    async def life(records):
        while etcd.disks_s[FIRST] < 2.5:
            etcd.disks_s[FIRST] = min(0.01 * growth ** now(), 2.5)
            await call(records.read, 0)
            await asyncio.sleep(0.5)
        began = now()
        await recover(records)
        assert now() - began < 0.3

    etcd.token = token
    seconds_for(life, members=3)


def test_a_login_at_a_stalled_member_holds_up_no_other_then_or_once_it_has_failed(etcd):
    async def life(records):
        await records._store.survey(patient=True)
        etcd.disks_s[FIRST] = 1000
        for etcd.token in ("second", "third"):
            await asyncio.sleep(11)
            began = now()
            await recover(records)
            assert now() - began < 2

    etcd.token = "first"
    seconds_for(life, members=3)


def test_a_login_that_is_slow_only_to_hash_is_not_repeated_elsewhere(etcd):
    etcd.token, etcd.hash_s = "good", 8
    seconds_for(recover, members=3)
    assert etcd.calls["authenticate"] == 1
    assert etcd.calls["range"] <= 20
