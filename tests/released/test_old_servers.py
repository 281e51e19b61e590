"""The upgrade as the changelog gives it, and an operator's slips, with real servers and phones of 0.4.0."""

import asyncio
import json
import shutil
import signal
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from msgspec.structs import replace
from real_fleet import RealFleet, contents, first_tokens, resumed, until

from draftcell import __version__
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports
from draftcell.protocol.phone import Request
from draftcell.settings import CellSettings, Fleet, ModelSettings

pytestmark = pytest.mark.cluster

REQUEST = Request("Next train to Harrow?", 2, 60)
ADVICE = f"by draftcell {__version__} (so install that release here, keep the data folder, and ignore what follows)"
STORES = pytest.mark.parametrize("fleet", ["sqlite", "etcd"], indirect=True)


class OldFleet(RealFleet):
    python = ()

    def old(self, *arguments):
        return *self.python, "-m", "draftcell", *map(str, arguments), "--fleet", str(self.file)

    def start_old(self, name):
        command = self.old("serve", "--name", name, "--data", self.folder / name)
        self.servers[name] = self.children.start(f"old-{name}", *command)

    def run_old(self, *arguments):
        return subprocess.run(self.old(*arguments), capture_output=True, text=True, timeout=90)

    def old_refusal(self, name):
        done = self.run_old("serve", "--name", name, "--data", self.folder / name)
        assert done.returncode == 2, done.stderr
        return done.stderr.splitlines()[-1]

    def stop(self, names):
        for name in names:
            self.servers[name].process.send_signal(signal.SIGINT)
        for name in names:
            self.servers[name].reap()

    def upgrade(self, names):
        self.stop(names)
        for name in names:
            self.start(name)


@pytest.fixture
def fleet(request, tmp_path, old_python):
    with ExitStack() as stack:
        children, ports = (stack.enter_context(closing(each)) for each in (Children(tmp_path / "logs"), Ports()))
        fleet = OldFleet(tmp_path, children, ports)
        servers, cells = tuple(map(fleet.new_server, "abc")), (CellSettings(id=0, home="a"),)
        fleet.python, settings = old_python, Fleet(servers=servers, cells=cells, model=ModelSettings(fixed_ms=10))
        if getattr(request, "param", "") == "etcd":
            etcd = stack.enter_context(closing(LocalEtcd(tmp_path / "etcd", process_group=children.group)))
            etcd.start(0)
            asyncio.run(etcd.ready())
            settings = replace(settings, records=etcd.settings)
        fleet.write(settings)
        for name in "abc":
            fleet.start_old(name)
        until(lambda: all(map(fleet.cell, "abc")))
        fleet.settled("a")
        fleet.seen = asyncio.run(first_tokens(fleet, REQUEST))[:20]
        yield fleet


def goes_on(fleet):
    (primary,) = until(lambda: [name for name in "abc" if fleet.cell(name).get("serving")])
    return fleet.seen + asyncio.run(resumed(fleet, primary, "rider", REQUEST, 20)) == target_reply(1, REQUEST)


@STORES
def test_old_phones_ride_through_an_upgrade_without_a_dead_server_which_then_returns(fleet):
    phones = fleet.children.start("phones", *fleet.python, Path(__file__).with_name("old_phones.py"), fleet.file, 8)
    until(lambda: fleet.cell("a")["phones"] >= 8)
    fleet.kill("c")
    until(lambda: fleet.cell("a")["standbys"] == ["b"] and fleet.log("phones"))
    upgrading = fleet.children.start(
        "upgrade", *DRAFTCELL, "upgrade", "--without", "c", "--timeout-s", 60, "--fleet", fleet.file
    )
    until(lambda: "to restart on" in fleet.log("upgrade"))
    fleet.upgrade("ab")
    assert upgrading.process.wait() == 0, fleet.log("upgrade")
    assert not any(fleet.cell(name)["missing"] for name in "ab")

    before = contents(fleet.folder / "c")
    assert ADVICE in fleet.old_refusal("c")
    assert contents(fleet.folder / "c") == before
    fleet.start("c")
    fleet.settled("a")
    fleet.kill("a")
    phones.tell(b"")
    assert phones.process.wait(90) == 0, fleet.log("phones")
    rows = [json.loads(line) for line in fleet.log("phones").splitlines()]
    assert {row["phone"] for row in rows} == set(range(8))
    for row in rows:
        assert row["tokens"] == target_reply(1, Request("Next train?", row["seed"], 150 + row["phone"]))
    assert goes_on(fleet)


@pytest.mark.parametrize("old_python", ["dbc1ef66", "efa200ca"], indirect=True)
def test_phones_of_0_6_and_0_7_ride_through_an_upgrade_and_a_failover(fleet):
    def replies():
        return [json.loads(line) for line in fleet.log("phones").split("\n")[:-1]]

    phones = fleet.children.start("phones", *fleet.python, Path(__file__).with_name("old_phones.py"), fleet.file, 4)
    until(lambda: fleet.cell("a")["phones"] >= 4)
    fleet.upgrade("abc")
    fleet.settled("a")
    seeds_so_far = len(replies()) + 4
    until(lambda: any(row["seed"] >= seeds_so_far for row in replies()), 90)  # so the new servers admitted one
    fleet.kill("a")
    phones.tell(b"")
    assert phones.process.wait(90) == 0, fleet.log("phones")
    for row in replies():
        assert row["tokens"] == target_reply(1, Request("Next train?", row["seed"], 150 + row["phone"]))
    assert goes_on(fleet)


@STORES
def test_no_old_server_starts_on_the_new_store_and_its_advice_loses_nothing(fleet):
    fleet.upgrade("abc")
    fleet.settled("a")
    fleet.stop("abc")
    shutil.rmtree(fleet.folder / "c")
    before = contents(fleet.folder / "b")
    for name in "bc":
        assert ADVICE in (line := fleet.old_refusal(name)) and "switch-model" not in line and "empty folder" not in line
    assert fleet.run_old("adopt-store", "--data", fleet.folder / "b").returncode == 0
    assert contents(fleet.folder / "b") == before
    for name in "abc":
        fleet.start(name)
    fleet.settled("a")
    assert goes_on(fleet)
    fleet.stop("c")
    assert ADVICE in fleet.old_refusal("c")


@STORES
def test_old_servers_that_were_left_running_are_named_and_can_no_longer_change_the_record(fleet):
    epoch = fleet.cell("a")["epoch"]
    fleet.upgrade("c")
    until(lambda: "refused a: " in fleet.log("c") and "it runs 0.4.0 or older" in fleet.log("c"))
    until(lambda: ADVICE in fleet.http("b", "/status")[1])
    done = fleet.run("upgrade", "--timeout-s", 1)
    assert done.returncode == 1 and f"to restart on {__version__}: a, b" in done.stderr
    done = fleet.run("upgrade", "--without", "b")
    assert done.returncode == 2 and "b is running" in done.stderr
    assert fleet.run_old("drain", "a", "--timeout-s", 4).returncode
    assert max(fleet.cell(name)["epoch"] for name in "ab") == epoch and not fleet.cell("c").get("serving")

    fleet.upgrade("ab")
    assert fleet.run("upgrade").returncode == 0
    assert goes_on(fleet)


def test_an_upgrade_does_not_give_up_a_server_that_was_not_named(fleet):
    fleet.kill("c")
    fleet.upgrade("ab")
    fleet.opened()
    done = fleet.run("upgrade", "--timeout-s", 2)
    assert done.returncode == 1 and "to name in --without: c" in done.stderr
    until(lambda: any(fleet.cell(name)["serving"] for name in "ab"))
    assert all(each["missing"] == ["c"] for each in map(fleet.cell, "ab") if each["serving"])


def test_no_old_server_starts_on_a_converted_folder_though_the_store_is_restored_or_silent(fleet):
    snapshot = (store := fleet.folder / "records.sqlite").read_bytes()
    fleet.upgrade("abc")
    fleet.settled("a")
    fleet.stop("abc")
    before = contents(fleet.folder / "a")
    for content, words in [(snapshot, ADVICE), (b"garbage" * 100, "upgrade draftcell")]:
        store.write_bytes(content)
        assert words in fleet.old_refusal("a")
        assert before.items() <= contents(fleet.folder / "a").items()
    store.write_bytes(snapshot)
    for name in "abc":
        fleet.start(name)
    assert goes_on(fleet)


@pytest.mark.parametrize("old_python", ["dbc1ef66", "efa200ca"], indirect=True)
def test_no_server_of_0_6_or_0_7_starts_on_an_upgraded_folder_though_the_store_is_restored_or_silent(fleet):
    snapshot = (store := fleet.folder / "records.sqlite").read_bytes()
    fleet.upgrade("abc")
    fleet.settled("a")
    fleet.stop("abc")
    before = contents(fleet.folder / "a")
    store.write_bytes(b"garbage" * 100)
    assert "upgrade draftcell, and keep the folder" in fleet.old_refusal("a")
    store.write_bytes(snapshot)
    fleet.old_refusal("a")
    assert before.items() <= contents(fleet.folder / "a").items()
    for name in "abc":
        fleet.start(name)
    assert goes_on(fleet)


@pytest.mark.parametrize("old_python", ["8abbf692"], indirect=True)
def test_this_releases_apply_leaves_the_settings_of_an_old_fleet_readable_whether_that_runs_or_not(fleet):
    fleet.write(replace(fleet.settings, revoked=("thief",)))
    refused = [fleet.run("apply")]
    assert fleet.run_old("apply").returncode == 0
    fleet.stop("abc")
    refused.append(fleet.run("apply"))
    assert all(each.returncode == 2 and "finish the upgrade" in each.stderr for each in refused)
    assert "thief" in fleet.run_old("settings").stdout


@pytest.mark.parametrize("old_python", ["8abbf692"], indirect=True)
def test_a_program_that_was_not_upgraded_still_reads_the_settings_after_an_edit(fleet):
    fleet.upgrade("abc")
    fleet.settled("a")
    fleet.write(replace(fleet.settings, revoked=("thief",)))
    assert fleet.run("apply").returncode == 0
    assert "thief" in fleet.run_old("settings").stdout
