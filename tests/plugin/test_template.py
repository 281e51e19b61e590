"""A plug-in's chat template is known by what it writes."""

from types import SimpleNamespace

import pytest

from draftcell.models.load import load_text
from draftcell.models.plugin import find, reading
from draftcell.models.standin.words import Words

ONLY_DIGITS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="running-client-keeps-its-template.md")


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
        pytest.param(Formed("Saturday, 31 January 2027, 9:15. [INST2] %s"), False, marks=ONLY_DIGITS),
    ],
)
def test_a_phones_checksum_is_the_servers_if_only_the_date_differs(monkeypatch, other, same):
    engine = SimpleNamespace(text=Formed("Saturday, 31 January 2027, 9:15. [INST] %s"))
    monkeypatch.setattr(find, "find_engine", lambda name: SimpleNamespace(text=other))
    assert (load_text("plugin:formed").template_sum == reading.facts(engine)[-1]) == same
