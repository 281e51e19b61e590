"""A primary's conversation with each follower.

    Lead -> Join -> the catch-up -> Write(in_step) -> Confirm

Writes stream from the start of the catch-up, which fills the gaps behind them and so never holds an ack. Any message
may be lost, and the conversation then starts again from Lead. An epoch's first Compare does not wait for Join, since
phones are waiting.

A cell that has lost all of its standbys does not wait for a new one to take the archive. It sends that one each running
session whole, and counts its confirmations **early**. Until it has the rest, that process is of no use to a takeover.
"""

from collections.abc import Collection
from functools import partial
from math import inf
from typing import Protocol

from draftcell.protocol import peer
from draftcell.protocol.peer import Member, Piece, Record
from draftcell.replication.ageing import Ageing
from draftcell.replication.catch_up import Adopted, CatchUp
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.doubt import Doubt
from draftcell.replication.enquiry import latecomers
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.stand_in import StandIn
from draftcell.replication.timing import ABSENT_S, AUDIT_S, GIVE_UP_S, HEARTBEAT_S, LATE_S, LIVE_S
from draftcell.sessions import lines, other_texts, waits

UNHURRIED_S = 0.8 * HEARTBEAT_S  # so the reserve hears at each calm tick, as it would from an idle cell


class _Primary(PrimaryCore, Protocol):
    ageing: Ageing
    doubt: Doubt
    stand_in: StandIn

    def held_s(self, now: float) -> float: ...

    def held_pieces(self) -> list[Piece]: ...

    def defend(self, pieces: list[Piece]) -> None: ...

    def adopted(self, adopted: Adopted) -> None: ...

    def merged(self, member: Member, holdings: peer.Holdings) -> None: ...

    def filled(self) -> None: ...

    def release(self) -> None: ...


class Streams:
    """Owns the numbering of the writes, and each follower's stage."""

    def __init__(self, context: Context, primary: _Primary) -> None:
        self.seq = 0  # of the last write
        self.heard_at = context.clock.time()  # from any follower
        self._context = context
        self._in_sync = primary.in_sync
        self._primary = primary
        self._table = primary.table
        self._told_lines, self._told_waits = primary.table.lines, primary.table.waits
        self._syncs = 0
        self._unhurried: Collection[Member] = ()
        self._hurried: set[Member | None] = set()  # that were counted early, and still lack the archive
        self._complete = False  # the primary has inherited everything

    def write(self, pieces: list[Piece], record: Record, deaf: bool, barred: dict[Member, int], now: float) -> None:
        context, table = self._context, self._table
        self.seq += 1
        if self._complete:
            context.copy.in_step(self._primary.epoch, self.seq)
        told, self._told_lines = self._told_lines, table.lines
        news = None if table.lines is told else lines.news(told, table.lines)
        asked, self._told_waits = waits.news(self._told_waits, table.waits), table.waits
        cleared = self._primary.doubt.marks(pieces)
        for follower in self._in_sync.followers.values():
            follower.owe(self.seq, now)
            if follower.catch_up is not None:
                step = (context.cell, self._primary.epoch, follower.sync, self.seq, now)
                standing = (record, deaf, follower.stage == Stage.IN_STEP, table.clock)
                early = self.seq >= follower.early_seq and follower.stage != Stage.IN_STEP
                sent = self._from_the_start(follower, pieces) if early else pieces if follower.fed else []
                write = peer.Write(*step, *standing, sent, news, asked, cleared, early, barred)
                write.cover = self._primary.stand_in.named_to(follower.name)
                self._send(follower, write, now)

    def beat(self, now: float) -> None:
        for follower in self._in_sync.followers.values():
            if follower.unsent is not None:
                self._send_now(follower, follower.unsent, now)
            elif follower.catch_up is not None:
                self._context.send(follower.name, peer.Beat(self._context.cell, self._primary.epoch))

    def pace(self, unawaited: Collection[Member], now: float) -> None:
        """No ack is waiting for those processes, so they get several writes as one. A slow link could do the same."""
        self._unhurried = unawaited
        for follower in self._in_sync.followers.values():
            if follower.unsent is not None and not self._may_wait(follower, now):
                self._send_now(follower, follower.unsent, now)

    def _may_wait(self, follower: Follower, now: float) -> bool:
        return follower.confirming and follower.member in self._unhurried and now < follower.sent_at + UNHURRIED_S

    def _send(self, follower: Follower, write: peer.Write, now: float) -> None:
        if (unsent := follower.unsent) is not None:
            if write.plain and write.record is unsent.record and write.clock == unsent.clock:
                write.pieces, write.earlier = unsent.pieces + write.pieces, unsent.earlier + 1
            else:
                self._send_now(follower, unsent, now)
        if self._may_wait(follower, now) and write.plain:
            follower.unsent = write
        else:
            self._send_now(follower, write, now)

    def _send_now(self, follower: Follower, write: peer.Write, now: float) -> None:
        follower.unsent, follower.sent_at = None, now
        self._context.send(follower.name, write)

    def _from_the_start(self, follower: Follower, pieces: list[Piece]) -> list[Piece]:
        """The first of these writes also releases those that are held, and any tokens that an ack has gathered."""
        table, given = self._table, follower.given
        names = [piece.session for piece in pieces if piece.session not in given]
        if self.seq == follower.early_seq:
            names += [piece.session for piece in self._primary.held_pieces()]
            names += [each.id for each in table.touched_since(table.clock - LIVE_S) if not each.finish]
        whole = {each.id: each.piece(0) for each in filter(None, map(table.get, dict.fromkeys(names)))}
        following = [piece for piece in pieces if piece.session in given]
        given.update(whole)
        return [*whole.values(), *following]

    def _hurry(self, now: float) -> None:
        """A listed process that has everything is left as it is, since a takeover may need it."""
        primary, followers = self._primary, self._in_sync.followers.values()
        in_step = (each for each in followers if each.stage == Stage.IN_STEP)
        if primary.held_s(now) < LATE_S or not self._in_sync.all_silent(in_step, now):
            return
        for follower in (each for each in followers if each.stage == Stage.CATCHING_UP and each.early_seq == inf):
            unlisted = follower.member in self._hurried or follower.member not in primary.membership.bound
            if unlisted and follower.fed and follower.catch_up and follower.catch_up.moved_bytes:
                follower.early_seq = self.seq + 1
                self._hurried.add(follower.member)

    def tick(self, now: float, record: Record, deaf: bool) -> None:
        context, to_merge = self._context, self._in_sync.to_merge
        if self._complete:
            self._hurry(now)
        for name, follower in self._in_sync.followers.items():
            if follower.catch_up is not None:
                silent = now - follower.heard_at > GIVE_UP_S + context.longest_round_trip_s([name])
                # Its copy is wanted again if another process has answered in its name since it was merged.
                needless = follower.catch_up.taken if name in to_merge else not follower.fed
                if silent or needless or follower.fed != (name in self._in_sync.fed):
                    follower.restart(now)
            if follower.stage == Stage.CALLING and now >= follower.call_at and not self._spares(follower, record, now):
                if not follower.sync:
                    follower.sync = self._syncs = self._syncs + 1
                follower.call_at = now + HEARTBEAT_S
                urgency = name in to_merge, name not in (*to_merge, *record.names) and self._backed(record, now)
                context.send(name, peer.Lead(context.cell, self._primary.epoch, follower.sync, record, deaf, *urgency))
                if not self.seq and follower.lost_at is None:
                    self._begin_catch_up(follower, now)

    def _spares(self, follower: Follower, record: Record, now: float) -> bool:
        return follower.name in latecomers(self._context, record) and now < follower.joined_at + AUDIT_S

    def _backed(self, record: Record, now: float) -> bool:
        listed = filter(None, map(self._in_sync.of, record.standbys))
        return sum(each.confirming and now < each.heard_at + LATE_S for each in listed) >= self._context.standbys

    def restart_catch_ups(self, now: float) -> None:
        for follower in self._in_sync.followers.values():
            if follower.catch_up is not None and follower.stage < Stage.FILLED:
                follower.restart(now)

    def promote(self, now: float) -> bool:
        """From the next write on, tell those who have been filled that they have everything. True if there are any."""
        self._context.copy.in_step(self._primary.epoch, self.seq)
        self._complete = True
        filled = [f for f in self._in_sync.followers.values() if f.stage == Stage.FILLED and f.fed]
        for follower in filled:
            follower.stage, follower.in_step_seq, follower.in_step_at = Stage.IN_STEP, self.seq + 1, now
            self._hurried.discard(follower.member)
        return bool(filled)

    def receive(self, sender: Member, message: peer.FromStandby, now: float) -> None:
        follower = self._in_sync.followers.get(sender.name)
        if follower is None or message.sync != follower.sync:
            return
        if isinstance(message, peer.Decline):
            follower.restart(now)
        elif isinstance(message, peer.Join):
            self._joined(follower, sender, message, now)
        elif sender == follower.member and follower.stage != Stage.CALLING and (catch_up := follower.catch_up):
            self.heard_at = follower.heard_at = now
            if isinstance(message, peer.Confirm):
                self._confirmed(follower, catch_up, message, now)
            elif isinstance(message, peer.Holdings):
                self._primary.ageing.meet(message.lines, message.waits)
                if follower.catch_up is catch_up:  # or else it must start again
                    catch_up.compared(message, self._table)
                    self._go_on(follower, sender, catch_up, now)
            elif self._take(catch_up, message, now, self._context.round_trip_s(sender.name)):
                self._go_on(follower, sender, catch_up, now)
            else:
                follower.restart(now)

    def _joined(self, follower: Follower, sender: Member, join: peer.Join, now: float) -> None:
        if follower.stage != Stage.CALLING:
            return
        if sender != follower.member:
            follower.member, follower.confirmed, follower.joined_at = sender, 0, now
        follower.condition, follower.lost_at = join.condition, None
        self.heard_at = follower.heard_at = now
        self._begin_catch_up(follower, now)
        if follower.catch_up is not None:
            follower.stage = Stage.CATCHING_UP

    def _begin_catch_up(self, follower: Follower, now: float) -> None:
        fed = follower.name in self._in_sync.fed
        if follower.catch_up is None and (fed or follower.name in self._in_sync.to_merge):
            follower.log_at = now + ABSENT_S
            step = self._context.cell, self._primary.epoch, follower.sync
            follower.catch_up = CatchUp(step, fed, partial(self._context.differed, f"the copy on {follower.name}"))
            self._context.send(follower.name, follower.catch_up.compare(self.seq, self._table))

    def _take(self, catch_up: CatchUp, filled: peer.Filled, now: float, round_trip_s: float) -> bool:
        if filled.pieces:
            self._primary.occupant.flush()  # a log must have each session's changes in the order made
            self._primary.defend(filled.pieces)
        adopted = catch_up.take(filled, self._table)
        for loser in adopted.losers:
            adopted.pieces.extend(other_texts.set_aside(self._table, loser))
        if adopted.pieces:
            self.spread(adopted)
        return catch_up.filled(filled.pieces, now, round_trip_s)

    def spread(self, adopted: Adopted) -> None:
        for follower in self._in_sync.followers.values():
            if follower.catch_up is not None:
                follower.catch_up.adopted(adopted.pieces)
        self._primary.adopted(adopted)

    def _go_on(self, follower: Follower, member: Member, catch_up: CatchUp, now: float) -> None:
        was_taken = catch_up.taken
        step = catch_up.next_step(self.seq, self._table, now)
        if step is None:
            follower.stage = Stage.FILLED
        else:
            self._context.send(follower.name, step)
        if step is not None and now >= follower.log_at:
            follower.log_at = now + AUDIT_S
            self._context.log(f"{follower.name} is catching up; {catch_up.moved_bytes / 1e6:.1f} MB have moved so far")
        if catch_up.taken and not was_taken:
            self._primary.merged(member, catch_up.holdings)
        if step is None:
            self._primary.filled()

    def _confirmed(self, follower: Follower, catch_up: CatchUp, confirm: peer.Confirm, now: float) -> None:
        follower.condition, follower.doubted_version = confirm.condition, confirm.doubted_version
        if follower.stage == Stage.CATCHING_UP and confirm.seq > catch_up.asked_seq:
            follower.restart(now)  # replies come in order, so a step of the catch-up or its answer was lost
            return
        counts_from = min(follower.early_seq, follower.in_step_seq if follower.stage == Stage.IN_STEP else inf)
        if confirm.seq >= max(counts_from, follower.confirmed):
            follower.confirm(confirm.seq, confirm.sent_at)
            self._primary.stand_in.confirmed(follower, confirm)
            self._primary.release()
