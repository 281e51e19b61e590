"""What a server does while it hears no primary: read the record, poll the others, and claim the cell if it may."""

from collections.abc import Callable
from dataclasses import replace

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Handover, Member, PreVote, Record, Witness
from draftcell.replication.claims import Claim, Poll, decide, newest_of
from draftcell.replication.context import Context, stored_value
from draftcell.replication.marks import Marks
from draftcell.replication.timing import ANSWER_S, GIVE_UP_S, HEARTBEAT_S, LATE_S


class Election:
    """Lasts until the server hears a primary or becomes one."""

    def __init__(self, context: Context, testify: Callable[[int], Witness], won: Callable[[Claim], object]) -> None:
        self.stored: Record | None = None
        self.newest: Record | None = None  # that it has read, since the store may be rolled back between two reads
        self.waiting_for = "the cell record has not been read yet"
        self.spare_since: float | None = None  # when the record was found not to name this server
        self.recover = False
        self.request: Handover | None = None  # the primary's, that this server take the cell
        self._first_known = context.copy.record
        self._context = context
        self._testify = testify
        self._won = won
        self._began_at = self._poll_at = context.clock.time()
        self._value: bytes | None = None
        self._answers: dict[str, tuple[float, Member, Witness]] = {}
        self._current = False  # `stored` is from the latest read
        self._busy = False
        self._refusal = ""  # of the last swap. A store that is over its quota still answers reads.
        self.claiming = False
        self.explained = ""

    def tick(self, now: float) -> None:
        if self._busy:
            return
        if now >= self._poll_at:
            self._busy = True
            self._context.read_record(self._read, self._failed)
        elif self.spare_since is None:
            self._decide(now)

    def spare_s(self, now: float) -> float:
        """How long the record has not named this server, by a read that is still current."""
        current = self._current and not self._busy and now < self._poll_at
        return now - self.spare_since if current and self.spare_since is not None else 0.0

    def poll_by(self, when: float) -> None:
        self._poll_at = min(self._poll_at, when)

    def witnessed(self, sender: Member, witness: Witness) -> None:
        if witness.poll >= int(self._began_at * 1000):
            self._answers[sender.name] = (witness.poll / 1000, sender, witness)
            self._decide(self._context.clock.time())

    def _read(self, record: Record | None, value: bytes | None) -> None:
        context = self._context
        now = context.clock.time()
        seen = self.stored or self._first_known
        if record is not None and (seen is None or record.epoch > seen.epoch):
            # A new primary needs a moment to call, and what was said of the old one no longer counts.
            self._began_at, self.request, self._refusal = now + LATE_S, None, ""
            self._answers.clear()
        self.stored, self._value, self._busy, self._current = record, value, False, True
        self.newest = newest_of(self.newest, record)
        newest = newest_of(self.newest, context.copy.record)
        names = newest.names if newest is not None else context.candidates[: context.standbys + 1]
        if context.me.name not in names and not self.recover:
            self.spare_since = self.spare_since or now
            self.waiting_for = ""
            self._poll_at = now + PROMISED_RESUME_S
            return
        if self.spare_since is not None:
            self.spare_since, self._began_at = None, now
        waited_s = now - self._began_at
        self._poll_at = now + (HEARTBEAT_S / 2 if waited_s < GIVE_UP_S else LATE_S)
        names = [*names, *(member.name for member in (newest.backers if newest else ()))]
        if waited_s > LATE_S or self.recover:
            names += context.candidates
        for name in dict.fromkeys(names):
            if name != context.me.name:
                context.send(name, PreVote(context.cell, int(now * 1000)))
        self._decide(now)

    def _decide(self, now: float) -> None:
        context = self._context
        if self._busy or not self._current or now < self._began_at:
            return
        answers = {
            member: witness
            for asked_at, member, witness in self._answers.values()
            if now - asked_at < ANSWER_S + context.longest_round_trip_s([member.name])
        }
        answers[context.me] = self._testify(0)
        waited_s = now - self._began_at - context.longest_round_trip_s(self.stored.names if self.stored else ())
        ours = (context.me, context.candidates, context.standbys)
        emptied = context.copy.discarded and not context.copy.whole
        poll = Poll(*ours, self.stored, answers, waited_s, self.request, self.recover, emptied)
        verdict = decide(poll)
        if isinstance(verdict, Claim):
            self._claim(replace(verdict, marks=Marks.read(self._value)))
        else:
            self._wait_for(self._refusal or verdict, now)

    def _claim(self, claim: Claim) -> None:
        def answered(landed: bool) -> None:
            self._busy = self._current = self.claiming = False
            self._refusal = ""
            if landed:
                self._won(claim)

        def refused(reason: str) -> None:
            self._failed(reason)
            self.claiming, self._refusal = False, self.waiting_for

        self._busy = self.claiming = True
        context, value = self._context, stored_value(claim.record, claim.marks)
        context.records.swap(context.cell, self._value, value, answered, refused)

    def _failed(self, reason: str) -> None:
        now = self._context.clock.time()
        self._busy = self._current = False
        self._poll_at = now + LATE_S
        self._wait_for(f"the record store does not answer ({reason})", now)

    def _wait_for(self, reason: str, now: float) -> None:
        self.waiting_for = reason
        if reason and reason != self.explained and now - self._began_at > GIVE_UP_S:
            self.explained = reason
            self._context.log(f"waiting: {reason}")
