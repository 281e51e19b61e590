"""A page of token ids in real Chromium, against a real cell. The checks use no code of either client."""

import asyncio
import contextlib
import hashlib
import json
import os
import re
import signal
import struct
import subprocess
import sys

import msgspec
import pytest
from msgspec.structs import replace
from real_fleet import free_ports
from tools import need

from draftcell.lab.cluster.fleet import FLEET_FILE, RealCluster
from draftcell.lab.cluster.local_cell import prepare_fleet
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.settings import save_fleet

pytestmark = pytest.mark.cluster

HELLO, ASK, RESUME, DRAFT, STATUS, ACK = 0, 1, 2, 3, 16, 18
PROMPT = "Zug 🚂 to <b>Harrow</b>?"


def target(seed, length):
    state = hashlib.sha256((1).to_bytes(8, "little") + seed.to_bytes(8, "little") + PROMPT.encode()).digest()
    tokens = []
    for _ in range(length):
        tokens.append(int.from_bytes(state[:8], "little") % 32000)
        state = hashlib.sha256(state + tokens[-1].to_bytes(4, "little")).digest()
    return tokens


@contextlib.contextmanager
def running(*command, cwd):
    with subprocess.Popen([str(word) for word in command], cwd=cwd, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture
def cell(tmp_path):
    """Each server's address and process id, the primary's first."""
    options = "--port", free_ports()
    with running(sys.executable, "-um", "draftcell", "up", *options, cwd=tmp_path) as up:
        rows = (re.search(r"(primary|standby) +(ws://\S+) +pid (\d+)", line) for line in up.stdout)
        found = sorted(row.groups() for _, row in zip(range(3), filter(None, rows), strict=False))
        assert [role for role, _, _ in found] == ["primary", "standby", "standby"]
        yield {url: int(pid) for _, url, pid in found}


@pytest.fixture
def slow_cell(tmp_path):
    """Like `cell`, but a killed server stays down, and a turn lasts as long as the page needs to draft nine tokens.

    In a default turn it drafts under two, so there the machine's load decides how many drafts are in time.
    """
    fleet = prepare_fleet(tmp_path, None, None, free_ports())
    save_fleet(tmp_path / FLEET_FILE, replace(fleet, model=replace(fleet.model, fixed_ms=150)))

    async def start(children, ports):
        cluster = RealCluster(tmp_path, children, ports)
        async with cluster.admin:
            await cluster.start()
            (lead,) = (await cluster.look()).values()
        servers = sorted(fleet.servers, key=lambda server: server.name != lead.server)
        return {fleet.phone_url(server): cluster.servers[server.name].process.pid for server in servers}

    with contextlib.closing(Ports()) as ports, contextlib.closing(Children(tmp_path / "logs")) as children:
        yield asyncio.run(start(children, ports))


def fields_of(data):
    if data[0] >= 0x80:
        return msgspec.msgpack.decode(data)
    header, *tokens = struct.unpack(f">{len(data) // 2}H", data)  # a packed chain
    return [DRAFT, header % 8192, tokens]


def watch(browser, on_message=lambda messages: None):
    """One reply's messages as (ms, address, fields), and the tokens that the page shows at its end."""
    messages = []
    for event in map(json.loads, browser.stdout):
        assert event["event"] != "error", event["message"]
        if event["event"] == "shown":
            assert event["status"].startswith("Finished (length)"), event["status"]
            return messages, [int(word) for word in event["text"].split()]
        messages.append((event["ms"], event["url"], fields_of(bytes.fromhex(event["hex"]))))
        on_message(messages)
    pytest.fail("the browser stopped before the reply ended")


def having(tag, messages):
    return [(ms, url, fields) for ms, url, fields in messages if fields[0] == tag]


def accepted(messages, server):
    """How many drafted tokens a server took. A turn gives one token of its own, so any before that were drafts."""
    drafted, count = set(), 0
    for _, url, (tag, *fields) in messages:
        if url == server and tag == DRAFT:
            drafted |= set(enumerate(fields[1], fields[0]))
        elif url == server and tag == ACK:
            count += len(drafted & set(enumerate(fields[2][:-1], fields[1])))
    return count


def check_failover(js_client, page_url, cell, length, kill_at):
    """Kill the primary in the middle of a reply. Gives the messages, the old primary and the new one."""
    old, *standbys = cell
    # The phone is given one standby, so it has to learn the other addresses. The seed needs all 64 bits.
    form = {"servers": standbys[0], "prompt": PROMPT, "seed": str(2**64 - 1), "maxTokens": length, "agreement": 0.9}
    wrong_drafter = {"seed": str(2**40), "maxTokens": 30, "agreement": 0}
    killed_at = []

    def kill_once_the_spares_are_open(messages):
        ms, _, fields = messages[-1]
        linked = {url for _, url, _ in having(STATUS, messages)}
        if not killed_at and fields[0] == ACK and fields[2] >= kill_at and linked == set(cell):
            os.kill(cell[old], signal.SIGKILL)
            killed_at.append(ms)

    arguments = need("chromium"), page_url, json.dumps(form), json.dumps(wrong_drafter)
    with running("node", "test/browse.js", *arguments, cwd=js_client) as browser:
        messages, shown = watch(browser, kill_once_the_spares_are_open)
        _, shown_despite_wrong_drafts = watch(browser)
        assert browser.wait() == 0

    assert shown == target(2**64 - 1, length)
    assert shown_despite_wrong_drafts == target(2**40, 30)

    assert killed_at, "the phone did not open both spares"
    new = having(ACK, messages)[-1][1]
    assert new in standbys
    assert {url for _, url, _ in having(ASK, messages)} == {old}
    assert {url for _, url, _ in having(RESUME, messages)} == {new}
    assert [url for _, url, _ in having(HELLO, messages)].count(new) == 1, "the spare link was not the one used"
    resumed_at = next(ms for ms, url, fields in having(ACK, messages) if url == new and fields[3])
    print(
        f"resumed in {resumed_at - killed_at[0]:.0f} ms; accepted {accepted(messages, old)} + {accepted(messages, new)}"
    )
    assert resumed_at - killed_at[0] < 5000
    return messages, old, new


def test_a_reply_in_chromium_survives_the_primarys_death(js_client, page_url, cell):
    check_failover(js_client, page_url, cell, length=300, kill_at=100)


def test_the_old_and_the_new_primary_both_accept_drafts_from_chromium(js_client, page_url, slow_cell):
    messages, old, new = check_failover(js_client, page_url, slow_cell, length=120, kill_at=60)
    assert accepted(messages, old) >= 5
    assert accepted(messages, new) >= 5
