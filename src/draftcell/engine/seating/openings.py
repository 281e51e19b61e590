"""Where a request is cut into parts, and which of those a verifier may share.

Shared text starts sooner, which shows that someone has sent it. So a part is public only if it is the operator's text
or the chat template's: named prefixes and a notice, then the notice's tools. One more part may be shared within the
request's circle. None of that depends on what other riders have sent.
"""

import re
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterator
from itertools import accumulate, takewhile

from msgspec.structs import replace

from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.models import layout
from draftcell.models.chats import escaped_reply, system_blocks
from draftcell.models.notices import GAP, Notice
from draftcell.models.text import Text, Tool
from draftcell.protocol.limits import MAX_BLOCKS
from draftcell.protocol.phone import Layout, Request

VERSIONS_KEPT = 32  # a conversation may go on with the notice that it began with
LEADS_KEPT = 4
MOST_FURTHER = 4  # named prefixes in a row, after the first
BLANKS = re.compile(r"[ \n]{0,4}")

Frame = tuple[str, str]  # what a template puts before a system message, and after it
BARE = "", ""


class Openings:
    """Owns the latest notices as requests spell them, and the ways in which requests have lately led up to one."""

    def __init__(self, text: Text, named: Callable[[], NamedPrefixes]) -> None:
        self._text = text
        self._named = named
        self._turn_end = layout.turn_end(text)
        self._chat = self._frame(())
        self._known: deque[tuple[set[str], Frame]] = deque(maxlen=VERSIONS_KEPT)
        self.versions: deque[tuple[str, str]] = deque(maxlen=VERSIONS_KEPT)  # each with what fills in its mark
        self.notices: deque[Notice] = deque(maxlen=VERSIONS_KEPT)
        self._spellings: set[str] = set()
        self._frames = {BARE, self._chat}
        self._leads: dict[str, Frame] = {}
        self._guess: dict[str, Frame | None] = {}  # from a named prefix, until a request has had a notice

    def add(self, notice: Notice) -> None:
        self._known.append(({notice.spelled, self.escaped(notice)} - {""}, self._frame(notice.tools)))
        self.notices.append(notice)
        self.versions.append((notice.version, self.escaped(notice)))
        self._spellings = {spelling for spellings, _ in self._known for spelling in spellings}
        self._frames = {BARE, self._chat, *(frame for _, frame in self._known)}

    def escaped(self, notice: Notice) -> str:
        """As a message spells it, so that none of it becomes a control token."""
        return escaped_reply(self._text, notice.spelled)

    def lay_out(self, phone: str, request: Request) -> tuple[Request, int]:
        """With how many of its blocks are all the operator's text."""
        named, text, ends = self._named(), request.text, list(accumulate(map(len, request.prefix)))
        start = named.leading(text)
        shared = ends[: len(list(takewhile(named.blocks.__contains__, request.prefix)))]
        public = [*filter(None, [start]), *layout.spaced(shared, start)]
        more, known = self._follow(text, max(public, default=0))
        public, circle = [*public, *more][: MAX_BLOCKS - 1], request.circle
        common = list(layout.spaced([min(circle.chars, len(text))], max(public, default=0))) if circle else []
        cuts = [*public, *common, *layout.private_cuts(text, [*public, *common], ends, self._turn_end)]
        blocks = bisect_right(ends, max(public, default=0))
        chosen = None if (cuts, len(public)) == (ends, blocks) else Layout(tuple(cuts), len(public))
        circle = circle and replace(circle, chars=sum(common))
        laid_out = replace(request, owner=phone if ends or cuts else "", public=blocks, layout=chosen, circle=circle)
        return laid_out, bisect_right(ends, known)

    def expected(self, notice: Notice) -> Iterator[Request]:
        """How requests will begin with that version. A word follows a chat's, so that it ends in the same tokens."""
        with_tools = self._frame(notice.tools)
        for lead, frame in list((self._leads or self._guess).items()):
            before, after = frame if frame in (BARE, self._chat) else with_tools
            said = notice.spelled if frame == BARE else self.escaped(notice)
            text = before + (lead + said if said else lead.rstrip()) + after + "a" * bool(after)
            if (request := self.lay_out("", Request(text, 0, 1))[0]).layout is not None:
                yield request

    def _follow(self, text: str, start: int) -> tuple[list[int], int]:
        """The cuts that come after a named prefix which ends at `start`, and where the operator's text ends."""
        before = max((before for before, _ in self._frames if text.startswith(before)), key=len)
        cuts, at = [], max(start, len(before))
        if start < at and (named := self._named().leading(text[at:])):  # the template has put the tools first
            cuts.append(at := at + named)
        if at > len(before):
            at = self._past_further_prefixes(text, at, cuts)
        gap = _past_blanks(text, at) if at > len(before) else at
        if size := max((len(each) for each in self._spellings if text.startswith(each, gap)), default=0):
            cuts.append(gap + size)
            at = self._past_further_prefixes(text, gap + size, cuts)
        endings = (after for each, after in self._frames if each == before and text.startswith(after, at))
        after = max(endings, key=len, default="")
        if size:
            self._leads.pop(lead := text[len(before) : gap], None)
            self._leads = dict([*self._leads.items(), (lead, (before, after))][-LEADS_KEPT:])
        elif at > len(before):
            self._guess = {text[len(before) : at] + GAP: None} if before else {text[:at]: BARE}
        return [*cuts, *layout.spaced([at + len(after)], max([start, *cuts]))], at + len(after)

    def _past_further_prefixes(self, text: str, at: int, cuts: list[int]) -> int:
        """The operator's text may go on with other named prefixes, such as a language's. Adds a cut after each."""
        for _ in range(MOST_FURTHER):
            gap = _past_blanks(text, at)
            if not (size := self._named().leading(text[gap:])):
                break
            cuts.append(at := gap + size)
        return at

    def _frame(self, tools: tuple[Tool, ...]) -> Frame:
        before, found, after = "".join(system_blocks(self._text, 2 * layout.MARK, tools)).partition(2 * layout.MARK)
        return (before, after) if found else BARE


def _past_blanks(text: str, start: int) -> int:
    blanks = BLANKS.match(text, start)
    assert blanks is not None
    return blanks.end()
