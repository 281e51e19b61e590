"""What a rider sees of a page that uses only a `Phone` in Chromium, and what a page may do with the gateway."""

import signal
import subprocess

import pytest
from js.test_browser import PROMPT, target
from playwright.sync_api import expect, sync_playwright
from real_fleet import real_fleet, riders, until
from tools import need

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster
expect.set_options(timeout=60_000)


@pytest.fixture
def page(page_url):
    with sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=need("chromium")).new_page(ignore_https_errors=True)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(page_url)
        yield page
        assert not errors


def ask(page, fleet, tokens):
    servers = " ".join(map(fleet.settings.phone_url, fleet.settings.servers))
    fields = {"servers": servers, "prompt": PROMPT, "credential": fleet.credentials.issue("phone", "ada")}
    for name, value in (fields | {"maxTokens": str(tokens)}).items():
        page.fill(f"[name={name}]", value)
    page.get_by_role("button", name="Ask").click()


def shown(page):
    return [int(word) for word in page.text_content("#final").split()]


def test_a_reply_over_wss_carries_on_through_a_reload_and_a_paused_primary(tmp_path, page):
    with real_fleet(tmp_path, secure=True) as fleet:
        page.evaluate("() => { crypto.getRandomValues = (array) => (new Uint8Array(array.buffer).fill(7), array) }")
        ask(page, fleet, 400)  # the page picks the seed, and would pick another after a reload
        until(lambda: len(shown(page)) >= 40)
        expect(page.locator("#status")).to_contain_text("The primary is wss://")
        seed, before = int(page.evaluate("JSON.parse(sessionStorage.shown).seed")), shown(page)
        page.reload()
        until(lambda: len(shown(page)) > len(before))
        fleet.servers["a"].process.send_signal(signal.SIGSTOP)
        assert len(shown(page)) < 400
        expect(page.locator("#status")).to_contain_text("Finished")
        assert shown(page) == target(seed, 400)
        assert fleet.cell("b")["sessions"] == 1
        page.reload()
        expect(page.locator("#status")).to_contain_text("Finished")
        assert shown(page) == target(seed, 400)


def test_shown_text_stays_through_a_reload_while_the_cell_is_down_and_the_page_says_why(tmp_path, page):
    with real_fleet(tmp_path) as fleet:
        page.fill("[name=seed]", "7")
        ask(page, fleet, 300)
        until(lambda: len(shown(page)) >= 40)
        for name in "bc":
            fleet.servers[name].process.send_signal(signal.SIGSTOP)
        expect(page.locator("#status")).to_contain_text("servers answer, but none is serving")
        fleet.kill("a")
        before = shown(page)
        page.reload()
        expect(page.locator("#status")).to_contain_text("no server has answered")
        assert shown(page) == before
        for name in "bc":
            fleet.servers[name].process.send_signal(signal.SIGCONT)
        expect(page.locator("#status")).to_contain_text("Finished")
        assert shown(page) == target(7, 300)


def test_in_a_full_cell_the_page_says_why_it_waits(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(max_batch=1, fixed_ms=900)) as fleet:
        with riders(fleet, ["bo"]):
            ask(page, fleet, 2)
            expect(page.locator("#status")).to_contain_text("Waiting: the cell is full")
        expect(page.locator("#status")).to_contain_text("Finished (length)")


CALL = """([url, key]) => fetch(url, {
    method: "POST",
    headers: { Authorization: `Bearer ${key}`, "Content-Type": "application/json" },
    body: JSON.stringify({ model: "hash", prompt: "Once", max_tokens: 5, stream: true }),
}).then(async (response) => [response.status, (await response.text()).endsWith("[DONE]\\n\\n")], () => "blocked")"""


def test_only_a_page_of_an_allowed_origin_can_call_the_gateway(tmp_path, page):
    with real_fleet(tmp_path) as fleet:
        options = "--fleet", fleet.file, "--port", "0", "--api-key", "right"
        command = *DRAFTCELL, "gateway", *options, "--allow-origin", page.evaluate("location.origin")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as gateway:
            try:
                url = gateway.stdout.readline().split()[3].rstrip(",") + "/completions"
                assert page.evaluate(CALL, [url, "right"]) == [200, True]
                assert page.evaluate(CALL, [url, "wrong"]) == [401, False]
                page.goto(page.url.replace("127.0.0.1", "localhost"))
                assert page.evaluate(CALL, [url, "right"]) == "blocked"
            finally:
                gateway.terminate()
