"""One command changes the model of real servers, while riders are being served."""

import asyncio
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from ops.test_apply import desk
from real_fleet import OPEN, real_fleet, until

from draftcell.client import Request, find_station
from draftcell.lab.check.target import target_reply
from draftcell.settings import ModelSettings, PilotSettings, load_fleet, save_fleet

pytestmark = pytest.mark.cluster

OLD, NEW = ModelSettings(seed=1), ModelSettings(seed=2)


@contextmanager
def judged_riders(fleet):
    """Yields the seed of the model that gave each whole reply. It raises for one that no model gave."""
    stop, models, seeds = threading.Event(), [], itertools.count()

    async def ride(name):
        async with fleet.client(name) as client:
            while not stop.is_set():
                request = Request("Next train?", next(seeds), 80)
                tokens = [token async for token in client.ask(request, new=True)]
                (seed,) = [model.seed for model in (OLD, NEW) if target_reply(model.seed, request) == tokens]
                models.append(seed)

    async def all_ride():
        await asyncio.gather(*map(ride, ("ada", "bo", "cy")))

    def settles_on(model):
        time.sleep(1)
        count = len(models) + 6
        until(lambda: riding.done() or len(models) >= count)
        return not riding.done() and models[-3:] == [model.seed] * 3

    with ThreadPoolExecutor() as pool:
        riding = pool.submit(asyncio.run, all_ride())
        try:
            yield settles_on
        finally:
            stop.set()
        riding.result()


def switch(fleet, code=0, **changes):
    fleet.write(replace(fleet.settings, edition=load_fleet(fleet.file).edition, **changes))
    done = fleet.run("switch-model", within_s=180)
    assert done.returncode == code, done.stderr
    return done.stdout


def test_the_whole_fleet_changes_with_a_server_dead_which_follows_when_it_returns(tmp_path):
    with real_fleet(tmp_path, "abcde") as fleet, judged_riders(fleet) as settles_on:
        fleet.kill("e")
        assert settles_on(OLD)
        assert "[hash, seed 2] runs on a, b, c" in switch(fleet, 3, model=NEW)
        assert settles_on(NEW)
        fleet.start("e")
        until(lambda: fleet.cell("e") and "seed 2" in fleet.http("e", "/status")[1])
        assert "restarted" not in switch(fleet)


def test_a_server_that_was_only_paused_follows_too_even_after_a_later_edit(tmp_path):
    with real_fleet(tmp_path, "abcde") as fleet:
        (paused := fleet.servers["e"].process).send_signal(signal.SIGSTOP)
        switch(fleet, 3, model=NEW)
        fleet.write(replace(load_fleet(fleet.file), revoked=("thief",)))
        assert fleet.run("apply").returncode == 3
        paused.send_signal(signal.SIGCONT)
        until(lambda: fleet.log("e").count(OPEN) == 2, within_s=60)
        assert "seed 2" in fleet.http("e", "/status")[1]


def test_a_pilot_restarts_two_servers_and_can_be_undone(tmp_path):
    with real_fleet(tmp_path, "abcd", workers={"a": 2}) as fleet, judged_riders(fleet) as settles_on:
        said = switch(fleet, pilot=PilotSettings(stations=("a",), model=NEW))
        assert "[hash, seed 2] runs on a, b\n[hash, seed 1] runs on c, d" in said
        assert settles_on(NEW)
        urls = {server.name: fleet.settings.phone_url(server) for server in fleet.settings.servers}
        assert asyncio.run(find_station(urls["d"], "a", "ada"))._url == urls["a"]  # which has the pilot's tokenizer
        assert "seed 2" not in switch(fleet, pilot=None).rpartition("restarted")[2]
        assert settles_on(OLD)


def test_a_named_server_that_refuses_the_token_is_passed_over(tmp_path):
    with real_fleet(tmp_path, "abcd", secure=True) as fleet:
        ours, settings = fleet.file, load_fleet(fleet.file)
        edited = desk(fleet)
        assert fleet.run("apply", file=edited).returncode == 0
        fleet.kill("d")
        (other := tmp_path / "other-secret").write_text("another secret " * 4)
        other.chmod(0o600)
        fleet.file = tmp_path / "other.toml"
        save_fleet(fleet.file, replace(settings, secret_file=str(other)))
        fleet.start("d")
        fleet.opened()
        fleet.file = ours
        save_fleet(edited, replace(load_fleet(edited), model=ModelSettings(seed=2)))
        done = fleet.run("switch-model", "--without", "d", file=edited, within_s=240)
        assert (done.returncode, "seed 2] runs on a, b" in done.stdout) == (0, True), done
