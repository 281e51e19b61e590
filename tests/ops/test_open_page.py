"""What the live page still gets wrong. All but the last call its modules in Chromium, with no server behind them."""

import re
from pathlib import Path

import pytest
from open_bugs import open_bug, promised
from ops.test_live_page import at_localhost, page  # noqa: F401
from playwright.sync_api import expect
from real_fleet import real_fleet

import draftcell.server

pytestmark = pytest.mark.cluster
FILES = Path(draftcell.server.__file__).with_name("page")
SURVEYS_BEFORE_AND_AFTER_A_POWER_CUT = """async () => {
    const fleet = new (await import("./fleet.js")).Fleet();
    const watch = { sources: new Map([[location.origin, { up: true }]]), neighbours: ["http://localhost/next"] };
    const served = async () => (await fleet.poll(watch), fleet.seen?.cells.filter((cell) => cell.serving).length ?? 0);
    window.fetch = async () => Response.json({ cells: [{ serving: true }] });
    const before = await served();
    window.fetch = async () => Promise.reject(new TypeError("refused"));
    watch.sources.get(location.origin).up = false;
    return [before, await served()];
}"""


def open_without_a_server(page):  # noqa: F811
    def answer(route):
        file = FILES / (route.request.url.removeprefix("http://localhost/") or "index.html")
        route.fulfill(path=file) if file.is_file() else route.abort()

    page.route("**/*", answer)
    page.goto("http://localhost/")


@open_bug("live-page-misleads-in-an-outage")
def test_no_cell_counts_as_served_once_every_server_has_refused_the_pages_calls(page):  # noqa: F811
    open_without_a_server(page)
    before, after = page.evaluate(SURVEYS_BEFORE_AND_AFTER_A_POWER_CUT)
    assert before == 1
    promised(after == 0, "the last survey still counts")


@open_bug("live-page-misleads-in-an-outage")
def test_a_fleet_with_no_cell_served_is_not_said_to_refuse_nobody(page):  # noqa: F811
    open_without_a_server(page)
    page.evaluate("""async () => (await import("./show_ridership.js")).showFleetRidership([{ serving: false }])""")
    assert "1 not served" in page.text_content("#fleet-on-time-detail")
    promised(page.text_content("#fleet-limit-detail") != "No cell is refusing riders", "it says that none is")


@open_bug("live-page-misleads-in-an-outage")
def test_a_verifier_that_holds_no_cell_shows_no_outage(tmp_path, page):  # noqa: F811
    """The cell has seven candidates here, so the eighth server is none."""
    with real_fleet(tmp_path, "abcdefgh", standbys=1, start_s=180) as fleet:
        page.goto(at_localhost(fleet, "h"))
        expect(page.locator("#health")).to_contain_text(re.compile("no primary|served"))
        health = page.inner_text("#health")
    promised("no primary" not in health, f"the page says: {health}")
