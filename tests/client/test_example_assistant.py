"""The example assistant follows the notice, whatever its model says."""

import runpy
from pathlib import Path
from types import SimpleNamespace

from client.stub_cell import in_loop

from draftcell.client import Notice, Tool
from draftcell.models.standin.words import Words
from draftcell.models.text import ToolCall
from draftcell.models.tools import call_text

example = SimpleNamespace(**runpy.run_path(Path(__file__).parents[2] / "examples" / "trip_help" / "assistant.py"))


class Parrot:
    """A client whose model calls for a departure every time."""

    primary = "here"

    def __init__(self):
        self.posted, self.requests = Notice(), []

    async def notice(self):
        return self.posted

    def ask(self, request, **options):
        self.requests.append(request)
        return self

    async def text(self):
        yield call_text(ToolCall("departures", '{"to": "Watford"}'))


@in_loop
async def test_it_neither_runs_nor_recalls_a_tool_that_the_notice_withdrew(capsys):
    assistant = example.Assistant(client := Parrot(), Words(), "Help.", False)
    await assistant.answer("Watford?")
    assert "[departures(" in capsys.readouterr().out
    for client.posted in Notice("1", "No trains."), Notice("2", "Lift 2 is closed.", (Tool("lifts"),)):
        await assistant.answer("Watford?")
        assert "[departures(" not in capsys.readouterr().out
        assert client.requests[-1].text == f"system: Help.\n\n{client.posted.text}\nuser: Watford?\nassistant:"


@in_loop
async def test_it_publishes_through_another_server_if_the_first_is_down(capsys, monkeypatch):
    def publish(port, text):
        if port != 2:
            raise ConnectionRefusedError
        client.posted = Notice("1", text)
        return "1"

    monkeypatch.setitem(example.announce.__globals__, "publish", publish)
    await example.announce(client := Parrot(), [1, 2, 3], "No trains.")
    assert (capsys.readouterr().out, client.posted.text) == ("[published]\n", "No trains.")
