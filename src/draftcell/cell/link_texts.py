"""Texts that a link between servers has carried lately, so that a later request sends only their numbers."""

from collections import OrderedDict
from collections.abc import Callable
from operator import attrgetter

from msgspec.structs import replace

from draftcell.protocol import peer
from draftcell.protocol.erasures import ErasureNews
from draftcell.protocol.lending import Borrow, Excerpt, Warm
from draftcell.protocol.peer import PeerMessage, Piece
from draftcell.protocol.phone import Request

PACKED = b"\xc1"  # starts a message whose requests are packed; MessagePack never uses it
KEPT_CHARS = 16 << 20
ENTRY_CHARS = 200  # what an entry costs besides its text
SHORT_PROMPT_CHARS = 512  # these are not kept, or every link would fill up with text that saves almost nothing

WITH_TEXTS = {peer.Write, peer.Fill, peer.Filled, peer.Fetched, Borrow, Warm}  # the messages that may hold requests

_head = attrgetter("head")


class LinkTexts:
    """One end's table. Both ends see the same texts in the same order, so they forget the same ones."""

    def __init__(self) -> None:
        self._texts: OrderedDict[int, str] = OrderedDict()
        self._numbers: dict[str, int] = {}
        self._count = self._chars = self._uses = 0

    def __bool__(self) -> bool:
        return bool(self._texts)

    def encode(self, message: PeerMessage) -> bytes:
        if type(message) not in WITH_TEXTS:
            return peer.encode(self._forget_at(message))
        uses, packed = self._uses, _map_requests(message, self._pack_request)
        return PACKED + peer.encode(packed) if self._uses > uses else peer.encode(message)

    def decode(self, data: bytes) -> PeerMessage:
        if not data.startswith(PACKED):
            return self._forget_at(peer.messages.decode(data))
        message = peer.messages.decode(memoryview(data)[1:])
        return _map_requests(message, lambda request: _map_blocks(request, self._unpack))

    def _forget_at(self, message: PeerMessage) -> PeerMessage:
        """The table does not know whose texts it has, so any news of erasures empties it."""
        if type(message) is ErasureNews:
            self._texts, self._numbers, self._chars = OrderedDict(), {}, 0
        return message

    def _pack_request(self, request: Request) -> Request:
        if len(request.prompt) < SHORT_PROMPT_CHARS:
            return replace(request, prefix=tuple(map(self._pack, request.prefix)), prompt=f"={request.prompt}")
        return _map_blocks(request, self._pack)

    def _pack(self, text: str) -> str:
        self._uses += 1
        if (number := self._numbers.get(text)) is None:
            self._add(text)
            return f"+{text}"
        self._texts.move_to_end(number)
        return str(number)

    def _unpack(self, packed: str) -> str:
        if packed.startswith("="):
            return packed[1:]
        if packed.startswith("+"):
            return self._add(packed[1:])
        if (number := int(packed)) not in self._texts:
            raise ValueError(f"text {number} was never sent")
        self._texts.move_to_end(number)
        return self._texts[number]

    def _add(self, text: str) -> str:
        self._count += 1
        self._texts[self._count], self._numbers[text] = text, self._count
        self._chars += len(text) + ENTRY_CHARS
        while self._chars > KEPT_CHARS:
            _, oldest = self._texts.popitem(last=False)
            self._numbers.pop(oldest, None)
            self._chars -= len(oldest) + ENTRY_CHARS
        return text


def _map_blocks(request: Request, change: Callable[[str], str]) -> Request:
    *prefix, prompt = map(change, request.blocks)
    return replace(request, prefix=tuple(prefix), prompt=prompt)


def _map_piece(piece: Piece, change: Callable[[Request], Request]) -> Piece:
    return replace(piece, head=piece.head and replace(piece.head, request=change(piece.head.request)))


def _map_excerpt(excerpt: Excerpt, change: Callable[[Request], Request]) -> Excerpt:
    return excerpt if excerpt.request is None else replace(excerpt, request=change(excerpt.request))


def _map_requests(message: PeerMessage, change: Callable[[Request], Request]) -> PeerMessage:
    """A copy, since the message's pieces also go to other links and to the disk."""
    if isinstance(message, (peer.Write, peer.Fill, peer.Filled)):
        if not any(map(_head, message.pieces)):
            return message
        return replace(message, pieces=[_map_piece(each, change) if each.head else each for each in message.pieces])
    if isinstance(message, peer.Fetched) and message.piece is not None:
        return replace(message, piece=_map_piece(message.piece, change))
    if isinstance(message, Borrow) and any(loan.excerpt.request for loan in message.loans):
        loans = [replace(loan, excerpt=_map_excerpt(loan.excerpt, change)) for loan in message.loans]
        return replace(message, loans=loans)
    if isinstance(message, Warm):
        return replace(message, orders=[(_map_excerpt(each, change), rank, s) for each, rank, s in message.orders])
    return message
