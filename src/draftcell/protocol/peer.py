"""Messages between servers. Any may be lost, so each exchange is numbered and can start again."""

# ruff: noqa: RUF012 (msgspec copies an empty default for each message)

import msgspec
from msgspec import Struct

from draftcell.protocol.erasures import ErasureNews
from draftcell.protocol.lending import AboutLending
from draftcell.protocol.message import Message
from draftcell.protocol.phone import Count, Finish, Request
from draftcell.protocol.ranges import Amount, Hash, Seconds, Serial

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
    batch_s: Seconds = 0.0  # on its verifier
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


FromPrimary = Lead | Compare | Fill | Write | Handover
FromStandby = Join | Holdings | Filled | Confirm | Decline
AboutHandover = Prepare | Prepared
AboutRelays = FromRelay | ToRelay
PeerMessage = (
    FromPrimary
    | FromStandby
    | AboutHandover
    | AboutRelays
    | PreVote
    | Witness
    | Fetch
    | Fetched
    | AboutLending
    | ErasureNews
)

encode = msgspec.msgpack.Encoder().encode
messages: msgspec.msgpack.Decoder[PeerMessage] = msgspec.msgpack.Decoder(PeerMessage)
