"""The live page's view of the whole fleet, in Chromium."""

import signal

import msgspec
import pytest
from ops.test_live_page import at_localhost, page  # noqa: F401
from playwright.sync_api import expect
from real_fleet import real_fleet, riders

from draftcell.admin.overview import CellView
from draftcell.protocol.admin import Ridership
from draftcell.server.metrics.survey import Listed, Surveyed
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster
ENDLESS_SURVEYS = "{ const { timeout } = AbortSignal; AbortSignal.timeout = (ms) => timeout(ms > 5e3 ? 1e6 : ms) }"


def test_the_page_leads_from_the_fleet_to_a_phone_and_outlasts_its_server(tmp_path, page):  # noqa: F811
    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="b", station="harbour")
    with real_fleet(tmp_path, cells=cells, workers={"c": 2}, start_s=90) as fleet, riders(fleet, ["ada"]):
        health = page.locator("#health")
        page.goto(at_localhost(fleet, "c") + "?cell=99")
        expect(health).to_have_class("good")  # so servers with and without workers agree on their settings
        page.fill("#station", "harb")
        expect(page.locator("#cells a")).to_have_text(["harbour, cell 1"])
        page.click("#cells a")
        expect(health).to_have_text("served by b")

        fleet.kill("c")
        page.select_option("#cell", "0")
        expect(health).to_contain_text("served by a")
        expect(page.locator("#concerns li", has_text="no answer from c")).to_have_count(1)
        expect(page.locator("#waiting bdi")).to_have_text(["ada"])


def test_a_dark_cell_elsewhere_turns_the_page_red_and_comes_first(tmp_path, page):  # noqa: F811
    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="c", station="harbour")
    with real_fleet(tmp_path, "abcde", cells=cells, standbys=1, start_s=90) as fleet:
        fleet.settled("c", 1)
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#health")).to_have_class("good")
        for name in "edc":
            fleet.servers[name].process.kill()
        expect(page.locator("#health")).to_have_text("cell 1 is not served")
        expect(page.locator("#cells a").first).to_have_text("harbour, cell 1")


def test_the_survey_needs_a_token_and_works_over_tls(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        assert fleet.http("b", "/fleet", audience=None)[0] == 401
        code, text = fleet.http("b", "/fleet", audience="metrics")
        assert code == 200 and '"primary":"a"' in text


def test_a_survey_that_is_never_answered_holds_up_no_other(tmp_path, page):  # noqa: F811
    cells, held = (CellSettings(id=0, home="a"), CellSettings(id=1, home="b")), []
    with real_fleet(tmp_path, cells=cells) as fleet:
        page.add_init_script(ENDLESS_SURVEYS)
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#served")).to_contain_text("2 of 2")
        with page.expect_request(at_localhost(fleet, "a") + "fleet"):
            page.route(at_localhost(fleet, "a") + "fleet", lambda route: held.append(route))
        for name in "ab":
            fleet.servers[name].process.send_signal(signal.SIGSTOP)
        expect(page.locator("#served")).to_contain_text("0 of 2")
        for name in "ab":
            fleet.kill(name)


def test_a_degraded_cell_comes_first_and_a_far_one_is_neither_red_nor_a_dead_end(tmp_path, page):  # noqa: F811
    """Each cell has seven candidates here, so a holds only cell 0."""
    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="b", station="harbour")
    with real_fleet(tmp_path, "abcdefgh", cells=cells, standbys=1, start_s=180) as fleet:
        fleet.settled("b", 1)
        page.goto(at_localhost(fleet, "a") + "?cell=1")
        expect(page.locator("#health")).to_have_class("far")
        page.goto(at_localhost(fleet, "h") + "?cell=1")
        expect(page.locator("#health")).to_contain_text("served by b")

        page.goto(at_localhost(fleet, "a"))
        fleet.kill("b")
        first = page.locator("#cells tr").first
        expect(first).to_contain_text("harbour, cell 1serving away from its home")
        expect(first).to_have_class("degraded")
        for name in "cdefg":
            fleet.servers[name].process.kill()
        expect(page.locator("#served")).to_contain_text("0 of 2")
        page.click("#cells a:has-text('harbour')")
        expect(page).to_have_url(f"{fleet.settings.admin_url(fleet.settings.server('h'))}/?cell=1")


def test_the_page_finds_a_neighbour_when_all_of_its_cells_servers_die(tmp_path, page):  # noqa: F811
    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="d")
    with real_fleet(tmp_path, "abcde", cells=cells, standbys=1, start_s=120) as fleet:
        fleet.settled("d", 1)
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#served")).to_have_text("2 of 2 cells served, 5 of 5 servers up")
        page.click("#pause")
        for name in "abc":
            fleet.servers[name].process.kill()
        expect(page.locator("#served")).to_have_text("1 of 2 cells served, 2 of 5 servers up")
        expect(page.locator("#health")).to_contain_text("cell 0")


def metro(lost_zone):
    """What a survey would give for 270 stations in nine zones, of which one is lost. One cell is full."""
    servers = [Listed(f"s{n}", f"room-{n % 9}", up=n % 9 != lost_zone) for n in range(270)]
    cells = [CellView(n, f"s{n}", True, 1, f"s{n}", state="serving", station=f"<b>Stop {n}") for n in range(270)]
    for cell in cells[lost_zone::9]:
        cell.state = cell.note = "serving away from its home"
    for cell in cells:
        cell.ridership = Ridership(10, 0, 500, "turns")
    cells[200].ridership = Ridership(310, 30, 0, "cache", "the verifier's cache has no room for this session yet")
    return msgspec.json.encode(Surveyed([], cells, servers, {}, {}))


def test_with_270_stations_it_shows_a_lost_zone_and_says_what_it_leaves_out(tmp_path, page):  # noqa: F811
    with real_fleet(tmp_path) as fleet:
        page.route("**/fleet", lambda route: route.fulfill(body=metro(lost_zone=4)))
        page.goto(at_localhost(fleet, "a"))
        expect(page.locator("#zone-list li").first).to_have_text("room-4 0 of 30 up")
        expect(page.locator("#cells-listed")).to_have_text("8 of 270 shown. 23 of the others are in trouble too.")
        expect(page.locator("#cells tr").first).to_contain_text("<b>Stop 200, cell 200room-2refusing riders90%0cache")
        expect(page.locator("#fleet-lead dd:first-of-type")).to_have_text(["99%", "0", "cache"])
        page.click("#all-cells")
        expect(page.locator("#cells tr")).to_have_count(270)
        page.fill("#station", "ROOM-4")
        expect(page.locator("#cells .degraded")).to_have_count(30)
        expect(page.locator("#cells tr")).to_have_count(30)
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
