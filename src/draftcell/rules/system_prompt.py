"""The compulsory system prompt.

The cell checks for it and never inserts it, so a request's text, and with it its id, stay the phone's own. A request
must open with a system turn that has that prompt, and after it only the operator's other texts: named prefixes, a
notice, and a notice's tools. Templates put tools in the system turn, so an app's own would be a way into it.
"""

import re
from collections.abc import Iterator, Mapping, Sequence

from draftcell.models.chats import escaped_reply
from draftcell.models.layout import MARK
from draftcell.models.notices import Notice
from draftcell.models.text import ChatMessage, Text
from draftcell.protocol.phone import Request
from draftcell.protocol.rules import SYSTEM_PROMPT_REQUIRED, SYSTEM_TURN_FORBIDDEN
from draftcell.rules.breach import Breach
from draftcell.rules.turns import SYSTEM, TemplateTurns, writings

MOST_TEXTS = 4  # of the operator's, after the compulsory one
BLANKS = re.compile(r"\s*")
_MONTH = "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)(?:uary|ruary|ch|il|e|y|ust|tember|ober|ember)?"
# Some templates give today's date, and a phone's day need not be the server's.
DATE = re.compile(rf"\d{{4}}-\d\d-\d\d|\d\d? {_MONTH} \d{{4}}|{_MONTH} \d\d?, \d{{4}}")

OWN_TEXT = Breach(
    SYSTEM_TURN_FORBIDDEN,
    "the operator allows only its own text in the system turn: leave out other system messages, "
    "and offer only the tools of the station's current notice",
)
OWN_TURN = Breach(SYSTEM_TURN_FORBIDDEN, "the operator allows no system turn but the first")
FORCED_TURN = Breach(
    SYSTEM_TURN_FORBIDDEN,
    "the operator allows no ignore_eos, and no grammar or logit_bias that asks for a control token",
)
NO_NOTICE = Notice()
GREETED = ChatMessage("assistant", MARK), ChatMessage("user", MARK)  # a chat that the app has opened

Frame = tuple[re.Pattern[str], re.Pattern[str]]  # what a template puts before a system message, and after it


class SystemPrompt:
    """The rule, for one model's text and one edition's prefixes. Owns what it has worked out about each notice."""

    def __init__(self, text: Text, name: str, prefixes: Mapping[str, str]) -> None:
        self._text = text
        self._turns = TemplateTurns(text)
        self._prompt = self._spellings(prefixes[name])
        self._prefixes = [spelling for prefix in prefixes.values() for spelling in self._spellings(prefix)]
        self._frames: dict[str, set[Frame]] = {}  # by the version of the notice whose tools they offer
        self._notices: dict[str, list[str]] = {}  # their spellings, by version
        message = f'the operator requires a chat whose system message begins with the named prefix "{name}"'
        self._missing = Breach(SYSTEM_PROMPT_REQUIRED, message)

    def breach(self, request: Request, notices: Sequence[Notice]) -> Breach | None:
        """`notices` are those that the cell has lately had."""
        self._follow([NO_NOTICE, *notices])
        text, breach = request.text, self._missing
        for before, after in {frame for frames in self._frames.values() for frame in frames}:
            if (opening := before.match(text)) is None:
                continue
            if (prompt_end := _past(self._prompt, text, opening.end())) is None:
                continue
            for end in self._ends_of_texts(text, prompt_end):
                if closing := after.match(text, end):
                    return self._breach_in_rest(request, text[closing.end() :])
            breach = OWN_TEXT
        return breach

    def _breach_in_rest(self, request: Request, rest: str) -> Breach | None:
        if self._turns.opens_system_turn(rest):
            return OWN_TURN
        if self._turns.forces_controls(request.decoding):
            return FORCED_TURN
        return None

    def _ends_of_texts(self, text: str, start: int) -> Iterator[int]:
        """Where the system message could end: at `start`, or after each further text of the operator's."""
        spellings = self._prefixes + [spelling for each in self._notices.values() for spelling in each]
        end: int | None = start
        for _ in range(1 + MOST_TEXTS):
            if end is None:
                return
            yield end
            end = _past(spellings, text, end)

    def _follow(self, notices: Sequence[Notice]) -> None:
        """Work out the notices that are new, and forget those that have gone."""
        versions = {notice.version: notice for notice in notices}
        for version in self._frames.keys() - versions.keys():
            del self._frames[version], self._notices[version]
        for version in versions.keys() - self._frames.keys():
            notice = versions[version]
            self._notices[version] = self._spellings(notice.spelled)
            self._frames[version] = set(self._frames_of(notice))

    def _frames_of(self, notice: Notice) -> Iterator[Frame]:
        """A model with no chat template has an empty one, so its prompts just begin with the text."""
        if notice is not NO_NOTICE and not notice.tools:
            return
        for written in writings(self._text, tools=notice.tools):
            if frame := _frame_in(written):
                yield frame
            elif notice is NO_NOTICE:
                yield _on_any_date(""), _on_any_date("")
        yield from filter(None, map(_frame_in, writings(self._text, GREETED, notice.tools)))

    def _spellings(self, said: str) -> list[str]:
        """Templates may trim a message, so blanks around it are not counted."""
        if not said.strip():
            return []
        return [escaped_reply(self._text, said.strip())]


def _frame_in(written: str) -> Frame | None:
    """What stands around the system message, up to the next one. None if the template does not put it first."""
    before, found, after = written.partition(MARK)[0].partition(SYSTEM)
    return (_on_any_date(before), _on_any_date(after.lstrip())) if found else None


def _past(spellings: Sequence[str], text: str, start: int) -> int | None:
    """Where the text goes on after the longest of these, with any blanks around it. None if it has none at `start`."""
    start = _past_blanks(text, start)
    sizes = [len(spelling) for spelling in spellings if text.startswith(spelling, start)]
    return _past_blanks(text, start + max(sizes)) if sizes else None


def _past_blanks(text: str, start: int) -> int:
    blanks = BLANKS.match(text, start)
    assert blanks is not None
    return blanks.end()


def _on_any_date(written: str) -> re.Pattern[str]:
    return re.compile(f"(?:{DATE.pattern})".join(map(re.escape, DATE.split(written))))
