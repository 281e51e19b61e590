"""`recover` takes a server that its settings lack for removed only if nothing shows that they may be old."""

import pytest
from msgspec.structs import replace
from ops.test_true_reports import FLEET, Scripted, says

from draftcell.cli import recover
from draftcell.editions.edition import Edition
from draftcell.protocol.admin import Concern

STUCK = [Concern("settings", "it cannot take edition 3-c", undone=True)]


@pytest.mark.parametrize(
    ("desk", "servers", "concerns", "listed", "gone"),
    [
        ("2-b", "2-b", [], False, True),
        ("2-b", "1-a", STUCK, True, True),
        ("", "", [], False, True),
        ("2-b", "3-c", [], True, False),
        ("2-b", "2-rival", [], True, False),
        ("2-b", "2-b", STUCK, False, False),
        ("", "1-a", STUCK, False, False),  # the desk does not reach the store
        ("", "", [], True, False),
    ],
)
def test_a_server_that_nobody_named_is_given_up_only_on_the_latest_word(
    monkeypatch, desk, servers, concerns, listed, gone
):
    async def get(server, path, kind):
        return Edition({"servers": [{"name": "new"}] * listed})

    look = {name: says(name, "standby", concerns=concerns, awaited=["new"])[name] for name in FLEET.ring}
    admin = Scripted(monkeypatch, recover, {name: replace(each, edition=servers) for name, each in look.items()})
    admin.get = get
    monkeypatch.setattr(recover, "current_fleet", lambda path: replace(FLEET, edition=desk))
    with pytest.raises(SystemExit):
        recover.recover(timeout_s=1)
    assert ("new" in admin.given_up) == gone
