"""Messages between servers. Any may be lost, so each exchange is numbered and can start again."""

# ruff: noqa: RUF012 (msgspec copies an empty default for each message)

from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import astuple

from draftcell.protocol.editions import EditionNews
from draftcell.protocol.engines import NOBODY, EngineId
from draftcell.protocol.erasures import UNKNOWN_BIRTH, Birth, ErasureNews, Today
from draftcell.protocol.lending import AboutLending
from draftcell.protocol.message import CellMessage
from draftcell.protocol.phone import Count, Finish, Request, Resume
from draftcell.protocol.ranges import Amount, Dated, Hash, Line, Second, Seconds, Serial, Stamp, Term

STALLED_S = 1.0  # of a disk, after which its server gives its copy without syncing
NO_PROCESS = 0  # a start that names a disk and no running process
OPERATOR = ""  # which no phone can be named. Its sessions are a cell's notices (`engine.seating.board`).

# Each line's clock and mark, and then the `Retention` that the mark was made under, if any (`sessions.lines`)
Lines = dict[Line, Annotated[tuple[Second, ...], Meta(min_length=2, max_length=4)]]
Progress = tuple[Count, Serial]  # an epoch, and a write of its primary
Retention = tuple[Count, Count]  # an edition's number and its `retention_s`, or zeros if none was applied
# The term in which a phone's request was last taken, and its place among that term's. See `Version.as_prefix`.
Rank = Annotated[tuple[Term, ...], Meta(min_length=2, max_length=3)]


class Member(Struct, array_like=True, frozen=True, gc=False):
    """One process start of one server."""

    name: str
    start: int


class CensusBasis(Struct, array_like=True, frozen=True, gc=False):
    """What a census had to go on from."""

    progress: Progress  # of the furthest whole copy
    lines: tuple[Line, ...]  # in which its sessions were last served
    without: tuple[str, ...] = ()
    dropped: Progress | None = None  # of a copy that got further, so the sessions expire unless the missing one did too
    term: Term = 0  # each session that has been taken since is ranked past this
    since: tuple[Line, ...] = ()  # the lines that have run since
    short: bool = False  # the other sessions may be, so they must not outlast the doubt


class Record(Struct, frozen=True, gc=False):
    """Who holds a cell. Each process that it lists has all that phones were shown, but for `quorum` and `skips`."""

    epoch: Count
    version: Serial  # counts every swap, so that no value comes twice
    primary: Member
    standbys: tuple[Member, ...]
    quorum: Count = 0  # not 0 in a recovery, whose members are disks that vouch for nothing
    unmerged: tuple[str, ...] = ()  # disks that may hold more, so the cell is in doubt (`replication.doubt`)
    skips: bool = False  # acks may skip one standby, so whoever takes over must first merge another server's copy
    reserve: Member | None = None  # awaited while a standby is skipped
    dated: Dated = 0  # the date of the last founding or recovery, in microseconds, or more if a known term was higher
    ranked: Term = 0  # a term past its own that a primary has ranked sessions in, which only wrong dates bring about
    found: CensusBasis | None = None  # when its doubt began, in case a missing server has the note of a `Removal`
    open_lines: tuple[Line, ...] = ()  # so that a primary whose disks lack one still closes it
    site: tuple[str, ...] = ()  # the home and its disk, one of which has every write (`replication.site`)
    retention: Retention = (0, 0)  # the latest that a primary has heard of, for successors that have missed it
    candidates: tuple[str, ...] = ()  # that its primary may have sent text to (`replication.holders`)
    former: tuple[tuple[str, Stamp], ...] = ()  # candidates, each with the second in which it left
    notice: Rank = (0, 0)  # of the latest that may have been published
    added: tuple[str, ...] = ()  # as candidates since the last census, and not merged yet
    lapsed: tuple[str, ...] = ()  # servers that a doubt has done without, though they may have that notice

    @property
    def term(self) -> int:
        """Ranks this epoch above all before it, even one that a restored store and blank disks have forgotten."""
        return self.dated + self.epoch

    @property
    def members(self) -> tuple[Member, ...]:
        return (self.primary, *self.standbys)

    @property
    def backers(self) -> tuple[Member, ...]:
        """Those besides the primary that acks may rest on."""
        return (*self.standbys, self.reserve) if self.reserve else self.standbys

    @property
    def on_site(self) -> tuple[Member, ...]:
        return tuple(member for member in self.members if member.name in self.site)

    @property
    def heirs(self) -> tuple[Member, ...]:
        """The standbys that may lead."""
        return tuple(member for member in self.standbys if member.name not in self.site[1:])

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def holders(self) -> list[str]:
        """The servers whose copies it counts on. No ack rests on a reserve that is named without a process."""
        reserve = [self.reserve.name] if self.reserve and self.reserve.start != NO_PROCESS else []
        return list(dict.fromkeys([*self.names, *reserve, *self.unmerged]))

    @property
    def lone(self) -> bool:
        """It has one standby and no reserve, so acks may come to rest on any candidate (`replication.cover`)."""
        return len(self.standbys) == 1 and not (self.quorum or (self.reserve and self.reserve.start != NO_PROCESS))

    @property
    def savers(self) -> list[str]:
        """The servers that acks may have rested on."""
        return [*self.holders, *(self.candidates if self.lone else ())]

    @property
    def all_candidates(self) -> list[str]:
        """Its candidates, present and former."""
        return [*self.candidates, *(name for name, _ in self.former)]

    def went_on_without(self, other: "Record") -> bool:
        """That primary was left out of this one's recovery, and has not heard of it. Its epoch may yet be higher."""
        return other.primary.name in self.unmerged and other.term < self.term

    def newer_than(self, other: "Record | None") -> bool:
        return other is None or (self.epoch, self.version) > (other.epoch, other.version)


class Head(Struct, array_like=True, frozen=True, gc=False):
    phone: str
    request: Request


class Origin(Struct, array_like=True, frozen=True, gc=False):
    """Of a session that a release before 0.5.0 stored (`sessions.converted`)."""

    cell: Count
    touched: Stamp  # as it was converted
    progress: Progress  # of the copy that held it


Question = tuple[Count, Stamp, int]  # tells one `Fetch` from every other: its cell, its clock and its number
Behind = tuple[Count, Stamp]  # the cell whose copy has a departure, and that copy's stamp


class Departure(Struct, array_like=True, frozen=True, gc=False):
    """A copy was handed to another cell (`engine.seating.trail`)."""

    cell: Count
    stamp: Stamp  # that cell's present second, as it asked
    moves: Count  # of the copy
    length: Count
    rank: Rank  # which tells it from any other time that the copy was handed on
    migration: int = 0  # the one `Fetch` whose answer has the copy
    had: Count = 0  # as in that `Fetch`
    taken: bool = False  # that cell has said so

    @property
    def question(self) -> Question:
        return self.cell, self.stamp, self.migration


class Piece(Struct, array_like=True, gc=False):
    """Part of a session, from position `start` to the sender's end. A piece that starts at 0 has the head."""

    session: bytes
    touched: Stamp
    start: Count
    tokens: bytes  # four bytes each, little-endian
    finish: Finish
    head: Head | None
    before: Hash = 0  # the running hash of the tokens before `start`
    rank: Rank = (0, 0)
    named: bytes = b""  # the ids of its owner's erasures that were known when the session was made
    origin: Origin | None = None
    engine: EngineId = NOBODY
    moves: Count = 0  # how often a cell has taken the reply from another
    left: Departure | None = None  # so this copy may be only the start of the reply
    born: Birth = UNKNOWN_BIRTH  # none of this copy's text is older (`sessions.births`)


class Version(Struct, array_like=True, frozen=True, gc=False):
    """Stands for one copy of a session."""

    touched: Stamp
    rank: Rank
    length: Count
    text_hash: Hash
    engine: EngineId = NOBODY

    def beats(self, other: "Version") -> bool:
        """Whether this copy's text is kept, whole, when the two meet.

        A primary takes a request only once it has all that was shown, and shows tokens only of requests that it took.
        So the copy with the later request agrees with all that was shown, even if it is the shorter.
        """
        return astuple(self)[1:] > astuple(other)[1:]

    @property
    def as_prefix(self) -> Rank:
        """Its rank once it has taken a loser's tail: above each earlier request's, and then by its own length."""
        term, order, *length = self.rank
        return self.rank if length else (term, max(order - 1, 0), self.length)


class AwaitedText(Struct, array_like=True, frozen=True, gc=False):
    """The text that a waiting phone has named (`sessions.waits`)."""

    session: bytes
    owner: bytes
    position: Count
    text_hash: Hash | None
    line: Line
    void: bool = False  # it cancels that wait, up to its own second
    since: Line = 0  # a hash of the marks as the phone began to wait
    marks: tuple[tuple[Line, Second], ...] = ()  # those marks, in an entry of no session


Waits = dict[AwaitedText, Second]  # each with the second of its line in which it was last asked


class Removal(Struct, array_like=True, frozen=True, gc=False):
    """What is left of a copy that was dropped with its cell."""

    progress: Progress  # how far it had got
    lines: tuple[Line, ...]  # that it knew. It says nothing of any other.

    def knew(self, found: CensusBasis) -> bool:
        return set(found.lines).issubset(self.lines)

    def passed(self, found: CensusBasis) -> bool:
        """Whether those copies may be short."""
        return self.knew(found) and self.progress > found.progress


class Batches(Struct, array_like=True, frozen=True, gc=False):
    """How quick a server's verifier was when it last ran."""

    slots: Annotated[int, Meta(ge=1, le=2**31)] = 1
    least_s: Seconds = 0.0  # of a batch with no drafts or prefill, at the size that its batches have
    most_s: Seconds = 0.0  # and of a full one
    recent: bool = False  # one has ended within the last second


def retention_of(edition: int, retention_s: int) -> Retention:
    """Only a setting that has been applied binds the cell's other servers."""
    return edition, retention_s if edition else 0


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
    leads: bool = True  # or else it is only a disk
    site: tuple[str, ...] = ()  # of this cell, by its fleet file
    retention_s: Count = 0  # likewise
    edition: Count = 0  # that file's number
    starved: bool = False  # of CPU, so any other server had better do the work
    turns_s: Count = 0  # that its process has the CPU for
    unshaped: bool = False  # the cell's shaper has lately failed to answer it
    resumes_s: Seconds = 0.0  # of CPU, that it would take to resume those phones
    hung: bool = False  # its verifier
    limping: bool = False  # it is unhealthy only because its process keeps stalling
    batches: Batches = Batches()
    sync_s: Seconds = 0.0  # that its disk's recent writes have usually taken

    @property
    def retention(self) -> Retention:
        return retention_of(self.edition, self.retention_s)

    @property
    def willing(self) -> bool:
        return self.healthy and self.leads and not self.draining

    @property
    def stalled(self) -> bool:
        return not self.healthy and self.lag_s > STALLED_S

    def lacks(self, sessions: int) -> int:
        """For how many of them it has no room, by the admission test."""
        return max(sessions - self.room, 0)

    def rank(self, sessions: int, home: bool = False) -> tuple[int, ...]:
        """Among the heirs to a cell, the least is best."""
        return not self.willing, self.cold, self.lacks(sessions), self.starved, not home, self.cells, self.seats


class SyncMessage(CellMessage):
    """Between a primary and one standby. `sync` numbers the attempts to bring that standby into step."""

    epoch: Count
    sync: Serial


class Lead(SyncMessage):
    record: Record
    deaf: bool  # the primary hears no standby that it can use, so this is no sign that the cell is served
    needed: bool  # the primary cannot go on without this server's copy
    unhurried: bool  # it has all of its standbys in step, and this server is none of them


class Join(SyncMessage):
    """The epoch and its primary are on the standby's disk."""

    condition: Condition


class Compare(SyncMessage):
    """Every write after `seq` follows this."""

    seq: Serial
    sums: dict[Stamp, int]
    first: Stamp  # stamps with an earlier `lines.place` are left out
    most: Count  # sessions to list in the answer, roughly
    clock: Stamp
    lines: Lines
    waits: Waits = {}


class Holdings(SyncMessage):
    whole: bool
    lines: Lines
    stamps: list[Stamp]  # whose sums differ
    sessions: dict[bytes, Version]  # with those stamps
    more: bool  # later stamps differ too
    progress: Progress = (0, 0)  # up to which this copy last held all that its primary did
    removed: Removal | None = None
    waits: Waits = {}
    barred: bool = False  # the last primary may have gone on without this one's claim, which the store had lost


class Fill(SyncMessage):
    seq: Serial
    pieces: list[Piece]
    wanted: list[tuple[bytes, Count]]  # sessions that the standby has more of, and from where
    most_bytes: Count  # of those in the answer, roughly


class Filled(SyncMessage):
    pieces: list[Piece]
    yielded: list[bytes] = []  # sessions of which it held another text, and has given that up
    kept: list[bytes] = []  # and those whose text there has won, so that the primary must fetch it
    losers: list[Piece] = []  # the texts that it gave up (`sessions.other_texts`)
    clocks: dict[Line, Second] = {}  # of those pieces' lines, which its merges may have made since `Holdings`


class Write(SyncMessage):
    seq: Serial
    sent_at: Seconds
    record: Record
    deaf: bool
    in_step: bool  # with this write, the standby has everything
    clock: Stamp
    pieces: list[Piece]
    lines: Lines | None = None  # those that have changed
    waits: Waits = {}  # likewise
    cleared: list[bytes] = []  # among the pieces' sessions, in a cell that is in doubt
    early: bool = False  # acks may rest on this write, although the standby has yet to get the archive
    barred: dict[Member, Serial] = {}  # standbys, each with the last version that a lost claim of its could have
    earlier: Count = 0  # writes whose pieces come first in this one, and which were not sent by themselves
    cover: Member | None = None  # a reserve that the record cannot name (`replication.cover`)

    @property
    def plain(self) -> bool:
        return not (self.lines or self.waits or self.cleared or self.early or self.barred)


class Beat(CellMessage):
    """A calm primary's heartbeat between two writes. It changes nothing, and is not answered."""

    epoch: Count


class Confirm(SyncMessage):
    """Everything up to `seq` is on the standby's disk."""

    seq: Serial
    sent_at: Seconds
    condition: Condition
    doubted_version: int = 0  # of the record, which it must see change before it could take over
    covered: bool = False  # it has everything, and goes by that write's `cover`


class Decline(SyncMessage):
    """The standby has lost the thread, or follows the later primary that `known` names."""

    known: Record | None
    lines: Lines = {}


class HandoverRequest(SyncMessage, tag="Handover"):
    reason: str
    unhealthy: bool = False  # so the successor should not wait for the sender to become its standby
    lag_s: Seconds = 0.0  # the sender's, if that is the reason. A successor whose own is no better stays out.
    cooldown_s: Seconds = 0.0  # the cell's
    forced: bool = False  # it is neither a drain nor the return home
    hosts: dict[bytes, str] = {}  # if it is one of those, the server whose verifier checks each session


class Prepare(SyncMessage):
    """The primary may soon ask this standby to take the cell. It repeats this for as long as that holds."""

    phones: list[str]  # to try to reach; if none, any that have a link
    planned: bool  # so there is time to get ready
    brief: bool = False  # the move is about to be made, so the standby should keep its batches short
    measure: bool = False  # the move depends on how quick its verifier is now, so an idle one should run trial batches
    verifiers: Sequence[str] = ()  # if the move depends on the standby's reaching one of these


class Prepared(SyncMessage):
    reached: bool  # most of those phones have just answered it
    waiting_for: str  # what it lacks for a planned handover, if anything
    batch_s: Seconds = 0.0  # on its verifier
    running_s: Seconds = 0.0  # the longest batch that the cell's first turns could find running there
    round_s: Seconds = 0.0  # for one turn each, of the sessions that it checks already
    has_verifier: bool = False  # one of those verifiers has just answered it


class Resumes(CellMessage):
    """The sender has handed the cell over, and speaks for the phones that it owed tokens (`cell.handover.riders`)."""

    epoch: Count  # that has ended
    phones: dict[str, Resume]


class FromRelay(CellMessage):
    """What has happened on the phones' links that a standby passes on to its primary."""

    events: list[tuple[int, int, bytes]]  # the link's number, the kind of event, and its data


class ToRelay(FromRelay):
    """What the primary does with those links."""


class PreVote(CellMessage, tag="Canvass"):
    poll: int
    founding: bool = False  # to a server that is no candidate, which answers without taking the cell on
    retention_s: Count = 0  # for which the sender keeps its copy of a cell that has left its fleet file
    unable: bool = False  # the sender cannot take the cell, so spares should run an election too
    offers: bool = False  # the sender has sessions of the cell, although the record does not name it
    clogged: bool = False  # the sender's disk is full, and it would delete its copy once the primary has merged it


class Witness(CellMessage):
    poll: int
    known: Record | None
    lost: bool  # it neither leads the cell nor hears a primary
    whole: bool  # its copy once completed a catch-up
    condition: Condition
    clock: Stamp = 0
    lines: Lines = {}
    former: tuple[str, ...] = ()  # the cell's candidates under its earlier fleet files
    added_with: tuple[str, ...] = ()  # the cell's candidates, if this process saw it added and they are still the same
    waits: Waits = {}
    dismisses: bool = False  # it is the primary, and no swap of its own can name the asker before that confirms a write
    damaged: bool = False  # its copy was whole until a write was torn, or a file was spoilt
    holds: bool = False  # any session
    absorbed: bool = False  # it is the primary, and it and its standbys have saved all that the asker held
    storeless: bool = False  # its last call to the record store failed


class Fetch(CellMessage):
    """Another cell's primary asks for the session of a rider who has moved there."""

    session: bytes
    for_cell: Count
    phone: str
    migration: int = 0  # repeated in each answer, so that a late one cannot settle a later migration
    position: Count = 0  # that the rider has reached
    asker: str = ""  # if another server passed it on
    detour: bool = False  # the last one went unanswered, so standbys should carry this one and its answer
    text_hash: Hash | None = None  # the rider's
    clock: Stamp = 0  # of the asking cell
    after: Departure | None = None  # from another cell to this one, which the asker is following
    untaken: Departure | None = None  # from this cell to one that never took the reply
    had: Count = 0  # the moves of any copy that the asker has, which may have begun apart from this one
    vouch: Count = 0  # the rider's, for this cell
    trial: bool = False  # as in her `Resume`
    owed: bool = False  # likewise
    behind: Behind = (0, 0)  # of `after`
    current: bool = False  # she has repeated her request after a challenge, so it is no late message
    renews: bool = False  # it asks for nothing, and only keeps a copy that was handed on from expiring


class Fetched(CellMessage):
    """The standbys confirmed this primary after it was asked, so nobody had more."""

    session: bytes
    phone: str
    piece: Piece | None
    migration: int = 0
    host: str = ""  # the server that has the text cached, if it may go on checking it
    doubted: tuple[Count, int, Count] | None = None  # its term, if it cannot tell what the rider was shown
    verifiers: list[str] = []  # a few servers that have the session's engine
    left: Departure | None = None  # the reply has been handed on, so the asker must follow it
    untaken: bool = False  # this cell never took it `after` that departure, and now never will
    touched: Stamp = 0  # of the copy that has `left`
    maybe_late: bool = False  # she names a text that a move may have replaced, which only a `current` fetch gets


class Taken(CellMessage):
    """Another cell has saved the reply that it fetched."""

    session: bytes
    question: Question
    saved: bool = False  # so this is the report's answer


class Recall(Taken):
    """The reply has gone on elsewhere, although that question was answered (`engine.seating.recalls`)."""

    from_cell: Count = 0
    moves: Count = 0  # of the copy that the answer made
    tokens: bytes = b""  # that the sender has
    onward: Departure | None = None  # which leads to the reply


class Seeking(CellMessage):
    """Riders are waiting elsewhere for replies of this cell."""

    requests: bytes  # as in the record store's lists (`cell.sought`)


class Carried(CellMessage):
    """Its sender may not reach those servers, so any other that gets this passes the message on."""

    to: list[str]
    message: Fetch | Fetched | Seeking


class Reminder(CellMessage):
    """The sender has been checking the cell's replies of that engine (`cell.reminders`)."""

    engine: EngineId


FromPrimary = Lead | Compare | Fill | Write | HandoverRequest
FromStandby = Join | Holdings | Filled | Confirm | Decline
AboutHandover = Prepare | Prepared | Resumes
AboutRelays = FromRelay | ToRelay
PeerMessage = (
    FromPrimary
    | FromStandby
    | Beat
    | AboutHandover
    | AboutRelays
    | PreVote
    | Witness
    | Fetch
    | Fetched
    | Taken
    | Recall
    | Seeking
    | Carried
    | Reminder
    | AboutLending
    | ErasureNews
    | Today
    | EditionNews
)

encode = msgspec.msgpack.Encoder().encode
messages: msgspec.msgpack.Decoder[PeerMessage] = msgspec.msgpack.Decoder(PeerMessage)
