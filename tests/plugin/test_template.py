"""A plug-in's chat template is known by what it writes."""

from datetime import datetime, timedelta
from types import SimpleNamespace

import pytest

from draftcell.models.load import load_text
from draftcell.models.plugin import find, reading
from draftcell.models.plugin.template import sum_of
from draftcell.models.standin.words import Words

ONLY_A_DATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="running-client-keeps-its-template.md")


class Formed(Words):
    def __init__(self, form, stop_strings=()):
        self.form, self.stop_strings = form, stop_strings

    def chat_prompt(self, messages, tools=()):
        return "".join(self.form % message.content for message in messages)


@pytest.mark.parametrize(
    ("other", "same"),
    [
        (Formed("Sunday, 1 February 2027, 12:00. [INST] %s"), True),
        (Formed("Saturday, 31 January 2027, 9:15. <|user|> %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST] %s", ("[END]",)), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST2] %s"), False),
        (Formed("Saturday, 31 January 2027, 9:15. [INST] 3 %s"), False),
        pytest.param(Formed("Saturday, 31 January 2027, 9:15, May 2026. [INST] %s"), False, marks=ONLY_A_DATE),
    ],
)
def test_a_phones_checksum_is_the_servers_if_only_the_date_differs(monkeypatch, other, same):
    engine = SimpleNamespace(text=Formed("Saturday, 31 January 2027, 9:15. [INST] %s"))
    monkeypatch.setattr(find, "find_engine", lambda name: SimpleNamespace(text=other))
    assert (load_text("plugin:formed").template_sum == reading.facts(engine)[-1]) == same


@pytest.mark.parametrize(
    "form",
    [
        "%c",
        "%d %b %Y",
        "%FT%T.%f",
        "%A, %B %e, at %l:%M %p",
        "%-I%p",
        "%Y年%-m月%-d日",
        "%Y%m%d",
        "%s",
        "%A",
        "%x",
        "%B the %-dth",
        "%A, the %-d",
    ],
)
def test_no_usual_way_to_write_the_date_changes_the_checksum(form):
    moments = (datetime(2026, 12, 1) + timedelta(hours=25.13 * step) for step in range(400))
    assert len({sum_of(Formed(f"Line 2, {moment.strftime(form)}. 3 rules: %s")) for moment in moments}) == 1


def test_a_text_that_is_loaded_twice_keeps_its_checksum(monkeypatch):
    engine = SimpleNamespace(text=Formed("[INST] %s"))
    monkeypatch.setattr(find, "find_engine", lambda name: engine)
    assert [load_text("plugin:formed").template_sum for _ in range(2)] == [sum_of(Formed("[INST] %s"))] * 2


@pytest.mark.parametrize(
    "amounts", [("1000", "5000"), ("2048", "16384"), ("2-3", "40-50"), ("15 to 20", "2 to 3"), ("0.75", "0.9")]
)
def test_an_amount_is_no_date(amounts):
    assert len({sum_of(Formed(f"It is 9 May 2027. Use {each} words: %s")) for each in amounts}) == 2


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


@pytest.mark.parametrize("form", ["%-d.%-m.", "%-m-%-d", "%H%M"])
def test_a_short_date_with_no_other_number_near_it_is_no_amount(form):
    moments = (datetime(2026, 12, 1) + timedelta(hours=25.13 * step) for step in range(400))
    assert len({sum_of(Formed(f"Today is {moment.strftime(form)} here: %s")) for moment in moments}) == 1
