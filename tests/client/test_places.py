"""A request that is repeated at another cell."""

import pytest
from client.scripted import World

REQUEST = {"prompt": "Next train?", "seed": 7, "max_tokens": 20}


def ask_at(world, url, cell):
    world.move([url], cell)
    world.ask(REQUEST)
    world.wait(100)
    world.receive(url, {"type": "Status", "epoch": 1, "serving": True, "servers": [url], "padding": 0})
    world.wait(100)
    return next(each["type"] for each in world.sent if each["url"] == url and each["type"] in ("Ask", "Resume"))


@pytest.mark.parametrize(("later_s", "sent"), [(1, "Resume"), (30 * 86_400, "Ask")])
def test_it_depends_on_the_first_cell_only_while_that_may_have_the_reply(later_s, sent):
    world = World()
    ask_at(world, "ws://east", 1)
    world.receive("ws://east", {"type": "Admit", "ticket": world.session.ticket, "session": "ab" * 12})
    world.cancel()
    world.sleep(1000 * later_s)
    assert ask_at(world, "ws://west", 0) == sent
