"""A plug-in's chat template is known by what it writes."""

from types import SimpleNamespace

import pytest

from draftcell.models.load import load_text
from draftcell.models.plugin import find, reading
from draftcell.models.plugin.template import sum_of
from draftcell.models.standin.words import Words


class Formed(Words):
    def __init__(self, form, stop_strings=()):
        self.form, self.stop_strings = form, stop_strings

    def chat_prompt(self, messages, tools=()):
        return "".join(self.form % message.content for message in messages)


@pytest.mark.parametrize(
    ("other", "same"),
    [
        (Formed("Saturday, 31 January 2027, 9:15. [INST] %s"), True),
        (Formed("Sunday, 1 February 2027, 12:00. [INST] %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15. <|user|> %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST] %s", ("[END]",)), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST2] %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST] 3 %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15, May 2026. [INST] %s"), False),
    ],
)
def test_a_phones_checksum_is_the_servers_only_if_it_writes_the_same(monkeypatch, other, same):
    engine = SimpleNamespace(text=Formed("Saturday, 31 January 2027, 9:15. [INST] %s"))
    monkeypatch.setattr(find, "find_engine", lambda name: SimpleNamespace(text=other))
    assert (load_text("plugin:formed").template_sum == reading.facts(engine)[-1]) == same


def test_a_template_that_gives_the_date_is_known_by_its_own_sum():
    def dated(day, own_sum):
        text = Formed(f"It is {day} May 2027. %s")
        text.template_sum = own_sum
        return sum_of(text)

    assert dated(9, 1) == dated(10, 1) != dated(10, 2)


def test_a_text_that_is_loaded_twice_keeps_its_checksum(monkeypatch):
    engine = SimpleNamespace(text=Formed("[INST] %s"))
    monkeypatch.setattr(find, "find_engine", lambda name: engine)
    assert [load_text("plugin:formed").template_sum for _ in range(2)] == [sum_of(Formed("[INST] %s"))] * 2


@pytest.mark.parametrize("amounts", [("1000", "2000"), ("2-3", "3-4"), ("1/3", "1/4")])
def test_every_number_counts(amounts):
    assert len({sum_of(Formed(f"Use {each} words: %s")) for each in amounts}) == 2


class Slotted:
    __slots__ = ("form",)
    tokenizer, stop_strings, chat_prompt = 1, (), Formed.chat_prompt


@pytest.mark.parametrize("text", [Slotted(), Formed("")], ids=["with slots", "shared"])
def test_each_load_of_a_text_has_the_sum_that_a_server_would_give_it(monkeypatch, text):
    engine = SimpleNamespace(text=text)
    monkeypatch.setattr(find, "find_engine", lambda name: engine)
    for text.form in "[INST] %s", "<|user|> %s":
        servers = Formed(text.form)
        servers.tokenizer = text.tokenizer
        assert load_text("plugin:formed").template_sum == sum_of(servers)
