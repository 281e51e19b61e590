"""What a server does while it hears no primary: read the record, poll the others, and claim the cell if it may."""

from collections.abc import Callable
from dataclasses import replace
from math import inf
from statistics import median_low

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import HandoverRequest, Member, PreVote, Record, Witness
from draftcell.replication.claims import EpochClaim, Poll, decide, electors, newest_of, on_site
from draftcell.replication.context import LEFT_BEHIND, Context
from draftcell.replication.enquiry import Enquiry, latecomers
from draftcell.replication.holders import accounted_for
from draftcell.replication.timing import ABSENT_S, ANSWER_S, GIVE_UP_S, HEARTBEAT_S, LATE_S
from draftcell.sessions.lines import line_of

NO_STORE = "the record store does not answer"
REFRESH_S = ANSWER_S - LATE_S  # so an answer that is not late comes before the last one has lapsed


class Election:
    """Lasts until the server hears a primary or becomes one."""

    def __init__(
        self, context: Context, testify: Callable[[int], Witness], won: Callable[[EpochClaim], object]
    ) -> None:
        self.stored: Record | None = None
        self.newest: Record | None = None  # that it has read, since the store may be rolled back between two reads
        self.waiting_for = "the cell record has not been read yet"
        self.spare_since: float | None = None  # when the record was found not to name this server
        self.given_up_s = 0.0  # for which an edit has removed this server, and the record has done without it
        self._given_up_at = inf
        self.awaited: list[str] = []  # the servers that a recovery or a founding lacks
        self.request: HandoverRequest | None = None  # the primary's, that this server take the cell
        self._first_known = context.copy.record
        self._context = context
        self._testify = testify
        self._won = won
        self._began_at = self._poll_at = context.clock.time()
        self._ask_at = inf  # the other servers, with no new read
        self._named: list[str] = []  # by the records of the last read
        self._short_at = self._began_at  # when a recovery last lacked a server's answer, or the operator's word
        self._answers: dict[str, tuple[float, Member, Witness]] = {}
        self._unanswered_at: dict[str, float] = {}  # when each server was first asked since its last answer
        self._asked_at: dict[str, float] = {}  # and when last
        self._took_s: dict[str, float] = {}  # by each for its last answer
        self._met_at: dict[Member, float] = {}  # when each process first answered
        self._watched: dict[int, tuple[int, float]] = {}  # by line: the first clock that its primary told, and when
        self._log_at: dict[str, float] = {}  # by reason
        self._named_in: Record | None = None  # the last stored record that knew of this server's copy
        self._enquiry = Enquiry(context)
        self._asked_disk_at = self._summoned_at = self._summon_at = self._offer_at = -inf
        self._ask_marks_at = -inf  # while the store does not answer
        self._failed_at = -inf  # the last call to the store that did
        self._site_lost_at = inf  # since when neither this server nor its site disk has heard a primary
        self._founded_at = inf  # when it first saw a founding that had gone without some server
        self._current = False  # `stored` is from the latest read
        self._busy = False
        self._refusal = ""  # of the last swap. A store that is over its quota still answers reads.
        self.claiming = False
        self.explained = ""

    def tick(self, now: float) -> None:
        if self._context.left_behind():
            self._current = False  # so no answer can lead to a claim
            self._wait_for(LEFT_BEHIND, now)
            return
        if self._context.site[:1] == (self._context.me.name,) and (claim := self._on_site(now)):
            self._won(claim)
            return
        if self.spare_since is None and now >= self._summon_at:
            self._summon(now)
        if self._busy:
            return
        if now >= self._poll_at:
            self._busy = True
            self._context.stored.read(self._read, self._failed)
        elif self.spare_since is None and now >= self._ask_at:
            self._ask(now)
        elif self.spare_since is None:
            self._decide(now)

    def unneeded_s(self, sender: Member, theirs: Witness, now: float) -> float | None:
        """For how long the record has not counted on this server's copy, by a read that is still current.

        One that does may be of a forgotten epoch. It is, once the stored one's primary is seen to serve the retention.
        """
        context, stored = self._context, self.stored
        record, current = newest_of(self.newest, context.copy.record), self._current and not self._busy
        if record is None or context.me.name not in record.holders:
            return now - self.spare_since if current and now < self._poll_at and self.spare_since is not None else None
        if stored is None or sender != stored.primary or theirs.known != stored or context.me.name in stored.holders:
            return None
        clock, since = self._watched.setdefault(line_of(theirs.clock), (theirs.clock, now))
        return now - since if min(theirs.clock - clock, now - since) > context.copy.retention_s else None

    def poll_by(self, when: float) -> None:
        self._poll_at = min(self._poll_at, when)

    def asked(self, question: PreVote, now: float) -> None:
        """By another election, which waits for this spare if a late swap has listed it."""
        if question.unable and not self._context.emptied():
            self._summoned_at = now
        self.poll_by(now if self._summoned_at == now and self.spare_since and self._current else now + ANSWER_S)

    def read_along(self, now: float) -> None:
        if self.spare_since is not None and self._current and self._poll_at < now + GIVE_UP_S:
            self._poll_at = now
            self.tick(now)

    def witnessed(self, sender: Member, witness: Witness) -> None:
        self._met_at.setdefault(sender, now := self._context.clock.time())
        if witness.poll >= int(self._began_at * 1000) and not self._enquiry.settles(sender.name, witness):
            self._unanswered_at.pop(sender.name, None)
            self._answers[sender.name] = (witness.poll / 1000, sender, witness)
            self._took_s[sender.name] = now - witness.poll / 1000
            self._decide(now)

    def _summon(self, now: float) -> None:
        """Only listed servers run an election, so one that lacks its disk or the store calls on the spares."""
        context, self._summon_at = self._context, now + LATE_S
        if context.stored.failure or context.condition().stalled:
            poll = self._poll(now)
            if context.me.name in electors(poll.stored, poll.record):
                unled = all(witness.lost for witness in poll.answers.values())
                for name in (name for name in context.candidates if name != context.me.name):
                    context.send(name, PreVote(context.cell, int(now * 1000), unable=unled))

    def _on_site(self, now: float) -> EpochClaim | None:
        """A claim through the store may leave no doubt, so it is given a moment, and two if any could be made."""
        context = self._context
        if now >= self._asked_disk_at + HEARTBEAT_S:
            self._asked_disk_at = now
            context.send(context.site[1], PreVote(context.cell, int(now * 1000)))
        claim = on_site(self._poll(now))
        self._site_lost_at = min(self._site_lost_at, now) if claim else inf
        waited_s = now - max(self._site_lost_at, self._began_at) - context.longest_round_trip_s(context.candidates)
        alone = self.newest is None and self._answers.keys() <= set(context.site)
        return claim if waited_s > (ANSWER_S if alone else ABSENT_S) else None

    def _read(self) -> None:
        context = self._context
        now, record = context.clock.time(), context.stored.record
        seen = self.stored or self._first_known
        if record is not None and (seen is None or record.epoch > seen.epoch):
            # A new primary needs a moment to call, and what was said of the old one no longer counts.
            self._began_at, self.request, self._refusal = now + LATE_S, None, ""
            self._answers.clear()
        self.stored, self._busy, self._current = record, False, True
        self.newest = newest_of(self.newest, record)
        newest = newest_of(self.newest, context.copy.record)
        self._offer(record, now)
        self._time_removal(newest if record else None, now)
        names = electors(record, newest)
        if newest is None or not newest.heirs:  # it may list only a site disk, which never claims
            names += context.candidates[: context.standbys + 1]
        if context.me.name not in names and context.gone is None and now > self._summoned_at + ABSENT_S:
            self.spare_since = self.spare_since or now
            self.waiting_for, self.awaited = "", []
            # An offer is soon repeated, since a forgotten epoch deposes the primary that hears of it.
            self._poll_at = self._offer_at if now < self._offer_at else now + PROMISED_RESUME_S
            if newest is not None and (context.copy.table or context.copy.unread or context.former()):
                # The primary's answer tells what has expired, and whether the cell can do without this copy.
                for name in dict.fromkeys(each.primary.name for each in (newest, record or newest)):
                    context.send(name, PreVote(context.cell, 0))
            return
        if self.spare_since is not None:
            self.spare_since, self._began_at = None, now
        self._named = [*names, *(name for each in (newest, record) if each for name in each.holders)]
        quick = now - self._began_at < GIVE_UP_S and not _gathering(self._poll(now))
        self._poll_at = now + (HEARTBEAT_S / 2 if quick else LATE_S)
        self._ask(now)

    def _time_removal(self, record: Record | None, now: float) -> None:
        """No primary has a removed server's address, so none can tell it what has expired. It goes by its own time."""
        name = self._context.me.name
        if record is None or self._context.in_fleet(name) or name in (*record.holders, *record.lapsed):
            self._given_up_at, self.given_up_s = inf, 0.0
        else:
            self._given_up_at = min(self._given_up_at, now)
            self.given_up_s = now - self._given_up_at

    def _offer(self, stored: Record | None, now: float) -> None:
        """A record that drops this server with no recovery or restore does so because its copy has expired."""
        context, before = self._context, self._named_in
        if stored and context.me.name in accounted_for(stored):
            self._named_in = stored
            return
        expired = stored and before and stored.dated == before.dated and stored.newer_than(before)
        wanted = stored and context.me.name in (*stored.added, *stored.lapsed)
        unknown = not expired and context.me.name not in context.candidates
        if context.copy.table and (wanted or unknown) and now >= self._offer_at:
            self._offer_at = now + ABSENT_S
            for name in (name for name in context.candidates if name != context.me.name):
                context.send(name, PreVote(context.cell, 0, offers=True))

    def _ask(self, now: float) -> None:
        context, poll, waited_s = self._context, self._poll(now), now - self._began_at
        self._ask_at = now + HEARTBEAT_S / 2 if _gathering(poll) and waited_s < PROMISED_RESUME_S else inf
        names = self._named + poll.holders * (waited_s > LATE_S or not poll.listed)
        self._enquiry.ask(poll.outsiders or poll.enquiring, now)
        self._unanswered_at = dict.fromkeys(poll.outsiders, now) | self._unanswered_at
        if spared := latecomers(context, poll.record):
            self._founded_at = min(self._founded_at, now)
            spared *= now < self._founded_at + GIVE_UP_S
        for name in dict.fromkeys(names):
            if name not in (context.me.name, *spared) and (poll.listed or not self._rests(name, now)):
                self._asked_at[name] = now
                self._unanswered_at.setdefault(name, now)
                context.send(name, PreVote(context.cell, int(now * 1000)))
        self._decide(now)

    def _rests(self, name: str, now: float) -> bool:
        """One that hears no primary is asked just often enough to keep that answer fresh, or a slow one would drown."""
        if name not in self._answers or not self._answers[name][2].lost:
            return False
        return now < self._asked_at.get(name, -inf) + (ANSWER_S if name in self._unanswered_at else REFRESH_S)

    def _poll(self, now: float) -> Poll:
        context, stored = self._context, self._context.stored
        answers = {
            member: witness
            for asked_at, member, witness in self._answers.values()
            if now - asked_at < ANSWER_S + context.longest_round_trip_s([member.name])
        }
        answers[context.me] = self._testify(0)
        waited_s = now - self._began_at - context.longest_round_trip_s(self.stored.names if self.stored else ())
        tardy_s = HEARTBEAT_S + 2 * median_low(self._took_s.values() or [0.0])
        delays_s = (took_s - context.longest_round_trip_s([name]) for name, took_s in self._took_s.items())
        poll = Poll(
            context.me,
            context.candidates,
            context.standbys,
            stored.record,
            answers,
            waited_s,
            self.request,
            context.gone,
            stored.sure,
            all_heard_s=now - max(self._short_at, self._began_at),
            emptied=context.copy.early or (context.copy.discarded and not context.copy.whole),
            date_s=context.clock.date(),
            cell_site=context.site,
            in_fleet=context.in_fleet,
            covered=context.cover.read,
            tardy=tuple(name for name, took_s in self._took_s.items() if took_s > tardy_s),
            slowest_s=max([0.0, *delays_s]),
            store_back=now < self._failed_at + PROMISED_RESUME_S,
        )
        founding = poll.record is None and context.me.name in poll.founders[:1] and len(poll.awaited) < 2
        poll = replace(poll, outsiders=self._enquiry.awaited(now)) if founding else poll
        if poll.blank and len(poll.awaited) < 2:
            poll = replace(poll, elsewhere=self._enquiry.holders)
            unheard = self._enquiry.unheard(now, but=poll.holders)
            if poll.forgotten:
                poll = replace(poll, outsiders=unheard)
            elif self._enquiry.just_begun(now):
                poll = replace(poll, enquiring=unheard)
        asked_at = (self._unanswered_at.get(name, now) for name in poll.awaited)
        since = max([self._began_at, *self._met_at.values(), *asked_at])
        return replace(poll, ignored_s=now - since - context.longest_round_trip_s(poll.awaited))

    def _decide(self, now: float) -> None:
        if self._busy or not self._current or now < self._began_at:
            return
        poll, stored = self._poll(now), self._context.stored
        if poll.short or poll.enquiring:
            self._short_at = now
        if poll.site_out or (poll.stored is None and poll.gone is None):  # so the best placed still goes first
            self._short_at = now
        if isinstance(verdict := decide(poll), EpochClaim):
            self.awaited = []
            self._claim(replace(verdict, era=stored.reading.era))
        else:
            self._explain(poll, verdict, now)

    def _explain(self, poll: Poll, reason: str, now: float) -> None:
        """Answers grow too old for a claim while the store is slow. Only a server that ignores a question is silent."""
        lapsed = {
            member: witness
            for name, (_, member, witness) in self._answers.items()
            if member not in poll.answers and now < self._unanswered_at.get(name, now) + ABSENT_S
        }
        if lapsed:
            verdict = decide(poll := replace(poll, answers=lapsed | poll.answers))
            reason = "the record store or the other servers are slow" if isinstance(verdict, EpochClaim) else verdict
        self.awaited = poll.awaited if reason else []
        self._wait_for(self._refusal or reason, now)

    def _claim(self, claim: EpochClaim) -> None:
        def answered(landed: bool) -> None:
            self._busy = self._current = self.claiming = False
            self._refusal = ""
            if landed:
                self._won(claim)
            else:
                self._context.cover.claims[claim.record.epoch] -= 1

        def refused(reason: str) -> None:
            self._failed(reason)
            self.claiming, self._refusal = False, self.waiting_for

        self._busy = self.claiming = True
        self._context.cover.claims[claim.record.epoch] += 1
        self._context.stored.swap(claim.record, answered, refused)

    def _failed(self, reason: str) -> None:
        self._failed_at = now = self._context.clock.time()
        self._busy = self._current = False
        self._poll_at, self._ask_at = now + LATE_S, inf
        self._wait_for(f"{NO_STORE} ({reason})", now)
        self._ask_for_marks(now)

    def _ask_for_marks(self, now: float) -> None:
        """The cell may be served and expire text meanwhile. Only the store could say by whom, so all are asked."""
        context = self._context
        if (context.copy.table or context.copy.unread) and now >= self._ask_marks_at:
            self._ask_marks_at = now + PROMISED_RESUME_S
            for name in context.candidates:
                if name != context.me.name:
                    context.send(name, PreVote(context.cell, 0))

    def _wait_for(self, reason: str, now: float) -> None:
        """A reason is logged once, and only if it still holds a moment later."""
        self.waiting_for = reason
        if reason:
            key = NO_STORE if reason.startswith(NO_STORE) else reason
            log_at = self._log_at.setdefault(key, now + ABSENT_S)
            if now - self._began_at > GIVE_UP_S:
                self.explained = reason
                if now >= log_at:
                    self._log_at[key] = inf
                    self._context.log(f"waiting: {reason}")


def _gathering(poll: Poll) -> bool:
    """A recovery is waiting for servers to start. The store has no news of that, and a whole district is reading it."""
    return poll.record is not None and poll.short and not poll.listed
