"""The picture of a fleet that the live page is given, from servers' answers that the test makes up."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.overview import overview
from draftcell.net.credentials import Credentials
from draftcell.protocol.admin import CellStatus, Concern, Ridership, ServerStatus
from draftcell.server.metrics.survey import FleetSurvey
from draftcell.settings import CellSettings, Fleet, ServerSettings

SERVERS = tuple(ServerSettings(name=name, host=f"{name}.invalid") for name in "abcd")
FLEET = Fleet(servers=SERVERS, cells=(CellSettings(id=0, home="a"),), secret_file="unread", plaintext=True)


def answers(serving=True, concerns=()):
    """Server a leads the cell, with b and c as its standbys, and d is dead."""
    lead = CellStatus(0, "primary", 1, serving, "a", ["b", "c"], "" if serving else "a standby", 0, 0, 0.0)
    follow = CellStatus(0, "standby", 1, False, "a", [], "", 0, 0, 0.0)
    cells = {"a": lead, "b": follow, "c": follow}
    told = {name: ServerStatus(name, 1, False, "", [cell], list(concerns)) for name, cell in cells.items()}
    return told | {"d": AdminError("d: no answer")}


@pytest.mark.parametrize(("missed", "note"), [("d", ""), ("b", "serving, but on a: b cannot be reached")])
def test_a_dead_server_troubles_only_the_cells_that_needed_it(missed, note):
    seen = overview(FLEET, answers(concerns=[Concern("peer", f"{missed} cannot be reached", about=missed)]))
    assert seen.cells[0].note == note
    assert "no answer from d" in seen.causes[0]


@pytest.mark.parametrize(
    ("ridership", "said"),
    [
        (Ridership(200, 120, 0, "cache", "no room"), "120 of 200 requests in the last 30 s, and the limit is cache"),
        (
            Ridership(50, 5, 9, "cpu"),
            "5 of 50 requests in the last 30 s, though nobody is being refused; the nearest limit is cpu",
        ),
        (Ridership(200, 19, 0, "cache", "no room"), None),
        (Ridership(4, 4, 9, "turns"), None),
    ],
)
def test_status_says_when_many_riders_are_late_and_which_limit_holds_them(ridership, said):
    told = answers()
    told["a"].cells[0].ridership = ridership
    assert overview(FLEET, told).causes[1:] == ([f"riders of cell 0 are late: {said}"] if said else [])


@pytest.mark.parametrize("served_again", [True, False])
def test_a_cell_is_shown_as_not_served_only_after_a_second_look(monkeypatch, served_again):
    looks = [answers(serving=False), answers(serving=served_again)]

    async def statuses(admin, servers):
        look = looks.pop(0)
        return {server.name: look[server.name] for server in servers}

    monkeypatch.setattr(AdminClient, "statuses", statuses)
    survey = FleetSurvey(SimpleNamespace(resources=SimpleNamespace(fleet=FLEET)), Credentials(None))
    assert json.loads(asyncio.run(survey.json()))["cells"][0]["serving"] == served_again
