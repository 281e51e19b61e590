"""One server's part in one cell, and every change between its roles.

A server is a standby until it wins an election, and a primary until it learns of a later epoch. Safety never rests on
time: a primary shows a token only when its quorum has confirmed it, and the winner of the next epoch first merges
enough copies to break every such quorum. A deposed primary therefore waits for ever.
"""

from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol import peer
from draftcell.protocol.peer import Member, Record, Witness
from draftcell.replication.claims import EpochClaim, newest_of
from draftcell.replication.context import Context
from draftcell.replication.election import Election
from draftcell.replication.primary import Primary, Serve
from draftcell.replication.standby import Standby
from draftcell.replication.timing import ABSENT_S, AUDIT_S, GIVE_UP_S, HEARTBEAT_S, TICK_S
from draftcell.sessions.waits import standing

Leading = peer.Lead | peer.Write


class Replica:
    """Owns this server's role in one cell, and any election that it is running."""

    def __init__(self, context: Context, serve: Serve, end: Callable[[], object]) -> None:
        """`serve` begins the service of an epoch that this server has won, and `end` stops it."""
        self.context = context
        self.role: Primary | Standby = Standby(context)
        self.election: Election | None = None
        self._serve = serve
        self._end = end
        self._handover_until = self._ask_marks_at = 0.0
        self._closed = False

    @property
    def record(self) -> Record | None:
        """The newest record that this server has seen, whether from a primary or from the store."""
        shown = self.context.copy.record
        read = self.election.newest if self.election else None
        return read if read is not None and read.newer_than(shown) else shown

    @property
    def spare(self) -> bool:
        """The cell does not count on this server, although its primary may keep calling one that is draining."""
        role, record = self.role, self.record
        if isinstance(role, Primary) or (role.streaming and not role.lost):
            return False
        if role.in_step and role.lost and not (self.election and self.election.newest):
            return False  # its primary may have listed it, and died before saying so
        if record is None:
            return self.election is not None and self.election.spare_since is not None
        return self.context.me.name not in record.holders

    @property
    def dispensable(self) -> bool:
        """Its copy may be deleted. No reading of the store shows that, since a dead primary's swap may yet land."""
        role, record = self.role, self.record
        dismissed = isinstance(role, Standby) and record is not None and role.dismissed_in == record.epoch
        return self.spare and (dismissed or not len(self.context.copy.table))

    @property
    def awaited(self) -> list[str]:
        """The servers without whose answers the cell cannot be served, change its record or end its doubt."""
        if isinstance(self.role, Primary):
            return self.role.doubt.awaited or self.role.outsiders.with_notice or self.role.outsiders.awaited
        return self.election.awaited if self.election else []

    def current(self, now: float) -> bool:
        """Its copy's clock is the cell's."""
        role = self.role
        return role.serving(now) if isinstance(role, Primary) else role.in_step and not role.lost

    def recover(self, without: frozenset[str], records_failure: str) -> None:
        """An operator's word that these servers are gone for good, and that a missing record may be rebuilt."""
        role, now = self.role, self.context.clock.time()
        if isinstance(role, Primary):
            role.outsiders.give_up(without)
        given_up = without.intersection(self.awaited)
        self.context.go_on_without(without)
        if isinstance(role, Primary) and role.serving(now) and role.doubt.lacks_only(given_up):
            role.doubt.give_up(now)
        elif (
            isinstance(role, Primary)
            and given_up
            and not (role.serving(now) and (records_failure or role.membership.trouble))
        ):
            self.deposed("an operator asked for a recovery")  # whose epoch is past any that those servers know
        elif self.election is not None:
            self.election.poll_by(now)

    def close(self) -> None:
        self._closed = True
        self.deposed("the cell has left the fleet file")

    def tick(self, now: float, elapsed_s: float) -> None:
        role = self.role
        if isinstance(role, Primary):
            role.tick(now)
            return
        role.silence.tick(elapsed_s)
        role.silence.ticked_at = now
        if now >= self._ask_marks_at and (primary := self._unheeded_primary(now)):
            self._ask_marks_at = now + AUDIT_S
            self.context.send(primary.name, peer.PreVote(self.context.cell, 0))
        if not role.lost and now >= self._handover_until and not self._ageing():
            self.election = None
            self._watch(now)
            return
        self.election = self.election or Election(self.context, self._testify, self._won)
        if self.election.given_up_s:
            self._drop_if_given_up(role, self.election.given_up_s)
        self.election.tick(now)

    def _drop_if_given_up(self, role: Standby, given_up_s: float) -> None:
        """An edit gives up the servers that it removes. The retention leaves time to undo one."""
        copy = self.context.copy
        if copy.table and given_up_s > max(copy.retention_s, copy.served_under[1]):
            role.discard()

    def _ageing(self) -> bool:
        """A spare that is still being called needs an election too, which tells it when what it keeps has expired."""
        return self.spare and bool(self.context.copy.table or self.context.former())

    def keep_alive(self, now: float, next_tick_at: float) -> None:
        if isinstance(self.role, Primary):
            self.role.keep_alive(now, next_tick_at)

    def calm(self, now: float) -> bool:
        """As a follower, it is not about to suspect its primary."""
        if self.election is not None:
            return self.election.spare_since is not None
        silence = self.context.silence
        return silence.seconds + now - silence.ticked_at < HEARTBEAT_S + 2 * TICK_S

    def read_along(self, now: float) -> None:
        """Another cell is calling the store, so a routine read that is nearly due shares that call."""
        if self.election is not None:
            self.election.read_along(now)
        elif isinstance(self.role, Standby):
            self._watch(now + ABSENT_S)

    def _watch(self, due_by: float) -> None:
        if (record := self.context.copy.record) is not None and self.context.me.name in record.holders:
            self.context.stored.watch(due_by, record)

    def receive(self, sender: Member, message: peer.PeerMessage) -> None:
        role = self.role
        if type(message) is peer.Write:  # as most are
            self._from_primary(sender, message)
        elif type(message) is peer.Beat:
            if isinstance(role, Standby):
                role.beaten(sender, message)
        elif isinstance(message, peer.FromStandby):
            if isinstance(role, Primary):
                role.receive(sender, message)
        elif isinstance(message, peer.FromPrimary):
            self._from_primary(sender, message)
        elif isinstance(message, peer.PreVote):
            if message.offers and isinstance(role, Primary):
                role.former.offered(sender.name, self.context.clock.time())
            if message.clogged and isinstance(role, Primary) and sender not in role.absorbed:
                role.former.clogged(sender.name, self.context.clock.time())
            dismisses = isinstance(role, Primary) and not role.may_count_on(sender.name)
            absorbed = isinstance(role, Primary) and sender in role.absorbed
            self.context.send(sender.name, replace(self._testify(message.poll), dismisses=dismisses, absorbed=absorbed))
            if self.election is not None and message.poll > 0:  # so it is no roll call or probe
                self.election.asked(message, self.context.clock.time())
        elif isinstance(message, Witness) and isinstance(role, Primary):
            role.witnessed(sender, message)
        elif isinstance(message, Witness) and self._is_the_marks(sender, message):
            self._take_marks(message)
        elif isinstance(message, Witness) and self.election is not None:
            if isinstance(role, Standby) and message.known and message.known.primary == sender:
                role.dismissed_in = message.known.epoch * message.dismisses
                if message.dismisses and not message.lost and message.known == self.record and self.spare:
                    role.drop_unread(message.known)
                    role.drop_if_clogged(message.known, message.absorbed)
            self._drop_if_expired(sender, message)
            self.election.witnessed(sender, message)

    def deposed(self, reason: str) -> None:
        if isinstance(self.role, Primary):
            self.context.log(f"no longer the primary: {reason}")
            self.role.close()
            self.role = Standby(self.context)
            self._end()

    def _drop_if_expired(self, sender: Member, theirs: Witness) -> None:
        """By the cell's marks, since any copy may be the last while the cell is stopped."""
        role, election, copy, now = self.role, self.election, self.context.copy, self.context.clock.time()
        if isinstance(role, Standby) and election is not None and copy.table:
            unneeded_s = election.unneeded_s(sender, theirs, now)
            if not len(copy.table):
                return
            if unneeded_s is None:
                # Only a primary that is serving dismisses anybody, so its word does for the store's.
                if theirs.dismisses and self.context.stored.failure:
                    self._take_marks(theirs)
                return
            awaited = any(copy.table.awaited(wait.session) for wait in standing(theirs.waits))
            if not awaited and copy.outlived(theirs, unneeded_s):
                role.discard()
            else:
                self._take_marks(theirs)

    def _take_marks(self, theirs: Witness) -> None:
        """Of only the lines that it needs, since it has had no part in the others."""
        copy = self.context.copy
        needed = {*copy.table.lines, *(wait.line for wait in theirs.waits)}
        copy.meet({line: each for line, each in theirs.lines.items() if line in needed}, theirs.waits)
        copy.save([])

    def _unheeded_primary(self, now: float) -> Member | None:
        """One that it was in step with until its disk stalled, and that cannot unlist it. It misses the marks."""
        role, copy = self.role, self.context.copy
        if copy.stalled_s(now) <= GIVE_UP_S or isinstance(role, Primary) or role.lost or self.spare or not copy.table:
            return None
        return copy.record.primary if copy.record and copy.record.epoch == copy.in_step_epoch else None

    def _is_the_marks(self, sender: Member, theirs: Witness) -> bool:
        return not (theirs.poll or theirs.lost) and sender == self._unheeded_primary(self.context.clock.time())

    def _from_primary(self, sender: Member, message: peer.FromPrimary) -> None:
        context = self.context
        if isinstance(self.role, Primary) and message.epoch > self.role.epoch and isinstance(message, Leading):
            self.role.outdone(sender, message.record, {})
        role = self.role
        if isinstance(role, Primary):
            step = message.cell, message.epoch, message.sync
            context.send(sender.name, peer.Decline(*step, role.membership.record, role.table.lines))
        elif not isinstance(message, peer.HandoverRequest):
            was_in_step, was_lost = role.in_step, role.lost
            role.receive(sender, message)
            if was_lost and not role.lost:
                self.election = None
            if role.in_step and not was_in_step:
                context.log(f"standby of {sender.name} in epoch {message.epoch}: caught up")
        elif role.follows(sender, message.epoch):
            now = context.clock.time()
            if self.election is None:
                self.election, self._handover_until = Election(context, self._testify, self._won), now + ABSENT_S
            self.election.request = message
            self.election.tick(now)

    def _testify(self, poll: int) -> Witness:
        context = self.context
        lost = self.role.lost if isinstance(self.role, Standby) else self.role.stuck(context.clock.time())
        copy = context.copy
        holdings = (copy.table.clock, copy.table.lines, context.former(), context.added_with(), copy.table.waits)
        known = newest_of(self.record, context.rival)
        damaged = bool(copy.in_step_epoch) and not copy.whole
        witness = Witness(context.cell, poll, known, lost, copy.whole, context.condition(), *holdings, damaged=damaged)
        witness.holds, witness.storeless = bool(copy.table), bool(context.stored.failure)
        return witness

    def _won(self, claim: EpochClaim) -> None:
        known = self.context.copy.record
        if self._closed or (known is not None and known.epoch >= claim.record.epoch):
            return
        self.deposed("it has won a later epoch")
        self.context.log(f"primary in epoch {claim.record.epoch}: {claim.reason}")
        self.election, self._handover_until = None, 0.0
        self.role = Primary(self.context, claim, self._serve, self.deposed)
        self.role.tick(now := self.context.clock.time())
        self.keep_alive(now, now)
