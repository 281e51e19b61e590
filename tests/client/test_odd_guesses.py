"""What an app's own drafter may give in place of a plain token id."""

import numpy as np
import pytest
from client.scripted import World
from client.test_links import REQUEST, A, status

either_kind = pytest.mark.parametrize("ranked", [False, True], ids=["plain", "ranked"])


def order(world, tokens):
    message = {"type": "Ack", "ticket": 1, "position": len(world.session.tokens), "tokens": tokens, "finish": 0}
    world.receive(A, message | {"stamp": 0, "order": {"send_at": 1, "send_max": 1, "draft_max": 1}})


def guessed(ranked, token, confidence=0.5):
    """The guess is ready before the first order, so it is sent while an ack is being handled."""
    world = World()
    if ranked:
        world.rank()
    world.ask(REQUEST)
    status(world, A, serving=True)
    world.receive(A, {"type": "Admit", "ticket": 1, "session": "00" * 12})
    world.check_sent([{"type": "Ask"}])
    world.guess([], [(token, confidence)]) if ranked else world.draft([token])
    order(world, [])
    return world


@either_kind
def test_a_numpy_id_is_sent(ranked):
    guessed(ranked, np.int64(7), np.float32(0.5)).check_sent([{"type": "Draft", "tokens": [7]}])


@either_kind
@pytest.mark.parametrize("token", [-1, 2**31, 7.0, None, "7"])
def test_anything_but_an_id_costs_only_the_drafts(ranked, token, caplog):
    world = guessed(ranked, token)
    if not ranked:
        world.drafter.emit(8)  # it does not know that it has failed
    order(world, [5])
    world.check_sent([])
    world.check_tokens([5], [])
    assert caplog.text.count("the drafter has failed") == 1


def test_a_confidence_that_is_no_number_costs_only_the_drafts(caplog):
    guessed(True, 7, None).check_sent([])
    assert caplog.text.count("the drafter has failed") == 1
