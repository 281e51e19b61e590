"""What a plug-in's text says of its model reaches a gateway, which runs that text in another process."""

from types import SimpleNamespace

import pytest

from draftcell.client import ChatMessage, Tool, write_chat
from draftcell.models.plugin import reading
from draftcell.models.plugin.reader import ShownText
from draftcell.models.standin.words import Words
from draftcell.models.thinking import Thinking


@pytest.mark.parametrize("says", [False, True])
def test_a_plug_in_may_say_that_it_thinks_and_takes_grammars(says):
    engine = SimpleNamespace(text=Words())
    engine.text.thinks = engine.text.takes_grammars = says
    reader = SimpleNamespace(ready=lambda: reading.facts(engine), call=lambda call, *given: call(engine, *given))
    chat = write_chat(ShownText(reader), [ChatMessage("user", "Hi")], [Tool("f")], tool_choice="none")
    assert (chat.thinking == Thinking.POSSIBLE, chat.request(1, 9).decoding is not None) == (says, says)
