"""Turns what a phone sent into a whole request, from text that the cell already has."""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Iterator
from itertools import accumulate, takewhile

from msgspec.structs import replace

from draftcell.engine.seating.account import DECODED_TOKEN_S, MESSAGE_S, READ_BYTE_S, REQUEST_S, STORED_BYTE_S
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.models import layout
from draftcell.models.text import Text, reply_text
from draftcell.protocol.limits import MAX_BLOCKS, MAX_PROMPT_BYTES, MAX_QUOTES
from draftcell.protocol.phone import Ask, Blocks, Compose, Layout, Named, Passage, Request, Said, encode, session_id
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table
from draftcell.sessions.texts import by_digest

STORED_ONCE_S = 60  # the span of a file of sessions at the usual retention. Each file has its own copy of a block.

Charge = Callable[[float], object]  # takes seconds of the server


class MissingTextError(Exception):
    """The cell lacks something that a phone pointed to. Another phone's text counts as lacking."""


class Composer:
    """Owns the rule of what is shared: a phone can point only to the operator's prefixes and to its own sessions."""

    def __init__(
        self,
        table: Table,
        text: Text,
        named: Callable[[], NamedPrefixes],
        generation: int,
        whole: Callable[[Session], bool] = bool,
    ) -> None:
        self._whole = whole
        self._generation = generation
        self._table = table
        self._text = text
        self._named = named
        self._turn_end = layout.turn_end(text)

    def session_id(self, phone: str, request: Request) -> bytes:
        return session_id(phone, request, self._generation)

    def owned(self, phone: str, session_id: bytes) -> Session | None:
        """The session, if it is this phone's. One that an earlier model made is nobody's, however it got here."""
        session = self._table.get(session_id)
        if session is None or session.head.phone != phone:
            return None
        return None if self._generation and self.session_id(phone, session.head.request) != session_id else session

    def compose(self, phone: str, ask: Ask, charge: Charge) -> Request:
        """Text is charged for as it is looked up, so a request that then fails has paid too."""
        request = ask.request
        if isinstance(ask, Compose):
            stored = dict(self._named().blocks)
            blocks = [stored.get(block, block) for block in self._blocks(phone, ask, stored, charge)]
            request = replace(request, prefix=tuple(blocks[:-1]), prompt=blocks[-1])
            free = stored.keys() & by_digest(request)
            sent = len(encode(ask.passages)) + len(ask.request.prompt.encode())  # and paid for as it came
            added = sum(len(block.encode()) for block in blocks if block not in free) - sent
            charge(max(added, 0) * (STORED_BYTE_S - READ_BYTE_S))
        charge(len(request.prefix) * MESSAGE_S)
        return self._lay_out(phone, request)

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

    def _lay_out(self, phone: str, request: Request) -> Request:
        """Shared text starts sooner, which shows that someone has sent it. So only the operator's text is public."""
        named, text, ends = self._named(), request.text, list(accumulate(map(len, request.prefix)))
        start = named.leading(text)
        shared = ends[: len(list(takewhile(named.blocks.__contains__, request.prefix)))]
        public = [*filter(None, [start]), *layout.spaced(shared, start)][:MAX_BLOCKS]
        cuts = [*public, *layout.private_cuts(text, public, ends, self._turn_end)]
        blocks = bisect_right(ends, max(public, default=0))
        chosen = None if (cuts, len(public)) == (ends, blocks) else Layout(tuple(cuts), len(public))
        return replace(request, owner=phone if ends or cuts else "", public=blocks, layout=chosen)
