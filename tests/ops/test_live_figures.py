"""What the live page makes of servers' answers, and what a server remembers for it. No browser or real time."""

import asyncio
import json
import shutil
import subprocess
import tempfile
from importlib.resources import files
from pathlib import Path

import pytest
from simulated import running
from tools import need

from draftcell.server.metrics.live import Live

DRIVER = """
import { readFileSync } from "node:fs";
let now = 0;
const asked = [];
globalThis.location = { origin: "a", protocol: process.argv[2] };
Object.defineProperty(globalThis, "performance", { value: { timeOrigin: 0, now: () => now * 1000 } });
const { Watch } = await import(process.argv[1]);
let watch = new Watch();
for (const step of JSON.parse(readFileSync(0, "utf8"))) {
  if (step === "reload") {
    const saved = JSON.stringify(watch.save());
    (watch = new Watch()).restore(JSON.parse(saved));
    continue;
  }
  now = step.now ?? step[0].now;
  globalThis.fetch = async (url) =>
    asked.push(url) && Response.json(step.find(({ status }) => url.startsWith(status.name)));
  await watch.poll(null, step.unserved);
}
const waits = Object.fromEntries(watch.phones?.map(({ name, wait }) => [name, wait]) ?? []);
const goodputs = watch.samples.map((sample) => sample.goodput_tokens_s);
console.log(JSON.stringify([{ goodputs, latest: watch.latest?.goodput_tokens_s ?? null, waits }, asked]));
"""


def watched(steps, scheme="http:"):
    """Each step is a reload, the views of the servers that answer one poll, or the time of a poll that none answers.

    Gives the figures and the URLs asked.
    """
    with tempfile.TemporaryDirectory() as folder:
        page = shutil.copytree(files("draftcell.server") / "page", Path(folder) / "page")
        (page / "package.json").write_text('{"type": "module"}')
        command = [need("node"), "--input-type=module", "-e", DRIVER, page / "watch.js", scheme]
        return json.loads(subprocess.run(command, input=json.dumps(steps), text=True, stdout=subprocess.PIPE).stdout)


def shown(*steps):
    return watched(steps)[0]


def view(name, now, epoch, samples=(), waits=(), role="primary", start=1, fleet="first", waiting_for="", **more):
    """A sample is its time, epoch and goodput. A wait is the phone, its length and when it was seen."""
    standing = {"cell": 0, "role": role, "epoch": epoch, "waiting_for": waiting_for}
    standing["serving"] = role == "primary" and not waiting_for
    return {
        "now": now,
        "fleet": fleet,
        "cell": 0,
        "status": {"name": name, "start": start, "cells": [standing]},
        "servers": {"a": "a", "b": "b"},
        "samples": [dict(zip(("at", "epoch", "goodput_tokens_s"), sample, strict=True)) for sample in samples],
        "events": [],
        "takeovers": [],
        "served_at": None if waiting_for else now,
        "started_at": 0,
        "under_way": [],
        "phones": [[phone, None, 0, 0, wait_s, role == "primary", at] for phone, wait_s, at in waits],
    } | more


@pytest.mark.parametrize("reloads", [[], ["reload"]])
def test_a_new_fleet_on_the_same_ports_shows_only_its_own_figures(reloads):
    old = [view("a", 10, 3, [(9.5, 3, 900)], [("ann", 4.0, 9)]), view("b", 10, 3, [(5, 2, 800)], role="standby")]
    new = [view("a", 20, 1, [(19.5, 1, 30)], [("bob", 0.1, 20)], start=2, fleet="second")]
    assert shown(old, *reloads, new) == {"goodputs": [30], "latest": 30, "waits": {"bob": 0.1}}


def test_a_restarted_primary_has_no_figures_until_it_has_a_sample():
    before, after = [view("a", 10, 1, [(9.5, 1, 900)])], [view("a", 11, 2, start=2)]
    assert shown(before)["latest"] == 900
    assert shown(before, after) == {"goodputs": [900], "latest": None, "waits": {}}
    assert shown([view("a", 13, 1, [(9.5, 1, 900)])])["latest"] is None


@pytest.mark.parametrize(("now", "wait_s"), [(20, 6.5), (41, 0.1)])
def test_a_stall_is_listed_for_30_s_though_its_primary_has_died(now, wait_s):
    stalled = [view("a", 10, 1, waits=[("ann", 6.5, 10)]), view("b", 10, 1, role="standby")]
    assert shown(stalled, "reload", [view("b", now, 2, waits=[("ann", 0.1, now)])])["waits"] == {"ann": wait_s}


def test_the_waits_that_a_deposed_primary_imagines_are_not_listed():
    both = [view("a", 10, 1, waits=[("ann", 9.0, 10)]), view("b", 10, 2, waits=[("ann", 0.1, 10)])]
    assert shown(both)["waits"] == {"ann": 0.1}


def test_a_server_remembers_a_stall_after_the_cell_has_moved():
    async def longest_waits_s():
        sim = running({"count": 1, "reply_tokens": 3000}, for_s=3)
        home, *standbys = sim.members()
        view_after = sampled(sim, home)

        def watch(seconds):
            return max((phone.wait_s for phone in view_after(seconds).phones), default=0)

        watch(2)
        for standby in standbys:
            standby.process.pause()
        watch(6)
        for standby in standbys:
            standby.process.resume()
        home.node.drain()
        moved = watch(10)
        assert sim.primary() is not home
        return moved, watch(30)

    assert asyncio.run(longest_waits_s()) == (pytest.approx(6, abs=0.5), 0)


@pytest.mark.parametrize(("scheme", "plain"), [("https:", []), ("http:", ["http://c/live"])])
def test_an_https_page_sends_its_token_to_no_plain_address(scheme, plain):
    named = view("a", 10, 1) | {"servers": {"b": "https://b", "c": "http://c"}}
    assert watched([[named]], scheme)[1] == ["a/live", "https://b/live", *plain]


LED = [view("a", 10, 1, waits=[("ann", 0.5, 10)])]


@pytest.mark.parametrize(("waiting_for", "wait_s"), [("the record store", 5), ("", 0.5)])
def test_time_with_no_primary_is_a_wait_if_a_standby_misses_it_too(waiting_for, wait_s):
    dark = [[view("b", now, 1, role="standby", waiting_for=waiting_for)] for now in range(11, 16)]
    assert shown(LED, *dark, [view("b", 16, 2, waits=[("ann", 0.1, 16)])])["waits"] == {"ann": wait_s}


def orphaned(now, role="standby", name="b", **more):
    return [view(name, now, 1, role=role, waiting_for="a second server", **more)]


def silence(first, last, **more):
    return [{"now": now, **more} for now in range(first, last + 1)]


@pytest.mark.parametrize(
    ("steps", "waits"),
    [
        pytest.param([orphaned(45, name="a", served_at=10, under_way=["bo"])], {"bo": 35}, id="a new tab"),
        pytest.param([LED, orphaned(69, served_at=51, under_way=["bo"])], {"bo": 18}, id="a tab that was hidden"),
        pytest.param([LED, orphaned(69, started_at=60, under_way=["bo"])], {"bo": 9}, id="hidden, and no witness"),
        pytest.param([LED, *silence(11, 45)], {"ann": 35}, id="no server answers"),
        pytest.param([LED, *silence(11, 20), "reload", orphaned(45, started_at=40)], {"ann": 35}, id="a power cut"),
        pytest.param([LED, orphaned(11), orphaned(45, role="primary")], {"ann": 35}, id="an idle primary"),
        pytest.param([LED, *silence(11, 44), [view("a", 45, 1)]], {}, id="only the browser was cut off"),
        pytest.param([LED, *silence(11, 44, unserved=True), [view("a", 45, 2)]], {"ann": 34}, id="surveyed"),
    ],
)
def test_an_outage_is_timed_from_the_last_service_that_anybody_saw(steps, waits):
    assert shown(*steps)["waits"] == waits


def sampled(sim, machine, live=None):
    """A server's live figures, and a function that lets seconds pass."""
    live = live or Live(machine.node)
    live._time = sim.world.time

    def watch(seconds):
        for _ in range(seconds):
            sim.run_for(1)
            live.sample()
        return live.view(0)

    return watch


@pytest.mark.parametrize(("fault", "survivor"), [("kill", 0), ("kill", 2), ("pause", 2)])
def test_a_lone_server_knows_when_its_cell_stopped_and_who_was_in_mid_reply(fault, survivor):
    async def check():
        sim = running({"count": 3, "reply_tokens": 3000}, for_s=3)
        others = sim.members()
        watch = sampled(sim, others.pop(survivor))
        riding = watch(4)
        assert riding.under_way == []
        for machine in others:
            sim.faults.inject(fault, machine)
        dark = watch(35)
        assert dark.now - dark.served_at == pytest.approx(35, abs=0.6)
        assert dark.under_way == ["0", "1", "2"]

    asyncio.run(check())


def test_a_recovery_is_listed_though_it_came_before_the_log_was_read():
    async def reasons():
        sim = running(for_s=3)
        assert sampled(sim, sim.primary())(1).takeovers == []
        sim.faults.inject("kill", sim.primary())
        sim.run_for(5)
        view = sampled(sim, sim.primary())(2)
        return [(round(view.now - each.at), each.reason.partition(",")[0]) for each in view.takeovers]

    assert asyncio.run(reasons()) == [(7, "s0 is lost")]


def test_riders_with_no_first_token_are_listed_and_raise_no_alert_for_a_long_wait():
    async def last_view():
        sim = running({"count": 4, "reply_tokens": 3000}, max_batch=1, fixed_ms=900, for_s=3)
        return sampled(sim, sim.primary())(8)

    view = asyncio.run(last_view())
    refused = [phone for phone in view.phones if phone.unanswered]
    assert len(refused) == view.unanswered > 0
    assert min(phone.wait_s for phone in refused) > 5
    assert max(sample.wait_s for sample in view.samples) < 2


def test_a_wait_is_not_exported_while_its_server_may_have_been_succeeded():
    async def waits_s():
        sim = running({"count": 3, "reply_tokens": 3000}, for_s=3)
        primary, *standbys = sim.members()
        live = Live(primary.node)
        watch = sampled(sim, primary, live)

        def after(seconds):
            watch(seconds)
            return live.longest_wait_s(primary.node.cells[0])

        after(2)
        starts = [sim.faults.inject("kill", machine) for machine in standbys]
        dark_s = after(8)
        starts[0]()
        return dark_s, after(4)

    dark_s, served_again_s = asyncio.run(waits_s())
    assert dark_s < 2 and served_again_s > 7
