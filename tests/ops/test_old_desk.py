"""`recover` gives up a server that nobody named only if an edit has removed it, and that is the latest word."""

import pytest
from msgspec.structs import replace
from ops.test_true_reports import FLEET, Scripted, says

from draftcell.cli import recover
from draftcell.editions.edition import Edition, FleetFile, next_edition
from draftcell.protocol.admin import Concern
from draftcell.server import own_file
from draftcell.settings import save_fleet

STUCK = [Concern("settings", "it cannot take edition 3-c", undone=True)]


@pytest.mark.parametrize(
    ("desk", "servers", "concerns", "removed", "gone"),
    [
        ("2-b", "2-b", [], True, True),
        ("2-b", "1-a", STUCK, True, True),
        ("", "", [], True, True),
        ("2-b", "2-b", [], False, False),  # a rival edition, which nothing that answers has, may have added it
        ("2-b", "3-c", [], True, False),
        ("2-b", "2-rival", [], True, False),
        ("2-b", "2-b", STUCK, True, False),
        ("", "1-a", STUCK, True, False),  # the desk does not reach the store
        ("", "", [], False, False),
    ],
)
def test_a_server_that_nobody_named_is_given_up_only_on_the_latest_word(
    monkeypatch, desk, servers, concerns, removed, gone
):
    names = ("new",) if removed else ()

    async def get(server, path, kind):
        return Edition({}, removed=names)

    look = {name: says(name, "standby", concerns=concerns, awaited=["new"])[name] for name in FLEET.ring}
    admin = Scripted(monkeypatch, recover, {name: replace(each, edition=servers) for name, each in look.items()})
    admin.get = get
    monkeypatch.setattr(
        recover, "current_fleet", lambda path: replace(FLEET, edition=desk, removed=names if desk else ())
    )
    with pytest.raises(SystemExit):
        recover.recover(timeout_s=1)
    assert ("new" in admin.given_up) == gone


def settings(names):
    return {"servers": [{"name": name} for name in names]}


def test_an_edition_states_each_removal_until_that_name_is_added_again():
    editions = [next_edition(settings("abcd"), [])]
    for names in "abc", "ab", "abd":
        editions.append(next_edition(settings(names), editions[-1:]))
    assert [each.removed for each in editions] == [(), ("d",), ("c", "d"), ("c",)]


def test_an_edition_does_not_remove_a_server_that_only_an_unheard_rival_has():
    first = next_edition(settings("ab"), [])
    rival, ours = next_edition(settings("abc"), [first]), next_edition(settings("ab"), [first])
    assert (ours.removed, next_edition(settings("ab"), [ours, rival]).removed) == ((), ("c",))


def test_before_any_apply_a_server_remembers_the_removals_of_its_own_file(tmp_path):
    save_fleet(path := tmp_path / "fleet.toml", FLEET)
    edition = own_file.for_start(FleetFile(path), None)[0]
    save_fleet(path, replace(FLEET, servers=FLEET.servers[:2]))
    file = FleetFile(path)
    reloaded = own_file.for_reload(file, edition)
    restarted, new = (own_file.for_start(file, last)[0] for last in (reloaded, None))
    assert [file.fleet(each).removed for each in (reloaded, restarted, new)] == [("s2",), ("s2",), ()]
