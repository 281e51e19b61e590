"""/metrics, /health and the live page, on real servers with credentials and TLS on."""

import asyncio
import json
import signal
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families
from real_fleet import real_fleet, riders, until
from tools import need

from draftcell.client import Request
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.settings import ControlSettings

pytestmark = pytest.mark.cluster
MARKUP = "<img src=x onerror=window.hit=1><b>&amp;"
WITHIN_MS = 30_000


def readings(fleet, name):
    families = text_string_to_metric_families(fleet.http(name, "/metrics", audience="metrics")[1])
    return {
        " ".join([sample.name.removeprefix("draftcell_"), *(v for k, v in sample.labels.items() if k != "cell")]): (
            sample.value
        )
        for family in families
        for sample in family.samples
    }


def test_metrics_count_what_the_phones_saw_and_health_follows_progress(tmp_path):
    async def ask_all():
        async def ask(number):
            drafter = HashDrafter(RealClock(), 1, number, 200.0, 0.8)
            async with fleet.client(f"rider-{number}", drafter=drafter) as client:
                return [token async for token in client.ask(Request("Next train?", number, 40))]

        return await asyncio.gather(*map(ask, range(5)))

    with real_fleet(tmp_path, secure=True, control=ControlSettings(policy="fifo", floor_tokens_s=3.5)) as fleet:
        tokens = sum(map(len, asyncio.run(ask_all())))
        seen, standby = readings(fleet, "a"), readings(fleet, "b")
        assert seen["generation_tokens_total"] == seen["request_generation_tokens_sum"] == tokens
        assert seen["request_success_total stop"] + seen["request_success_total length"] == 5
        assert seen["time_to_first_token_seconds_count"] == seen["e2e_request_latency_seconds_count"] == 5
        turns = seen["inter_token_latency_seconds_count"]
        assert turns == seen["batch_sequences_total"] == tokens - seen["spec_decode_num_accepted_tokens_total"]
        assert 0 < seen["spec_decode_num_accepted_tokens_total"] <= seen["spec_decode_num_draft_tokens_total"]
        assert seen["save_seconds_count"] == seen["batch_seconds_count"] > 0
        assert seen["longest_wait_seconds"] >= 0.03  # a batch takes that long
        row = json.loads(fleet.run("status", "--json").stdout)["cells"][0]
        assert seen["floor_tokens_per_second"] == row["floor_tokens_s"] == 3.5
        assert (seen["role primary"], seen["standbys"], standby["role standby"], standby["serving"]) == (1, 2, 1, 0)

        text = fleet.http("a", "/metrics")[1]
        assert "rider" not in text
        lint = subprocess.run([need("promtool"), "check", "metrics"], input=text, capture_output=True, text=True)
        assert lint.returncode == 0, lint.stderr

        assert fleet.http("a", "/health", audience=None) == (200, "ok\n")
        for name in "bc":
            fleet.servers[name].process.send_signal(signal.SIGSTOP)
        until(lambda: fleet.http("a", "/health", audience=None) == (503, "unhealthy\n"))
        assert "cell 0 is waiting for a standby" in fleet.http("a", "/health", audience="metrics")[1]
        assert (readings(fleet, "a")["healthy"], readings(fleet, "a")["serving"]) == (0, 0)
        for name in "bc":
            fleet.servers[name].process.send_signal(signal.SIGCONT)
        until(lambda: fleet.http("a", "/health")[0] == 200)


def test_the_page_signs_in_keeps_text_as_text_and_follows_a_failover(tmp_path):
    chromium = need("chromium")
    with real_fleet(tmp_path, secure=True) as fleet, riders(fleet, [MARKUP, "plain"]), sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=chromium).new_page(ignore_https_errors=True)
        asked, errors = set(), []
        page.on("request", lambda request: asked.add("/".join(request.url.split("/")[:3])))
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: line.text.startswith("Failed to load") or errors.append(line.text))
        page.goto(fleet.settings.admin_url(fleet.settings.server("a")))

        def sees(selector, text):
            expect(page.locator(selector)).to_contain_text(text, timeout=WITHIN_MS)

        sees("#health", "needs a token")
        for audience, answer in ("phone", "that token was refused"), ("metrics", "served by a"):
            page.fill("#token", fleet.credentials.issue(audience, "tester"))
            page.click("#sign-in button")
            sees("#health", answer)
        sees("#waiting", MARKUP)
        expect(page.locator("#share-plot circle")).to_have_count(2, timeout=WITHIN_MS)
        assert page.locator("img, b").count() == 0
        assert page.evaluate("window.hit") is None
        until(lambda: page.inner_text("#goodput").isdigit() and int(page.inner_text("#goodput")) > 0)

        fleet.kill("a")
        sees("#roles .down", "no answer")
        sees("#events", "a is lost")
        heir = until(lambda: next((name for name in "bc" if fleet.cell(name)["serving"]), None))
        sees("#health", f"served by {heir}")
        sees("#waiting", MARKUP)
        expect(page.locator("#goodput-plot text.mark")).to_have_text([heir], timeout=WITHIN_MS)
        assert "Next train" not in json.dumps(fleet.http(heir, "/live"))
        assert asked <= {fleet.settings.admin_url(server) for server in fleet.settings.servers}
        assert not errors
