"""Messages with which one server checks sessions for another's cell."""

# ruff: noqa: RUF012 (msgspec copies an empty default for each message)

from collections.abc import Sequence
from enum import IntEnum

from msgspec import Struct

from draftcell.protocol.engines import NOBODY, EngineId, EngineProfile
from draftcell.protocol.message import CellMessage
from draftcell.protocol.phone import Count, Finish, Request
from draftcell.protocol.ranges import Amount, RankCode, Rate, Seconds, Slots, Span


class Rank(IntEnum):
    """Why a text is prefilled. A lower rank goes first, and is dropped last."""

    URGENT = 0  # its phone is waiting for a token
    NEW = 1  # it is admitted once it is cached
    NEEDED = 2  # a recovery would be too slow without it
    SPARE = 3  # the verifier has nothing else to do
    NONE = 4


class Strain(IntEnum):
    """How short of CPU a helper's process is. What follows from that is for each primary to decide."""

    NONE = 0
    RESTING = 1  # it keeps up, but was overloaded in the last minutes, and may be again if it gets its work back
    SHORT = 2  # it is late, or was a few seconds ago
    STALLING = 3  # so late that its loss would cost a guest less, if another verifier could take her


class Speed(Struct, array_like=True, frozen=True, gc=False):
    """Of one server, as it has measured itself."""

    batch_s: Span  # full, with no drafts
    chunk_s: Rate = 0.0  # of prefill, that a running batch may also hold
    late_s: Rate = 0.0  # for which work waits until the process gets to it
    turns_s: Span = 1.0  # that it can give, with no drafts
    tokens_s: Span = 1.0  # that it prefills, if it does nothing else
    stretch: Span = 1.0  # its recent prefill over the rest of its time, once that is the greater part
    turns_part: Rate = 0.0  # of `batch_s`, that its sequences take. Any batch takes the rest.


class Backlog(Struct, array_like=True, frozen=True, gc=False):
    """What is ahead of a newcomer at one verifier."""

    prefill_s: Rate = 0.0  # until the prompts ahead of hers are prefilled
    room_s: Rate = 0.0  # until replies that end have made room for those prompts, in the text that it may lose
    used: Rate = 0.0  # the part of that room which is taken

    @property
    def wait_s(self) -> float:
        return max(self.prefill_s, self.room_s)


class Need(CellMessage):
    """The cell has more waiting than its own verifier can take."""


class Offer(CellMessage):
    """Room in the lender's next batch."""

    slots: Slots
    drafted_tokens: Count
    within_s: Seconds  # when to expect the verdicts
    sent_at: Seconds
    engine: EngineId = NOBODY


class Excerpt(Struct, array_like=True, gc=False):
    """What a helper lacks of a session's text."""

    session: bytes
    request: Request | None  # unless it has that
    start: Count
    tokens: bytes  # to the reply's end
    whole: int = 0  # the running hash of the reply up to there
    owner: bytes = b""  # with the request: its phone's hash, by which an erasure finds it
    unvetted: bool = False  # with the request: it has no token yet, and its primary could read it only as another model


class Warm(CellMessage):
    """A primary's orders to a server whose verifier has a cache. Polls are numbered upwards, across epochs."""

    poll: int
    orders: list[tuple[Excerpt, RankCode, float]]  # what to prefill, its rank, and within how many seconds if urgent
    forget: list[bytes]
    claim: Amount  # the cache that would be needed there if its primary were lost, for any cell's texts
    cold: bool  # another standby should take over first, since its cache is much warmer
    sessions: Count = 0  # that the cell counts on it to check
    most_sessions: Count | None = None  # for all cells, beyond which it would prefill too slowly in this one's failover
    kept: bool = False  # it must not stop, since running replies may have too few other verifiers of its engine
    nearby: bool = False  # any later primary will poll it too, and so needs no reminder
    brief: bool = False  # the cell is about to move, and its next turns must find no long batch running
    hope: Amount = 0  # what it would claim besides, for a text that it has refused
    brings: dict[str, Amount] = {}  # by server: the cache that its loss would take there, for this cell's texts alone
    planned: bool = True  # until a new primary has made a plan, what the last one counted on stands
    batch_s: Rate = 0.0  # the most that the primary's own batches take just now, or 0 if it runs none
    newcomers: list[bytes] = []  # of the orders, the sessions that are not admitted, which it may decline
    budget: Amount | None = None  # of uncopied text of all cells' guests, that the others could prefill in time
    copied: Amount = 0  # tokens of this cell's guests there, that a verifier of another zone has too


class Foresee(CellMessage):
    """The cell's requests are about to begin like this one, since its notice has changed."""

    request: Request
    rank: RankCode


class Stock(CellMessage):
    """All that a helper holds of the cell, and what more it could do."""

    poll: int
    texts: dict[bytes, tuple[Count, Amount, RankCode]]  # the reply's length, its uncached tokens, its rank if queued
    speed: Speed
    working: bool = True  # its verifier
    urgent_tokens: Amount = 0  # in its queue, for any cell
    room: Amount = 0  # in its cache, for sessions that it might inherit
    free: Amount = 0  # in its cache, for more warm text
    idle: bool = False  # it has no riders of its own
    prefixes: list[bytes] = []  # the keys of the shared parts that it holds whole
    sessions: Count = 0  # that it checks for all other cells
    leaving_s: Seconds | None = None  # within which it should have nothing left to check, if it is leaving
    starting: Count = 0  # of `sessions`, those that are not yet admitted
    peak: Amount = 0  # of its cache, that the sessions which it checks will take as they grow
    top_up: Amount = 0  # the most that a text may lack there, and still be checked
    price: Rate = 0.0  # of a slot, in tokens
    engine: EngineProfile = EngineProfile()
    spoken_for: dict[str, Amount] = {}  # of `room`, by other cells, for the loss of each server that the poll named
    owed: Amount = 0  # of `room`, to other cells, for whichever loss would take most. No guest may have it by choice.
    line: Backlog = Backlog()  # that a newcomer would find
    declined: list[bytes] = []  # of the cell's newcomers, since the last answer
    uncopied: Amount = 0  # tokens of all other cells' guests, that no verifier of another zone has
    strain: Strain = Strain.NONE
    last_resort: bool = False  # it says that it is not `working` only because its batches have become slow or late
    latest_batch_s: Seconds = 0.0  # what a full batch takes just now. Its `speed` is slow to follow a change.
    longest_text: Amount = 0  # of a newcomer's prompt and reply together, that its cache could ever take
    objections: dict[bytes, str] = {}  # since the last answer: the sessions that its engine cannot take, and why
    found: dict[bytes, Amount] = {}  # since the last answer: how much of each newcomer's prompt it had cached already
    most_room: Amount = 0  # for sessions that move to it, before which all claims give way

    @property
    def leaving(self) -> bool:
        return self.leaving_s is not None


class Prefilled(CellMessage):
    """A helper has cached texts that phones are waiting for. If this is lost, the next poll shows the same."""

    texts: dict[bytes, Count]  # the length of each one's reply


class Sounding(CellMessage):
    """A standby with no verifier asks whether this one could check the cell's sessions. If not, it gets no answer."""


class Sounded(CellMessage):
    """It could."""


class Loan(Struct, array_like=True, gc=False):
    excerpt: Excerpt
    draft: list[Count]
    parents: Sequence[int]


class Borrow(CellMessage):
    serial: int
    offered_at: Seconds | None  # None for turns that are due or have outbid the price, and need no offer
    loans: list[Loan]
    waited_s: Seconds = 0.0  # the longest of their waits
    bidding: bool = False  # they are not due yet
    foreign: bool = False  # the borrower has another engine, so they are checked even without lending
    run_s: Rate = 0.0  # for which those with no draft may go on in later batches, if these have slots to spare
    eager: bool = False  # some rider is waiting, so the first verdicts of that run are sent at once
    save_in_s: Rate = 0.0  # until a leg should end, to be in time for one of its primary's regular writes


class Lent(CellMessage):
    serial: int
    verdicts: list[tuple[list[Count], Finish]]  # the lender had no room for any loans after these, unless `more`
    hashes: list[int] = []  # for each verdict, the running hash of the reply that it was computed from
    objections: dict[bytes, str] = {}  # by session, if it had the text and gave no token: why, unless it was only late
    spent_s: dict[bytes, Seconds] = {}  # by session: on its grammar, for its phone to pay
    price: Rate = 0.0  # of a slot, as it is now
    engine: EngineId = NOBODY  # that gave the verdicts
    first: Count = 0  # the loan that the first verdict is for
    more: bool = False  # those after the last verdict will be answered later
    leg: int = 0  # of a run, whose tokens come in several answers. The first has the loan's sequences.
    next_leg: int = 0
    going_on: list[Count] = []  # the places among the verdicts of the sequences that the next leg has


AboutLending = Need | Offer | Borrow | Lent | Warm | Stock | Prefilled | Foresee | Sounding | Sounded
