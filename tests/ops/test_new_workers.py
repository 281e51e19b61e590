"""A worker that replaces another knows all that the old one did, and a hub's workers stop together."""

import asyncio
import json
import secrets
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest
from fuzz.sockets import RawLink
from identity import Signer, key_set, provider, rider_settings
from msgspec.structs import replace
from ops.test_workers import worker_of
from real_fleet import real_fleet, until
from tools import need

from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.net.credentials import Credentials
from draftcell.protocol.phone import VERSION, Decoding, Hello, Status
from draftcell.server.hub import WORKER
from draftcell.settings import CellSettings, ModelSettings, PilotSettings, load_fleet

pytestmark = pytest.mark.cluster

CELLS = tuple(CellSettings(id=cell, home="a") for cell in range(2))


def hub(folder, names="ab", **changes):
    return real_fleet(folder, names, cells=CELLS, workers={"a": 2}, start_s=90, **changes)


def piloted(folder):
    cells = CELLS[0], CellSettings(id=1, home="c")
    pilot = PilotSettings(stations=("a",), model=ModelSettings(seed=2))
    return real_fleet(folder, "abcd", cells=cells, workers={"a": 2}, start_s=90, pilot=pilot)


def renew(fleet, number=0):
    ended = fleet.log("a").count("has ended")
    worker_of(fleet, "a", number).kill()
    until(lambda: fleet.log("a").count("has ended") > ended and fleet.cell("a", number))


def lets_in(fleet, token, cells=(0, 1)):
    """By each worker."""

    def tried(cell):
        with RawLink(fleet.settings.servers[0].port, fleet.tls) as link:
            link.say(Hello(VERSION, cell, token))
            return isinstance(link.read(), Status)

    return [tried(cell) for cell in cells]


def apply(fleet, **changes):
    fleet.write(replace(fleet.settings, edition=load_fleet(fleet.file).edition, **changes))
    done = fleet.run("apply")
    assert done.returncode == 0, done.stdout + done.stderr


def reply(fleet, request, cell=0):
    async def ask():
        async with fleet.client("rider", cell=cell) as client:
            return [token async for token in client.ask(request, new=True)]

    return asyncio.run(ask())


def test_old_and_new_workers_keep_the_files_and_denials_of_the_last_reload_that_passed(tmp_path):
    (keys := tmp_path / "keys.json").write_text(key_set(signer := Signer("k1")))
    with hub(tmp_path, secure=True, riders=rider_settings(keys)) as fleet:
        fleet.write(replace(fleet.settings, revoked=("mallory",)))
        assert fleet.http("a", "/reload", "POST")[0] == 200
        (tmp_path / "secret").write_text(secrets.token_urlsafe(32))
        Path(fleet.settings.tls.cert).write_text("half a file")
        keys.unlink()
        assert fleet.http("a", "/reload", "POST")[0] == 409
        renew(fleet)
        refused = Credentials(fleet.settings.secret_file)
        for token in fleet.credentials.issue("phone", "ada"), signer.token():
            assert lets_in(fleet, token) == [True, True]
        for token in fleet.credentials.issue("phone", "mallory"), refused.issue("phone", "eve"):
            assert lets_in(fleet, token) == [False, False]
        assert fleet.http("a", "/settings", headers=refused.headers("admin", "eve"))[0] == 401
        fleet.settled("a")


def test_a_name_is_revoked_and_a_new_worker_has_the_keys_while_a_provider_that_was_applied_is_down(tmp_path):
    with provider(signer := Signer("k1")) as identity, hub(tmp_path, secure=True) as fleet:
        apply(fleet, riders=identity.settings)
        identity.status = 503
        apply(fleet, revoked=("mallory",))
        (tmp_path / "a" / "rider-keys.json").unlink(missing_ok=True)
        renew(fleet)
        assert lets_in(fleet, signer.token()) == [True, True]
        assert lets_in(fleet, signer.token("mallory")) == [False, False]


def test_a_revocation_does_not_wait_for_a_worker_that_hangs_as_it_starts(tmp_path):
    with hub(tmp_path, secure=True) as fleet:
        station = psutil.Process(fleet.servers["a"].process.pid)
        before = set(station.children())
        worker_of(fleet, "a", 0).kill()
        until(lambda: [each for each in set(station.children()) - before if WORKER in each.cmdline()])[0].suspend()
        fleet.write(replace(fleet.settings, revoked=("mallory",)))
        fleet.run("reload", "a")
        assert lets_in(fleet, token := fleet.credentials.issue("phone", "mallory"), [1]) == [False]
        until(lambda: fleet.cell("a", 0))
        assert lets_in(fleet, fleet.credentials.issue("phone", "ada")) == [True, True]
        assert lets_in(fleet, token) == [False, False]


def test_a_new_worker_does_not_give_the_model_of_a_pilot_that_was_withdrawn(tmp_path):
    with piloted(tmp_path) as fleet:

        def model():
            tokens = reply(fleet, request := Request("Next train?", secrets.randbits(32), 10))
            return next(seed for seed in (1, 2) if tokens == target_reply(seed, request))

        until(lambda: model() == 2)
        apply(fleet, pilot=None)
        until(lambda: model() == 1)
        fleet.kill("d")  # so that the usual model has no more verifiers than the new worker's
        renew(fleet)
        until(lambda: fleet.cell("a").get("serving"))
        assert [model() for _ in range(3)] == [1] * 3


def test_a_hub_listens_on_no_port_but_its_three(tmp_path):
    with hub(tmp_path, secure=True) as fleet:
        station, me = psutil.Process(fleet.servers["a"].process.pid), fleet.settings.servers[0]
        sockets = [each for one in (station, *station.children()) for each in one.net_connections("tcp")]
        assert {each.laddr.port for each in sockets if each.status == "LISTEN"} == {
            me.port,
            me.peer_port,
            me.admin_port,
        }


def test_a_hub_that_waits_for_a_reply_before_it_stops_keeps_every_worker_and_takes_commands(tmp_path):
    request = Request("Next train?", 3, 8000, decoding=Decoding(ignore_eos=True))

    def operate():
        apply(fleet, pilot=None)
        for name in "ab":
            fleet.servers[name].process.terminate()
        until(lambda: any(fleet.cell(name, 1).get("serving") for name in "cd"))
        for command in ("erase", "somebody"), ("reload",):
            assert fleet.run(*command).returncode == 0
        renew(fleet, 1)
        assert json.loads(fleet.http("a", "/status")[1])["draining"]

    async def ride():
        async with fleet.client("rider") as client:
            tokens = aiter(client.ask(request, new=True))
            assert await anext(tokens) == target_reply(2, request)[0]
            operating = asyncio.create_task(asyncio.to_thread(operate))
            while not operating.done():
                await anext(tokens)
            await operating

    with piloted(tmp_path) as fleet:
        until(lambda: reply(fleet, first := Request("Lifts?", secrets.randbits(32), 5)) == target_reply(2, first))
        asyncio.run(ride())
        assert fleet.servers["a"].process.wait(60) == 0


def test_a_revocation_reaches_the_running_worker_and_the_heir_of_a_paused_one(tmp_path):
    with hub(tmp_path, secure=True) as fleet:
        worker_of(fleet, "a", 0).suspend()
        fleet.write(replace(fleet.settings, revoked=("mallory",)))
        fleet.servers["a"].process.send_signal(signal.SIGHUP)
        until(lambda: "worker 0 has ended" in fleet.log("a") and fleet.cell("a", 0))
        until(lambda: lets_in(fleet, fleet.credentials.issue("phone", "ada")) == [True, True])
        assert lets_in(fleet, fleet.credentials.issue("phone", "mallory")) == [False, False]


def test_a_new_worker_obeys_the_denials_of_an_edition_that_its_server_cannot_take(tmp_path):
    with hub(tmp_path, "abc", secure=True) as fleet:
        apply(fleet)
        fleet.kill("a")
        (table := tmp_path / "table").write_text("table")
        edition = load_fleet(fleet.file).edition
        fleet.write(replace(fleet.settings, edition=edition, revoked=("mallory",), publish={"table": str(table)}))
        assert fleet.run("apply").returncode == 3
        table.unlink()
        fleet.start("a")
        fleet.opened(90)
        until(lambda: "cannot take edition" in fleet.http("a", "/status")[1])
        renew(fleet)
        for cell in CELLS:
            for name, status in ("ada", 200), ("mallory", 401):
                headers = fleet.credentials.headers("admin", name)
                assert fleet.http("a", f"/live?cell={cell.id}", headers=headers)[0] == status


def test_a_server_that_has_left_the_fleet_file_still_replaces_its_workers(tmp_path):
    with hub(tmp_path, "abc") as fleet:
        assert fleet.run("drain", "a").returncode == 0
        servers = fleet.settings.servers
        apply(fleet, servers=servers[1:], cells=tuple(replace(cell, home="b") for cell in CELLS))
        fleet.settings = replace(fleet.settings, servers=servers)
        until(lambda: "reloaded" in fleet.log("a"))
        worker_of(fleet, "a", 0).kill()
        until(lambda: "has ended" in fleet.log("a") and "workers_missing 0" in fleet.http("a", "/metrics")[1])
        assert "Traceback" not in fleet.log("a")


def test_a_new_worker_reaches_etcd_with_the_certificate_that_was_accepted(tmp_path):
    def operate(records):
        with hub(tmp_path, records=records) as fleet:
            Path(records.tls.cert).write_text("half a file")
            assert fleet.http("a", "/reload", "POST")[0] == 409
            renew(fleet)
            fleet.settled("a")

    async def with_etcd():
        async with LocalEtcd(tmp_path / "etcd", tls=(tls := local_tls(tmp_path / "tls"))) as etcd:
            own = replace(tls, cert=shutil.copy(tls.cert, str(tmp_path / "own.pem")))
            await asyncio.to_thread(operate, replace(etcd.settings, tls=own))

    need("etcd")
    asyncio.run(with_etcd())


def test_a_drain_or_its_undoing_holds_for_a_worker_that_ends_before_it_hears_of_it(tmp_path):
    with hub(tmp_path, "abc") as fleet, ThreadPoolExecutor() as threads:
        for method, said, role in ("POST", "a: draining", "spare"), ("DELETE", "a: no longer draining", "primary"):
            (worker := worker_of(fleet, "a", 1)).suspend()
            order = threads.submit(fleet.http, "a", "/drain", method)
            until(lambda said=said: said in fleet.log("a"))
            worker.kill()
            order.result()
            until(lambda role=role: all((fleet.cell("a", cell) or {}).get("role") == role for cell in (0, 1)))
