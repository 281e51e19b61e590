"""What the live page makes of servers' answers, and what a server remembers for it. No browser or real time."""

import asyncio
import json
import subprocess
from importlib.resources import files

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
const { Watch } = await import(`data:text/javascript,${encodeURIComponent(readFileSync(process.argv[1], "utf8"))}`);
let watch = new Watch();
for (const step of JSON.parse(readFileSync(0, "utf8"))) {
  if (step === "reload") {
    const saved = JSON.stringify(watch.save());
    (watch = new Watch()).restore(JSON.parse(saved));
    continue;
  }
  now = step[0].now;
  globalThis.fetch = async (url) =>
    asked.push(url) && Response.json(step.find(({ status }) => url.startsWith(status.name)));
  await watch.poll();
}
const waits = Object.fromEntries(watch.phones?.map(({ name, wait }) => [name, wait]) ?? []);
const goodputs = watch.samples.map((sample) => sample.goodput_tokens_s);
console.log(JSON.stringify([{ goodputs, latest: watch.latest?.goodput_tokens_s ?? null, waits }, asked]));
"""


def watched(steps, scheme="http:"):
    """Each step is a reload, or the views of the servers that answer one poll. Gives the figures and the URLs asked."""
    command = [need("node"), "--input-type=module", "-e", DRIVER, files("draftcell.server") / "page/watch.js", scheme]
    return json.loads(subprocess.run(command, input=json.dumps(steps), text=True, stdout=subprocess.PIPE).stdout)


def shown(*steps):
    return watched(steps)[0]


def view(name, now, epoch, samples=(), waits=(), role="primary", start=1, fleet="first"):
    """A sample is its time, epoch and goodput. A wait is the phone, its length and when it was seen."""
    return {
        "now": now,
        "fleet": fleet,
        "cell": 0,
        "status": {"name": name, "start": start, "cells": [{"cell": 0, "role": role, "epoch": epoch}]},
        "servers": {"a": "a", "b": "b"},
        "samples": [dict(zip(("at", "epoch", "goodput_tokens_s"), sample, strict=True)) for sample in samples],
        "events": [],
        "phones": [[phone, None, 0, 0, wait_s, role == "primary", at] for phone, wait_s, at in waits],
    }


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
        live = Live(home.node)
        live._time = sim.world.time

        def watch(seconds):
            for _ in range(seconds):
                sim.run_for(1)
                live.sample()
            return max((phone.wait_s for phone in live.view(0).phones), default=0)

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


@pytest.mark.parametrize(("waiting_for", "wait_s"), [("the record store", 5), ("", 0.5)])
def test_time_with_no_primary_is_a_wait_if_a_standby_misses_it_too(waiting_for, wait_s):
    led, dark = view("a", 10, 1, waits=[("ann", 0.5, 10)]), view("b", 15, 1, role="standby")
    dark["status"]["cells"][0]["waiting_for"] = waiting_for
    assert shown([led], [dark], [view("b", 16, 2, waits=[("ann", 0.1, 16)])])["waits"] == {"ann": wait_s}
