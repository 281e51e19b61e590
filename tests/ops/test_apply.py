"""`apply` and `settings`, on real servers."""

import json
import shutil
import sqlite3
import tomllib
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, riders, until

from draftcell.editions.edition import OWN_KEYS
from draftcell.lab.cluster.certificates import write_secret
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.records.store import EDITION
from draftcell.settings import CellSettings, ModelSettings, OwnVerifier, load_fleet, save_fleet

pytestmark = pytest.mark.cluster


def desk(fleet, name="desk"):
    """An operator's own copy of the file."""
    return shutil.copy(fleet.file, fleet.folder / f"{name}.toml")


def apply(fleet, file, *flags, **changes):
    save_fleet(file, replace(load_fleet(file), **changes))
    return fleet.run("apply", *flags, file=file)


def said(fleet, name):
    try:
        return json.loads(fleet.http(name, "/status")[1])
    except OSError:
        return {}


def has(fleet, name, file):
    return said(fleet, name).get("edition") == load_fleet(file).edition


def stored(fleet, value=None):
    with closing(sqlite3.connect(fleet.folder / "records.sqlite", timeout=30)) as db, db:
        if value is not None:
            db.execute("UPDATE records SET value = ? WHERE cell = ?", (value, EDITION))
        return db.execute("SELECT value FROM records WHERE cell = ?", (EDITION,)).fetchone()[0]


def keep_only_credentials(file):
    document = tomllib.loads(file.read_text())
    file.write_bytes(msgspec.toml.encode({key: document[key] for key in OWN_KEYS if key in document}))


def with_cell(file, number=7, home="b"):
    return (*load_fleet(file).cells, CellSettings(id=number, home=home))


@pytest.mark.parametrize("workers", [{}, {"b": 2}])
def test_an_edit_reaches_every_server_and_one_that_returns_and_one_that_joins(tmp_path, workers):
    with real_fleet(tmp_path, "abcd", secure=True, workers=workers) as fleet, riders(fleet, ["rider"]):
        file, new = desk(fleet), fleet.new_server("e")
        fleet.kill("d")
        edit = {"cells": with_cell(file), "servers": (*fleet.settings.servers, new), "prefixes": {"help": "Be brief."}}
        trial = apply(fleet, file, "--check", **edit)
        assert (trial.returncode, load_fleet(file).edition, fleet.cell("b", 7)) == (0, "", {})
        assert '+ cells.7: {"id": 7, "home": "b"}' in trial.stdout and "+ servers.e:" in trial.stdout

        done = apply(fleet, file)
        assert (done.returncode, done.stderr) == (3, "no answer from d, e; each takes it when it starts or returns\n")
        assert all(has(fleet, name, file) for name in "abc")
        assert b"Be brief" not in stored(fleet) and b"secret" not in stored(fleet)

        fleet.start("d")  # with the old file
        until(lambda: has(fleet, "d", file))
        keep_only_credentials(fleet.file)
        fleet.settings = load_fleet(file)
        fleet.start("e")
        fleet.settled("b", 7)
        assert "2 of 2 cells served, 5 of 5 servers up" in fleet.run("status").stdout
        assert apply(fleet, file).returncode == 0
        (tmp_path / "printed.toml").write_text(fleet.run("settings").stdout)
        assert load_fleet(tmp_path / "printed.toml") == load_fleet(file)


def test_a_bad_edit_is_refused_and_changes_nothing(tmp_path):
    with real_fleet(tmp_path) as fleet:
        good, (a, b, c) = desk(fleet), fleet.settings.servers
        assert "add --deleting 0" in apply(fleet, desk(fleet, "first"), cells=()).stderr
        assert apply(fleet, good).returncode == 0
        before = stored(fleet)
        for edit, why in [
            ({"cells": ()}, "add --deleting 0"),
            ({"retention_s": 90}, "add --deleting retention_s"),
            ({"servers": (a, b)}, "c is still at work, so drain it before you remove it"),
            ({"servers": (a, b, replace(c, peer_port=next(fleet.ports)))}, "before you change its address"),
            ({"publish": {"ngrams": "gone.bin"}}, "on a, b, c: publish:"),
            ({"model": ModelSettings(name="plugin:mistyped")}, "no installed package has the entry point 'mistyped'"),
            ({"corpus": "gone.jsonl"}, "gone.jsonl"),
        ]:
            refused = apply(fleet, shutil.copy(good, tmp_path / "bad.toml"), **edit)
            assert (refused.returncode, "nothing was applied" in refused.stderr) == (2, True)
            assert why in refused.stderr and stored(fleet) == before
        assert fleet.cell("a")["serving"]
        assert apply(fleet, good, "--deleting", 0, cells=()).returncode == 0
        assert fleet.cell("a") == {}


def test_a_first_edition_is_refused_while_nothing_shows_what_it_would_delete(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        fleet.kill("a"), fleet.kill("b")
        refused = apply(fleet, file := desk(fleet), retention_s=15)
        assert (refused.returncode, "nothing shows what this would delete" in refused.stderr) == (2, True)
        assert apply(fleet, file, "--over", "unknown").returncode == 3


@pytest.mark.parametrize("dead", "ad")
def test_a_sites_machine_that_cannot_be_told_leaves_only_on_the_operators_word(tmp_path, dead):
    with real_fleet(tmp_path) as fleet:
        servers = (*fleet.settings.servers, replace(fleet.new_server("d"), disk_only=True))
        fleet.write(replace(fleet.settings, servers=servers, cells=(CellSettings(id=0, home="a", site_disk="d"),)))
        fleet.run("apply")
        fleet.start("d")
        until(lambda: fleet.cell("b").get("site_disk") == "d")
        fleet.kill(dead)
        file, left = desk(fleet), tuple(each for each in servers if each.name != dead)
        assert apply(fleet, file, cells=(CellSettings(id=0, home="b"),)).returncode == 3  # now only the record says so
        refused = apply(fleet, file, servers=left)
        assert (refused.returncode, f"add --deleting {dead}" in refused.stderr) == (2, True)
        assert apply(fleet, file, "--deleting", dead).returncode == 0


def test_a_sites_silent_home_gets_another_machine_only_on_the_operators_word(tmp_path):
    with real_fleet(tmp_path) as fleet:
        servers = (*fleet.settings.servers, replace(fleet.new_server("d"), disk_only=True))
        fleet.write(replace(fleet.settings, servers=servers, cells=(CellSettings(id=0, home="a", site_disk="d"),)))
        fleet.run("apply")
        fleet.kill("a")
        refused = apply(fleet, file := desk(fleet), servers=(fleet.new_server("a"), *servers[1:]))
        assert (refused.returncode, "add --deleting a" in refused.stderr) == (2, True)
        assert apply(fleet, file, "--deleting", "a").returncode == 3


def test_a_desk_with_another_secret_applies_nothing(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        write_secret(tmp_path / "other")
        refused = apply(fleet, desk(fleet), secret_file="other")
        assert (refused.returncode, "not signed with this fleet's secret" in refused.stderr) == (2, True)


def test_one_operator_does_not_undo_anothers_edit_unknowingly(tmp_path):
    with real_fleet(tmp_path) as fleet:
        ann = desk(fleet, "ann")
        assert apply(fleet, ann).returncode == 0
        bob = shutil.copy(ann, tmp_path / "bob.toml")
        assert apply(fleet, ann, revoked=("thief",)).returncode == 0
        refused = apply(fleet, bob, retention_s=1000)
        assert refused.returncode == 2 and '- revoked: ["thief"]' in refused.stdout
        assert f"--over {load_fleet(ann).edition}" in refused.stderr and has(fleet, "a", ann)
        assert apply(fleet, bob, "--over", load_fleet(ann).edition).returncode == 0
        assert has(fleet, "a", bob)

        fleet.write(replace(fleet.settings, revoked=("thief",)))
        assert "now come from `draftcell apply`; nothing was reloaded" in fleet.run("reload").stderr


def test_a_restored_store_undoes_no_edit(tmp_path):
    with real_fleet(tmp_path) as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        old_file, old_value = shutil.copy(file, tmp_path / "old.toml"), stored(fleet)
        assert apply(fleet, file, cells=with_cell(file)).returncode == 0
        stored(fleet, old_value)
        assert "this is not an edit of" in apply(fleet, old_file, revoked=("thief",)).stderr
        until(lambda: load_fleet(file).edition.encode() in stored(fleet))
        fleet.settled("b", 7)

        for name in "abc":  # so that nothing which answers knows of cell 7
            fleet.kill(name)
        stored(fleet, old_value)
        assert apply(fleet, old_file).returncode == 3
        for name in "abc":
            fleet.start(name)
        fleet.settled("b", 7)
        until(lambda: "was made with no knowledge of" in fleet.run("status").stdout)
        assert "add --deleting 7" in apply(fleet, old_file).stderr
        merged = apply(fleet, old_file, "--over", load_fleet(file).edition, cells=load_fleet(file).cells)
        assert merged.returncode == 0 and "no knowledge" not in fleet.run("status").stdout


def test_a_server_starts_from_its_own_copy_while_the_store_is_down_and_replaces_a_damaged_one(tmp_path):
    with real_fleet(tmp_path) as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        keep_only_credentials(fleet.file)
        fleet.kill("c")
        with closing(sqlite3.connect(tmp_path / "records.sqlite", isolation_level=None, timeout=30)) as db:
            db.execute("BEGIN EXCLUSIVE")
            fleet.start("c")
            until(lambda: has(fleet, "c", file))
            assert "the record store does not answer" in apply(fleet, file, retention_s=2000).stderr
            assert "3 of 3 servers up" in fleet.run("status", file=file).stdout
        fleet.kill("c")
        whole = (kept := tmp_path / "c" / "settings.json.gz").read_bytes()
        kept.write_bytes(whole[:40] + bytes([whole[40] ^ 1]) + whole[41:])
        fleet.start("c")
        until(lambda: has(fleet, "c", file))


def test_a_name_is_revoked_while_the_store_is_down_and_an_absent_server_hears_of_it_later(tmp_path):
    with real_fleet(tmp_path, "abcd", workers={"b": 2}) as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        before, rival = stored(fleet), shutil.copy(file, tmp_path / "rival.toml")
        fleet.kill("d")
        with closing(sqlite3.connect(tmp_path / "records.sqlite", isolation_level=None, timeout=30)) as db:
            db.execute("BEGIN EXCLUSIVE")
            assert apply(fleet, file, revoked=("thief",)).returncode == 3
            assert all(json.loads(fleet.http(name, "/settings")[1])["settings"]["revoked"] for name in "abc")
            assert "this is not an edit of" in apply(fleet, rival, revoked=("other",)).stderr
        assert fleet.run("reload", "a", file=file).returncode == 0
        until(lambda: stored(fleet) != before)
        fleet.start("d")
        until(lambda: all(has(fleet, name, file) for name in "abcd"))


def test_what_needs_a_restart_waits_for_one_and_a_server_that_was_away_makes_its_own(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        fleet.kill("d")
        a, b, c, d = fleet.settings.servers
        servers = a, b, replace(c, verifier=OwnVerifier(max_batch=32)), replace(d, admin_port=next(fleet.ports))
        done = apply(fleet, file := desk(fleet), servers=servers, cells=with_cell(file, home="c"))
        assert "verifier changes at the next `draftcell restart` of c" in done.stdout
        assert fleet.cell("c", 7) and "its new verifier waits" in fleet.run("status", file=file).stdout
        fleet.settings = load_fleet(file)
        fleet.start("d")
        until(lambda: has(fleet, "d", file))
        assert fleet.run("restart", "c", file=file).returncode == 0
        assert "its new verifier waits" not in fleet.run("status", file=file).stdout


def test_a_server_that_lacks_a_named_file_says_so_and_takes_the_edition_once_it_has_it(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("c")
        (published := tmp_path / "ngrams.bin").write_text("table")
        file = desk(fleet)
        assert apply(fleet, file, publish={"ngrams": str(published)}).returncode == 3
        published.unlink()
        fleet.start("c")
        until(lambda: "on c: it cannot take edition" in fleet.run("status").stdout)
        published.write_text("table")
        assert apply(fleet, file).returncode == 0 and has(fleet, "c", file)


def test_a_server_can_join_with_only_the_new_secret_after_a_rotation(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        file = desk(fleet)
        assert apply(fleet, file).returncode == 0
        write_secret(tmp_path / "secret-2")
        old, new = fleet.settings.secret_file, str(tmp_path / "secret-2")
        for first, *others in [(old, new), (new, old), (new,)]:
            fleet.write(replace(fleet.settings, secret_file=first, other_secret_files=tuple(others)))
            assert fleet.run("reload").returncode == 0
        fleet.kill("c")
        shutil.rmtree(tmp_path / "c")
        keep_only_credentials(fleet.file)
        fleet.start("c")
        until(lambda: has(fleet, "c", file))


def test_the_servers_of_a_new_fleet_wait_for_its_first_edition(tmp_path):
    with real_fleet(tmp_path / "first", "ab") as fleet:
        fleet.kill("a"), fleet.kill("b")
        file = shutil.copy(fleet.file, tmp_path / "desk.toml")
        (own := tmp_path / "own.toml").write_text("")
        for name in "ab":
            options = "--fleet", own, "--name", name, "--data", tmp_path / name
            fleet.children.start(f"new-{name}", *DRAFTCELL, "serve", *options)
        until(lambda: "nobody has run `draftcell apply`" in fleet.log("new-a"))
        assert "a new fleet of 2 servers and 1 cells" in fleet.run("apply", file=file).stdout
        until(lambda: fleet.cell("a").get("serving"))


def test_a_first_apply_waits_for_the_servers_that_were_waiting_for_it(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        file = desk(fleet)
        for name in "ab":
            fleet.kill(name)
            shutil.rmtree(tmp_path / name)
        for store in tmp_path.glob("records.sqlite*"):
            store.unlink()
        keep_only_credentials(fleet.file)
        for name in "ab":
            fleet.start(name)
        until(lambda: all("waiting for the fleet's settings" in fleet.log(name) for name in "ab"))
        done = fleet.run("apply", file=file)
        assert (done.returncode, done.stderr) == (0, "") and all(has(fleet, name, file) for name in "ab")
