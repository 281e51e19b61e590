"""The date that `erase` gives a new erasure."""

from contextlib import asynccontextmanager
from math import inf
from types import SimpleNamespace

import msgspec
import pytest
from ops.test_erase_before_upgrade import FLEET

from draftcell import __version__
from draftcell.admin.client import AbsentError, AdminClient, AdminError
from draftcell.admin.dating import erasure_date
from draftcell.cli.erase import erase
from draftcell.ports import Reading
from draftcell.protocol.admin import Erased, Erasure, ServerDate, ServerStatus
from draftcell.records.store import StoreError
from draftcell.sessions.births import date_of, new_id
from draftcell.sessions.erasures import owner

NOW = 1_800_000_000.0
SILENT = "silent"


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Runs the command at NOW. Returns its exit code, and the dates of the erasures that it sent anywhere."""

    def run(store, server, silent_rounds=0, round_s=0.0, reached="abc", **options):
        sent, clock = set(), SimpleNamespace(passed_s=0.0, rounds=0, time=lambda: NOW)
        clock.monotonic = lambda: clock.passed_s

        async def status(admin, settings, within_s):
            if settings.name == "a":
                clock.rounds, clock.passed_s = clock.rounds + 1, clock.passed_s + round_s
            if server is SILENT or clock.rounds <= silent_rounds or settings.name not in reached:
                raise AbsentError("no answer")
            return ServerStatus(settings.name, 1, False, "", [], release=__version__)

        @asynccontextmanager
        async def request(admin, method, settings, path, within_s, body):
            if server is SILENT or (path == "/erase/date" and server is None):
                raise AbsentError("no answer") if server else AdminError("Not Found")
            if path == "/erase":
                sent.add(owner("ada") + bytes.fromhex(msgspec.json.decode(body, type=Erasure).id))
            answer = msgspec.json.encode(Erased(0, True, edition="") if path == "/erase" else server)
            yield SimpleNamespace(read=lambda: given(answer))

        @asynccontextmanager
        async def opened(settings):
            if store is SILENT:
                raise StoreError("no answer")
            yield SimpleNamespace(read=given, look_at=lambda keys: given([Reading(b"", "", 0, date=store)]))

        def record(fleet, packed):
            sent.add(packed)
            return given("no answer" if store is SILENT else "")

        monkeypatch.setattr(AdminClient, "status", status)
        monkeypatch.setattr(AdminClient, "request", request)
        monkeypatch.setattr("draftcell.admin.dating.opened", opened)
        monkeypatch.setattr("draftcell.admin.dating.time", clock)
        monkeypatch.setattr("draftcell.admin.dating.machine_id", lambda: "desk")
        monkeypatch.setattr("draftcell.cli.erase._record", record)
        with pytest.raises(SystemExit) as ended:
            erase("ada", fleet=file, **{"timeout_s": 0} | options)
        return ended.value.code, list(map(date_of, sent))

    (file := tmp_path / "fleet.toml").write_text(FLEET)
    monkeypatch.setattr("draftcell.cli.erase.RETRY_S", 0.01)
    return run


async def given(value):
    return value


@pytest.mark.parametrize(
    ("store", "server", "date"),
    [
        (NOW - 3600, SILENT, NOW),
        (SILENT, ServerDate(NOW - 3600), NOW),
        (NOW + 3600, ServerDate(NOW), NOW + 3600),
        (NOW + 3600, SILENT, NOW + 3600),
        (NOW, ServerDate(NOW + 60), NOW + 60),
        (SILENT, ServerDate(NOW + 60), NOW + 60),
        (NOW, ServerDate(NOW, born_on=NOW + 600), NOW + 600),
        (None, SILENT, inf),
        (SILENT, None, inf),
    ],
)
def test_it_is_the_latest_that_any_clock_gives_and_never_this_machines_alone(run, store, server, date):
    assert run(store, server)[1] == [date]


@pytest.mark.parametrize(
    ("own", "store", "servers", "date"),
    [
        (900, 100, [100, 100], 100),
        (900, 100, [100], 900),
        (5, None, [5], None),
        (900, None, [100, 100, 100], 900),
        (100, 100, [100, 100, 900], 100),
        (900, 100, [100, 100, 900], 100),
        (100, 100, [100, 900], 900),
        (5, 5, [5, 100], 100),
        (5, 5, [5, 100, 100], 100),
        (100, 900, [100, 100, 100], 900),
        (100, None, [], None),
    ],
)
def test_two_servers_outvote_a_date_that_is_ahead_and_no_single_machine_can_put_it_back(own, store, servers, date):
    assert erasure_date(own, store, list(map(ServerDate, servers))) == date


def test_a_server_that_answers_alone_speaks_for_its_peers_too():
    alone = ServerDate(5, of_peers=100)
    assert erasure_date(5, None, [alone]) == 100 and erasure_date(5, 5, [alone, ServerDate(5)]) == 5


@pytest.mark.parametrize(
    ("own", "theirs", "date"),
    [("desk", "station", 9), ("desk", "desk", None), ("desk", "", None), ("", "station", None)],
)
def test_one_that_has_heard_no_peer_is_a_second_clock_if_it_is_known_to_be_another_machine(own, theirs, date):
    assert erasure_date(5, None, [ServerDate.of_workers([ServerDate(9, machine=theirs)])], own) == date


def test_the_command_dates_an_erasure_by_such_a_server(run):
    assert run(SILENT, ServerDate(NOW, machine="station"), reached="a")[1] == [NOW]
    assert run(SILENT, ServerDate(NOW, machine="desk"), reached="a")[1] == [inf]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two-wrong-dates-spare-erased-text.md")
def test_a_command_on_etcds_machine_that_reaches_no_server_is_not_misled_by_its_date(run):
    assert run(NOW, SILENT)[1] >= [NOW + 3600], "that machine is an hour behind"


def test_an_erasure_that_only_the_store_has_is_unfinished(run, capsys):
    assert run(NOW, SILENT) == (1, [NOW]) and "--id" in capsys.readouterr().err


def test_it_is_that_of_the_commands_start_however_long_nobody_answered(run):
    assert run(SILENT, ServerDate(NOW + 30), silent_rounds=2, round_s=10.0, timeout_s=600) == (0, [NOW])


def test_with_no_answer_at_all_nothing_is_erased_and_no_id_is_given(run, capsys):
    assert run(SILENT, SILENT) == (1, [])
    said = capsys.readouterr()
    assert "Nothing was erased" in said.err and "--id" not in said.err and not said.out


def test_a_run_that_finishes_an_erasure_keeps_its_date(run):
    assert run(NOW + 3600, ServerDate(NOW + 3600), id=new_id(NOW - 60, 0).hex()) == (0, [NOW - 60])
