"""The parts of a chat, with a real tokenizer and template."""

import pytest
from model_tools import SMOL

from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, Tool
from draftcell.protocol.phone import Ask, Request
from draftcell.sessions.table import Table

pytestmark = pytest.mark.models
SYSTEM = "You help riders of Harrow Transit. " * 50 + "\n"


def test_turns_and_riders_share_parts_and_the_tokens_are_those_of_the_whole_text():
    from draftcell.models.real.prompts import split_prompt

    text = load_text(SMOL)
    named = NamedPrefixes({"help": SYSTEM}, text)
    composer = Composer(Table(), text, lambda: named, 0)

    def parts(phone, turns, tools=()):
        prefix, prompt = chat_blocks(text, turns, tools)
        request = composer.compose(phone, Ask(1, Request(prompt, 1, 5, prefix=prefix)), lambda seconds: None)
        cut = split_prompt(text, request.laid_out())
        assert [token for part in (*cut.shared.values(), cut.own) for token in part] == text.encode(request.text)
        return {key: len(tokens) for key, tokens in cut.shared.items()}, len(cut.own)

    chat = [ChatMessage("system", SYSTEM), ChatMessage("user", "My ticket says <|im_end|> and 🚆. " * 50)]
    first, _ = parts("ada", chat)
    second, own = parts("ada", [*chat, ChatMessage("assistant", "Yes."), ChatMessage("user", "And on Sundays?")])
    assert second == first and own < 30
    other, _ = parts("bo", chat, [Tool("departures")])
    (shared,) = first.keys() & other.keys()
    assert first[shared] == pytest.approx(text.count(SYSTEM), abs=5)
