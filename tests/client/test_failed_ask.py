"""An ask that raises gives the app no reply to cancel, so it must leave no session."""

import pytest
from client.scripted import World
from client.test_links import REQUEST, A, status


def broken(*_):
    raise OSError("broken")


@pytest.mark.parametrize("part", ["dial", "send"])
def test_a_phone_can_ask_again_after_an_ask_that_raised(part, monkeypatch):
    world = World([A])
    if part == "send":
        world.ask(REQUEST)
        status(world, A, serving=True, servers=[A])
        world.cancel()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="broken"):
        patch.setattr(world.links.get(A, world), part, broken)
        world.ask(REQUEST)
    world.sent.clear()
    world.wait(5000)
    assert not world.sent
    world.check_drafter_stopped()
    world.ask(REQUEST)
    status(world, A, serving=True, servers=[A])
    world.check_sent([{"type": "Ask"}])
