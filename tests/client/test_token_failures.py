"""An app's token function that fails for a while."""

from client.scripted import SERVERS, World
from client.test_links import REQUEST, A, B, ack, status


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
