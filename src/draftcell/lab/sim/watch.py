"""Safety, checked at every step from outside the core: from what servers send, what disks hold and what is recorded.

- When a phone is sent an admission or a token, two disks have synced it. If a primary sends it, one is its own.
  Two have also synced a notice by the time that its publisher is answered.
- Every running process that the cell record lists has on its disk all that any phone was sent. Where the record allows
  skips, each token may be missing from one of them if the reserve has it. One that an operator has emptied while the
  cell was out of its fleet file counts as restarted, for as long as it says that its copy is not whole.
  A record counts as naming a reserve once its only standby has agreed to one (`covers`).
  In a cell that is in doubt, they may lack what only the missing server's disk has, and a stale copy
  of a reply that had got no further a retention ago.
  One that says that it has yet to get the archive may lack what was shown before it was listed.
  So may a site's disk until it has caught up in the site's own term, since that record lists nobody who can take over.
  Where the record names a site, one of its two servers has each token, and if both do, no other need.
- One process at most serves phones in each epoch, and the record's epoch never falls.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from functools import cache, lru_cache, partial
from itertools import product
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.covers import Covers
from draftcell.lab.sim.disk import Replies, logged
from draftcell.lab.sim.erasures import EraseRuns
from draftcell.lab.sim.findings import Harm, TextError
from draftcell.lab.sim.ledger import EXPIRY_MARGIN_S, AckLedger
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.memory import DiskKnowledge
from draftcell.lab.sim.world import Process, ViolationError
from draftcell.protocol.peer import Member, Piece, Record
from draftcell.protocol.phone import (
    Ack,
    Admit,
    Ask,
    Compose,
    Error,
    Hello,
    Leave,
    Refuse,
    Resume,
    Status,
    ToPhone,
    Wait,
    from_phone,
    handed_ticket,
    session_id,
    to_phone,
)
from draftcell.replication.log_format import Standing

LEAST_COPIES = 2

REQUEST_TAGS = {msgspec.msgpack.encode(kind.__struct_config__.tag) for kind in (Ask, Compose, Resume, Leave)}

_greeted = lru_cache(4096)(from_phone.decode)


Lengths = dict[bytes, int]  # by session; one that is absent counts as -1


class Shown(NamedTuple):
    """When a session was first shown up to that length."""

    length: int
    at: float


class Watch:
    def __init__(self, cluster: Cluster, ledger: AckLedger, erasures: EraseRuns) -> None:
        self.checks = 0
        self.erased = erasures.exposed  # so no disk need hold them
        self.recoveries: defaultdict[int, list[int]] = defaultdict(list)  # by cell: its next served slot at each
        self.recovered_in: defaultdict[int, set[int]] = defaultdict(set)  # and their epochs, even if none was served
        self.emptied: set[tuple[int, Process]] = set()  # by an operator, while that cell was out of its fleet file
        self.listeners: list[Callable[[Machine, ToPhone], object]] = []
        self.on_shown: list[Callable[[Machine, Hello, bytes, Admit | Ack], object]] = []  # with the session
        self.on_wanted: list[Callable[[int, bytes], object]] = []  # a request for a cell's session has reached a server
        self.on_left: list[Callable[[Machine, Hello], object]] = []  # a phone has told a server that it leaves
        self.on_request: list[Callable[[Hello, Ask | Resume, bytes], object]] = []
        self.on_denied: list[Callable[[Machine, Hello, Wait | Refuse | Error], object]] = []
        self.on_lost: Callable[[bytes, str], object] = self._lost
        self._cluster = cluster
        self._ledger = ledger
        self._served = ledger.served
        self._erasures = erasures
        self._sessions: dict[tuple[str, int], bytes] = {}  # by phone and ticket
        self._retired: set[tuple[str, int]] = set()  # of those
        self._shown: defaultdict[int, dict[bytes, list[Shown]]] = defaultdict(dict)  # by cell, each in rising order
        # By cell and server. A disk may be wiped afterwards.
        self._ever_synced: defaultdict[int, defaultdict[str, Lengths]] = defaultdict(lambda: defaultdict(dict))
        self._on_disk: dict[tuple[int, Process], Replies] = {}
        self._leaders: dict[tuple[int, int], Member] = {}  # by cell and epoch
        self._given_up: Container[Machine] = ()
        self._claims: dict[int, tuple[float, dict[Machine, Lengths]]] = {}  # every disk, as an epoch began in doubt
        self._doubts: dict[object, tuple[float, dict[Machine, Lengths]]] = {}  # when each began, and the disks then
        self._early: set[tuple[int, Member]] = set()  # by cell: those that said so when they were last seen running
        self._records: dict[int, Record] = {}
        self._covers = Covers()
        cluster.on_machine = self._attach
        cluster.on_published = self._published
        cluster.store.on_change = self._recorded

    def excuse(self, session: bytes) -> None:
        """No disk need hold what was shown of the session so far."""
        for shown in self._shown.values():
            shown.pop(session, None)

    def retire_tickets(self, phone: str, session: bytes, but: int) -> None:
        """The phone has vouched, and takes no ack with an earlier ticket."""
        tickets = (key for key, each in self._sessions.items() if each == session and key[1] < but)
        for ticket in [ticket for name, ticket in tickets if name == phone]:
            self._retired |= {(phone, ticket), (phone, handed_ticket(ticket, session))}

    def counts_on(self, cell: int, name: str) -> bool:
        """By the newest record that was written, whatever the store holds now, or by the last, if that is older."""
        records = filter(None, (self._records.get(cell), self._cluster.record(cell)))
        return any(name in record.holders for record in records)

    def of_last_recovery(self, cell: int) -> Record | None:
        """The latest record since the cell was last founded or recovered. A restored store may hold an earlier one."""
        records = filter(None, (self._cluster.record(cell), self._records.get(cell)))
        return max(records, key=lambda record: record.dated, default=None)

    def store_behind(self, cell: int) -> bool:
        """It was restored or has lost the record, and has not been told of the cell's epoch since."""
        written, stored = self._records.get(cell), self._cluster.store.values.get(cell)
        return written is not None and (not stored or msgspec.json.decode(stored, type=Record).epoch < written.epoch)

    def give_up(self) -> None:
        """A script has destroyed every copy of what was shown so far, or its operator has gone on without them."""
        self._shown.clear()

    def forget_epochs(self, given_up: Container[Machine]) -> None:
        """Without those servers, an epoch that only their disks have seen may come again."""
        self._given_up = given_up

    def _attach(self, machine: Machine) -> None:
        machine.tap = partial(self._overheard, machine)
        machine.peer_tap = partial(self._covers.overheard, machine)
        machine.folder.on_synced = partial(self._synced, machine)

    def _synced(self, machine: Machine, cell: int, bodies: list[bytes], archived: list[Piece]) -> None:
        on_disk, ever = self._replies(machine, cell), self._ever_synced[cell][machine.name]
        on_disk.add(pieces := archived + logged(bodies, Piece))
        self._served.synced(machine, cell)
        standing, known = logged(bodies[:1], Standing)[0], self._records.get(cell)
        if (record := standing.record) and known and record.site and self._own(machine, record):
            if again := self._forgotten(cell, record):  # by both folders of a site that has nothing else to go by
                del self._leaders[cell, record.epoch]
            if again or record.epoch > known.epoch:
                self._recorded(cell, msgspec.json.encode(replace(record, quorum=len(record.members))))  # as a recovery
        if not standing.whole:
            machine.folder.archive(cell).memory = DiskKnowledge()
        for piece in pieces:
            if (length := on_disk.lengths.get(piece.session, -1)) > ever.get(piece.session, -1):
                ever[piece.session] = length

    def _own(self, machine: Machine, record: Record) -> bool:
        """That server leads by this record, which the store has never held."""
        return record.primary in (node.me for node in machine.nodes)

    def _disk(self, machine: Machine, cell: int) -> Lengths:
        return self._replies(machine, cell).lengths

    def _replies(self, machine: Machine, cell: int) -> Replies:
        if (replies := self._on_disk.get((cell, machine.process))) is None:
            replies = self._on_disk[cell, machine.process] = Replies(machine.folder.contents.get(cell))
        return replies

    def _overheard(self, machine: Machine, greeting: bytes, data: bytes, sent: bool) -> None:
        if sent:
            if isinstance(hello := _greeted(greeting), Hello):
                self._sent(machine, hello, to_phone.decode(data))
        elif data[1:2] in REQUEST_TAGS:
            with suppress(msgspec.DecodeError, UnicodeError):  # a script's phone may send anything
                if isinstance(hello := _greeted(greeting), Hello):
                    self._requested(machine, hello, from_phone.decode(data))

    def _requested(self, machine: Machine, hello: Hello, request: object) -> None:
        wanted: list[tuple[int, bytes]] = []
        if isinstance(request, Resume):
            wanted = [(cell, request.session) for cell in (hello.cell, request.from_cell) if cell is not None]
        elif isinstance(request, Ask) and (session := self._asked_for(hello.credential, request)):
            self._erasures.asked(machine, hello.credential, session, request.request.user)
            wanted = [(hello.cell, session)]
        elif isinstance(request, Leave):
            for told in self.on_left:
                told(machine, hello)
        if wanted and isinstance(request, Ask | Resume):
            for requested in self.on_request:
                requested(hello, request, wanted[0][1])
        for listener, each in product(self.on_wanted, wanted):
            listener(*each)

    def _asked_for(self, phone: str, ask: Ask) -> bytes | None:
        """An ask that leaves out text is known by its seed, if its phone is one of the scenario's."""
        if not isinstance(ask, Compose):
            return session_id(phone, ask.request)
        asks = (row for row in reversed(self._cluster.rows) if row.get("seed") == ask.request.seed)
        return next((bytes.fromhex(row["session"]) for row in asks if str(row["phone"]) == phone), None)

    def _sent(self, machine: Machine, hello: Hello, message: ToPhone) -> None:
        for listener in self.listeners:
            listener(machine, message)
        if isinstance(message, Status) and message.serving:
            speaker = (message.relayed and machine.node.cells[hello.cell].relay.primary) or machine.member_for(
                hello.cell
            )
            if (leader := self._leaders.setdefault((hello.cell, message.epoch), speaker)) != speaker:
                self._fail(f"{leader.name} and {speaker.name} both served cell {hello.cell} in epoch {message.epoch}")
        elif isinstance(message, Wait | Refuse | Error):
            for denied in self.on_denied:
                denied(machine, hello, message)
        elif isinstance(message, Admit | Ack) and (hello.credential, message.ticket) in self._retired:
            return
        elif isinstance(message, Admit):
            self._sessions[hello.credential, message.ticket] = message.session
            self._erasures.admitted(machine, hello.credential, message.session)
            self._showing(machine, hello, message.session, 0)
            self._tell(machine, hello, message.session, message)
        elif isinstance(message, Ack) and message.tokens:
            session = self._sessions[hello.credential, message.ticket]
            self._showing(machine, hello, session, message.position + len(message.tokens))
            self._tell(machine, hello, session, message)

    def _tell(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        for listener in self.on_shown:
            listener(machine, hello, session, message)

    def _showing(self, machine: Machine, hello: Hello, session: bytes, length: int) -> None:
        cell = hello.cell
        if self._erasures.outlived(machine, cell, session):  # it is owed afresh
            self.excuse(session)
            self._ledger.forget(session)
        if session in self.erased:
            return
        self.checks += 1
        copies = [name for name, ever in self._ever_synced[cell].items() if ever.get(session, -1) >= length]
        shown = self._shown[cell].setdefault(session, [])
        if not shown or length > shown[-1].length:
            shown.append(Shown(length, self._cluster.world.now))
        if len(copies) < LEAST_COPIES:
            wrong = f"was synced only on {copies}"
        elif machine.node.cells[cell].service and self._disk(machine, cell).get(session, -1) < length:
            wrong = "it has not synced itself"
        elif short := self._short(cell, session, length, self._disk):
            wrong = f"the listed {short} has not synced"
        else:
            return
        self._fail(f"{machine} showed {length} tokens of session {session.hex()} in cell {cell}, which {wrong}")

    def _published(self, cell: int, session: bytes) -> None:
        if len(copies := [name for name, ever in self._ever_synced[cell].items() if session in ever]) < LEAST_COPIES:
            self._fail(f"a notice of cell {cell} was published, which was synced only on {copies}")

    def _recorded(self, cell: int, value: bytes) -> None:
        record, before = msgspec.json.decode(value, type=Record), self._records.get(cell)
        if before is not None and record.epoch < before.epoch and before.site and before.quorum:
            if before.primary in self._cluster.running():
                return  # the store has yet to hear of the site's own term
        elif before is not None and record.epoch < before.epoch and not self._cluster.store.tampered:
            self._fail(f"the record of cell {cell} went from epoch {before.epoch} to {record.epoch}")
        if self._cluster.store.tampered and self._forgotten(cell, record):
            del self._leaders[cell, record.epoch]
        anew = record.quorum or before is None or record.primary not in (before.primary, *before.backers)
        taken = before is not None and record.epoch != before.epoch
        unvouched = (
            taken and record.skips and self._cluster.running().isdisjoint(record.backers)
        )  # it has only disks to go by
        if anew or unvouched:
            self.recovered_in[cell].add(record.epoch)
            if self._served.next_slot(cell) not in self.recoveries[cell][-1:]:
                self.recoveries[cell].append(self._served.next_slot(cell))
        older = before is not None and before.newer_than(record) and self._cluster.store.tampered
        if before is not None and older and self._outdated(cell, record, before):
            return  # it landed on a rolled-back record, and vouches for no more than that one did
        self._records[cell] = record
        kept_since = self._cluster.world.now - self._cluster.fleet.retention_s + EXPIRY_MARGIN_S
        self._early.discard((cell, record.primary))
        for member in self._cluster.running().intersection(record.backers):
            copy = self._cluster.machines[member.name].node_for(cell).copies[cell]
            may_lag = tuple(record.names) == record.site or _doubted_on_site(member, record, before)
            early = copy.early or (may_lag and copy.in_step_epoch < record.epoch)
            (self._early.add if early else self._early.discard)((cell, member))
        disks = cache(lengths_on_disk)
        doubt = cell, record.dated, record.unmerged
        present = {each: disks(each, cell) for each in self._asked(cell, record)}
        first = self._cluster.world.now, present
        if before and before.unmerged and record.unmerged and not taken and doubt not in self._doubts:
            # The census lacked another server than the claim had. That one may be back, and half merged.
            first = self._claims.get(cell, first)
        elif taken and record.unmerged:
            self._claims[cell] = first[0], {each: disks(each, cell) for each in self._cluster.machines.values()}
        elif taken:
            self._claims.pop(cell, None)
        began_at, at_first = self._doubts.setdefault(doubt, first)
        for session, shown in list(self._shown[cell].items()):
            length, shown_at = shown[-1]
            pairs = ((now, at_first.get(each, {}) if shown_at < began_at else now) for each, now in present.items())
            left = max((min(now.get(session, -1), then.get(session, -1)) for now, then in pairs), default=length)
            owed = _age_counts_from(shown, left) > kept_since and session not in self.erased
            if owed and (short := self._short(cell, session, min(length, left), disks, self._early)):
                self.on_lost(session, f"cell {cell} listed {short}, which lacks tokens shown of {session.hex()}")

    def _asked(self, cell: int, record: Record) -> list[Machine]:
        """By a census that left a doubt. A former candidate counts if one of the others remembers it."""
        fleet, machines = self._cluster.fleet, self._cluster.machines
        names = next(([*fleet.candidates(each), *record.holders] for each in fleet.cells if each.id == cell), machines)
        asked = {*names} - {*record.unmerged} if record.unmerged else set()
        cells = [each.node.cells.get(cell) for name, each in machines.items() if name in asked and each.process.alive]
        asked.update(name for each in cells if each for name in each.context.former() if name not in record.unmerged)
        return [machine for name, machine in machines.items() if name in asked]

    def _forgotten(self, cell: int, record: Record) -> bool:
        """Its epoch was served by a process that has died, and no disk that answered knows that. So it may recur."""
        leader = self._leaders.get((cell, record.epoch))
        if leader in (None, record.primary) or leader in self._cluster.running():
            return False
        on_disks = self._on_disks(cell, but=record.unmerged)
        return not any(each.epoch >= record.epoch and each.primary != record.primary for each in on_disks)

    def _outdated(self, cell: int, record: Record, latest: Record) -> bool:
        """A later epoch may be serving, or have served. If not, this record is all that the cell has to go by.

        A later recovery is no late swap, though it cannot know the epoch on a disk that it is in doubt of.
        """
        on_disks = self._on_disks(cell, but=record.unmerged if record.term > latest.term else ())
        return latest.primary in self._cluster.running() or any(each.newer_than(record) for each in on_disks)

    def _on_disks(self, cell: int, but: Container[str] = ()) -> Iterable[Record]:
        machines = (
            each for each in self._cluster.machines.values() if each.process.alive or each not in self._given_up
        )
        logs = (held.entries for each in machines if each.name not in but and (held := each.folder.contents.get(cell)))
        return filter(None, (entry.record for log in logs for entry in logged(log, Standing)))

    def _short(
        self,
        cell: int,
        session: bytes,
        length: int,
        disk: Callable[[Machine, int], Lengths],
        early: Container[tuple[int, Member]] = (),
    ) -> str:
        """The members that lack these tokens, if that is more than the record allows."""
        record, machines = self._records[cell], self._cluster.machines
        if record.quorum:  # a recovery's record names disks to be merged, and vouches for none
            return ""
        if record.lone and record.standbys[0] in machines[record.standbys[0].name].members:
            record = self._covers.read(cell, record)

        def lacks(member: Member) -> bool:
            if (cell, member) in early:
                return False
            machine = machines[member.name]
            emptied = (cell, machine.process) in self.emptied and not machine.node_for(cell).copies[cell].whole
            if member in machine.members and not emptied:
                return disk(machine, cell).get(session, -1) < length
            return record.skips and self._ever_synced[cell][member.name].get(session, -1) < length

        short = [member for member in record.members if lacks(member)]
        on_site = [member for member in record.on_site if member not in short]
        if record.site and len(on_site) != 1:
            return "" if on_site else " and ".join(record.site)
        if short and record.skips and record.reserve is not None and lacks(record.reserve):
            short.append(record.reserve)
        return " and ".join(member.name for member in short) if len(short) > record.skips else ""

    def _lost(self, session: bytes, what: str) -> None:
        raise TextError(Harm.LOST, f"at {self._cluster.now_s:.3f} s, {what}")

    def _fail(self, what: str) -> None:
        raise ViolationError(f"at {self._cluster.now_s:.3f} s, {what}")


def _age_counts_from(shown: list[Shown], length: int) -> float:
    """When a copy of that length was last known to be in use. A stale copy expires at its own age."""
    return max((each.at for each in shown if each.length <= length), default=shown[0].at)


def _doubted_on_site(member: Member, record: Record, before: Record | None) -> bool:
    """Whether that machine of the site has stayed listed from an earlier doubt, and is now itself the one in doubt.

    It may lack what the server of the earlier doubt has brought. No primary can take its copy for whole, since the
    doubt ends only with a census of every other server, and each ack still needs it to have saved that reply.
    """
    if before is None or not before.unmerged:
        return False
    return member in record.on_site and member in before.members and member.name in record.unmerged


def lengths_on_disk(machine: Machine, cell: int) -> Lengths:
    """A log still shows a tail that its running process has dropped, but the next one will not."""
    replies = Replies(machine.folder.contents.get(cell))
    copy = machine.node_for(cell).copies.get(cell) if machine.process_for(cell).alive else None
    for name, session in copy.table.sessions.items() if copy else ():
        if name in replies.texts and replies.texts[name].startswith(session.tokens.tobytes()):
            replies.lengths[name] = len(session.tokens)
    return replies.lengths
