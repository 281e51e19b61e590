"""A primary's conversation with each follower.

    Lead -> Join -> the catch-up -> Write(in_step) -> Confirm

Writes stream from the start of the catch-up, which fills the gaps behind them and so never holds an ack. Any message
may be lost, and the conversation then starts again from Lead. An epoch's first Compare does not wait for Join, since
phones are waiting.

A server of the last release moves no line, and every step of a catch-up gives it the clock. If it led with that clock
and its sessions' old seconds, it would expire them. So one that is listed takes a move in one write, or not at all.
"""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from draftcell.protocol import peer
from draftcell.protocol.peer import Member, Piece, Record
from draftcell.replication.catch_up import CatchUp
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.timing import ABSENT_S, AUDIT_S, GIVE_UP_S, HEARTBEAT_S
from draftcell.sessions import lines
from draftcell.sessions.disputes import Disputes
from draftcell.sessions.table import Erasures

if TYPE_CHECKING:
    from draftcell.replication.primary import Primary


class Streams:
    """Owns the numbering of the writes, and each follower's stage."""

    def __init__(self, context: Context, primary: "Primary") -> None:
        self.seq = 0  # of the last write
        self.heard_at = context.clock.time()  # from any follower
        self.erasures: Erasures = {}  # for the next write
        self.moved_since: int | None = None  # likewise: the second at which the lines that have just moved begin
        self._context = context
        self._in_sync = primary.in_sync
        self._primary = primary
        self._table = primary.table
        self._told_lines = primary.table.lines
        self._took_over = not primary.membership.record.quorum
        self._syncs = 0
        self._moved_seq = 0  # the last write that moved a line
        self._emptied: set[str] = set()  # servers of the last release, with a clock that was ahead and no copy
        self._disputes = Disputes(context.copy.progress, context.differed)

    @property
    def _complete(self) -> bool:
        return self._context.copy.in_step_epoch == self._primary.epoch

    @property
    def _serving(self) -> bool:
        """A census has given up whatever this copy lacks: its own, or that of the primary which listed this process."""
        return self._complete or self._took_over

    @property
    def _listed(self) -> list[Member]:
        """The processes that could take over."""
        return [member for member in self._primary.membership.bound if member.start != peer.NO_PROCESS]

    def write(self, pieces: list[Piece], record: Record, deaf: bool, now: float) -> None:
        context, table = self._context, self._table
        self.seq += 1
        if self._complete:
            context.copy.in_step_seq = self.seq
        news = self.erasures, None if table.lines is self._told_lines else table.lines
        followers, moved = self._in_sync.followers.values(), []
        if self.moved_since is not None:
            self._moved_seq = self.seq
            if any(follower.must_be_sent_moves for follower in followers):
                moved = lines.moved_pieces(table, self.moved_since, self.erasures)
        self.erasures, self.moved_since, self._told_lines = {}, None, table.lines
        for follower in followers:
            follower.owe(self.seq, now)
            if follower.catch_up is not None:
                step = (context.cell, self._primary.epoch, follower.sync, self.seq, now)
                standing = (record, deaf, follower.stage == Stage.IN_STEP, table.clock, table.mark)
                sent = moved + pieces if follower.must_be_sent_moves else pieces if follower.fed else []
                context.send(follower.name, peer.Write(*step, *standing, sent, *news))

    def lacks_move(self, member: Member) -> bool:
        """That process cannot move a line itself, and has not confirmed the write that did it for it."""
        follower = self._in_sync.of(member)
        return follower is not None and not follower.moves_lines and follower.confirmed < self._moved_seq

    def tick(self, now: float, record: Record, deaf: bool) -> None:
        context, to_merge = self._context, self._in_sync.to_merge
        for name, follower in self._in_sync.followers.items():
            if follower.catch_up is not None:
                silent = now - follower.heard_at > GIVE_UP_S + context.longest_round_trip_s([name])
                # Its copy is wanted again if another process has answered in its name since it was merged.
                needless = follower.catch_up.taken if name in to_merge else not follower.fed
                if silent or needless or follower.fed != (name in self._in_sync.fed):
                    follower.restart(now)
            if follower.stage == Stage.CALLING and now >= follower.call_at:
                if not follower.sync:
                    follower.sync = self._syncs = self._syncs + 1
                follower.call_at = now + HEARTBEAT_S
                context.send(
                    name, peer.Lead(context.cell, self._primary.epoch, follower.sync, record, deaf, name in to_merge)
                )
                if not self.seq and follower.lost_at is None:
                    self._begin_catch_up(follower, now)

    def promote(self, now: float) -> bool:
        """From the next write on, tell those who have been filled that they have everything. True if there are any."""
        self._context.copy.in_step(self._primary.epoch, self.seq)
        if self._disputes.inherit():
            for follower in self._in_sync.followers.values():
                follower.restart(now)
        filled = [f for f in self._in_sync.followers.values() if f.stage == Stage.FILLED and f.fed]
        for follower in filled:
            follower.stage, follower.in_step_seq, follower.in_step_at = Stage.IN_STEP, self.seq + 1, now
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
                if self._meet(follower, message, now):
                    self._primary.erase(message.erasures)
                    catch_up.compared(message, self._table)
                    self._table.clock = max(self._table.clock, message.clock)
                    self._go_on(follower, sender, catch_up, now)
            elif self._take(catch_up, message, now, self._context.round_trip_s(sender.name)):
                self._go_on(follower, sender, catch_up, now)
            else:
                follower.restart(now)

    def _joined(self, follower: Follower, sender: Member, join: peer.Join, now: float) -> None:
        if follower.stage != Stage.CALLING:
            return
        if sender != follower.member:
            follower.member, follower.confirmed = sender, 0
        follower.condition, follower.lost_at, follower.moves_lines = join.condition, None, join.moves_lines
        self.heard_at = follower.heard_at = now
        if self.lacks_move(sender) and sender in self._listed and sender.name not in self._in_sync.to_merge:
            return  # it is unlisted once another is in step, and may then catch up
        self._begin_catch_up(follower, now)
        if follower.catch_up is not None:
            follower.stage = Stage.CATCHING_UP

    def _begin_catch_up(self, follower: Follower, now: float) -> None:
        fed = follower.name in self._in_sync.fed
        if follower.catch_up is None and (fed or follower.name in self._in_sync.to_merge):
            follower.log_at = now + ABSENT_S
            step = self._context.cell, self._primary.epoch, follower.sync
            follower.catch_up = CatchUp(step, fed, follower.name, self._disputes)
            compare = follower.catch_up.compare(self.seq, self._table)
            self._context.send(follower.name, replace(compare, serving=self._serving))

    def _meet(self, follower: Follower, theirs: peer.Holdings, now: float) -> bool:
        """False if either copy's seconds had to move, so that the two must be compared again."""
        table = self._table
        serving = table if self._serving else None
        if lines.far_behind(theirs, table, serving):  # this clock jumped after the Compare
            follower.restart(now)
            return False
        forgot = False
        if theirs.lines is None and theirs.clock > table.clock + lines.SLACK_S:
            forgot = not (theirs.whole or theirs.in_step_epoch)
            if forgot and self._merges_last(follower.name):
                follower.restart(now + HEARTBEAT_S)
                return False
            theirs = replace(theirs, lines=lines.followed_by(table.lines, theirs.in_step_epoch))
        late = lines.behind(table, theirs, serving, forgot)
        if not late and self._complete and theirs.clock > table.clock + lines.SLACK_S:  # so this is a later line
            lines.name_vaguely(table, self._primary.epoch, self._context.me.start)
            self._primary.write([])  # a standby moves only a line that it knows
            late = lines.behind(table, theirs, serving, forgot)
        if late and any(self._merges_first(member) for member in self._listed if member.name != follower.name):
            follower.restart(now + HEARTBEAT_S)
            return False
        for each in self._in_sync.followers.values():
            if late and each.catch_up is not None and each.stage != Stage.IN_STEP:
                each.restart(now)
        if late or lines.forked(table.lines, theirs.lines or {}):
            self._primary.carry(theirs, serving, forgot)
        if late:
            return False
        if waiting := self._serving and lines.crossed(table.lines, theirs.lines):  # it has taken nothing yet
            follower.restart(now)
        lines.join(table, theirs.lines or {})
        return not waiting

    def _merges_last(self, emptied: str) -> bool:
        """Such a copy of the last release keeps its clock and forgets its epoch. Only the others show if it ran on."""
        self._emptied.add(emptied)
        return not self._serving and not self._emptied.issuperset(self._in_sync.to_merge)

    def _merges_first(self, listed: Member) -> bool:
        """After a move, merging that process would give it the clock, and it may run the last release."""
        follower = self._in_sync.followers.get(listed.name)
        running = follower is not None and follower.member in (None, listed)
        return follower is not None and running and not follower.moves_lines and listed.name in self._in_sync.to_merge

    def _take(self, catch_up: CatchUp, filled: peer.Filled, now: float, round_trip_s: float) -> bool:
        yielded = self._disputes.yielded
        adopted, joined = catch_up.take(filled, self._table)
        self._adopt(adopted)
        for other in self._in_sync.followers.values():
            if self._disputes.yielded > yielded and other.catch_up is not None and other.catch_up.comparing:
                other.restart(now)  # its copy may agree with the text that was just given up
        return catch_up.filled(filled.pieces, now, round_trip_s) and joined

    def _adopt(self, pieces: list[Piece]) -> None:
        if pieces:
            for follower in self._in_sync.followers.values():
                if follower.catch_up is not None:
                    follower.catch_up.adopted(pieces)
            self._primary.adopted(pieces)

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
        elif follower.stage == Stage.IN_STEP and confirm.seq >= max(follower.in_step_seq, follower.confirmed):
            follower.confirm(confirm.seq, confirm.sent_at)
            self._primary.release()
