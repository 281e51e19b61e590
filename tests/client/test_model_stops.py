"""A reply is cut at the stop strings of the model that gave it, whatever model its client last knew."""

import pytest
from client.stub_cell import Peer, StubCell, in_loop
from msgspec.structs import replace
from sim.test_restarted_apps import App
from simulated import LONG, running

from draftcell.client import Client, Request
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.protocol import phone as wire

REPLY = [500, 600, 700]
STOP, WHOLE, CUT = reply_text(Words(), [600]), reply_text(Words(), REPLY), reply_text(Words(), [500])


async def read(reply):
    return "".join([piece async for piece in reply.text()])


@pytest.mark.parametrize(
    ("known", "named", "text"), [((STOP,), (), WHOLE), ((), (STOP,), CUT), ((STOP,), None, CUT), ((), None, WHOLE)]
)
@in_loop
async def test_the_cells_word_counts_and_is_saved_for_when_the_model_has_gone(known, named, text, monkeypatch):
    def naming(peer, message):
        send(peer, replace(message, stop_strings=named) if isinstance(message, wire.NamingAdmit) else message)

    send, words = Peer.send, Words()
    monkeypatch.setattr(Words, "stop_strings", known)
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada", text=words) as client:
        with monkeypatch.context() as for_now:
            for_now.setattr(Peer, "send", naming)
            assert await read(reply := client.ask(Request("Next train?", 7, 3))) == text
        assert await read(client.resume(reply.saved)) == text


@pytest.mark.parametrize("stop_strings", [(), ("no reply has this",)])
def test_a_cell_names_them(stop_strings, monkeypatch):
    monkeypatch.setattr(Words, "stop_strings", stop_strings)
    app = App(sim := running(1, for_s=3), 0, None)
    session = app.phone.ask(LONG, app)
    sim.run_for(1)
    assert session.model_stop == stop_strings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="plain-prompts-keep-old-stop-strings.md")
def test_it_names_them_for_a_saved_reply_whose_model_has_gone():
    app = App(sim := running(1, for_s=3), 0, None)
    short = Request("Next train?", 7, 3)
    app.phone.ask(short, app)
    sim.run_for(1)
    sim.primary().node.cells[0].service.scheduler.primary.table.get(wire.session_id("probe", short)).engine += 1
    again = app.phone.ask(short, app)
    sim.run_for(1)
    if not again.finish:
        pytest.fail("the saved reply did not come")
    assert again.model_stop is not None
