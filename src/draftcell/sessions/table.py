"""One copy of a cell's sessions, and the merge that serves replication, catch-up, takeover and recovery.

Everything here only grows: a reply by tokens, and `touched`, `clock` and `mark` by seconds. Merging takes the larger
of each, so copies can meet in any order. The clock counts the seconds that the cell has been served. A session has
expired once the mark has passed the time it was last touched, which holds for every older copy of it too.
"""

from array import array

from msgspec import Struct

from draftcell.errors import BrokenPromiseError
from draftcell.protocol.peer import Head, Piece
from draftcell.protocol.phone import Finish

TOKEN_TYPE = "I"
TOKEN_BYTES = 4


class Session(Struct, gc=False):
    id: bytes
    head: Head
    tokens: "array[int]"
    finish: Finish
    touched: int

    def piece(self, start: int) -> Piece:
        """What a copy that has `start` tokens is missing."""
        tokens = self.tokens[start:].tobytes()
        return Piece(self.id, self.touched, start, tokens, self.finish, None if start else self.head)


class Table:
    def __init__(self) -> None:
        self.sessions: dict[bytes, Session] = {}
        self.clock = 0
        self.mark = 0

    def __len__(self) -> int:
        return len(self.sessions)

    def get(self, session_id: bytes) -> Session | None:
        """For reading. A session is changed only through `merge`, or after `open` or `hold`."""
        return self.sessions.get(session_id)

    def hold(self, session: Session) -> Session:
        """Keep a session that `get` gave in memory, so that it can be served."""
        return self.sessions.setdefault(session.id, session)

    def listing(self, second: int) -> dict[bytes, int]:
        """The length of each session that was last touched in that second."""
        return {session.id: len(session.tokens) for session in self.sessions.values() if session.touched == second}

    def touched_since(self, second: int) -> list[Session]:
        return [session for session in self.sessions.values() if session.touched >= second]

    def open(self, session_id: bytes, head: Head) -> Session:
        session = self.sessions[session_id] = Session(session_id, head, array(TOKEN_TYPE), Finish.NOT_YET, 0)
        return session

    def merge(self, piece: Piece) -> bool:
        """Take what is new in the piece. False if it starts beyond this copy's end, and so cannot be joined on."""
        session = self.sessions.get(piece.session)
        if session is None:
            if piece.head is None:
                return False
            session = self.open(piece.session, piece.head)
        overlap = len(session.tokens) - piece.start
        if overlap < 0:
            return False
        tokens = piece.tokens
        if overlap:
            held = session.tokens[piece.start :].tobytes()
            if not (tokens.startswith(held) or held.startswith(tokens)):
                raise BrokenPromiseError(f"two copies of session {session.id.hex()} hold different tokens")
            tokens = tokens[overlap * TOKEN_BYTES :]
        if tokens:
            session.tokens.frombytes(tokens)
            session.finish = piece.finish
        if piece.touched > session.touched:
            session.touched = piece.touched
        return True

    def expire(self, mark: int) -> None:
        if mark > self.mark:
            self.mark = mark
            for session_id in [session.id for session in self.sessions.values() if session.touched < mark]:
                del self.sessions[session_id]

    def sums(self) -> dict[int, int]:
        """A checksum of ids and lengths for each second in which sessions were last touched.

        Two copies agree on every second but the last few, so they compare these and list only the rest.
        """
        sums: dict[int, int] = {}
        for session in self.sessions.values():
            sums[session.touched] = sums.get(session.touched, 0) + int.from_bytes(session.id) * (
                len(session.tokens) + 1
            )
        return {second: total % (2**61 - 1) for second, total in sums.items()}
