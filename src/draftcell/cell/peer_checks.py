"""What a message from another server must satisfy besides its types and ranges, for the core to be able to use it.

A server that holds the secret is still believed about what it saw and computed.
"""

from draftcell.cell.relay import RelayEvent, openings
from draftcell.protocol import peer
from draftcell.protocol.lending import Borrow, Excerpt, Lent, Loan, Warm
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_REPLY_TOKENS
from draftcell.protocol.phone import SESSION_ID_BYTES, Request
from draftcell.sessions.session import TOKEN_BYTES


def sound(message: peer.PeerMessage) -> peer.PeerMessage:
    """Raises `ValueError`, or msgspec's `DecodeError`, if no sound server could have sent it."""
    if type(message) is peer.Confirm or type(message) is peer.Beat:  # most are, and their types say it all
        return message
    if isinstance(message, (peer.Write, peer.Fill)):
        _check_pieces(message.pieces)
    elif isinstance(message, peer.Filled):
        _check_pieces(message.pieces + message.losers)
    elif isinstance(message, Borrow):
        for loan in message.loans:
            _check_loan(loan)
    elif isinstance(message, Warm):
        for excerpt, _, _ in message.orders:
            _check_text(excerpt, excerpt.request, SESSION_ID_BYTES)
    elif isinstance(message, Lent):
        if any(len(tokens) > MAX_DRAFT_TOKENS + 1 for tokens, _ in message.verdicts):
            raise ValueError("a verdict is longer than any draft")
    elif isinstance(message, peer.FromRelay):
        for _, event, data in message.events:
            _check_event(RelayEvent(event), data)
    elif isinstance(message, peer.Fetched) and (fetched := message.piece) is not None:
        if fetched.session != message.session:
            raise ValueError("the answer holds another session")
        _check_pieces([fetched])
    elif isinstance(message, peer.Holdings) and message.more and not message.stamps:
        raise ValueError("a page that others follow is empty")
    return message


def _check_pieces(pieces: list[peer.Piece]) -> None:
    longest_id = SESSION_ID_BYTES + 1  # see `sessions.other_texts`
    for piece in pieces:
        _check_text(piece, None if piece.head is None else piece.head.request, longest_id)


def _check_text(text: peer.Piece | Excerpt, request: Request | None, longest_id: int) -> None:
    size = len(text.tokens)
    end = text.start + size // TOKEN_BYTES
    if size % TOKEN_BYTES or end > MAX_REPLY_TOKENS or not SESSION_ID_BYTES <= len(text.session) <= longest_id:
        raise ValueError("a session's id or its tokens have an impossible length")
    # The other limits on a request are not applied: one that was saved under laxer limits must still be copied.
    if request is not None and not 0 < request.max_tokens <= MAX_REPLY_TOKENS:
        raise ValueError("a request's max_tokens is out of range")


def _check_loan(loan: Loan) -> None:
    _check_text(loan.excerpt, loan.excerpt.request, SESSION_ID_BYTES)
    if len(loan.draft) > MAX_DRAFT_TOKENS or len(loan.parents) != len(loan.draft):
        raise ValueError("a draft is too long, or has not one parent for each token")
    for child, parent in enumerate(loan.parents):
        if not -1 <= parent < child:
            raise ValueError("a drafted token comes before its parent")


def _check_event(event: RelayEvent, data: bytes) -> None:
    if event == RelayEvent.OPEN:
        openings.decode(data)
    elif event == RelayEvent.CLOSE:
        data.decode()
