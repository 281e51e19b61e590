"""A server that follows a primary: it merges and syncs what it is sent, and only then confirms."""

from collections import deque
from math import inf

from msgspec.structs import replace

from draftcell.protocol import peer
from draftcell.protocol.peer import Member, Piece
from draftcell.replication import catch_up, surplus
from draftcell.replication.context import Context
from draftcell.replication.timing import GIVE_UP_S, HEARTBEAT_S, LATE_S
from draftcell.sessions import lines, other_texts

Attempt = tuple[int, int]  # epoch and sync
Step = peer.Lead | peer.Compare | peer.Fill | peer.Write


class Standby:
    """Owns the stream from one primary, and the replies that wait for the disk."""

    def __init__(self, context: Context) -> None:
        self.in_step = False
        self.dismissed_in = 0  # the epoch whose primary has said that it does not count on this copy
        self.silence = context.silence
        self.silence.seconds = inf
        self._context = context
        self._copy = context.copy
        self._following: Attempt = (0, 0)
        self._seq: int | None = None  # the last write taken; None outside a stream
        self._absorbed_under: int | None = None  # the date of a record whose primary said that it had this copy
        self._needed = False  # the primary cannot go on without this copy
        self._condition: tuple[float, peer.Condition] | None = None  # as of the write that was sent then
        self._replies: deque[tuple[int, str, peer.FromStandby]] = deque()
        self._copy.on_synced = self._send_replies

    @property
    def lost(self) -> bool:
        return self.silence.exceeds()

    @property
    def streaming(self) -> bool:
        return self._seq is not None

    def discard(self) -> None:
        """Drop the copy. Late messages of the stream that built it must not be confirmed on top of nothing."""
        self._seq, self.in_step = None, False
        self._copy.discard()

    def drop_unread(self, record: peer.Record) -> None:
        """Delete the files that the disk cannot read, if the cell has all of them. Give a running primary's record.

        A log that cannot be read may hide the date. A recovery would then have needed this process, or a doubt would.
        """
        context, copy, dated = self._context, self._copy, self._copy.in_step_dated
        if copy.unread and surplus.supersedes(record, context.me.name, record.dated if dated is None else dated):
            context.log("deleting the files that the disk cannot read, since the cell has all of their text")
            copy.give_up_unread()

    def drop_if_clogged(self, record: peer.Record, absorbed: bool) -> None:
        """Delete a copy that a full disk cannot clean, if the cell has all of it. If it may not, offer it.

        Call it when that record's primary has dismissed this copy, and has said whether it has `absorbed` it.
        """
        context = self._context
        if absorbed:
            self._absorbed_under = record.dated
        dates = (dated for dated in (self._copy.in_step_dated, self._absorbed_under) if dated is not None)
        superseded = absorbed or any(surplus.supersedes(record, context.me.name, dated) for dated in dates)
        if not self._copy.clogged:
            return
        if superseded:
            context.log("deleting its copy, since the disk is too full to drop old text and the cell has all the rest")
            self.discard()
        else:
            context.send(record.primary.name, peer.PreVote(context.cell, 0, clogged=True))

    def peer_lost(self, name: str) -> None:
        if self._copy.record is not None and self._copy.record.primary.name == name:
            self.silence.seconds = inf

    def follows(self, sender: Member, epoch: int) -> bool:
        record = self._copy.record
        return record is not None and (record.epoch, record.primary) == (epoch, sender)

    def receive(self, sender: Member, message: Step) -> None:
        copy = self._copy
        if isinstance(message, peer.Lead) and self._outranked_by(message.record):
            copy.record = message.record
        if not self.follows(sender, message.epoch):
            self._decline(sender, message)
            return
        if isinstance(message, (peer.Write, peer.Lead)):
            self._heard(message)
        if isinstance(message, peer.Lead) and (message.needed or not surplus.complete(message.record)):
            copy.unread = False  # that primary may lack what is in those files, so they stay until they expire
        attempt = (message.epoch, message.sync)
        if attempt < self._following:
            return
        if isinstance(message, peer.Lead):
            self._needed = message.needed
            if attempt > self._following:  # the last stream is over, even if this server cannot join the next
                self._following, self._seq, self.in_step = attempt, None, False
        stalled_s = copy.stalled_s(self._context.clock.time())
        if (stalled_s > peer.STALLED_S and self._needed) or self._context.emptied():
            self._give(sender, message, attempt)
            return
        if stalled_s > GIVE_UP_S or (isinstance(message, peer.Lead) and message.unhurried and self._context.yields()):
            return
        if isinstance(message, peer.Lead):
            self._reply(sender, [], peer.Join(message.cell, *attempt, self._context.condition()))
        elif attempt != self._following or not self._take(sender, message):
            self._seq, self.in_step = None, False
            self._decline(sender, message)

    def beaten(self, sender: Member, beat: peer.Beat) -> None:
        if self.streaming and self.follows(sender, beat.epoch):
            self.silence.heard(beat.epoch, True, self._context.clock.time())

    def _outranked_by(self, theirs: peer.Record) -> bool:
        """While it hears its primary, it leaves a history that it has never met to that one (`Primary.outdone`)."""
        if (ours := self._copy.record) is None:
            return True
        strange = not self.lost and not self._copy.table.lines.keys() >= set(theirs.open_lines)
        return theirs.epoch > ours.epoch and not (strange or ours.went_on_without(theirs))

    def _give(self, sender: Member, message: Step, attempt: Attempt) -> None:
        """A server whose disk takes no writes, or was emptied, still gives its copy, or it would block every recovery.

        It takes nothing and confirms nothing. If it restarts it may have forgotten the epoch, as any old disk may.
        """
        context, table = self._context, self._copy.table
        if isinstance(message, peer.Lead):
            condition = context.condition()
            stalled = replace(condition, healthy=False, lag_s=max(condition.lag_s, GIVE_UP_S))  # so it is sent nothing
            context.send(sender.name, peer.Join(message.cell, *attempt, stalled))
            return
        self._seq, self.in_step = None, False
        if isinstance(message, peer.Compare):
            self._copy.meet(message.lines, message.waits)
            table.follow(message.clock)
            context.send(sender.name, self._holdings(message))
        elif isinstance(message, peer.Fill) and not message.pieces:
            context.send(sender.name, peer.Filled(message.cell, *attempt, catch_up.wanted_pieces(table, message)))
        elif isinstance(message, peer.Fill) or self._replies or message.pieces:
            self._replies.clear()  # they would wait for the disk, so the primary must start again
            self._decline(sender, message)

    def _holdings(self, compare: peer.Compare) -> peer.Holdings:
        copy, record = self._copy, self._copy.record
        return replace(
            catch_up.holdings(copy.table, copy.whole and not copy.early, compare),
            progress=copy.progress,
            removed=copy.removed,
            barred=record is not None and record.version <= self._context.barred.get(record.primary, 0),
        )

    def _heard(self, message: peer.Lead | peer.Write) -> None:
        if message.record.newer_than(self._copy.record):
            self._copy.record = message.record
        if not message.deaf or self._context.condition().lag_s > LATE_S:  # its own lag explains why it was not heard
            self.silence.heard(message.epoch, isinstance(message, peer.Write), self._context.clock.time())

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
        self._copy.meet(message.lines, message.waits)
        if table.marks.get(lines.line_of(message.clock)) == lines.CLOSED:
            # The answer makes the primary begin another line and call again, so nothing more of this attempt is taken.
            self._following, self._seq, self.in_step = (message.epoch, message.sync + 1), None, False
        else:
            table.follow(message.clock)
        self._reply(sender, [], self._holdings(message))
        return True

    def _write(self, sender: Member, write: peer.Write) -> bool:
        if self._seq != write.seq - write.earlier - 1:
            return False
        self._seq, self.dismissed_in = write.seq, 0
        self._context.barred |= write.barred
        table = self._copy.table
        if write.lines or write.waits:
            self._copy.meet(write.lines or {}, write.waits)
        table.follow(write.clock)
        merged = [piece for piece in write.pieces if table.merge(piece)]
        lacking = len(merged) < len(write.pieces) or (write.early and not all(map(table.has, merged)))
        if lacking and (write.in_step or write.early):
            self._copy.save(merged)
            return False
        self._copy.early |= write.early
        if write.in_step:
            self.in_step, self._needed = True, False
            if self._copy.unread:
                self.drop_unread(write.record)
            self._copy.in_step(write.epoch, write.seq)
            table.cleared |= dict.fromkeys(write.cleared, write.clock)
        # A busy cell's primary needs no fresher news of this server than an idle one's gets.
        if self._condition is None or not 0 <= write.sent_at - self._condition[0] < HEARTBEAT_S:
            self._condition = write.sent_at, self._context.condition()
        standing = self._condition[1], self._context.stored.doubted_version
        confirm = peer.Confirm(write.cell, write.epoch, write.sync, write.seq, write.sent_at, *standing)
        confirm.covered = write.in_step and self._context.cover.agree(write.record, self._context.me, write.cover)
        self._reply(sender, merged, confirm)
        return True

    def _fill(self, sender: Member, fill: peer.Fill) -> bool:
        table = self._copy.table
        if self._seq != fill.seq:
            return False
        table.meet(lines.reaching(piece.touched for piece in fill.pieces))
        differing = list(filter(table.contradicts, fill.pieces))
        wavering = [each for each in differing if (ours := table.get(each.session)) and ours.engine == each.engine]
        before = [ours.piece(0) for each in wavering if (ours := table.get(each.session))]
        merged = [piece for piece in fill.pieces if table.merge(piece)]
        losers = [kept for each in before if table.contradicts(each) for kept in other_texts.set_aside(table, each)]
        if len(merged) < len(fill.pieces):
            self._copy.save(merged + losers)
            return False
        kept = [piece.session for piece in differing if table.contradicts(piece)]
        yielded = [piece.session for piece in wavering if piece.session not in kept]
        filled = replace(catch_up.filled(table, fill), yielded=yielded, kept=kept, losers=losers)
        self._reply(sender, merged + losers, filled)
        return True

    def _decline(self, sender: Member, message: peer.SyncMessage) -> None:
        step = message.cell, message.epoch, message.sync
        self._context.send(sender.name, peer.Decline(*step, self._copy.record, self._copy.table.lines))

    def _reply(self, primary: Member, pieces: list[Piece], message: peer.FromStandby) -> None:
        self._replies.append((self._copy.save(pieces), primary.name, message))
        self._send_replies()

    def _send_replies(self) -> None:
        while self._replies and self._replies[0][0] <= self._copy.synced:
            _, name, message = self._replies.popleft()
            self._context.send(name, message)
