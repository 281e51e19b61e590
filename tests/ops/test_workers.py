"""A server with worker processes is still one thing to run, and loses only one worker's cells with that worker."""

import asyncio
import json
import shutil
import signal

import psutil
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from real_fleet import contents, real_fleet, refusal, until

from draftcell.client import Client, Request
from draftcell.lab.check.target import target_reply
from draftcell.server.hub import WORKER
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster

CELLS = tuple(CellSettings(id=cell, home="a") for cell in range(3))
UNLIKE = {"a": 3, "b": 2}  # and c is one process


def hub(folder, **changes):
    return real_fleet(folder, cells=CELLS, workers=UNLIKE, start_s=90, **changes)


def at_home(fleet):
    for cell in CELLS:
        fleet.settled("a", cell.id)


def worker_of(fleet, name, number):
    children = psutil.Process(fleet.servers[name].process.pid).children()
    return next(each for each in children if each.cmdline()[3:5] == [WORKER, str(number)])


def ride_through(fleet, fault, moves=()):
    """A rider in each cell reads a reply, and the fault comes when all have begun. `moves` go from cell to cell."""

    async def ride(cell, begun):
        request = Request(f"Next train from platform {cell}?", cell, 60)
        async with fleet.client(f"rider{cell}", cell=cell) as client:
            reply = client.ask(request)
            await anext(aiter(reply))
            if await begun.wait() == 0:
                fault()
            if cell in moves:
                client.move([fleet.settings.phone_url(server) for server in fleet.settings.servers], moves[cell])
            async for _ in reply:
                pass
            assert reply.tokens == target_reply(1, request)

    async def all_ride():
        begun = asyncio.Barrier(len(CELLS))
        await asyncio.gather(*(ride(cell.id, begun) for cell in CELLS))

    asyncio.run(all_ride())


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP])
def test_a_worker_that_dies_or_hangs_is_replaced_and_the_others_live_on(tmp_path, blow):
    with hub(tmp_path) as fleet:
        at_home(fleet)
        struck, others = worker_of(fleet, "a", 1), [worker_of(fleet, "a", number) for number in (0, 2)]
        ride_through(fleet, lambda: struck.send_signal(blow))
        until(lambda: "worker 1 has ended" in fleet.log("a"))
        at_home(fleet)
        assert worker_of(fleet, "a", 1) != struck and all(each.is_running() for each in others)
        after = fleet.log("a").partition("worker 1 has ended")[2]
        assert after.index("cell 1: standby of") < after.index("cell 1: primary in epoch")
        assert "draftcell_workers_replaced_total 1.0" in fleet.http("a", "/metrics")[1]
        assert len(fleet.http("a", "/cells/1/sessions")[1].splitlines()) == 1


def test_a_replacement_that_hangs_holds_up_no_other(tmp_path):
    with hub(tmp_path) as fleet:
        at_home(fleet)
        station = psutil.Process(fleet.servers["a"].process.pid)
        before, second = set(station.children()), worker_of(fleet, "a", 1)
        worker_of(fleet, "a", 0).kill()
        until(lambda: [each for each in set(station.children()) - before if WORKER in each.cmdline()])[0].suspend()
        second.kill()
        until(lambda: "worker 1 has ended" in fleet.log("a"))
        fleet.settled("a", 1)


def test_a_paused_station_loses_its_cells_and_no_worker(tmp_path):
    with hub(tmp_path) as fleet:
        at_home(fleet)
        station = fleet.servers["a"].process
        ride_through(fleet, lambda: station.send_signal(signal.SIGSTOP))
        station.send_signal(signal.SIGCONT)
        at_home(fleet)
        assert "has ended" not in fleet.log("a")


def test_riders_move_between_the_cells_of_two_workers(tmp_path):
    with hub(tmp_path, secure=True) as fleet:
        at_home(fleet)
        ride_through(fleet, lambda: None, {0: 1, 1: 2, 2: 0})


def test_a_folder_opens_whole_under_any_number_of_workers(tmp_path):
    with hub(tmp_path) as fleet:
        at_home(fleet)
        ride_through(fleet, lambda: None)
        assert "another server is using this data folder" in refusal(fleet, "a")
        family = psutil.Process(fleet.servers["a"].process.pid).children(recursive=True)
        for name in "abc":
            fleet.kill(name)
        until(lambda: all(not each.is_running() or each.status() == psutil.STATUS_ZOMBIE for each in family))
        fleet.workers = {"a": 2}
        for name in "bc":
            shutil.rmtree(tmp_path / name)
        for name in "abc":
            fleet.start(name)
        at_home(fleet)
        for cell in CELLS:
            assert len(json.loads(fleet.http("a", f"/cells/{cell.id}/sessions")[1])["tokens"]) == 60


def test_an_operator_sees_one_server(tmp_path):
    async def found(rider):
        url, token = fleet.settings.phone_url(fleet.settings.servers[0]), fleet.credentials.issue("phone", rider)
        async with await Client.connect(url, "a", token, tls=fleet.tls) as client:
            return await client.prefixes()

    with hub(tmp_path, secure=True) as fleet:
        at_home(fleet)
        ride_through(fleet, lambda: None)
        assert fleet.http("a", "/health", audience=None) == (200, "ok\n") and "<html" in fleet.http("a", "/")[1]
        for method, path in [("GET", "/status"), ("GET", "/metrics"), ("POST", "/drain"), ("POST", "/reload")]:
            assert fleet.http("a", path, method, audience="phone")[0] == 401
        view = json.loads(fleet.http("a", "/live?cell=2")[1])
        assert view["cell"] == 2 and [cell["cell"] for cell in view["status"]["cells"]] == [0, 1, 2]
        families = {each.name: each.samples for each in text_string_to_metric_families(fleet.http("a", "/metrics")[1])}
        assert [each.labels for each in families["draftcell_serving"]] == [{"cell": cell} for cell in "012"]
        assert [(each.labels, each.value) for each in families["draftcell_healthy"]] == [({}, 1)]

        good = fleet.settings
        fleet.write(replace(good, prefixes={"help": "Be wrong."}, publish={"table": "missing"}))
        assert "nothing was reloaded" in fleet.http("a", "/reload", "POST")[1]
        fleet.write(replace(good, prefixes={"help": "Be brief."}, cells=(*CELLS, CellSettings(id=7, home="a"))))
        assert fleet.run("reload").returncode == 0
        fleet.settled("a", 7)
        assert [asyncio.run(found(f"rider{n}")) for n in range(6)] == [{"help": "Be brief."}] * 6

        assert b"platform 1" in b"".join(contents(tmp_path / "a").values())
        assert fleet.run("erase", "rider1").returncode == 0
        kept = b"".join(data for name in "abc" for data in contents(tmp_path / name).values())
        assert b"platform 1" not in kept and b"platform 2" in kept

        assert fleet.run("drain", "a").returncode == 0
        worker_of(fleet, "a", 2).kill()
        until(lambda: "worker 2 has ended" in fleet.log("a") and fleet.cell("a", 2))
        assert json.loads(fleet.http("a", "/status")[1])["draining"]
        assert fleet.run("drain", "a", "--undo").returncode == 0
        at_home(fleet)
        fleet.servers["a"].process.terminate()
        assert fleet.servers["a"].process.wait(60) == 0
        assert all(any(fleet.cell(name, cell.id)["serving"] for name in "bc") for cell in CELLS)
        assert "Traceback" not in fleet.log("a")
