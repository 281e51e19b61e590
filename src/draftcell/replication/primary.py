"""The primary of one epoch: it streams writes, and releases each only when every awaited copy has synced it."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

from draftcell.protocol import peer
from draftcell.protocol.peer import Member, Piece, Record
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.membership import Membership
from draftcell.replication.survey import Survey

HEARTBEAT_S = 0.1
FRESH_S = 1.5  # a confirmation this old no longer shows that the cell is ours
DEAF_S = 0.5
GIVE_UP_S = 2.0  # on a silent standby's catch-up
REST_S = 0.5  # before an evicted standby is called again
STRAGGLER_S = 0.3  # that a recovery waits for further disks once it has enough
MOST_HELD_HEARTBEATS = 100
LONGEST_TICK_S = 0.5  # a longer one is a pause or a jump of the clock, and counts for nothing
EXPIRY_STEPS = 15  # in one retention time


class Held(NamedTuple):
    seq: int
    sent_at: float
    written: int
    release: Callable[[], object] | None


class Owner(Protocol):
    def deposed(self, reason: str) -> None: ...

    def adopted(self, pieces: list[Piece]) -> None:
        """These came from a standby's copy, and may have lengthened sessions that are being served."""

    def expiring(self) -> None:
        """The mark is about to rise, so touch every session that must stay."""


class Primary:
    def __init__(self, context: Context, record: Record, owner: Owner) -> None:
        now = context.clock.time()
        self.epoch = record.epoch
        self.membership = Membership(context, record, self._relisted, self._depose)
        self.in_sync = InSyncSet(context)
        self.survey = Survey(context, record)
        self.fresh_at = -float("inf")  # when the newest released write was sent
        self._context = context
        self._owner = owner
        self._copy = copy = context.copy
        self._over = False
        self._began_at = self._heard_at = self._ticked_at = now
        self._next_second_at = now + 1
        self._wrote_at = -float("inf")
        self._seq = self._released = self._syncs = self._second_seq = self._relisted_seq = 0
        self._held: deque[Held] = deque()
        self._listed = record.standbys
        self._trusted = not record.quorum  # this copy holds all that any phone was shown
        self._merged_write = 0  # once this is synced, so does the disk
        self._merged = {context.me.name: copy.whole}
        copy.record = record
        copy.whole = copy.whole or self._trusted
        copy.on_synced = self._release
        copy.save([])

    def close(self) -> None:
        """The service may have changed sessions since its last write. A standby's disk must have all that it holds."""
        self._over = True
        self._held.clear()
        table = self._copy.table
        self._copy.save([session.piece(0) for session in table.sessions.values() if session.touched >= table.clock - 1])

    def serving(self, now: float) -> bool:
        return now - self.fresh_at < FRESH_S

    def held_s(self, now: float) -> float:
        return now - self._held[0].sent_at if self._held else 0.0

    def write(self, pieces: list[Piece], release: Callable[[], object] | None = None) -> None:
        """Save pieces that the table already holds, here and on the standbys, and then call `release`."""
        context, table = self._context, self._copy.table
        now = self._wrote_at = context.clock.time()
        self._seq += 1
        record = self._copy.record = self.membership.record
        for follower in self.in_sync.followers.values():
            if follower.stage != Stage.CALLING:
                in_step = follower.stage == Stage.IN_STEP
                standing = (record, self._deaf(now), in_step, table.clock, table.mark)
                message = peer.Write(context.cell, self.epoch, follower.sync, self._seq, now, *standing, pieces)
                context.send(follower.name, message)
        written = self._copy.save(pieces)
        if release is not None or len(self._held) < MOST_HELD_HEARTBEATS:
            self._held.append(Held(self._seq, now, written, release))

    def tick(self, now: float) -> None:
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        if elapsed_s > LONGEST_TICK_S:
            self._next_second_at = now + 1
            for follower in self.in_sync.followers.values():
                follower.heard_at = min(follower.heard_at + elapsed_s, now)
        self.survey.tick(now)
        needed = self._needed()
        self.in_sync.muster(now, needed)
        for follower in self.in_sync.followers.values():
            gone = now - follower.heard_at > GIVE_UP_S or not self.in_sync.wanted(follower, needed)
            if gone and follower.stage != Stage.CALLING:
                self._restart(follower, now)
            if follower.stage == Stage.CALLING and now >= follower.call_at:
                self._call(follower, now)
        self._promote(now)
        self._keep_time(now)
        if now - self._wrote_at >= HEARTBEAT_S:
            self.write([])
        self._steer(now)

    def hand_over(self, follower: Follower, reason: str) -> None:
        """Ask a standby to take the cell. This primary serves on until that has happened."""
        self._context.send(follower.name, peer.Handover(self._context.cell, self.epoch, follower.sync, reason))

    def peer_lost(self, name: str) -> None:
        follower = self.in_sync.followers.get(name)
        if follower is not None and follower.lost_at is None:
            now = follower.lost_at = self._context.clock.time()
            self._restart(follower, now)
            self.write([])

    def receive(self, sender: Member, message: peer.FromStandby) -> None:
        now = self._context.clock.time()
        follower = self.in_sync.followers.get(sender.name)
        if message.epoch != self.epoch:
            return
        known = message.known if isinstance(message, peer.Decline) else None
        if known is not None and known.epoch >= self.epoch and known.primary != self._context.me:
            self._depose(f"{sender.name} follows {known.primary.name} in epoch {known.epoch}")
        elif follower is None or message.sync != follower.sync:
            return
        elif isinstance(message, peer.Decline):
            self._restart(follower, now)
        elif isinstance(message, peer.Join):
            self._joined(follower, sender, message, now)
        elif sender == follower.member:
            self._heard_at = follower.heard_at = now
            if isinstance(message, peer.Confirm):
                self._confirmed(follower, message, now)
            elif isinstance(message, peer.Holdings):
                self._compared(follower, message, now)
            else:
                self._filled(follower, message.pieces, now)

    def _needed(self) -> list[str]:
        return [*(member.name for member in self.membership.bound), *sorted(self.survey.to_merge)]

    def _deaf(self, now: float) -> bool:
        return now - self._heard_at > DEAF_S and not self.serving(now + FRESH_S / 3)

    def _call(self, follower: Follower, now: float) -> None:
        if not follower.sync:
            follower.sync = self._syncs = self._syncs + 1
        follower.call_at = now + HEARTBEAT_S
        lead = peer.Lead(self._context.cell, self.epoch, follower.sync, self.membership.record, self._deaf(now))
        self._context.send(follower.name, lead)

    def _restart(self, follower: Follower, call_at: float) -> None:
        follower.stage, follower.sync, follower.call_at, follower.holdings = Stage.CALLING, 0, call_at, None

    def _joined(self, follower: Follower, sender: Member, join: peer.Join, now: float) -> None:
        if follower.stage != Stage.CALLING:
            return
        if sender != follower.member:
            follower.member, follower.confirmed = sender, 0
        follower.condition, follower.lost_at = join.condition, None
        self._heard_at = follower.heard_at = now
        if self.in_sync.wanted(follower, self._needed()):
            compare = follower.compare(self._context.cell, self.epoch, self._seq, self._copy.table)
            self._context.send(follower.name, compare)

    def _compared(self, follower: Follower, holdings: peer.Holdings, now: float) -> None:
        if follower.stage == Stage.COMPARING:
            table = self._copy.table
            follower.compared(holdings, table)
            if holdings.clock > table.clock:
                table.clock, self._next_second_at = holdings.clock, now + 1
            self._filled(follower, [], now)

    def _filled(self, follower: Follower, pieces: list[Piece], now: float) -> None:
        table, holdings = self._copy.table, follower.holdings
        if follower.stage != Stage.FILLING or holdings is None:
            return
        live = [piece for piece in pieces if piece.touched >= table.mark]
        adopted = [piece for piece in live if table.merge(piece)]
        if adopted:
            for other in self.in_sync.followers.values():
                other.adopted(adopted)
            self.write(adopted)
            self._owner.adopted(adopted)
        if len(adopted) < len(live):
            self._restart(follower, now)
        elif (fill := follower.next_fill(self._seq, table)) is not None:
            self._context.send(follower.name, fill)
        else:
            follower.stage = Stage.FILLED
            self._merged[follower.name] = holdings.whole
            self._expire(holdings.mark)
            self.write([], partial(self.survey.merged, follower.name))
            self._promote(now)

    def _promote(self, now: float) -> None:
        """Tell the standbys that have been filled that they have everything, once this copy itself does."""
        if not self._trusted and not self._recovered(now):
            return
        filled = [follower for follower in self.in_sync.followers.values() if follower.stage == Stage.FILLED]
        for follower in filled:
            follower.stage, follower.in_step_seq, follower.in_step_at = Stage.IN_STEP, self._seq + 1, now
        if filled:
            self.write([])

    def _recovered(self, now: float) -> bool:
        record = self.membership.record
        merged = [name for name in record.names if name in self._merged]
        if len(merged) < len(record.names):
            merging = any(Stage.CALLING < f.stage < Stage.FILLED for f in self.in_sync.followers.values())
            enough = sum(self._merged[name] for name in merged) >= record.quorum
            if merging or not enough or now - self._began_at < STRAGGLER_S:
                return False
        self._context.log(f"merged the disks of {', '.join(merged)}")
        self._trusted = self._copy.whole = True
        self._merged_write = self._copy.written
        return True

    def _confirmed(self, follower: Follower, confirm: peer.Confirm, now: float) -> None:
        follower.condition = confirm.condition
        if follower.stage in (Stage.COMPARING, Stage.FILLING) and confirm.seq > follower.asked_seq:
            self._restart(follower, now)  # replies come in order, so a step of the catch-up or its answer was lost
        elif follower.stage == Stage.IN_STEP and confirm.seq >= max(follower.in_step_seq, follower.confirmed):
            follower.confirmed, follower.fresh_at = confirm.seq, confirm.sent_at
            self._release()

    def _release(self) -> None:
        confirmed = self._seq
        for member in (*self.membership.bound, *self.in_sync.joining):
            follower = self.in_sync.of(member)
            confirmed = min(confirmed, follower.confirmed if follower else 0)
        if confirmed < self._relisted_seq:
            return
        held = self._held
        while held and held[0].seq <= confirmed and held[0].written <= self._copy.synced:
            self._released, self.fresh_at, _, release = held.popleft()
            if release is not None:
                release()

    def _steer(self, now: float) -> None:
        blocked = (self._held[0].seq, self._held[0].sent_at) if self._held else None
        standbys = self.in_sync.choose(now, self.membership.bound, self._released, blocked)
        self._release()
        may_swap = self._copy.synced >= self._merged_write and not self._unaccounted()
        self.membership.steer(now, standbys if may_swap else None, self.survey.unmerged)

    def _unaccounted(self) -> bool:
        """A lost or rolled-back record may have named a successor, which only the listed servers can rule out."""
        since = self.membership.damaged_at
        return since is not None and not all(self.in_sync.follows_since(m.name, since) for m in self.membership.bound)

    def _relisted(self) -> None:
        if self._over:
            return
        now = self._context.clock.time()
        before, self._listed = self._listed, self.membership.record.standbys
        # The store may later be rolled back to list those who are dropped. So they are told, and nothing is shown
        # without them until the others have synced the new record.
        self.write([])
        self._relisted_seq = self._seq
        for member in before:
            if member not in self._listed and (follower := self.in_sync.of(member)) is not None:
                self._restart(follower, now + REST_S)
        gone = [m.name for m in before if m.name not in self.membership.record.names]
        dropped = f"; {', '.join(gone)} fell silent, left or gave way" if gone else ""
        if before != self._listed:
            self._context.log(f"the standbys in step are {', '.join(m.name for m in self._listed)}{dropped}")
        self._release()

    def _keep_time(self, now: float) -> None:
        """The cell's clock runs one second ahead of what is saved at most, so a deposed primary expires nothing."""
        table, retention_s = self._copy.table, self._context.retention_s
        if now >= self._next_second_at and self.serving(now) and self._released >= self._second_seq:
            self._next_second_at = max(self._next_second_at, now - 0.1) + 1
            self._second_seq = self._seq + 1
            table.clock += 1
            if table.clock - retention_s >= table.mark + retention_s // EXPIRY_STEPS:
                self._expire(table.clock - retention_s)

    def _expire(self, mark: int) -> None:
        if mark > self._copy.table.mark:
            self._owner.expiring()
            self._copy.table.expire(mark)

    def _depose(self, reason: str) -> None:
        if not self._over:
            self._owner.deposed(reason)
