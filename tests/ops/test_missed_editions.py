"""A server that was away for an edit obeys its denials at once, and takes the rest only if it could start on it."""

import asyncio
import json
import signal
import socket
import sqlite3
from contextlib import closing, contextmanager

import aiohttp
import pytest
from identity import Signer, key_set, rider_settings
from msgspec.structs import replace
from real_fleet import first_tokens, real_fleet, until

from draftcell.cli.apply import apply_file
from draftcell.errors import UserError
from draftcell.lab.cluster.certificates import write_secret
from draftcell.net.credentials import Credentials
from draftcell.protocol import phone as wire
from draftcell.settings import ModelSettings, load_fleet, save_fleet

pytestmark = pytest.mark.cluster

REQUEST, REVOKED = wire.Request("Next train?", 1, 20), f"{wire.DENIED}the token has been revoked"
LINE = '{"prompt": [1, 9], "reply": [7, 2], "guesses": [[7, 8], [5, 2]], "confidences": [[0.6, 0.1], [0.4, 0.3]]}\n'
with_and_without_workers = pytest.mark.parametrize("workers", [{}, {"a": 2}])


def apply(fleet, **changes):
    desk = fleet.folder / "desk.toml"
    save_fleet(desk, replace(load_fleet(desk if desk.exists() else fleet.file), **changes))
    return fleet.run("apply", file=desk)


def answer(fleet, name, token="rider", origin=None, relay=False):
    """What one link that asks for REQUEST gets from that server: "text", or why it was closed."""

    async def ask():
        url = fleet.settings.phone_url(fleet.settings.server(name))
        async with aiohttp.ClientSession() as http, http.ws_connect(url, origin=origin, ssl=fleet.tls or True) as link:
            for message in (
                wire.Hello(wire.VERSION, 0, token, relays=True),
                wire.Alive(lost=True) if relay else wire.Ask(1, REQUEST),
            ):
                await link.send_bytes(wire.encode(message))
            while (heard := await link.receive()).type == aiohttp.WSMsgType.BINARY:
                if isinstance(message := wire.to_phone.decode(heard.data), wire.Ack) and message.tokens:
                    return "text"
                if isinstance(message, wire.Status) and message.relayed:
                    await link.send_bytes(wire.encode(wire.Ask(1, REQUEST)))
            return heard.extra and heard.extra.removesuffix(wire.BY_PRIMARY)

    return asyncio.run(asyncio.wait_for(ask(), 40))


@contextmanager
def store_down(fleet):
    with closing(sqlite3.connect(fleet.folder / "records.sqlite", isolation_level=None, timeout=30)) as db:
        db.execute("BEGIN EXCLUSIVE")
        yield


@with_and_without_workers
def test_a_home_that_lacks_a_file_obeys_the_denials_and_leads_nothing(tmp_path, workers):
    with real_fleet(tmp_path, workers=workers) as fleet:
        fleet.kill("a")
        (published := tmp_path / "map.bin").write_text("a map")
        edit = {"publish": {"map": str(published)}, "origins": ("https://app.example",), "revoked": ("rider",)}
        assert apply(fleet, **edit).returncode == 3
        published.unlink()
        fleet.start("a")
        fleet.opened()
        assert answer(fleet, "a") == REVOKED
        until(lambda: "cannot take edition" in fleet.http("a", "/status")[1])
        with pytest.raises(aiohttp.WSServerHandshakeError):
            answer(fleet, "a", "other", origin="http://localhost")
        until(lambda: fleet.cell("a")["role"] == "standby")
        assert fleet.run("status").returncode == 3

        assert apply(fleet, revoked=("rider", "thief")).returncode == 1  # no server has the file now
        assert [answer(fleet, name, "thief") for name in "abc"] == [REVOKED] * 3
        assert fleet.cell("a")["role"] == "standby"
        for name in "abc":
            fleet.kill(name)
        with store_down(fleet):
            fleet.start("a")
            fleet.opened()
            assert answer(fleet, "a", "thief") == REVOKED

        published.write_text("a map")
        fleet.start("b"), fleet.start("c")
        fleet.settled("a")


@with_and_without_workers
def test_a_primary_that_was_paused_hears_of_a_revocation_from_its_standbys_while_the_store_is_down(tmp_path, workers):
    with real_fleet(tmp_path, workers=workers) as fleet:
        assert apply(fleet).returncode == 0
        with store_down(fleet):
            (paused := fleet.servers["a"].process).send_signal(signal.SIGSTOP)
            assert apply(fleet, revoked=("rider",)).returncode == 3
            paused.send_signal(signal.SIGCONT)
            until(lambda: json.loads(fleet.http("a", "/settings")[1])["settings"].get("revoked"))
            assert answer(fleet, "a") == REVOKED


def test_servers_that_were_all_down_for_a_revocation_never_serve_the_name_once_the_store_is_back(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        asyncio.run(first_tokens(fleet, REQUEST))
        assert apply(fleet).returncode == 0
        fleet.kill("a"), fleet.kill("b")
        assert apply(fleet, revoked=("rider",)).returncode == 3
        with store_down(fleet):
            fleet.start("a"), fleet.start("b")
            fleet.opened()
            assert fleet.run("reload").returncode == 0  # so the look with which each started has failed
        leader = until(lambda: next((name for name in "ab" if fleet.cell(name).get("serving")), None))
        assert answer(fleet, leader) == REVOKED


def test_a_server_that_lacks_the_new_providers_keys_stops_trusting_the_old(tmp_path):
    (first := tmp_path / "old.json").write_text(key_set(old := Signer("old")))
    (second := tmp_path / "new.json").write_text(key_set(Signer("new")))
    with real_fleet(tmp_path, secure=True, riders=rider_settings(first)) as fleet:
        assert answer(fleet, "a", old.token()) == "text"
        fleet.kill("a")
        assert apply(fleet, riders=rider_settings(second)).returncode == 3
        second.unlink()
        fleet.start("a")
        fleet.opened()
        until(lambda: "cannot take edition" in fleet.http("a", "/status")[1])
        assert "cannot be checked" in answer(fleet, "a", old.token())


def test_no_edition_that_a_server_could_not_start_on_replaces_the_one_that_works(tmp_path):
    with real_fleet(tmp_path) as fleet, socket.create_server(("127.0.0.1", next(fleet.ports))) as taken:
        a, b, c = fleet.settings.servers
        (replies := tmp_path / "model-2.jsonl").write_text(LINE)
        for edit, why in [
            ({"servers": (a, b, replace(c, port=taken.getsockname()[1]))}, "cannot listen on"),
            ({"servers": (a, b, c), "model": ModelSettings(replies=str(replies))}, "model-2.jsonl"),
        ]:
            fleet.kill("c")
            assert apply(fleet, **edit).returncode == 3
            if "model" in edit:
                replies.unlink()
            fleet.start("c")
            fleet.opened()
            until(lambda: why in fleet.http("c", "/status")[1])  # noqa: B023


def test_a_refused_secret_is_never_used_and_keeps_no_revocation_out_even_after_a_pause_or_by_a_relay(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        assert apply(fleet).returncode == 0
        write_secret(refused := tmp_path / "secret-2")
        save_fleet(fleet.file, replace(fleet.settings, secret_file=str(refused)))
        assert [fleet.http(name, "/reload", "POST")[0] for name in "abc"] == [409] * 3
        (paused := fleet.servers["c"].process).send_signal(signal.SIGSTOP)
        assert fleet.run("reload", "c", file=tmp_path / "desk.toml").returncode == 3
        assert apply(fleet, revoked=("thief",)).returncode == 1
        paused.send_signal(signal.SIGCONT)
        fleet.settled("a")
        for name, relay in [("a", False), ("b", True), ("c", True)]:
            assert answer(fleet, name, fleet.credentials.issue("phone", name), relay=relay) == "text"
            assert answer(fleet, name, fleet.credentials.issue("phone", "thief"), relay=relay) == REVOKED
            assert "not signed" in answer(fleet, name, Credentials(str(refused)).issue("phone", name), relay=relay)


def test_with_the_store_down_an_interrupted_revocation_can_be_run_again_and_too_many_names_are_refused(
    tmp_path, monkeypatch
):
    async def interrupted(*_):
        raise asyncio.CancelledError

    with real_fleet(tmp_path, "ab") as fleet:
        assert apply(fleet).returncode == 0
        save_fleet(desk := tmp_path / "desk.toml", replace(load_fleet(desk), revoked=("rider",)))
        with store_down(fleet):
            monkeypatch.setattr("draftcell.cli.apply.reload_all", interrupted)
            with pytest.raises(asyncio.CancelledError):
                asyncio.run(apply_file(desk))
            monkeypatch.setattr("draftcell.editions.shelf.MOST_BYTES", 100)
            with pytest.raises(UserError, match="bytes in the record store"):
                asyncio.run(apply_file(desk))
            assert apply(fleet).returncode == 0
            assert answer(fleet, "a") == REVOKED


def test_the_list_of_candidates_is_written_again_with_the_rest_of_a_deleted_folder(tmp_path):
    with real_fleet(tmp_path, "ab"):
        (tmp_path / "b").rename(tmp_path / "gone")
        until((tmp_path / "b" / "candidates.json").exists)


@with_and_without_workers
def test_with_the_store_down_a_revocation_counts_only_once_it_is_on_disk(tmp_path, workers):
    with real_fleet(tmp_path, "ab", workers=workers) as fleet:
        assert apply(fleet).returncode == 0
        (kept := tmp_path / "a" / "settings.json.gz").unlink()
        kept.mkdir()  # so that it cannot be written
        with store_down(fleet):
            done = apply(fleet, revoked=("rider",))
            assert done.returncode == 1 and "on a: cannot write" in done.stderr
            kept.rmdir()
            assert apply(fleet).returncode == 0


@with_and_without_workers
def test_with_the_store_down_a_long_list_of_names_can_be_revoked(tmp_path, workers):
    with real_fleet(tmp_path, "ab", workers=workers) as fleet:
        assert apply(fleet).returncode == 0
        with store_down(fleet):
            assert apply(fleet, revoked=("rider", *(f"{n:036}" for n in range(28_000)))).returncode == 0
            assert answer(fleet, "a") == REVOKED


def test_a_name_can_be_revoked_before_a_new_store_is_adopted(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        assert apply(fleet).returncode == 0
        desk = tmp_path / "desk.toml"
        desk.write_text(desk.read_text().replace("records.sqlite", "new.sqlite"))
        assert apply(fleet, revoked=("rider",)).returncode == 0
        assert answer(fleet, "a") == REVOKED


@pytest.fixture
def rivals(tmp_path, edits):
    """The home has had that many edits. Its standbys, which know nothing of them, have revoked the rider."""
    with real_fleet(tmp_path) as fleet:
        assert apply(fleet).returncode == 0
        first = (desk := tmp_path / "desk.toml").read_text()
        fleet.kill("b"), fleet.kill("c")
        for number in range(edits):
            assert apply(fleet, revoked=(f"thief{number}",)).returncode == 3
        fleet.kill("a")
        with store_down(fleet):
            fleet.start("b"), fleet.start("c")
            fleet.opened()
            desk.write_text(first)
            assert apply(fleet, revoked=("rider",)).returncode == 3
        fleet.start("a")
        until(lambda: fleet.cell("a").get("serving"))
        yield fleet


@pytest.mark.parametrize("edits", [1])
def test_status_does_not_pass_two_editions_of_one_number(rivals):
    rivals.settled("a")
    assert rivals.run("status").returncode == 3


@pytest.mark.parametrize("edits", [1, 2])
def test_a_returning_home_obeys_the_denials_of_its_standbys_rival_edition(rivals):
    assert answer(rivals, "a") == REVOKED
