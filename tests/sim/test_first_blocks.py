"""What one rider can learn from the first blocks that a verifier shares."""

import pytest
from simulated import Probe, running

from draftcell.cell.erasure import Erasing
from draftcell.models.chats import chat_blocks
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage
from draftcell.protocol import phone as wire
from draftcell.protocol.admin import Erasure

QUESTION = "Take me to 12 Elm Road"
CHAT = [ChatMessage("user", QUESTION), ChatMessage("assistant", "Yes"), ChatMessage("user", "When?")]


def shared_text(sim, name, messages):
    prefix, prompt = chat_blocks(Words(), messages)
    session = Probe(sim, name=name).ask(wire.Request(prompt, 1, 1, prefix=prefix))
    request = sim.primary().node.cells[0].context.copy.table.get(session).head.request.laid_out()
    return "".join(request.prefix[: request.public])


@pytest.mark.parametrize("system", [[], [ChatMessage("system", "You help riders. " * 20)]])
def test_what_a_rider_said_is_never_shared_however_many_repeat_it(system):
    sim = running(1)
    shared = [shared_text(sim, name, system + CHAT) for name in "abcde"]
    assert not any(QUESTION[0] in text for text in shared)
    assert all(message.content in shared[-1] for message in system)


@pytest.mark.parametrize("gone", ["erased", "expired"])
def test_a_session_that_is_gone_does_not_help_to_make_its_first_block_common(gone):
    sim, chat = running(1, retention_s=15), [ChatMessage("system", "The rider lives at 12 Elm Road. " * 10), CHAT[2]]
    shared_text(sim, "rider", chat)
    if gone == "erased":
        sim.watch.short_copies = True
        Erasing(sim.primary().node, Erasure("rider"))
    sim.run_for(1 if gone == "erased" else 30)
    assert [bool(shared_text(sim, name, chat)) for name in "abcd"] == [False, False, False, True]
