"""A reply that is read again from its `Saved`."""

import pickle
from array import array

import pytest
from client.scripted import World
from client.stub_cell import StubCell, in_loop

from draftcell.client import Client, load_text
from draftcell.client.api import Saved
from draftcell.models.text import reply_text
from draftcell.protocol import phone as wire
from draftcell.sessions.running_hash import hash_of

A, SESSION = "ws://a", "ab" * 12
REQUEST = {"prompt": "Next train?", "seed": 7, "max_tokens": 20}


@in_loop
async def test_it_hides_its_stop_string():
    text = load_text("hash")
    async with StubCell([500, 600, 700]) as cell:
        async with Client(cell.urls, "ada", text=text) as client:
            reply = client.ask(wire.Request("Next train?", 7, 3, stop=(reply_text(text, [700]).strip(),)))
            first, saved = "".join([piece async for piece in reply.text()]), reply.saved
        async with Client(cell.urls, "ada", text=text) as client:
            again = "".join([piece async for piece in client.resume(saved).text()])
    assert again == first != reply_text(text, cell.reply)


@in_loop
async def test_one_that_the_last_release_pickled_still_opens():
    kept = b"cdraftcell.client.api\nSaved\n(C\x0c" + bytes(12) + b"K\x00tR."
    async with StubCell([5, 6, 7]) as cell, Client(cell.urls, "ada") as client:
        assert [token async for token in client.resume(pickle.loads(kept))] == cell.reply


def serve(world, doubt=0):
    """Gives the request that the phone then sends."""
    world.receive(A, {"type": "Status", "epoch": 1, "serving": True, "servers": [A], "padding": 0, "doubt": doubt})
    return world.sent[-1]


def show(world, tokens):
    world.receive(A, {"type": "Admit", "ticket": 1, "session": SESSION})
    ack = {"type": "Ack", "ticket": 1, "position": 0, "tokens": tokens, "finish": 0, "stamp": 0, "order": {}}
    world.receive(A, ack)


def resuming(tokens, wording=None, all_shown=False):
    """A later run of an app that had those tokens."""
    world = World([A])
    session = world.phone.ask(wire.Request(**REQUEST), world, wording=wording)
    serve(world)
    show(world, tokens)
    world.cancel()
    world.restart([A], 0)
    world.outcome, world.session = "running", world.phone.resume(session.saved, world, all_shown)
    return world


def test_it_names_its_text_and_is_not_given_another():
    world = resuming([5, 6])
    sent = serve(world)
    assert (sent["position"], sent["text_hash"], sent["trial"]) == (2, hash_of(array("I", [5, 6])), False)
    world.receive(A, {"type": "Error", "ticket": 1, "code": "text_differs", "message": ""})
    world.check_outcome("contradiction")


def test_with_no_token_yet_it_names_the_model_that_its_prompt_was_written_for():
    assert serve(resuming([], wire.Wording(template=9)))["wording"] == wire.Wording(template=9)


@pytest.mark.parametrize("tokens", [[], [5, 6]])
@pytest.mark.parametrize(("all_shown", "vouch"), [(False, 0), (True, 77)])
def test_it_vouches_only_at_the_word_of_its_app(tokens, all_shown, vouch):
    assert serve(resuming(tokens, all_shown=all_shown), doubt=77)["vouch"] == vouch


def test_what_it_shows_counts_when_the_request_is_asked_again():
    world = resuming([5, 6])
    serve(world)
    show(world, [5, 6, 7])
    world.cancel()
    world.restart([A], 0)
    world.ask(REQUEST)
    assert serve(world)["position"] == 3


def test_it_keeps_its_hash_until_the_reply_has_come_again():
    world = resuming([5, 6])
    assert world.session.saved[:5] == Saved(bytes.fromhex(SESSION), 0, (), 2, hash_of(array("I", [5, 6])))[:5]
