"""Asking without uploading text that the cell has: its named prefixes, and this phone's earlier turns and replies."""

import zlib
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from draftcell.client.links import NO_PREFIXES
from draftcell.client.noticeboard import Noticeboard
from draftcell.models.chats import common_length
from draftcell.models.text import Text, reply_text
from draftcell.protocol.limits import MAX_BLOCKS, MAX_QUOTES
from draftcell.protocol.marks import MARKED
from draftcell.protocol.phone import Ask, Blocks, Compose, Mark, Named, Passage, Request, Said

SESSIONS_KEPT = 8
LEAST_CHARS = 32  # a quote costs about this many bytes


class Earlier(NamedTuple):
    id: bytes
    blocks: tuple[str, ...]
    tokens: Sequence[int]
    erasures: tuple[bytes, ...]
    at: float
    secret: bytes  # of its circle, outside which it is never used
    marks: tuple[Mark, ...]


class Quoter:
    """Owns the phone's belief about what the cell has. A wrong belief costs a round trip, and changes no text."""

    def __init__(self, text: Text | None) -> None:
        self.prefixes = NO_PREFIXES
        self.noticeboard = Noticeboard()
        self.earlier: list[Earlier] = []  # the latest first
        self.text = text

    def remember(
        self,
        session: bytes,
        request: Request,
        tokens: Sequence[int],
        erasures: tuple[bytes, ...] = (),
        at: float = 0.0,
        marks: tuple[Mark, ...] = (),
    ) -> None:
        """A turn takes the place of those that it continues, so that one conversation pushes out no other."""
        secret, prefix = request.secret, request.prefix
        others = [each for each in self.earlier if each.secret != secret or each.blocks != prefix[: len(each.blocks)]]
        self.earlier = [Earlier(session, request.blocks, tokens, erasures, at, secret, marks), *others][:SESSIONS_KEPT]

    def split(self, text: str, secret: bytes = b"") -> tuple[tuple[str, ...], str]:
        """A prefix and a prompt for a text that may carry on an earlier one, or begin with a named prefix."""
        starts = [each.blocks for each in self._within(secret)] + [(named,) for named in self.prefixes.texts.values()]
        sized = [(_size_at_start(blocks, text), blocks) for blocks in starts if len(blocks) <= MAX_BLOCKS]
        size, blocks = max((pair for pair in sized if LEAST_CHARS <= pair[0] < len(text)), default=(0, ()))
        return blocks, text[size:]

    def ask(self, ticket: int, request: Request, misses: int) -> Ask:
        """After one miss it quotes no session or notice, and after two it names no prefix."""
        names = (self.prefixes.texts if misses < 2 else {}) | ({} if misses else self.noticeboard.names)
        if not request.prefix and not names:
            return Ask(ticket, request)
        earlier = self._within(request.secret) if request.prefix and not misses else []
        passages = list(self._passages(request.blocks, names, earlier))
        prompt = last if isinstance(last := passages[-1], str) else None
        if prompt is not None:
            passages.pop()
        rest = replace(request, prompt=prompt or "", prefix=())
        quotes = any(isinstance(passage, Blocks) for passage in passages)
        marks = "".join(dict.fromkeys(mark[0] for mark in MARKED.finditer(request.text))) if quotes else ""
        return Compose(ticket, rest, self.prefixes.version, passages, marks=marks) if passages else Ask(ticket, rest)

    def _within(self, secret: bytes) -> list[Earlier]:
        return [each for each in self.earlier if each.secret == secret]

    def _reply(self, earlier: Earlier) -> str:
        """A quote only saves bytes, so a reply that the tokenizer fails on is left unquoted, and not decoded again."""
        try:
            return "" if self.text is None else reply_text(self.text, earlier.tokens)
        except Exception:
            self.earlier = [each._replace(tokens=()) if each is earlier else each for each in self.earlier]
            return ""

    def _passages(self, blocks: tuple[str, ...], names: dict[str, str], earlier: list[Earlier]) -> Iterator[Passage]:
        place, quotes = 0, 0
        replies = [(each.id, self._reply(each)) for each in earlier]
        while place < len(blocks):
            if place:
                yield None
            sessions = earlier if quotes < MAX_QUOTES else []
            run = _longest_run(blocks[place:], sessions)
            # A name outlasts any session, so it is the better way to say one block.
            if run is not None and (run.count > 1 or blocks[place] not in names.values()):
                yield run
                place, quotes = place + run.count, quotes + 1
                continue
            before, said, after = _said(blocks[place], replies if sessions else [])
            yield from _named(before, names)
            if said is not None:
                yield said
                yield from _named(after, names) if after else ()
                quotes += 1
            place += 1


def _said(block: str, replies: list[tuple[bytes, str]]) -> tuple[str, Said | None, str]:
    """Apps trim and cut replies, so this looks for a reply's start and takes as much as matches."""
    for session, reply in replies:
        said = reply.lstrip()
        if len(said) >= LEAST_CHARS and (at := block.find(said[:LEAST_CHARS])) >= 0:
            start = len(reply[: len(reply) - len(said)].encode())
            said = said[: common_length(said, block[at:])]
            quote = Said(session, start, len(said.encode()), zlib.crc32(said.encode()))
            return block[:at], quote, block[at + len(said) :]
    return block, None, ""


def _size_at_start(blocks: tuple[str, ...], text: str) -> int:
    """0 unless the text begins with them. The last is tried first, since other conversations share the first."""
    size = end = sum(map(len, blocks))
    for block in reversed(blocks):
        end -= len(block)
        if not block or not text.startswith(block, end):
            return 0
    return size


def _longest_run(blocks: tuple[str, ...], sessions: list[Earlier]) -> Blocks | None:
    """Only runs that are worth a quote are measured, since a chat of short turns has very many others."""
    least = next((count for count, size in enumerate(accumulate(map(len, blocks)), 1) if size >= LEAST_CHARS), None)
    if least is None:
        return None
    start = blocks[:least]
    runs = [
        Blocks(earlier.id, first, common_length(blocks, earlier.blocks[first:]))
        for earlier in sessions
        for first, block in enumerate(earlier.blocks)
        if block == blocks[0] and earlier.blocks[first : first + least] == start
    ]
    return max(runs, key=lambda run: run.count, default=None)


def _named(text: str, names: dict[str, str]) -> list[Passage]:
    """The text, with the two longest named texts that it contains given by name."""
    found = sorted((name for name, named in names.items() if named in text), key=lambda name: -len(names[name]))
    if not found or len(names[found[0]]) < LEAST_CHARS:
        return [text]
    (before, _, after), other = text.partition(names[found[0]]), {name: names[name] for name in found[1:2]}
    return [passage for passage in (*_named(before, other), Named(found[0]), *_named(after, other)) if passage != ""]
