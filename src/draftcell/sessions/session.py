"""One copy of one session, and the pieces in which it passes between servers."""

from array import array
from dataclasses import dataclass

from msgspec.structs import replace

from draftcell.protocol.engines import NOBODY
from draftcell.protocol.erasures import UNKNOWN_BIRTH, Birth
from draftcell.protocol.peer import Departure, Head, Origin, Piece, Rank, Version
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish
from draftcell.sessions.converted import UNRANKED
from draftcell.sessions.running_hash import EMPTY, hash_of

TOKEN_TYPE = "I"
TOKEN_BYTES = 4


def version_of(piece: Piece) -> Version:
    """Of the copy that the piece was cut from."""
    length = piece.start + len(piece.tokens) // TOKEN_BYTES
    return Version(piece.touched, piece.rank, length, hash_of(piece.tokens, piece.before), piece.engine)


@dataclass(slots=True, weakref_slot=True)
class Session:
    """One request, its owner, and its reply so far."""

    id: bytes
    head: Head
    tokens: "array[int]"  # it only grows. Another text gets a new array, since caches refer to the old.
    finish: Finish
    touched: int  # its stamp (`lines`)
    rank: Rank = (0, 0)
    named: bytes = b""  # see `erasures`
    origin: Origin | None = None
    engine: int = NOBODY  # no other may give it a token. It changes only with the rank, and while there is no text.
    moves: int = 0  # these two change only with the rank as well (`engine.seating.trail`)
    left: Departure | None = None
    born: Birth = UNKNOWN_BIRTH  # it goes with the text, when copies meet (`births`)
    archived: Version | None = None  # what the archive holds of it
    hashed: tuple[int, int] = (0, EMPTY)  # the last position that was hashed, and its hash

    @property
    def version(self) -> Version:
        return Version(self.touched, self.rank, len(self.tokens), self.hash_at(len(self.tokens)), self.engine)

    @property
    def lost_a_merge(self) -> bool:
        """So it is only kept, and never served under this id (`other_texts`)."""
        return len(self.id) > SESSION_ID_BYTES

    def hash_at(self, position: int) -> int:
        """The hash of the reply's first tokens. It runs on from the last answer, unless that was further along."""
        start, before = self.hashed if self.hashed[0] <= position else (0, EMPTY)
        if start == position:
            return before
        value = hash_of(self.tokens[start:position], before)
        self.hashed = min(position, len(self.tokens)), value
        return value

    def piece(self, start: int) -> Piece:
        """What a copy that has `start` tokens is missing."""
        tokens, (position, before) = self.tokens[start:].tobytes(), self.hashed
        if not start:
            head, before = self.head, EMPTY
        else:
            head, before = None, before if position == start else self.hash_at(start)
            self.hashed = len(self.tokens), hash_of(tokens, before)  # the next piece usually begins there
        return Piece(
            self.id,
            self.touched,
            start,
            tokens,
            self.finish,
            head,
            before,
            self.rank,
            self.named,
            self.origin,
            self.engine,
            self.moves,
            self.left,
            self.born,
        )

    def start_over(self) -> None:
        """This copy was handed on, the reply has expired since, and its rider asks anew. It needs a new rank."""
        self.tokens, self.finish, self.hashed = array(TOKEN_TYPE), Finish.NOT_YET, (0, EMPTY)
        self.moves, self.left = self.moves + 1, None

    def begins_with(self, length: int, text_hash: int | None) -> bool:
        """Whether that is the start of this reply. A phone that gives no hash is taken at its word."""
        return length <= len(self.tokens) and text_hash in (None, self.hash_at(length))

    def extends(self, other: Version) -> bool:
        return self.engine == other.engine and self.begins_with(other.length, other.text_hash)

    def contradicts(self, piece: Piece) -> bool:
        """Two engines' copies differ, even if one begins with the other."""
        if piece.engine != self.engine:
            return True
        if piece.start > len(self.tokens):
            return False
        held = self.tokens[piece.start :].tobytes()
        agrees = piece.tokens.startswith(held) or held.startswith(piece.tokens)
        return not (agrees and self.begins_with(piece.start, piece.before))

    def take(self, piece: Piece) -> bool:
        """Keep the text of whichever copy wins. False if the piece's does, and cannot be made from the two."""
        piece = self._share_engine(piece)
        if self._takes_tail(piece) or not self._yields_to(piece):
            return True
        if not self.begins_with(piece.start, piece.before):
            return False
        if piece.tokens.startswith(held := self.tokens[piece.start :].tobytes()) and piece.engine == self.engine:
            self.tokens.frombytes(piece.tokens[len(held) :])
        else:
            self.tokens, self.hashed = self.tokens[: piece.start] + array(TOKEN_TYPE, piece.tokens), (0, EMPTY)
        self.finish, self.rank, self.named, self.origin = piece.finish, piece.rank, piece.named, piece.origin
        self.engine, self.moves, self.left, self.born = piece.engine, piece.moves, piece.left, piece.born
        return True

    def _share_engine(self, piece: Piece) -> Piece:
        """A server that lacks an old session's model converts it with no engine, and learns that from another copy.

        A shorter copy that has been ranked since may have begun again on another engine, so it tells nothing.
        """
        if not (self.origin and piece.origin) or (self.engine == NOBODY) == (piece.engine == NOBODY):
            return piece
        unknown, known = sorted((self.version, version_of(piece)), key=lambda version: version.engine)
        tells = known.length >= unknown.length or known.rank == UNRANKED
        if not tells or self.contradicts(replace(piece, engine=self.engine)):
            return piece
        self.engine = known.engine
        return replace(piece, engine=known.engine)

    def _takes_tail(self, piece: Piece) -> bool:
        """An unfinished winner keeps a loser's further tokens. Ranks, and so dates, then never shorten a reply.

        It keeps none from before a move. They were handed on, so a later copy lacks them only if they have expired.
        """
        ours, theirs = self.version, version_of(piece)
        short, long, finish = (
            (ours, theirs, self.finish) if ours.length < theirs.length else (theirs, ours, piece.finish)
        )
        if finish or short.length == long.length or short.rank <= long.rank:
            return False
        if self.moves > piece.moves if short is ours else piece.moves > self.moves:
            return False
        if piece.start > ours.length or self.contradicts(piece):
            return False
        self.rank = max(long.rank, short.as_prefix)
        if short is ours:
            self.tokens.frombytes(piece.tokens[(ours.length - piece.start) * TOKEN_BYTES :])
            self.finish, self.born = piece.finish, piece.born
        else:
            self.named, self.origin = piece.named, piece.origin
        if piece.moves > self.moves or (piece.moves == self.moves and short is theirs):
            self.moves, self.left = piece.moves, piece.left
        return True

    def _yields_to(self, piece: Piece) -> bool:
        if self.origin and piece.origin and self.rank == piece.rank == UNRANKED:
            ours, theirs = self.origin.progress, piece.origin.progress
            if ours != theirs and self.contradicts(piece):
                return theirs > ours
        return version_of(piece).beats(self.version)
