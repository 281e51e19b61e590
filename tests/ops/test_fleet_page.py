"""The live page's view of the whole fleet, in Chromium."""

import pytest
from ops.test_live_page import at_localhost, page  # noqa: F401
from playwright.sync_api import expect
from real_fleet import real_fleet, riders

from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster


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
