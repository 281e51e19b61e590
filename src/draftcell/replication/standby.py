"""A server that follows a primary: it merges and syncs what it is sent, and only then confirms."""

from collections import deque
from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from draftcell.protocol import peer
from draftcell.protocol.peer import Lines, Member, Piece
from draftcell.replication import catch_up
from draftcell.replication.claims import EPOCH_LEAP
from draftcell.replication.context import Context
from draftcell.replication.timing import AUDIT_S, GIVE_UP_S, LATE_S
from draftcell.sessions import lines
from draftcell.sessions.table import Erasures

Attempt = tuple[int, int]  # epoch and sync
Step = peer.Lead | peer.Compare | peer.Fill | peer.Write


def _summary(compare: peer.Compare) -> lines.Summary:
    """An attempt's first round, in which lines are met, begins at the primary's mark."""
    return lines.Summary(compare.lines, compare.clock, compare.erasures, compare.first, compare.serving)


class Standby:
    """Owns the stream from one primary, and the replies that wait for the disk."""

    def __init__(self, context: Context) -> None:
        self.in_step = False
        self.silence = context.silence
        self.silence.seconds = inf
        self._context = context
        self._copy = context.copy
        self._following: Attempt = (0, 0)
        self._lines: Lines | None = None  # the primary's
        self._seq: int | None = None  # the last write taken; None outside a stream
        self._needed = False  # the primary cannot go on without this copy
        self._fed_regardless = False  # by a primary of the last release, which sends sessions to a stalled disk too
        self._passed_over: Attempt | None = None  # in which such sessions were not taken
        self._outran = False  # a line has had to move past this copy, which has not been in step since
        self._shunned = (0, -inf)  # an epoch whose primary gets no answer, and until when
        self._replies: deque[tuple[int, str, peer.FromStandby]] = deque()
        self._copy.on_synced = self._send_replies

    @property
    def lost(self) -> bool:
        return self.silence.seconds > self.silence.limit_s

    @property
    def streaming(self) -> bool:
        return self._seq is not None

    def discard(self) -> None:
        """Drop the copy. Late messages of the stream that built it must not be confirmed on top of nothing."""
        self._seq, self.in_step = None, False
        self._copy.discard()

    def peer_lost(self, name: str) -> None:
        if self._copy.record is not None and self._copy.record.primary.name == name:
            self.silence.seconds = inf

    def follows(self, sender: Member, epoch: int) -> bool:
        record = self._copy.record
        return record is not None and (record.epoch, record.primary) == (epoch, sender)

    def receive(self, sender: Member, message: Step) -> None:
        copy = self._copy
        if isinstance(message, peer.Lead) and (copy.record is None or message.epoch > copy.record.epoch):
            copy.record = message.record
        if not self.follows(sender, message.epoch):
            self._decline(sender, message)
            return
        if isinstance(message, peer.Lead | peer.Write):
            self._heard(message)
        attempt = (message.epoch, message.sync)
        if attempt < self._following or self._shuns(sender, message):
            return
        if isinstance(message, peer.Lead):
            self._fed_regardless = message.needed is None and bool(message.record.quorum)  # in a recovery
            self._needed = message.needed or self._fed_regardless
        stalled_s = copy.stalled_s(self._context.clock.time())
        if (stalled_s > peer.STALLED_S and self._needed) or self._context.emptied():
            self._give(sender, message, attempt)
            return
        if stalled_s > GIVE_UP_S:
            return
        if isinstance(message, peer.Lead):
            if attempt > self._following:
                self._following, self._seq, self.in_step = attempt, None, False
            self._reply(sender, [], peer.Join(message.cell, *attempt, self._context.condition(), moves_lines=True))
        elif attempt != self._following or attempt == self._passed_over or not self._take(sender, message):
            self._seq, self.in_step = None, False
            self._decline(sender, message)

    def _shuns(self, sender: Member, message: Step) -> bool:
        """A cell that went on without this server may be on old disks, and a primary of the last release moves no line.

        It would take this copy's clock, and expire all that it has served. If it has half of a move already, this
        reserve would let it serve without the copies that have the rest.
        """
        copy, now = self._copy, self._context.clock.time()
        if isinstance(message, peer.Compare) and message.lines is None:
            given_up = message.epoch - copy.in_step_epoch > EPOCH_LEAP // 2  # a restored store's epoch leaps from lower
            reserve = copy.record is not None and copy.record.reserve == self._context.me
            if (given_up and copy.table.clock > message.clock + lines.SLACK_S) or (self._outran and reserve):
                if self._shunned[0] != message.epoch:
                    self._context.log(f"this copy ran on, so it waits for {sender.name} to be upgraded or replaced")
                self._shunned, self._seq, self.in_step = (message.epoch, now + AUDIT_S), None, False
        epoch, until = self._shunned
        return message.epoch == epoch and now < until

    def _give(self, sender: Member, message: Step, attempt: Attempt) -> None:
        """A server whose disk takes no writes, or was emptied, still gives its copy, or it would block every recovery.

        It takes nothing and confirms nothing. If it restarts it may have forgotten the epoch, as any old disk may.
        """
        context, table = self._context, self._copy.table
        if isinstance(message, peer.Lead):
            if attempt > self._following:
                self._following, self._seq, self.in_step = attempt, None, False
            condition = context.condition()
            stalled = replace(condition, healthy=False, lag_s=max(condition.lag_s, GIVE_UP_S))  # so it is sent nothing
            context.send(sender.name, peer.Join(message.cell, *attempt, stalled, moves_lines=True))
            return
        self._seq, self.in_step = None, False
        if isinstance(message, peer.Compare):
            self._meet(_summary(message), self._copy.erase)
            context.send(sender.name, self._holdings(message))
        elif isinstance(message, peer.Fill) and (self._fed_regardless or not message.pieces):
            self._passed_over = attempt if message.pieces else self._passed_over
            context.send(sender.name, peer.Filled(message.cell, *attempt, catch_up.wanted_pieces(table, message)))
        elif isinstance(message, peer.Fill) or self._replies or (message.pieces and not self._recovering(message)):
            self._replies.clear()  # they would wait for the disk, so the primary must start again
            self._decline(sender, message)

    def _recovering(self, write: peer.Write) -> bool:
        return self._fed_regardless and bool(write.record.quorum)

    def _holdings(self, compare: peer.Compare) -> peer.Holdings:
        copy = self._copy
        holdings = catch_up.holdings(copy.table, copy.whole, copy.in_step_epoch, compare)
        return replace(holdings, in_step_seq=copy.in_step_seq, removed=copy.removed)

    def _heard(self, message: peer.Lead | peer.Write) -> None:
        if message.record.newer_than(self._copy.record):
            self._copy.record = message.record
        if not message.deaf or self._context.condition().lag_s > LATE_S:  # its own lag explains why it was not heard
            self.silence.heard(message.epoch, streaming=isinstance(message, peer.Write))

    def _take(self, sender: Member, message: peer.Compare | peer.Fill | peer.Write) -> bool:
        """False if something before this message went missing."""
        if isinstance(message, peer.Write):
            return self._write(sender, message)
        if isinstance(message, peer.Fill):
            return self._fill(sender, message)
        if self._seq not in (None, message.seq):
            return False
        table = self._copy.table
        self._seq = message.seq
        met, known = self._meet(_summary(message), self._copy.erase), table.lines
        if met:
            lines.join(table, message.lines or {})
            self._copy.erase(message.erasures)
        else:  # the answer makes it do so and call again, and nothing more of this attempt may be taken
            self._following, self._seq, self.in_step = (message.epoch, message.sync + 1), None, False
            self._outran = True
        self._reply(
            sender, [], replace(self._holdings(message), lines=known)
        )  # so that the primary sees which it lacked
        return True

    def _write(self, sender: Member, write: peer.Write) -> bool:
        if self._seq != write.seq - 1:
            return False
        self._seq = write.seq
        table = self._copy.table
        if write.lines or write.clock > table.clock + lines.SLACK_S:
            theirs = lines.Summary(write.lines or self._lines, write.clock, table.erasures, write.mark)
            if not self._meet(theirs, lambda moved: None):  # the primary sends the erasures that move
                return False
            lines.join(table, theirs.lines or {})
        if write.erasures:
            self._copy.erase(write.erasures)
        table.clock = max(table.clock, write.clock)
        if self._lines is None and not self.in_step:
            lines.followed_unnamed(table, write.epoch)
        merged = [piece for piece in write.pieces if table.merge(piece)]
        if write.in_step:
            if len(merged) < len(write.pieces):
                self._copy.save(merged)
                return False
            # Before this, a session here may look expired only because its news is still to come.
            table.expire(write.mark)
            self.in_step, self._needed, self._outran = True, False, False
            self._copy.in_step(write.epoch, write.seq)
        standing = self._context.condition(), self._context.stored.doubted_version
        confirm = peer.Confirm(write.cell, write.epoch, write.sync, write.seq, write.sent_at, *standing)
        self._reply(sender, merged, confirm)
        return True

    def _meet(self, theirs: lines.Summary, erase: Callable[[Erasures], object]) -> bool:
        """Call before taking anything. False if the primary has yet to carry its lines past this copy's seconds."""
        copy, self._lines = self._copy, theirs.lines
        if pieces := lines.carry(copy.table, theirs, erase, theirs if theirs.serving else None):
            copy.save(pieces)
        return not (
            lines.behind(theirs, copy.table) or (theirs.serving and lines.crossed(copy.table.lines, theirs.lines))
        )

    def _fill(self, sender: Member, fill: peer.Fill) -> bool:
        table = self._copy.table
        if self._seq != fill.seq:
            return False
        table.clock = max([table.clock, *(piece.touched for piece in fill.pieces)])
        merged = [piece for piece in fill.pieces if table.merge(piece)]
        unmerged = len(fill.pieces) - len(merged)
        differing = [piece.session for piece in fill.pieces if table.contradicts(piece)] if unmerged else []
        if unmerged > len(differing):
            self._copy.save(merged)
            return False
        extras = catch_up.wanted_pieces(table, fill)
        self._reply(sender, merged, peer.Filled(fill.cell, fill.epoch, fill.sync, extras, differing))
        return True

    def _decline(self, sender: Member, message: peer.Step) -> None:
        self._context.send(sender.name, peer.Decline(message.cell, message.epoch, message.sync, self._copy.record))

    def _reply(self, primary: Member, pieces: list[Piece], message: peer.FromStandby) -> None:
        self._replies.append((self._copy.save(pieces), primary.name, message))
        self._send_replies()

    def _send_replies(self) -> None:
        while self._replies and self._replies[0][0] <= self._copy.synced:
            _, name, message = self._replies.popleft()
            self._context.send(name, message)
