"""Messages between servers. Any may be lost, so each exchange is numbered and can start again."""

from collections.abc import Sequence

import msgspec
from msgspec import Struct

from draftcell.protocol.phone import Count, Finish, Request
from draftcell.protocol.ranges import Amount, Hash, RankCode, Rate, Seconds, Serial, Slots

VERSION = 1
STALLED_S = 1.0  # of a disk, after which its server gives its copy without syncing
NO_PROCESS = 0  # a start that names a disk and no running process

Lines = dict[str, Count]  # by the name of a line of primaries: the second at which it began (`sessions.lines`)
Progress = tuple[Count, Serial]  # an epoch, and a write of its primary


class Member(Struct, array_like=True, frozen=True, gc=False):
    """One process start of one server."""

    name: str
    start: int


class Record(Struct, frozen=True, gc=False):
    """Who holds a cell. Each process that it lists has all that phones were shown, but for `quorum` and `skips`."""

    epoch: Count
    version: Serial  # counts every swap, so that no value comes twice
    primary: Member
    standbys: tuple[Member, ...]
    quorum: Count = 0  # not 0 in a recovery, whose members are disks that vouch for nothing
    unmerged: tuple[str, ...] = ()  # disks that may hold more; only the last release goes on without any
    skips: bool = False  # acks may skip one standby, so whoever takes over must first merge another server's copy
    reserve: Member | None = None  # awaited while a standby is skipped

    @property
    def members(self) -> tuple[Member, ...]:
        return (self.primary, *self.standbys)

    @property
    def backers(self) -> tuple[Member, ...]:
        """Those besides the primary that acks may rest on."""
        return (*self.standbys, self.reserve) if self.reserve else self.standbys

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def holders(self) -> list[str]:
        """The servers whose copies it counts on. No ack rests on a reserve that is named without a process."""
        reserve = [self.reserve.name] if self.reserve and self.reserve.start != NO_PROCESS else []
        return list(dict.fromkeys([*self.names, *reserve, *self.unmerged]))

    def newer_than(self, other: "Record | None") -> bool:
        return other is None or (self.epoch, self.version) > (other.epoch, other.version)


class Head(Struct, array_like=True, frozen=True, gc=False):
    phone: str
    request: Request


class Piece(Struct, array_like=True, gc=False):
    """Part of a session, from position `start` to the sender's end. A piece that starts at 0 has the head."""

    session: bytes
    touched: Count
    start: Count
    tokens: bytes  # four bytes each, little-endian
    finish: Finish
    head: Head | None
    before: Hash | None = None  # the running hash of any tokens before `start`; the last release gives none
    overrules: bool = False  # a whole piece that replaces a reply which differs from it


class Condition(Struct, array_like=True, frozen=True, gc=False):
    """How fit a server is to lead a cell."""

    healthy: bool
    draining: bool
    seats: Count  # in the cells that it leads
    phones: Count  # of this cell, that have a link to it
    room: Amount = 0  # further sessions that it could serve in time, beside any that it is about to inherit
    cold: bool = False  # another standby's cache holds much more of the cell's text
    lag_s: Seconds = 0.0  # the most that its host or its disk has lately added to a wait
    cells: Count = 0  # others that it leads, or is about to inherit

    @property
    def willing(self) -> bool:
        return self.healthy and not self.draining

    @property
    def stalled(self) -> bool:
        return not self.healthy and self.lag_s > STALLED_S

    def lacks(self, sessions: int) -> int:
        """For how many of them it has no room, by the admission test."""
        return max(sessions - self.room, 0)

    def rank(self, sessions: int, home: bool = False) -> tuple[int, ...]:
        """Among the heirs to a cell, the least is best."""
        return not self.willing, self.cold, self.lacks(sessions), not home, self.cells, self.seats


class Replies(Struct, array_like=True, frozen=True, gc=False):
    """Hashes of a plug-in engine's trial replies."""

    own: int
    fleet: int  # 0 until two servers have been seen to share one
    firm: bool = False  # `fleet` goes with saved text, on this server or on one that it has heard
    doubt: bool = False  # it may hold text that no hash goes with, so `fleet` is only a guess


class Greeting(Struct, array_like=True):
    """The first message on a link."""

    version: int
    sender: Member
    model: str
    link: int = 0  # counts the sender's links, so that one that opens late cannot displace a newer one
    fleet: str = ""  # its id and record store, if the sender knows them
    to: str = ""  # the server that it means to reach; the last release does not say
    replies: Replies | None = None


class Echo(Struct, array_like=True, gc=False):
    """All that goes back along a link."""

    received: int  # messages, so that the sender can time the last of them
    settings: dict[str, int] | None  # checksums of the fleet file's parts, whenever they have changed
    start: int = 0  # of the process that answers
    replies: Replies | None = None


class Message(Struct, array_like=True, tag=True, gc=False):
    cell: Count


class Step(Message):
    """Between a primary and one standby. `sync` numbers the attempts to bring that standby into step."""

    epoch: Count
    sync: Serial


class Lead(Step):
    record: Record
    deaf: bool  # the primary hears no standby, so this is no sign that the cell is served
    needed: bool | None = None  # the primary cannot go on without this server's copy; the last release does not say


class Join(Step):
    """The epoch and its primary are on the standby's disk."""

    condition: Condition
    skippable: bool = True  # read only by servers of the last release
    moves_lines: bool = False  # as the last release does not


class Compare(Step):
    """Every write after `seq` follows this."""

    seq: Serial
    sums: dict[Count, int]
    first: Count  # earlier seconds are left out
    most: Count  # sessions to list in the answer, roughly
    clock: Count
    erasures: dict[bytes, Count]  # all that the primary knows of
    text_sums: dict[int, int] = {}
    lines: Lines | None = None  # the last release gives none
    serving: bool = False  # the primary has merged all that it needs


class Holdings(Step):
    whole: bool
    clock: Count
    mark: Count
    seconds: list[Count]  # whose sums differ
    sessions: dict[bytes, tuple[Count, Count]]  # of those seconds: each one's length, and when it was touched
    more: bool  # later seconds differ too
    erasures: dict[bytes, Count]
    hashes: dict[bytes, int] = {}  # of those sessions' replies
    in_step_epoch: Count = 0  # the last in which this copy held all that its primary did
    lines: Lines | None = None
    in_step_seq: Serial = 0  # up to this write at least
    removed: Progress | None = None  # how far it had got, if it was dropped with its cell

    @property
    def progress(self) -> Progress:
        return self.in_step_epoch, self.in_step_seq


class Fill(Step):
    seq: Serial
    pieces: list[Piece]
    wanted: list[tuple[bytes, Count]]  # sessions that the standby has more of, and from where
    most_bytes: Count  # of those in the answer, roughly


class Filled(Step):
    pieces: list[Piece]
    differing: list[bytes] = []  # sessions whose pieces it refused, since it holds another text


class Write(Step):
    seq: Serial
    sent_at: Seconds
    record: Record
    deaf: bool
    in_step: bool  # with this write, the standby has everything
    clock: Count
    mark: Count
    pieces: list[Piece]
    erasures: dict[bytes, Count]  # new ones
    lines: Lines | None = None  # if they have changed


class Confirm(Step):
    """Everything up to `seq` is on the standby's disk."""

    seq: Serial
    sent_at: Seconds
    condition: Condition
    doubted_version: int = 0  # of the record, which it must see change before it could take over


class Decline(Step):
    """The standby has lost the thread, or follows the later primary that `known` names."""

    known: Record | None


class Handover(Step):
    reason: str
    unhealthy: bool = False  # so the successor should not wait for the sender to become its standby
    lag_s: Seconds = 0.0  # the sender's, if that is the reason. A successor whose own is no better stays out.
    cooldown_s: Seconds = 0.0  # the cell's
    forced: bool = False  # it is neither a drain nor the return home


class Prepare(Step):
    """The primary may soon ask this standby to take the cell. It repeats this for as long as that holds."""

    phones: list[str]  # to try to reach; if none, any that have a link
    planned: bool  # so there is time to get ready
    tight: bool = False  # the move is about to be made, and fits only if the standby keeps its batches short
    slower: bool = False  # the move does not fit, and the standby's batches are said to be longer than the primary's


class Prepared(Step):
    reached: bool  # most of those phones have just answered it
    waiting_for: str  # what it lacks for a planned handover, if anything
    batch_s: Seconds = 0.0  # on its verifier; the last release does not say
    running_s: Seconds = 0.0  # the longest batch that the cell's first turns could find running there
    round_s: Seconds = 0.0  # for one turn each, of the sessions that it checks already


class FromRelay(Message):
    """What has happened on the phones' links that a standby passes on to its primary."""

    events: list[tuple[int, int, bytes]]  # the link's number, the kind of event, and its data


class ToRelay(FromRelay):
    """What the primary does with those links."""


class PreVote(Message, tag="Canvass"):
    poll: int
    founding: bool = False  # to a server that is no candidate, which answers without taking the cell on


class Witness(Message):
    poll: int
    known: Record | None
    lost: bool  # it neither leads the cell nor hears a primary
    whole: bool  # its copy once completed a catch-up
    condition: Condition
    holds: bool = True  # its copy has sessions
    clock: Count = 0
    lines: Lines | None = None
    former: tuple[str, ...] = ()  # the cell's candidates under its earlier fleet files
    added_with: tuple[str, ...] = ()  # the cell's candidates, if this process saw it added and they are still the same


class Fetch(Message):
    """Another cell's primary asks for the session of a rider who has moved there."""

    session: bytes
    for_cell: Count
    phone: str
    migration: int = 0  # repeated in each answer, so that a late one cannot settle a later migration
    position: Count = 0  # that the rider has reached
    asker: str = ""  # if another server passed it on
    detour: bool = False  # the last one went unanswered, so standbys should carry this one and its answer


class Fetched(Message):
    session: bytes
    phone: str
    piece: Piece | None
    final: bool  # the standbys confirmed this primary after it was asked, so nobody had more
    migration: int = 0
    host: str = ""  # the server that has the text cached, if it may go on checking it
    onward: tuple[str, Count] | None = None  # the server and the cell to which a standby should carry it


class Need(Message):
    """The cell has more waiting than its own verifier can take."""


class Offer(Message):
    """Room in the lender's next batch."""

    slots: Slots
    drafted_tokens: Count
    within_s: Seconds  # when to expect the verdicts
    sent_at: Seconds
    hashes: bool = False  # its verdicts will come with hashes, unlike those of the last release


class Excerpt(Struct, array_like=True, gc=False):
    """What a helper lacks of a session's text."""

    session: bytes
    request: Request | None  # unless it has that
    start: Count
    tokens: bytes  # to the reply's end
    whole: int | None = None  # the running hash of the reply up to there


class Warm(Message):
    """A primary's orders to a server whose verifier has a cache. Polls are numbered upwards, across epochs."""

    poll: int
    orders: list[tuple[Excerpt, RankCode, float]]  # what to prefill, its rank, and within how many seconds if urgent
    forget: list[bytes]
    claim: Amount  # the cache that the cell would need there if its primary were lost
    cold: bool  # another standby should take over first, since its cache is much warmer
    sessions: Count | None = None  # that the cell counts on it to check; None from the last release
    most_sessions: Count | None = None  # for all cells, beyond which it would prefill too slowly in this one's failover


class Stock(Message):
    """All that a helper holds of the cell, and what more it could do."""

    poll: int
    texts: dict[bytes, tuple[Count, Amount, RankCode]]  # the reply's length, its uncached tokens, its rank if queued
    tokens_s: Rate = 0.0  # that it would prefill in a recovery; 0 if its verifier is not working
    urgent_tokens: Amount = 0  # in its queue, for any cell
    room: Amount = 0  # in its cache, for sessions that it might inherit
    free: Amount = 0  # in its cache, for more warm text
    idle: bool = False  # it has no riders of its own
    leaving: bool = False
    prefixes: list[bytes] = []  # the keys of the first parts that it holds whole
    hashes: bool = False  # as in an offer
    sessions: Count = 0  # that it checks for all other cells
    turns_s: Rate = 0.0  # that its verifier can give, with no drafts
    leaving_s: float = 0.0  # within which it should have nothing left to check, if it is leaving
    starting: Count = 0  # of `sessions`, those that are not yet admitted
    peak: Amount = 0  # of its cache, that the sessions which it checks will take as they grow


class Loan(Struct, array_like=True, gc=False):
    excerpt: Excerpt
    draft: list[Count]
    parents: Sequence[int]
    hosted: bool = False  # the lender alone checks this session, so it must keep the text


class Borrow(Message):
    serial: int
    offered_at: Seconds | None  # None for turns that are due, and need no offer
    loans: list[Loan]
    waited_s: float = 0.0  # the longest of their waits


class Lent(Message):
    serial: int
    verdicts: list[tuple[list[Count], Finish]]  # for the first loans; the lender had no room for any others
    hashes: list[int] = []  # for each verdict, the running hash of the reply that it was computed from
    objections: dict[bytes, str] = {}  # by session, if it had the text and gave no token: why, unless it was only late
    spent_s: dict[bytes, Seconds] = {}  # by session: on its grammar, for its phone to pay


FromPrimary = Lead | Compare | Fill | Write | Handover
FromStandby = Join | Holdings | Filled | Confirm | Decline
AboutHandover = Prepare | Prepared
AboutRelays = FromRelay | ToRelay
AboutLending = Need | Offer | Borrow | Lent | Warm | Stock
PeerMessage = (
    FromPrimary | FromStandby | AboutHandover | AboutRelays | PreVote | Witness | Fetch | Fetched | AboutLending
)

encode = msgspec.msgpack.Encoder().encode
echoes: msgspec.msgpack.Decoder[Echo | None] = msgspec.msgpack.Decoder(Echo | None)
greetings = msgspec.msgpack.Decoder(Greeting)
messages: msgspec.msgpack.Decoder[PeerMessage] = msgspec.msgpack.Decoder(PeerMessage)
