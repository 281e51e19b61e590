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
    if isinstance(message, (peer.Write, peer.Fill, peer.Filled)):
        for piece in message.pieces + message.losers if isinstance(message, peer.Filled) else message.pieces:
            _check_text(piece, piece.head.request if piece.head else None)
    elif isinstance(message, Borrow):
        for loan in message.loans:
            _check_loan(loan)
    elif isinstance(message, Warm):
        for excerpt, _, _ in message.orders:
            _check_text(excerpt, excerpt.request)
    elif isinstance(message, Lent):
        if any(len(tokens) > MAX_DRAFT_TOKENS + 1 for tokens, _ in message.verdicts):
            raise ValueError("a verdict is longer than any draft")
    elif isinstance(message, peer.FromRelay):
        for _, event, data in message.events:
            _check_event(RelayEvent(event), data)
    elif isinstance(message, peer.Fetched) and (fetched := message.piece) is not None:
        if fetched.session != message.session:
            raise ValueError("the answer holds another session")
        _check_text(fetched, fetched.head.request if fetched.head else None)
    elif isinstance(message, peer.Holdings) and message.more and not message.stamps:
        raise ValueError("a page that others follow is empty")
    return message


def _check_text(text: peer.Piece | Excerpt, request: Request | None) -> None:
    tokens, odd_bytes = divmod(len(text.tokens), TOKEN_BYTES)
    longest_id = SESSION_ID_BYTES + isinstance(text, peer.Piece)  # see `sessions.other_texts`
    if odd_bytes or text.start + tokens > MAX_REPLY_TOKENS or not SESSION_ID_BYTES <= len(text.session) <= longest_id:
        raise ValueError("a session's id or its tokens have an impossible length")
    # The other limits on a request are not applied: one that was saved under laxer limits must still be copied.
    if request is not None and not 0 < request.max_tokens <= MAX_REPLY_TOKENS:
        raise ValueError("a request's max_tokens is out of range")


def _check_loan(loan: Loan) -> None:
    _check_text(loan.excerpt, loan.excerpt.request)
    if len(loan.draft) > MAX_DRAFT_TOKENS or len(loan.parents) != len(loan.draft):
        raise ValueError("a draft is too long, or has not one parent for each token")
    if not all(-1 <= parent < child for child, parent in enumerate(loan.parents)):
        raise ValueError("a drafted token comes before its parent")


def _check_event(event: RelayEvent, data: bytes) -> None:
    if event == RelayEvent.OPEN:
        openings.decode(data)
    elif event == RelayEvent.CLOSE:
        data.decode()
