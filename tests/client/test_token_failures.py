"""An app's token function that fails or hangs for a while."""

import asyncio
from types import SimpleNamespace

import pytest
from client.scripted import SERVERS, World
from client.stub_cell import in_loop
from client.test_links import REQUEST, A, B, ack, status

from draftcell.client import find_station


class Backend:
    """Stands in for `Renewable`, on the scripted clock."""

    jitter_seed, up = "ada", True

    def fetch(self, done, failed):
        self.clock.call_at(self.clock.now, lambda: done("ada") if self.up else failed("no backend"))


def flowing(servers):
    backend = Backend()
    world = World(name=backend)
    backend.clock = world.clock
    world.ask(REQUEST)
    world.wait(1)
    status(world, A, serving=True, servers=servers)
    world.receive(A, {"type": "Admit", "ticket": 1, "session": "00" * 12})
    ack(world, [5])
    return world, backend


def greeted_within(world, ms):
    world.sent.clear()
    world.wait(ms)
    return {message["url"] for message in world.sent if message["type"] == "Hello"}


def test_a_rider_who_moved_greets_a_server_soon_after_the_function_works_again():
    world, backend = flowing(SERVERS)
    backend.up = False
    world.move(SERVERS, 1)
    world.wait(8000)
    backend.up = True
    assert greeted_within(world, 2000)
    world.check_outcome("running")


def test_a_spare_that_got_no_token_is_left_alone_only_while_there_is_a_primary():
    world, backend = flowing([A, B])
    backend.up = False
    world.wait(2000)
    backend.up = True
    assert world.dialled == [A, B]
    assert not greeted_within(world, 2000)
    status(world, A, servers=[B, A])
    assert greeted_within(world, 500) == {B}


def test_a_failure_for_a_link_that_is_gone_leaves_its_successor_open():
    world, backend = flowing([A])
    failures = []
    backend.fetch = lambda done, failed: failures.append(failed)
    world.move([A], 1)
    world.close(A, "refused")
    world.wait(600)
    assert len(failures) == 2
    failures[0]("no backend")
    assert world.links[A].open
    failures[1]("no backend")
    assert not world.links[A].open


def hanging(servers):
    """A rider who has moved, and the calls of a function that has answered none since."""
    world, backend = flowing(servers)
    calls = []
    backend.fetch = lambda done, failed: calls.append((done, failed))
    world.move(servers, 1)
    return world, backend, calls


def test_a_rider_greets_a_server_soon_after_the_function_has_stopped_hanging():
    world, backend, _ = hanging(SERVERS)
    world.wait(6000)
    del backend.fetch
    assert greeted_within(world, 1300)
    world.check_outcome("running")


def test_a_spare_whose_call_hangs_gets_another_only_once_the_primary_is_lost():
    world, backend = flowing([A, B])
    backend.fetch = lambda done, failed: None
    world.wait(2000)
    del backend.fetch
    assert world.dialled == [A, B]
    assert not greeted_within(world, 2000)
    status(world, A, servers=[B, A])
    assert greeted_within(world, 1300) == {B}


@pytest.mark.parametrize("winner", [0, 1])
def test_only_the_first_token_to_come_counts_for_a_link(winner):
    world, _, calls = hanging([A])
    world.wait(4000)
    world.sent.clear()
    calls[2][1]("too many calls")
    calls[winner][0]("ada")
    calls[1 - winner][1]("timed out")
    calls[3][0]("bob")
    world.wait(3000)
    assert [message["credential"] for message in world.sent] == ["ada"]
    assert world.links[A].open and len(calls) == 4


def test_no_call_is_repeated_for_a_link_that_is_gone():
    world, _, calls = hanging([A])
    world.phone.close()
    world.wait(5000)
    assert len(calls) == 1


def test_a_token_for_a_link_that_is_gone_goes_to_every_link_that_waits():
    world, _, calls = hanging([A])
    world.move([A, B], 2)
    world.close(A, "refused")
    world.wait(4000)
    world.sent.clear()
    calls[0][0]("ada")
    for done, _ in calls[1:]:
        done("bob")
    hellos = sorted((message["url"], message["cell"], message["credential"]) for message in world.sent)
    assert hellos == [(A, 2, "ada"), (B, 2, "ada")]


def test_a_token_that_no_link_waited_for_is_not_kept():
    world, _, calls = hanging([A])
    world.close(A, "refused")
    world.sent.clear()
    calls[0][0]("old")
    world.wait(600)
    calls[1][0]("new")
    assert [message["credential"] for message in world.sent] == ["new"]


def test_a_reply_that_has_not_begun_greets_a_server_soon_after_the_function_has_stopped_hanging():
    backend = Backend()
    world = World([A], backend)
    backend.clock, backend.fetch = world.clock, lambda done, failed: None
    world.ask(REQUEST)
    world.wait(3000)
    del backend.fetch
    assert greeted_within(world, 1300) == {A}


@in_loop
async def test_a_station_is_asked_for_on_the_first_link_though_the_first_call_hangs():
    calls, sent = [], asyncio.Event()

    async def token():
        calls.append("call")
        if calls.count("call") == 1:
            await asyncio.Event().wait()
        return "ada"

    def dial(url, receiver):
        calls.append("dial")
        return SimpleNamespace(send=lambda data: sent.set(), close=lambda: None)

    finding = asyncio.create_task(find_station(A, "", token, network=SimpleNamespace(dial=dial)))
    await sent.wait()
    finding.cancel()
    assert calls == ["dial", "call", "call"]
