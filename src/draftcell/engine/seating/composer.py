"""Turns what a phone sent into a whole request, from text that the cell already has."""

import re
import zlib
from collections.abc import Callable, Iterator
from itertools import islice

from msgspec.structs import replace

from draftcell.engine.seating.account import DECODED_TOKEN_S, MESSAGE_S, READ_BYTE_S, REQUEST_S, STORED_BYTE_S
from draftcell.engine.seating.openings import Openings
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.models.notices import Notice
from draftcell.models.text import Text, reply_text
from draftcell.protocol.limits import MAX_PROMPT_BYTES, MAX_QUOTES
from draftcell.protocol.marks import MARKED, MAX_MARKS, ONLY_SAVED, cell_of
from draftcell.protocol.phone import (
    ERASED_SINCE,
    MISSING_TEXT,
    Ask,
    Blocks,
    Compose,
    Named,
    Passage,
    Request,
    Said,
    encode,
    session_id,
)
from draftcell.sessions.births import born_on, date_of, outlives
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table
from draftcell.sessions.texts import by_digest

STORED_ONCE_S = 60  # the span of a file of sessions at the usual retention. Each file has its own copy of a block.

Charge = Callable[[float], object]  # takes seconds of the server


class MissingTextError(Exception):
    """The cell lacks something that a phone pointed to. Another phone's text counts as lacking."""

    code = MISSING_TEXT


class UnknownNoticeError(MissingTextError):
    """The phone has only the version, so it cannot send more."""

    code = "unknown_notice"

    def __init__(self, name: bytes, cell: int | None) -> None:
        super().__init__("that notice has expired, or its cell is out of reach; ask with the current one")
        self.name, self.cell = name, cell


class BadMarksError(MissingTextError):
    code = "bad_request"


class UnknownKeyError(MissingTextError):
    code = "bad_request"


class ErasedTextError(MissingTextError):
    code = ERASED_SINCE


class Composer:
    """A phone can point only to the operator's prefixes and notices, and to its own sessions."""

    def __init__(
        self,
        table: Table,
        text: Text,
        named: Callable[[], NamedPrefixes],
        generation: int,
        whole: Callable[[Session], bool] = bool,
    ) -> None:
        self.openings = Openings(text, named)
        self.find_notice: Callable[[str], Notice | None] = lambda version: None
        self.renew_notice: Callable[[str, int | None], object] = lambda version, cell: None
        self._whole = whole
        self._generation = generation
        self._table = table
        self._text = text
        self._named = named

    def session_id(self, phone: str, request: Request) -> bytes:
        return session_id(phone, request, self._generation)

    def owned(self, phone: str, session_id: bytes) -> Session | None:
        """The session, if it is this phone's. One that an earlier model made is nobody's, however it got here."""
        session = self._table.get(session_id)
        if session is None or session.head.phone != phone:
            return None
        return None if self._generation and self.session_id(phone, session.head.request) != session_id else session

    def may_have(self, phone: str, asked: Request, charge: Charge) -> bool:
        """Whether a session of this phone could be that request's, whatever its marks stand for."""
        parts = MARKED.split(asked.prompt, MAX_MARKS)[:: MARKED.groups + 1]
        saved = [session.head.request for session in self._table.owned_by({owner(phone)})]
        charge(sum(REQUEST_S + len(each.text) * READ_BYTE_S for each in saved))
        return any(each.seed == asked.seed and all(part in each.prompt for part in parts) for each in saved)

    def compose(self, phone: str, ask: Ask, charge: Charge) -> Request:
        """Text is charged for as it is looked up, so a request that then fails has paid too."""
        asked = self._unerased(phone, ask.request)
        if asked.key_name is not None and (first := self._first_with(asked.key_name, phone, charge)) is not None:
            return first.head.request
        if asked.key is not None and asked.prompt == ONLY_SAVED:
            raise UnknownKeyError("no saved request has that key")
        stored = dict(self._named().blocks) if isinstance(ask, Compose) else {}
        given = self._blocks(phone, ask, stored, charge) if isinstance(ask, Compose) else ask.request.blocks
        *prefix, prompt = self._noticed([stored.get(block, block) for block in given], charge)
        for mark in islice(MARKED.finditer(ask.marks), MAX_MARKS) if isinstance(ask, Compose) else ():
            charge(REQUEST_S)
            self.renew_notice(mark[1], cell_of(mark))
        charge(len(prefix) * MESSAGE_S)
        request, known = self.openings.lay_out(phone, replace(asked, prefix=tuple(prefix), prompt=prompt))
        free = stored.keys() & by_digest(request)
        added = sum(len(block.encode()) for block in request.blocks[known:] if block not in free)
        sent = len(encode((ask.passages, ask.request.prompt) if isinstance(ask, Compose) else ask.request.blocks))
        charge(max(added - sent, 0) * (STORED_BYTE_S - READ_BYTE_S))  # what was sent was paid for as it came
        return request

    def _first_with(self, key: bytes, phone: str, charge: Charge) -> Session | None:
        """The phone's session that has that key. Of two whose asks crossed, it is the longer."""
        saved = self._table.owned_by({owner(phone)})
        charge(sum(MESSAGE_S + len(each.head.request.text) * READ_BYTE_S for each in saved))
        keyed = [each for each in saved if each.head.request.key_name == key and self.owned(phone, each.id)]
        return max(keyed, key=lambda session: len(session.tokens), default=None)

    def _unerased(self, phone: str, request: Request) -> Request:
        """An ask may be slow to arrive, or be sent again, so only the cell can tell that no erasure came first."""
        if (circle := request.circle) is None or circle.erasures is None:
            return request
        known = self._table.erasures
        unlisted = set(known.ids(owner(phone))).difference(circle.erasures)
        if unlisted and not outlives(born_on(circle.born, for_user=False), max(map(date_of, unlisted))):
            raise ErasedTextError("this phone's sessions have been erased since it recalled that text")
        if circle.user is not None and circle.mark is not None and circle.mark != known.mark(circle.user):
            erased_on = known.erased_on(circle.user, circle.mark)
            if not outlives(born_on(circle.born, for_user=True), erased_on):
                raise ErasedTextError("that user's sessions have been erased since the phone recalled that text")
        return replace(request, circle=replace(circle, erasures=None, mark=None, born=None))

    def _noticed(self, blocks: list[str], charge: Charge) -> list[str]:
        """No mark may reach the model. Blocks keep their places, since a later request may quote them by number."""

        def text_of(mark: re.Match[str]) -> str:
            charge(REQUEST_S)
            if (notice := self.find_notice(mark[1])) is None:
                raise UnknownNoticeError(bytes.fromhex(mark[1]), cell_of(mark))
            charge(len(text := self.openings.escaped(notice)) * READ_BYTE_S)
            return text

        if not (marks := MARKED.findall("".join(blocks))):
            return blocks
        if len(marks) > MAX_MARKS or marks != [mark for block in blocks for mark in MARKED.findall(block)]:
            raise BadMarksError(f"prompt may have {MAX_MARKS} marks of notices at most, each within one block")
        return [MARKED.sub(text_of, block) for block in blocks]

    def _blocks(self, phone: str, ask: Compose, stored: dict[str, str], charge: Charge) -> Iterator[str]:
        """The prefix's blocks and then the prompt. Quoted ones that the disk has already are added to `stored`."""
        if sum(isinstance(passage, Blocks | Said) for passage in ask.passages) > MAX_QUOTES:
            raise MissingTextError(f"a request may quote its earlier sessions {MAX_QUOTES} times at most")
        block, size = "", 0
        for passage in ask.passages:
            for text in self._texts(phone, ask.version, passage, stored, charge):
                if text is None:
                    yield block
                    block = ""
                    continue
                if (size := size + len(text)) > MAX_PROMPT_BYTES:
                    raise MissingTextError(f"the text would have over {MAX_PROMPT_BYTES} bytes")
                if text is not passage:
                    charge(len(text.encode()) * READ_BYTE_S)
                block += text
        yield block + ask.request.prompt

    def _texts(
        self, phone: str, version: int, passage: Passage, stored: dict[str, str], charge: Charge
    ) -> list[str | None]:
        """None ends a block."""
        if isinstance(passage, Named) and (mark := MARKED.fullmatch(passage.name)):
            charge(REQUEST_S)
            if (notice := self.find_notice(mark[1])) is None:
                raise MissingTextError("the cell has no such notice")
            return [notice.spelled]
        if isinstance(passage, Named):
            named = self._named()
            if version != named.version or passage.name not in named.texts:
                raise MissingTextError("the cell has no such prefix, or its prefixes have changed")
            return [named.texts[passage.name]]
        if isinstance(passage, Blocks):
            session = self._own(phone, passage.session, charge)
            if session.touched // STORED_ONCE_S == self._table.clock // STORED_ONCE_S:
                stored.update((block, block) for block in by_digest(session.head.request))
            blocks = session.head.request.blocks[passage.first :][: passage.count]
            if len(blocks) < passage.count:
                raise MissingTextError("that session has fewer blocks")
            for name, text in self.openings.versions:  # a request need not have `marks`
                if text and any(text in block for block in blocks):
                    self.find_notice(name)
            return [each for block in blocks for each in (None, block)][1:]
        if isinstance(passage, Said):
            tokens = self._own(phone, passage.session, charge).tokens
            charge(len(tokens) * DECODED_TOKEN_S)
            said = reply_text(self._text, tokens).encode()[passage.start :][: passage.length].decode(errors="replace")
            if zlib.crc32(said.encode()) != passage.crc:
                raise MissingTextError("that session's reply reads otherwise")
            return [said]
        return [passage]

    def _own(self, phone: str, session_id: bytes, charge: Charge) -> Session:
        charge(REQUEST_S)  # it may be read from the archive
        if (session := self.owned(phone, session_id)) is None or not self._whole(session):
            raise MissingTextError("this phone has no such session, or it has expired")
        return session
