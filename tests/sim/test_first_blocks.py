"""What one rider can learn from the cache: text that only phones have sent is shared with nobody."""

import pytest
from simulated import Probe, running

from draftcell.models.chats import chat_blocks
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage
from draftcell.protocol import phone as wire

QUESTION = "Take me to 12 Elm Road"
CHAT = [ChatMessage("user", QUESTION), ChatMessage("assistant", "Yes"), ChatMessage("user", "When?")]


def shared_text(sim, name, messages):
    prefix, prompt = chat_blocks(Words(), messages)
    session = Probe(sim, name=name).ask(wire.Request(prompt, 1, 1, prefix=prefix))
    request = sim.primary().node.cells[0].context.copy.table.get(session).head.request.laid_out()
    return "".join(request.prefix[: request.public])


@pytest.mark.parametrize("system", [[], [ChatMessage("system", "The rider lives at 12 Elm Road. " * 20)]])
def test_what_a_phone_wrote_is_never_shared_however_many_repeat_it(system):
    sim = running(1)
    shared = [shared_text(sim, name, system + CHAT) for name in "abcde"]
    assert shared == [""] * 5
