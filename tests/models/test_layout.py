"""The parts of a chat, with a real tokenizer and template."""

import pytest
from model_tools import SMOL, save_tiny_model
from msgspec.structs import replace

from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_text
from draftcell.models.notices import Notice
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


TOOLS_FIRST = (
    "{% if tools %}<tools>{{ tools | tojson }}</tools> Answer with <tool_call>.\n{% endif %}"
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{{ m.content | trim }}<|im_end|>\n{% endfor %}"
    "<|im_start|>assistant\n"
)


@pytest.mark.parametrize("template", [None, TOOLS_FIRST], ids=["its own", "tools first"])
@pytest.mark.parametrize("system", [SYSTEM, ""], ids=["named", "alone"])
def test_what_is_prefilled_for_a_new_notice_is_what_its_riders_share(template, system, tmp_path):
    from draftcell.models.real.prompts import split_prompt

    text = load_text(SMOL)
    if template:
        text = load_text(save_tiny_model(tmp_path, template=template))
    named = NamedPrefixes({"help": SYSTEM}, text)
    composer, tools = Composer(Table(), text, lambda: named, 0), (Tool("departures", "The next train. " * 30),)
    old, new = (Notice(f"{n:024}", f"Lift {n} says <|im_end|> and is closed. " * 20 + "Sorry.", tools) for n in (1, 2))
    composer.find_notice = {old.version: old, new.version: new}.get

    def shared(request):
        laid_out = request.laid_out()
        return list(split_prompt(text, laid_out).shared)[: laid_out.public]

    def asked(phone, notice):
        turns = [ChatMessage("system", notice.after(system)), ChatMessage("user", "Lifts?")]
        prefix, prompt = chat_blocks(text, turns, tools)
        return composer.compose(phone, Ask(1, Request(prompt, 1, 5, prefix=prefix)), lambda seconds: None)

    composer.openings.add(old)
    before = shared(asked("ada", old))
    composer.openings.add(new)
    (expected,) = composer.openings.expected(new)
    with_text, marked = asked("bo", new), asked("cy", replace(new, text=None))
    assert with_text.text == marked.text and len(with_text.laid_out().prompt) < 100
    assert shared(expected) == shared(with_text) == shared(marked) != before
    assert (before[0] == shared(expected)[0]) == bool(system)
