"""The primary of one epoch: it streams writes, and releases each only when its quorum has synced it."""

from collections import deque
from collections.abc import Callable, Collection
from functools import partial
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from draftcell.errors import BrokenPromiseError
from draftcell.protocol import peer
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Member, Piece, Rank, Record
from draftcell.protocol.phone import Resume
from draftcell.replication import quorum
from draftcell.replication.ageing import Ageing
from draftcell.replication.catch_up import Adopted
from draftcell.replication.census import Census
from draftcell.replication.claims import EpochClaim, lacking
from draftcell.replication.context import LEFT_BEHIND, Context
from draftcell.replication.core import Occupant
from draftcell.replication.doubt import Doubt
from draftcell.replication.follower import Stage
from draftcell.replication.holders import Former
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.inheritance import Inheritance
from draftcell.replication.membership import Membership
from draftcell.replication.notice import NoticeRank
from draftcell.replication.outsiders import Outsiders
from draftcell.replication.site import Site
from draftcell.replication.stand_in import StandIn
from draftcell.replication.streams import Streams
from draftcell.replication.timing import (
    ABSENT_S,
    ANSWER_S,
    FRESH_S,
    GIVE_UP_S,
    HEARTBEAT_S,
    LATE_S,
    NEXT_HEARTBEAT_S,
    TICK_S,
)
from draftcell.sessions import lines, other_texts

MOST_HELD_HEARTBEATS = 100
OWED_S = 1.5 * HEARTBEAT_S  # by a follower of a calm cell, though the reserve's writes wait for a heartbeat
CALM_WRITE_S = 3.5 * HEARTBEAT_S  # after a write, from which a heartbeat is another
SETTLED_REVIEW_S = ANSWER_S  # between the reviews of a cell in which they find nothing to do


class HeldWrite(NamedTuple):
    seq: int
    sent_at: float
    written: int
    release: Callable[[], object] | None
    pieces: list[Piece]
    barred: Collection[Member]


Serve = Callable[["Primary"], Occupant]


class Primary:
    """Owns the writes that are not yet released, and the ranks of its term."""

    def __init__(self, context: Context, claim: EpochClaim, serve: Serve, deposed: Callable[[str], object]) -> None:
        now, record = context.clock.time(), claim.record
        self.epoch = record.epoch
        self.table = context.copy.table
        self.won = now, claim.reason  # when and why, for the live page
        self.request = claim.request  # the last primary's, if it handed over
        self.membership = Membership(context, claim, self._relisted, deposed)
        self.in_sync = InSyncSet(context)
        self.census = Census(context, claim, lambda: self.membership.binding)
        self.former = Former(context, record, claim.without)
        self.fresh_at = -inf  # when the newest released write was sent
        self.round_trip_s = 0.0  # to the farthest standby that is keeping up
        self.ageing = Ageing(context, self)
        self.doubt = Doubt(context, self, record)
        self.outsiders = Outsiders(context, self)
        self.notice = NoticeRank(self.table, self.membership, self.doubt, self.former)
        self.site = Site(context, self)
        self.stand_in = StandIn(context, self)
        self.absorbed: set[Member] = set()  # the processes whose copies it has merged, and the standbys have saved
        self.released = 0  # the last write that was
        self._context = context
        self._streams = Streams(context, self)
        self._inheritance = Inheritance(context, claim, self.begin_line)
        self._deposed = deposed
        self._copy = copy = context.copy
        self._began_at = self._ticked_at = now
        self._rank: Rank = record.term, 0  # the last that it gave
        self._retention = record.retention
        self._wrote_at = self._spoke_at = self._looked_at = self._reviewed_at = -inf
        self._calm = False  # at the last tick
        self._wanted: Record | None = None  # by the last review, if that found nothing amiss
        self._lines = self.table.lines  # at that review
        self._relisted_seq = 0
        self._held: deque[HeldWrite] = deque()
        self._listed = dict.fromkeys(record.standbys, now)  # each with when it was listed
        self._skipped: list[str] = []
        self._barred: Collection[Member] = ()  # by the newest released write
        self._on_site = claim.on_site
        self._unadmitted_at: float | None = None  # when a restarted server that has no stand-in caught up
        self.in_sync.muster(now, [record], [])
        for name in claim.absent:
            self.in_sync.followers[name].lost_at = self.in_sync.followers[name].absent_at = now
        copy.record = record
        copy.on_synced = self.release
        self.occupant = serve(self)
        for waits in claim.waits:
            self.table.meet_waits(waits)
        self.ageing.hear_of(record.open_lines)
        for theirs in claim.lines:  # or two stale copies could meet, and count as fresh, before a third expires both
            self.ageing.meet(theirs, {})
        self.doubt.met(context.me.name, copy.progress if copy.whole else None, copy.removed)

    def close(self) -> None:
        """The service may have changed sessions since its last write. A standby's disk must have all that it holds."""
        self.membership.close()
        self._held.clear()
        self._copy.save([session.piece(0) for session in self.table.touched_since(self.table.clock - 1)])

    @property
    def retention_s(self) -> int:
        """No less than the latest edition's, or that of any server that it lists or hears. Its own may be old."""
        followers = self.in_sync.followers.values()
        theirs = (each.condition for each in followers if each.catch_up or each.member in self._listed)
        return max([self._copy.retention_s, self._retention[1], *(each.retention_s for each in theirs if each)])

    @property
    def edition(self) -> int:
        """The number of the latest that it has heard of."""
        return self._retention[0]

    @property
    def seq(self) -> int:
        """Of the last write."""
        return self._streams.seq

    @property
    def heirs(self) -> list[str]:
        """The standbys that could take the cell over now."""
        return [member.name for member in self.membership.record.heirs if member.name not in self.in_sync.late]

    def next_rank(self, above: Rank = (0, 0)) -> Rank:
        """For a session whose phone's request is taken now. Only under wrong dates is `above` past this term."""
        term, order, *prefix = max(self._rank, above)
        self._rank = term, order + 1 + len(prefix)
        return self._rank

    def begin_line(self) -> None:
        """A catch-up that is under way has paged by the last line, so it starts again."""
        context = self._context
        line = lines.draw(context.me.start, context.cell, self.epoch, self.table.clock)
        self.table.follow(lines.stamp_of(line, 0))
        self.restart_catch_ups()

    def restart_catch_ups(self) -> None:
        self._streams.restart_catch_ups(self._context.clock.time())

    def serving(self, now: float) -> bool:
        return now - self.fresh_at < FRESH_S + self.round_trip_s

    def _backed(self) -> bool:
        """By a process that it listed. Without one, another history may have come and gone while this one slept."""
        return any(each and each.confirming for each in map(self.in_sync.of, self.membership.record.standbys))

    def _may_have_forked(self) -> bool:
        """Any two servers whose listed processes are gone could have run this line's clock on, and been restored."""
        gone = [member for member in self.membership.record.backers if self.in_sync.of(member) is None]
        return len(gone) > 1 or not self._backed()

    def waiting_for(self, in_step: list[str]) -> str:
        """Why it does not serve."""
        membership = self.membership
        late = ", ".join(dict.fromkeys(member.name for member in membership.bound if member.name not in in_step))
        reason = f"a standby in step; {late} is not" if late else "its own disk or verifier"
        reason = lacking(self.census.awaited) if self.census.awaited else reason
        return reason + (f"; the record store: {membership.trouble}" if membership.trouble else "")

    def calm(self, now: float) -> bool:
        """The epoch is not new, the record is settled, and every follower keeps up or has long been gone."""
        in_sync, binding = self.in_sync, self.membership.binding
        if in_sync.joining or self.census.awaited or len(binding) > 1 or now < self._began_at + PROMISED_RESUME_S:
            return False
        named = [member.name for member in binding[0].backers]
        for name, follower in in_sync.followers.items():
            gone = follower.stage == Stage.CALLING and now > follower.heard_at + PROMISED_RESUME_S and name not in named
            keeps_up = follower.confirming and now < follower.owes_since + OWED_S and name not in in_sync.late
            if not (gone or keeps_up):
                return False
        return True

    def held_s(self, now: float) -> float:
        """How long the oldest write has been held, besides the round trip that every write takes."""
        return max(0.0, now - self._held[0].sent_at - self.round_trip_s) if self._held else 0.0

    def held_pieces(self) -> list[Piece]:
        return [piece for held in self._held for piece in held.pieces]

    def unconfirmed_s(self, now: float) -> float:
        """The part of that since a standby was listed and in step. A successor would have waited for those too."""
        listed = ((self.in_sync.followers.get(member.name), at) for member, at in self._listed.items())
        since = min((max(each.in_step_at, at) for each, at in listed if each and each.confirming), default=now)
        return min(self.held_s(now), max(now - since - self.round_trip_s, 0.0))

    def write(self, pieces: list[Piece], release: Callable[[], object] | None = None) -> None:
        """Save pieces that the table already holds, here and on the standbys, and then call `release`."""
        now = self._wrote_at = self._spoke_at = self._context.clock.time()
        record = self._copy.record = self.membership.record
        barred = self._to_bar()
        self._streams.write(pieces, record, self._deaf(now), barred, now)
        written = self._copy.save(pieces)
        if release is not None and (piece := self._copy.unsaved(pieces)):
            raise BrokenPromiseError(f"session {piece.session.hex()} has left the table, so its tokens were not saved")
        if release is not None or len(self._held) < MOST_HELD_HEARTBEATS:
            self._held.append(HeldWrite(self._streams.seq, now, written, release, pieces, barred))

    def tick(self, now: float) -> None:
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        if paused := elapsed_s > ANSWER_S:  # or the clock jumped. That time counts for nothing.
            for follower in self.in_sync.followers.values():
                follower.heard_at = min(follower.heard_at + elapsed_s, now)
        self._calm = self.calm(now)
        if not self._calm:
            self._streams.pace((), now)
        if reviewing := self._review_due(now):
            self._review(now)
        if self.serving(now) and self.occupant.open and not paused:
            self.ageing.served(now)
        else:
            self.ageing.skip(now, elapsed_s)
        if reviewing:
            self._steer(now)
            self._stand_aside(now)

    def keep_alive(self, now: float, next_at: float) -> None:
        """Send a heartbeat, if the standbys would otherwise hear nothing for longer than usual.

        It is an empty write, which they confirm. A calm cell needs only a few of those, and just beats in between.
        """
        if next_at - self._spoke_at > HEARTBEAT_S + TICK_S / 2:
            if self._calm and now < self._wrote_at + CALM_WRITE_S:
                self._spoke_at = now
                self._streams.beat(now)
            else:
                self.write([])
        self._streams.pace(self._unawaited() if self._calm else (), now)

    def _unawaited(self) -> list[Member]:
        """The processes that get every write, though no ack of a calm cell waits for them."""
        record, spare = self.membership.record, self.in_sync.spare
        members = record.reserve, spare.member if spare else None
        return [member for member in members if member is not None and member not in record.standbys]

    def _review_due(self, now: float) -> bool:
        """Followers and record are reviewed at every tick while anything is amiss, and seldom once all is settled."""
        if self._calm and now < self._looked_at + NEXT_HEARTBEAT_S:
            return False
        self._looked_at = now
        return not self._calm or now >= self._reviewed_at + SETTLED_REVIEW_S or not self._settled(now)

    def _settled(self, now: float) -> bool:
        """Whether the record is as the last review wanted it, and nothing has happened that should change it."""
        membership, record = self.membership, self.membership.record
        if self._wanted != record or not membership.at_rest(now) or self.doubt.missing:
            return False
        if self.table.lines is not self._lines or self.notice.latest != record.notice:
            return False
        if record.site:  # whose acks may skip a slow standby before the cell stops being calm
            return False
        if self._latest_retention() != self._retention:
            return False
        if record.candidates != tuple(self._context.candidates) or record.former or self.former.to_merge(now):
            return False
        return self._untroubled(now)

    def _untroubled(self, now: float) -> bool:
        return all(follower.untroubled(now) for follower in self.in_sync.followers.values())

    def _latest_retention(self) -> peer.Retention:
        theirs = (each.condition.retention for each in self.in_sync.followers.values() if each.condition)
        return max(self._retention, self._context.retention(), *theirs)

    def _review(self, now: float) -> None:
        self._reviewed_at = now
        self._retention = self._latest_retention()
        self._count(now)
        to_merge = [*self.census.to_merge, *self._inheritance.awaited, *self.former.to_merge(now)]
        self.in_sync.muster(now, self._binding(), to_merge)
        awaited = [member.name for member in self.membership.bound if member.name not in self.in_sync.late]
        self.round_trip_s = self._context.longest_round_trip_s(awaited)
        self._streams.tick(now, self.membership.record, self._deaf(now))
        self.filled()

    def _count(self, now: float) -> None:
        """Work on a census, if nothing cheaper has done in time."""
        inheritance = self._inheritance
        if inheritance.complete:
            moments = self._blocked_at(now - LATE_S - self.round_trip_s), self.doubt.returned_at
            taken_at = self.census.taken_at
            self.census.want(max((moment for moment in moments if moment is not None), default=None), now)
            if self.census.taken_at > taken_at and self._may_have_forked():  # as a recovery does
                self.begin_line()
                self.occupant.touch_seated(self.table.clock)
            self.doubt.tick(now)
            if self.notice.lapsed:
                self.outsiders.tick(now)
        else:
            after = inheritance.began_at if inheritance.needs_census(now) else None
            self.census.want(after, now, self._silent if self.membership.answered and not self._on_site else None)

    def _silent(self, name: str) -> bool:
        """One that the claim went without has had its time.

        One that was merged and is no longer followed is sent only the roll call, and so is judged by that.
        """
        now = self._context.clock.time()
        if (follower := self.in_sync.followers.get(name)) is None:
            return name in self.census.awaited and self.census.ignored(now)
        quiet_s = now - follower.heard_at - self._context.longest_round_trip_s([name])
        return quiet_s > ABSENT_S or (follower.member is None and name in self.doubt.missing)

    def _blocked_at(self, before: float) -> float | None:
        """When it came to need a census to change its record or to count a restarted server, if that was so early."""
        moments = [self._unaccounted_at(), self._unadmitted_at]
        latest = max((moment for moment in moments if moment is not None), default=inf)
        return latest if latest < before else None

    def blocked_by(self, since: float) -> list[str]:
        """Those whom that census lacks, if it has been needed since then."""
        return self.census.awaited if self._inheritance.complete and self._blocked_at(since) is not None else []

    def witnessed(self, sender: Member, witness: peer.Witness) -> None:
        if not (self.outsiders.witnessed(sender.name, witness) or self.outdone(sender, witness.known, witness.lines)):
            now = self._context.clock.time()
            self.census.answered(sender, witness.poll)
            self.doubt.witnessed(sender.name, witness, now, self._inheritance.complete)
            self._count(now)
            self.filled()

    def outdone(self, sender: Member, known: peer.Record | None, theirs: peer.Lines) -> bool:
        """Whether to give way. Epochs cannot order two histories that never met, but only the later one can serve.

        So that one first closes the other's lines, if it is old enough, which its successor would not be.
        """
        if known is None or known.primary == self._context.me:
            return False
        if known.epoch < self.epoch and not known.went_on_without(self.membership.record):
            return False
        self.ageing.hear_of([*known.open_lines, *lines.closable(theirs, self.table.line)])
        if self.ageing.closing and self.serving(self._context.clock.time()):
            return True
        self._context.rival = known
        self._deposed(f"{sender.name} follows {known.primary.name} in epoch {known.epoch}")
        return True

    def _stand_aside(self, now: float) -> None:
        """A primary that can list no standby cannot hand over, and its heartbeats keep others from claiming."""
        stalled = self._copy.synced < self._inheritance.written and self._copy.stalled_s(now) > ABSENT_S
        unlisted = self.membership.record.quorum and self._inheritance.complete and now - self._began_at > GIVE_UP_S
        if self._context.left_behind():
            self._deposed(LEFT_BEHIND)
        elif stalled and any(
            each.stage >= Stage.FILLED and not each.ailing for each in self.in_sync.followers.values()
        ):
            self._deposed("its disk stalled before it could serve")
        elif unlisted and self.membership.trouble:
            self._deposed("it lost the record store before it could serve")
        elif self.held_s(now) > ABSENT_S and (reason := self._stuck_on_site(now)):
            self._deposed(reason)
        elif self.held_s(now) > ABSENT_S and not self.membership.trouble:
            absent = self.blocked_by(now - ABSENT_S)
            filled = (name for name, each in self.in_sync.followers.items() if each.stage >= Stage.FILLED and each.fed)
            backed = not all(map(self._silent, filled))
            if len(absent) == 1 and self._silent(absent[0]) and backed:
                self._deposed(f"only a recovery can go on without {absent[0]}")

    def _stuck_on_site(self, now: float) -> str:
        """Why only another term can go on, if so."""
        if not self._inheritance.complete:
            return "its site disk fell silent" if self._on_site and any(map(self._silent, self.census.awaited)) else ""
        if self.site.silent(now):
            return f"every write needs {' or '.join(self.site.needed)}"
        return "its site disk cannot be listed" if self.site.unlisted(now) else ""

    def peer_lost(self, name: str) -> None:
        follower = self.in_sync.followers.get(name)
        if follower is not None and follower.lost_at is None:
            now = follower.lost_at = self._context.clock.time()
            follower.restart(now)
            backers = [self.in_sync.followers.get(member.name, follower) for member in self.membership.record.backers]
            if all(each.lost_at is not None for each in backers):  # acks have stopped, so others are called at once
                for each in backers:
                    each.heard_at = -inf
            self.write([])

    def receive(self, sender: Member, message: peer.FromStandby) -> None:
        if message.epoch != self.epoch:
            return
        if isinstance(message, peer.Decline) and self.outdone(sender, message.known, message.lines):
            return
        now, note = self._context.clock.time(), message.removed if isinstance(message, peer.Holdings) else None
        if note is not None and note.progress[0] == self.epoch and self.table.line in note.lines:
            self._missed_removal(sender, note.progress[1])
            return
        if isinstance(message, peer.Holdings):  # now, since that server forgets both once it is in step
            slept = self.released and not (self.serving(now) and self._backed())
            if slept and self.table.line not in lines.still_open(self.table.lines | message.lines):
                self._deposed(f"{sender.name} knows of a later history, which has served for the whole retention")
                return
            self.doubt.met(sender.name, message.progress if message.whole else None, note)
        self._streams.receive(sender, message, now)

    def _missed_removal(self, sender: Member, seq: int) -> None:
        """That server had this epoch's writes up to `seq`, and has dropped them with the cell.

        No epoch goes on after that, so a census can trust the note. If nothing later was shown, this copy goes too.
        """
        self._deposed(f"the cell was out of the fleet file for so long that {sender.name} dropped its copy")
        if seq >= self.released:
            self._copy.discard(removed=True)

    # From the streams.

    def defend(self, pieces: list[Piece]) -> None:
        """Call before another copy's pieces are merged.

        A rank past this term comes from an epoch that was forgotten, under a wrong date. Nothing orders that history
        against this one, so a session that was taken since the last recovery keeps its text, and is ranked above.
        """
        record = self.membership.record
        for piece in (piece for piece in pieces if piece.rank[0] > record.term):
            session = self.table.hold(piece.session)
            if session and session.rank[0] > record.dated and lines.line_of(session.touched) == self.table.line:
                session.rank = self.next_rank(piece.rank)

    def reinstate(self, phone: str, resume: Resume, current: Callable[[], bool] = bool) -> bool:
        """If the phone has a text that lost a merge, that changes places with the winner.

        False if a move may have replaced that text, and the request is not known to be `current`.
        """
        table = self.table
        if (session := table.owned(phone, resume.session)) is None or not self.doubt.whole(session):
            return True
        if (loser := other_texts.named_by(table, resume, session)) is not None:
            if loser.moves != session.moves and not current():
                return False
            moves = max(loser.moves, session.moves)
            self.occupant.flush()
            kept, rank = other_texts.set_aside(table, session.piece(0)), self.next_rank(max(session.rank, loser.rank))
            table.merge(replace(loser.piece(0), session=session.id, touched=table.clock, rank=rank, moves=moves))
            self._streams.spread(Adopted([*kept, session.piece(0)], [session]))
        return True

    def adopted(self, adopted: Adopted) -> None:
        self.write(adopted.pieces)
        self.occupant.adopted(adopted, self._context.clock.time())

    def merged(self, member: Member, holdings: peer.Holdings) -> None:
        self._inheritance.merged(member, holdings)
        self.census.merged(member)
        self.write([], partial(self._absorb, member))

    def _absorb(self, member: Member) -> None:
        self.former.merged(member.name)
        self.absorbed.add(member)

    def filled(self) -> None:
        """No follower is told that it has everything until this copy itself does."""
        missing = self.census.left_out
        counted = not self._inheritance.complete and self.census.taken_at >= self._inheritance.began_at
        complete = self._inheritance.review(self.membership.read_back, self.census.taken_at, missing)
        if counted:
            if set(missing) - set(self.doubt.missing):
                self.notice.suppose_later()
            self.doubt.counted(missing, self._inheritance.found)
            but = f" but {', '.join(missing)}, so sessions that no phone vouches for must wait" if missing else ""
            self._context.log(f"merged the copy of every server that may hold the cell{but}")
            self.doubt.void_waits()
            if self._on_site:  # it serves with no swap, so this names what a first swap would
                still_open = lines.still_open(self.table.lines)
                self.membership.amend(replace(self.membership.record, found=self.doubt.found, open_lines=still_open))
        if complete:
            self.doubt.drop_short()
        if complete and self.doubt.recorded and self._streams.promote(self._context.clock.time()):
            self.write([])

    def release(self) -> None:
        membership, followers, held = self.membership, self.in_sync.followers, self._held
        if membership.retired and quorum.confirmed(followers, membership.possible, [], late=()) >= self._relisted_seq:
            membership.retired = []
        if self.doubt.missing and not all(record.unmerged for record in membership.binding):
            return  # a successor would not know of the doubt
        if not held:
            return
        joining, late = self.in_sync.joining, self.in_sync.late
        confirmed = quorum.confirmed(followers, self._binding(), joining, late, self.site.slow())
        while held and held[0].seq <= confirmed and held[0].written <= self._copy.synced:
            self.released, self.fresh_at, _, release, _, self._barred = held.popleft()
            if release is not None:
                release()

    def _binding(self) -> list[Record]:
        """The records that acks must honour, with any `cover` that their standby has agreed to."""
        return list(map(self.stand_in.read, self.membership.binding))

    def may_count_on(self, name: str) -> bool:
        """A record that has landed or may yet land names that server, or the next one could.

        While no listed standby is in step, any server may hold the only copy besides this one's.
        """
        if not (self.serving(self._context.clock.time()) and self._backed()):
            return True
        follower = self.in_sync.followers.get(name)
        fed = follower is not None and (follower.fed or follower.stage >= Stage.FILLED)
        records = map(self._context.cover.read, self.membership.possible)
        return fed or name in self.in_sync.to_merge or any(name in each.holders for each in records)

    def stuck(self, now: float) -> bool:
        """It can neither commit nor change its standbys. It then counts as lost, so that those who can may go on."""
        return bool(self.membership.trouble) and self.held_s(now) > GIVE_UP_S

    def _deaf(self, now: float) -> bool:
        unanswered = now - self._streams.heard_at > ANSWER_S + self.round_trip_s
        return (self.stuck(now) or unanswered) and not self.serving(now + ANSWER_S)

    def _steer(self, now: float) -> None:
        membership, in_sync, site = self.membership, self.in_sync, self.site
        admitted = {name: follower for name, follower in in_sync.followers.items() if site.admits(follower)}
        self._unadmitted_at = quorum.admit_stand_ins(admitted, self._binding(), self.census.taken_at)
        self.release()
        wanted = in_sync.choose(membership.record, membership.bound, self.released, site.admits)
        if wanted and site.needed and not any(member.name in site.needed for member in wanted.standbys):
            wanted = None
        wanted = wanted and replace(wanted, site=site.to_name(wanted.standbys), retention=self._retention)
        if self._inheritance.complete and not self.doubt.recorded:
            wanted = wanted or membership.record
        may_swap = self._copy.synced >= self._inheritance.written and self._unaccounted_at() is None
        listed = filter(None, map(in_sync.of, membership.record.standbys))
        doubted = any(follower.doubted_version == membership.record.version for follower in listed)
        still_open = lines.still_open(self.table.lines)
        wanted = wanted and replace(wanted, unmerged=self.doubt.missing, found=self.doubt.found, open_lines=still_open)
        wanted = wanted and replace(wanted, notice=self.notice.latest, lapsed=self.notice.lapsed)
        wanted = wanted and self.former.named_in(wanted, membership.record)
        if wanted and self._rank[0] > max(wanted.term, wanted.ranked):
            wanted = replace(wanted, ranked=self._rank[0])  # for a recovery from blank disks to rank above it
        self._wanted = wanted if self._calm and self._untroubled(now) else None
        self._lines = self.table.lines
        membership.steer(now, wanted if may_swap else None, again=doubted)
        self.stand_in.review()
        late = [member.name for member in membership.record.standbys if member.name in in_sync.late]
        skipped = late if membership.trouble and self.held_s(now) < HEARTBEAT_S else self._skipped if late else []
        if skipped and skipped != self._skipped:
            self._context.log(f"{skipped[0]} is late and cannot be unlisted, so acks skip it")
        self._skipped = skipped

    def _unaccounted_at(self) -> float | None:
        """A restored store may have lost a successor's claim. Each listed process must rule that out or be barred."""
        since, bound = self.membership.doubted_at, self.membership.bound
        if since is None or self.census.taken_at > since:
            return None
        unbarred = [member for member in bound if member not in self._barred or self.fresh_at <= since]
        return None if not unbarred or quorum.confirmed_since(self.in_sync.followers, unbarred, since) else since

    def _to_bar(self) -> dict[Member, int]:
        """The late standbys, while the store is in doubt.

        A write that is released without them has reached every process that could vouch for a takeover of theirs.
        """
        membership, late = self.membership, self.in_sync.late
        if not late or membership.doubted_at is None:
            return {}
        version = max(record.version for record in membership.possible) + 1
        barred = {member: version for member in membership.bound if member.name in late}
        self._context.barred |= barred
        return barred

    def _relisted(self) -> None:
        now = self._context.clock.time()
        before = self._listed
        self._listed = {member: before.get(member, now) for member in self.membership.record.standbys}
        self.write([])  # those who are dropped hear of it too, in case the store is later rolled back to list them
        self._relisted_seq = self._streams.seq
        gone = [m.name for m in before if m.name not in self.membership.record.names]
        dropped = f"; {', '.join(gone)} fell silent, left or gave way" if gone else ""
        if before != self._listed:
            self._context.log(f"the standbys in step are {', '.join(m.name for m in self._listed)}{dropped}")
