"""A revocation needs no record store, however that fails."""

import sqlite3
from contextlib import closing

import pytest
from ops.test_missed_editions import REVOKED, answer, apply, store_down, with_and_without_workers
from real_fleet import real_fleet

pytestmark = pytest.mark.cluster


def database(path):
    return closing(sqlite3.connect(path, isolation_level=None, timeout=30))


def test_a_name_is_revoked_while_the_store_takes_no_writes(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet, database(tmp_path / "records.sqlite") as db:
        assert apply(fleet).returncode == 0
        for (table,) in db.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall():
            for verb in "INSERT", "UPDATE":
                db.execute(f"CREATE TRIGGER {verb}_{table} BEFORE {verb} ON {table} BEGIN SELECT missing(); END")
        assert [apply(fleet, revoked=("rider",)).returncode for _ in range(2)] == [0, 0]
        assert answer(fleet, "a") == REVOKED
        assert apply(fleet, retention_s=1000).returncode == 2


@with_and_without_workers
def test_a_name_is_revoked_while_only_the_desk_reaches_the_store(tmp_path, workers):
    with real_fleet(tmp_path, "ab", workers=workers) as fleet:
        assert apply(fleet).returncode == 0
        with database(tmp_path / "records.sqlite") as db, database(tmp_path / "reached.sqlite") as reached:
            db.backup(reached)
        desk = tmp_path / "desk.toml"
        desk.write_text(desk.read_text().replace("records.sqlite", "reached.sqlite"))
        with store_down(fleet):
            assert apply(fleet, revoked=("rider",)).returncode == 0
            assert answer(fleet, "a") == REVOKED
