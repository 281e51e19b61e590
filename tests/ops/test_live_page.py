"""The live page in Chromium, as an operator uses it."""

import signal
import time
from itertools import pairwise

import pytest
from fuzz.sockets import phone_link
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright
from real_fleet import real_fleet, riders, until
from tools import need

from draftcell.protocol.phone import Ask, Request
from draftcell.settings import CellSettings, ModelSettings

pytestmark = pytest.mark.cluster
LONG_NAME = "rider-0f8fad5b-d9cb-469f-a165-70867728950e"
NEXT_WAIT = """() => new Promise((done) => {
    const tile = document.getElementById("wait");
    new MutationObserver(() => done(parseFloat(tile.textContent))).observe(tile, { childList: true });
})"""
expect.set_options(timeout=30_000)


@pytest.fixture
def page():
    with sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=need("chromium")).new_page(viewport={"width": 390, "height": 800})
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert not errors


def at_localhost(fleet, name):
    return f"http://localhost:{fleet.settings.server(name).admin_port}/"


def test_phones_can_be_found_and_read_on_a_narrow_screen_at_localhost(tmp_path, page):
    model = ModelSettings(prefill_token_ms=0.1, cache_tokens=100_000)
    with real_fleet(tmp_path, model=model) as fleet, riders(fleet, [LONG_NAME, "ada", "bo"]):
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#roles td:nth-child(2)")).to_have_text(["primary", "standby", "standby"])
        expect(page.locator("#cache")).to_contain_text("%")
        expect(page.locator("#recovery")).to_contain_text(" s")
        names = page.locator("#waiting bdi")
        expect(names).to_have_count(3)
        page.fill("#search", "0F8FAD")
        expect(names).to_have_text([LONG_NAME])
        cut = "[document.documentElement, ...document.querySelectorAll('td')].some(e => e.scrollWidth > e.clientWidth)"
        assert not page.evaluate(cut)

        page.click("#pause")
        shown = page.inner_text("main")
        fleet.kill("c")
        expect(page.locator("#health")).to_have_class("risk")  # the badge is never paused
        assert page.inner_text("main") == shown
        page.click("#pause")
        expect(page.locator("#roles .down")).to_contain_text("no answer")

        # The ranking, on a clock of the test's own.
        orders = page.evaluate("""async () => {
            const ranking = new (await import("./ranking.js")).Ranking();
            const steps = [[0, 0.2, 0.1], [1, 0.2, 0.5], [9, 0.2, 0.5], [10, 0.2, 0.5], [11, 2.5, 0.5], [45, 0.1, 0.3]];
            return steps.map(([now, x, y]) => {
                ranking.take([{ name: "x", wait: x }, { name: "y", wait: y }], now, false);
                return ranking.matching("").map(({ name }) => name).join("");
            });
        }""")
        assert orders == ["xy", "xy", "xy", "yx", "xy", "yx"]


def test_a_failover_outlasts_a_reload_and_a_restart_of_the_server_that_took_over(tmp_path, page):
    with real_fleet(tmp_path) as fleet, riders(fleet, ["ada"]):
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#health")).to_have_class("good")
        expect(page.locator(".cache:visible")).to_have_count(0)
        assert page.inner_text("#failover") == ""
        fleet.servers["a"].process.send_signal(signal.SIGSTOP)
        expect(page.locator("#failover")).to_contain_text("a is lost")
        heir = next(name for name in "bc" if fleet.cell(name)["role"] == "primary")
        fleet.kill("a")
        fleet.start("a")
        fleet.settled("a")

        fresh = page.context.browser.new_page()
        fresh.goto(at_localhost(fleet, "a"))
        expect(fresh.locator("#goodput-plot line.mark")).to_have_count(2)
        fleet.kill(heir)
        fleet.start(heir)
        fleet.settled("a")
        page.reload()
        expect(page.locator("#health")).to_have_class("good")
        expect(page.locator("#events")).to_contain_text("a is lost")
        expect(page.locator("#goodput-plot line.mark")).to_have_count(2)


def seconds(locator):
    return float(locator.inner_text().removesuffix(" s").replace("\N{EN DASH}", "0"))


def test_a_stall_shows_as_it_grows_and_its_whole_wait_stays(tmp_path, page):
    with real_fleet(tmp_path) as fleet, riders(fleet, ["ada"]) as times:
        page.goto(at_localhost(fleet, "a"))
        longest, worst = page.locator("#wait"), page.locator("#waiting td").filter(has_text=" s")
        expect(worst).to_have_count(1)
        for name in "bc":
            fleet.kill(name)
        for least_s in (2, 4):
            until(lambda least_s=least_s: min(seconds(longest), seconds(worst)) > least_s, within_s=10)
        assert seconds(longest) < time.monotonic() - times[-1] + 0.5
        shown = len(times)
        fleet.start("b")
        until(lambda: len(times) > shown + 30 and seconds(longest) < 2)
        assert seconds(worst) == pytest.approx(max(b - a for a, b in pairwise(times)), abs=0.7)


def test_an_exact_name_comes_first_with_its_rank_apart_and_a_selection_lasts(tmp_path, page):
    names = [str(number) for number in (*range(80, 90), 18, 8)]
    with real_fleet(tmp_path) as fleet, riders(fleet, names):
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#listed")).to_contain_text("of 12")
        assert float(page.inner_text("#floor")) == pytest.approx(fleet.cell("a")["floor_tokens_s"], abs=3)
        page.fill("#search", "8")
        cells = page.locator("#waiting tr").first.locator("td").all_inner_texts()
        assert 1 <= int(cells[0]) <= 12 and cells[1] == "8"

        line = page.locator("#events li").last
        line.select_text()
        selected, lines = page.evaluate("String(getSelection())"), page.locator("#events li").count()
        fleet.kill("c")
        until(lambda: page.locator("#events li").count() > lines)
        assert page.evaluate("String(getSelection())") == selected != ""


def test_a_tab_that_is_opened_after_an_outage_shows_its_wait(tmp_path, page):
    with real_fleet(tmp_path) as fleet, riders(fleet, ["ada"]) as times:
        for name in "ab":
            fleet.kill(name)
        until(lambda: time.monotonic() > times[-1] + 3)
        shown = len(times)
        fleet.start("b")
        until(lambda: len(times) > shown + 30)
        page.goto(at_localhost(fleet, "c"))
        worst = page.locator("#waiting .down td").filter(has_text=" s")
        expect(worst).to_have_count(1)
        assert 3 < seconds(worst) < max(b - a for a, b in pairwise(times)) + 0.5


def test_the_waits_are_the_phones_own_in_an_outage_after_a_reload_and_in_a_new_tab(tmp_path, page):
    with real_fleet(tmp_path) as fleet, riders(fleet, ["ada"]) as times:
        page.goto(at_localhost(fleet, "c"))
        expect(page.locator("#health")).to_have_class("good")
        until(lambda: page.locator("#goodput-plot polyline").count() and times[-1] > times[0] + 3)
        for name in "ab":
            fleet.kill(name)
        until(lambda: time.monotonic() > times[-1] + 4)
        page.reload()
        fresh = page.context.browser.new_page()
        fresh.goto(at_localhost(fleet, "c"))
        for tab in page, fresh:
            expect(tab.locator("#waiting tr")).to_contain_text(["in an outage"])
            expect(tab.locator("#wait-plot .outage")).to_have_count(1)
            shown_s = tab.evaluate(NEXT_WAIT)
            assert shown_s == pytest.approx(time.monotonic() - times[-1], abs=1.5)  # a busy browser takes the half
        fleet.start("b")
        expect(page.locator("#failover")).to_contain_text("not served for")


def test_a_full_cell_shows_its_limit_and_lists_the_riders_whom_it_refuses(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(max_batch=1, fixed_ms=900)) as fleet, riders(fleet, ["ada"]):
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#seats-left-detail")).to_have_text("1 taken")
        with phone_link(fleet, "bo") as link:

            def refused_and_listed():
                link.say(Ask(1, Request("Next train?", 1, 10)))
                page.wait_for_timeout(1000)
                return "no first token yet" in page.inner_text("#waiting") and page.inner_text("#on-time") == "0%"

            until(lambda: refused_and_listed() and page.inner_text("#on-time-detail").startswith("2 of 2"))
            expect(page.locator("#limit-detail")).to_contain_text("Refusing riders")
            expect(page.locator("#seats-left")).to_have_text("0")


def test_a_server_that_alone_refuses_the_token_locks_nobody_out(tmp_path, page):
    with real_fleet(tmp_path) as fleet:
        refusal = {"status": 401, "headers": {"Access-Control-Allow-Origin": "*"}}
        page.route(f"**:{fleet.settings.server('c').admin_port}/live*", lambda route: route.fulfill(**refusal))
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#roles td:nth-child(2)")).to_have_text(["primary", "standby", "standby*"])
        expect(page.locator("main")).to_be_visible()
        expect(page.locator("#sign-in")).to_be_visible()  # that server may be the one that is right


def test_an_open_page_follows_its_cell_to_a_server_that_was_added_since(tmp_path, page):
    with real_fleet(tmp_path) as fleet:
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#health")).to_contain_text("served by a")
        servers = *fleet.settings.servers, fleet.new_server("d")
        fleet.write(replace(fleet.settings, servers=servers, cells=(CellSettings(id=0, home="d"),)))
        assert fleet.run("apply").returncode == 3
        fleet.start("d")
        fleet.settled("d")
        expect(page.locator("#health")).to_contain_text("served by d")
