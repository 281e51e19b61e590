"""Keeping the verifier at work while its server thinks. See journal/running-ahead.md.

A batch needs the last one's tokens, so it cannot be queued, and the verifier would wait while the server commits and
plans. But a session that is running on needs no plan. So it goes on in a batch between two planned ones, and in the
slots that a planned one leaves empty. Its next planned turn brings those tokens too.
"""

from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from draftcell.control.estimates.cost import DELAY_SMOOTHING, VerifierCost
from draftcell.models.base import CHAIN, Job, Verdict, Verified, Verifier
from draftcell.pool.forecast import LEG_S
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.session import TOKEN_TYPE

MOST_AHEAD = 8  # tokens of one session, that no planned turn has brought yet
MOST_ROOM_PART = 0.01  # of the cache, that such tokens may take
LEAST_GAIN = 0.03  # in tokens a second, for which an extra batch may hold up the next planned one

Done = Callable[[Verified], object]
Ended = Callable[[Verified], Callable[[], object] | None]


@dataclass(slots=True, eq=False)
class Run:
    """One session's reply as the verifier holds it, which may be longer than its planned turns know."""

    session: bytes
    request: Request
    reply: "array[int]"
    given: int  # of the reply's tokens, to planned turns
    prompt_tokens: int  # that the verifier holds under the same key
    finish: Finish = Finish.NOT_YET
    spent_s: float = 0.0
    stopped: bool = False  # its reply has ended, or its last batch gave nothing or spent time on a grammar
    until: float = 0.0  # after which it has no extra turn, since its session may have gone to another verifier
    owed: bool = True  # a planned turn waits for its next tokens, so no other turn may have them
    dropped: bool = False

    def goes_on_with(self, job: Job) -> bool:
        """Whether that job asks for the next token of this text. The cache is told to forget a text that changes."""
        bare = job.check and not job.draft and not job.prefill
        follows = job.position == self.given and job.cached == self.prompt_tokens + self.given
        return bare and follows and not self.owed

    def next_job(self) -> Job:
        length = len(self.reply)
        return Job(self.session, self.request, self.reply, length, [], CHAIN, self.prompt_tokens + length)


@dataclass(slots=True)
class Step:
    """One batch as the verifier runs it."""

    jobs: list[Job] = field(default_factory=list)
    runs: list[Run | None] = field(default_factory=list)  # by job, unless it is just as it was planned
    extra: int = 0  # of the jobs, that nobody planned


class Planned(NamedTuple):
    """One batch as it was submitted."""

    jobs: list[Job]
    runs: list[Run | None]
    done: Done


class RunAhead:
    """Owns the tokens that no planned turn has brought yet, and the planned batches that wait for an extra one."""

    def __init__(self, verifier: Verifier, cost: VerifierCost, start: Callable[[list[Job], Ended], None]) -> None:
        """`start` runs a batch. It passes the result on at once, and calls what that returns after its own counts."""
        self.room = 0  # tokens of the cache that nobody else counts on. With none, nothing runs ahead.
        self.gap_s = 0.0  # from a planned batch's end until the next is ready
        self.session_of: Callable[[bytes], bytes] = bytes  # from a key. In a hub, two workers' keys may be one session.
        self._verifier = verifier
        self._cost = cost
        self._start = start
        self._runs: dict[bytes, Run] = {}
        self._ready: dict[Run, None] = {}  # for another batch, the longest waiting first
        self._held = deque[Callable[[], object]]()
        self._running = self._extra = 0  # batches, and the jobs in them that nobody planned
        self._ahead = 0  # tokens, with those that such jobs will yield

    @property
    def wanted_room(self) -> int:
        """It wants none unless batches are quick, since a turn may now wait for one more of them."""
        verifier, cost = self._verifier, self._cost
        room = min(int(MOST_ROOM_PART * verifier.cache_tokens), MOST_AHEAD * cost.max_batch)
        return room if room >= cost.max_batch and 4 * cost.predict(cost.max_batch, 0) <= LEG_S else 0

    @property
    def waits(self) -> bool:
        """Whether the verifier spends enough time waiting for its server, to make up for."""
        return self.gap_s > LEAST_GAIN * self._cost.usual_s

    def waited(self, gap_s: float) -> None:
        """A pause or an idle spell counts for little."""
        self.gap_s += DELAY_SMOOTHING * (min(gap_s, self._cost.fixed_s) - self.gap_s)

    def idled(self) -> None:
        """No batch has run for a whole leg, so every run's time for extra turns is over."""
        self._ready.clear()

    def submit(self, jobs: list[Job], done: Done) -> None:
        """A planned batch may need the tokens of the running one's extra jobs, so it is not queued behind those."""
        if self._extra or self._held:
            self._held.append(partial(self._run_planned, jobs, done))
        else:
            self._run_planned(jobs, done)

    def forget(self, session: bytes) -> None:
        """As `Verifier.forget`, after the batches that are held too."""
        if self._held:
            self._held.append(partial(self._forget, session))
        else:
            self._forget(session)

    def _forget(self, session: bytes) -> None:
        self._drop(session)
        self._verifier.forget(session)

    def _drop(self, session: bytes) -> None:
        if (run := self._runs.pop(session, None)) is not None:
            self._ahead -= len(run.reply) - run.given
            self._ready.pop(run, None)
            run.dropped = True

    def _run_planned(self, jobs: list[Job], done: Done) -> None:
        if not (self._runs or self.room):
            self._run(Step(jobs), Planned(jobs, [], done))
            return
        runs = [self._run_of(job) for job in jobs]
        if all(run is not None and run.stopped for run in runs):  # they would make no batch, and so have no answer
            for job in jobs:
                self._drop(job.session)
            runs = [None] * len(jobs)
        step = Step()
        for job, run in zip(jobs, runs, strict=True):
            if run is None or not run.stopped:
                step.jobs.append(job if run is None else run.next_job())
                step.runs.append(run)
        tokens = sum([1 + len(job.draft) + job.prefill for job in step.jobs])
        self._add_extra(step, min(self._cost.max_batch - len(step.jobs), self._verifier.max_batch_tokens - tokens))
        self._run(step, Planned(jobs, runs, done))

    def _run_of(self, job: Job) -> Run | None:
        """Any other job for a run's session ends the run, and has the verifier drop the tokens that were ahead."""
        if (run := self._runs.get(job.session)) is not None:
            if run.goes_on_with(job):
                self._ready.pop(run, None)
                run.owed = True
                return run
            self._drop(job.session)
        if not (job.ahead and self.room):
            return None
        reply = array(TOKEN_TYPE, job.tokens[: job.position])
        run = self._runs[job.session] = Run(job.session, job.request, reply, job.position, job.cached - job.position)
        return run

    def _spare(self, slots: int) -> int:
        return max(min(slots, len(self._ready), self.room - self._ahead), 0)

    def _add_extra(self, step: Step, slots: int) -> None:
        """No batch has a session twice. When its rider has moved, one worker plans it while another's run goes on."""
        if not (spare := self._spare(slots)):
            return
        runs, sessions = list[Run](), {self.session_of(job.session) for job in step.jobs}
        for run in self._ready:
            if (session := self.session_of(run.session)) not in sessions:
                sessions.add(session)
                runs.append(run)
                if len(runs) == spare:
                    break
        for run in runs:
            del self._ready[run]
        step.jobs += [run.next_job() for run in runs]
        step.runs += runs
        step.extra = len(runs)

    def _run(self, step: Step, planned: Planned | None) -> None:
        self._running, self._extra, self._ahead = self._running + 1, self._extra + step.extra, self._ahead + step.extra
        self._start(step.jobs, partial(self._ended, step, planned))

    def _ended(self, step: Step, planned: Planned | None, verified: Verified) -> Callable[[], object] | None:
        """The verifier is waiting, so its next batch starts before anything else is done."""
        self._running, self._extra, self._ahead = self._running - 1, self._extra - step.extra, self._ahead - step.extra
        for run, verdict in zip(step.runs, verified.verdicts, strict=False):
            if run is not None:
                self._extend(run, verdict)
        answer = None if planned is None else partial(planned.done, self._answer(step, planned, verified))
        if self._ready:
            self._ready = {run: None for run in self._ready if verified.end < run.until}
        while self._held and not self._extra:
            self._held.popleft()()
        if not self._running and self._pays(count := self._spare(self._cost.max_batch), len(step.jobs)):
            self._add_extra(between := Step(), count)
            self._run(between, None)
        return answer

    def _extend(self, run: Run, verdict: Verdict) -> None:
        run.reply.fromlist(verdict.tokens)
        run.finish, run.spent_s = verdict.finish, run.spent_s + verdict.spent_s
        run.stopped = bool(verdict.finish or verdict.spent_s or not verdict.tokens)
        if not run.dropped:
            self._ahead += len(verdict.tokens)
            if not run.stopped and len(run.reply) - run.given < MOST_AHEAD:
                self._ready[run] = None

    def _pays(self, extra: int, planned: int) -> bool:
        """Whether a batch of so many gives more tokens, in the time that it adds, than planned ones do."""
        if not extra:
            return False
        planned_s, added_s = self._cost.predict(planned, 0) + self.gap_s, self._cost.predict(extra, 0) - self.gap_s
        return (planned + extra) / (planned_s + max(added_s, 0.0)) > (1 + LEAST_GAIN) * planned / planned_s

    def _answer(self, step: Step, planned: Planned, verified: Verified) -> Verified:
        """As if the planned batch had run by itself."""
        if not step.runs:
            return verified
        others = iter([verdict for verdict, run in zip(verified.verdicts, step.runs, strict=True) if run is None])
        turns = zip(planned.jobs, planned.runs, strict=True)
        verdicts = [next(others) if run is None else self._give(run, job, verified.end) for job, run in turns]
        return replace(verified, verdicts=verdicts)

    def _give(self, run: Run, job: Job, now: float) -> Verdict:
        """Its next tokens. The end of the reply comes with the last."""
        tokens = run.reply[job.position : job.position + 1 + job.ahead].tolist()
        run.given, run.owed = job.position + len(tokens), False
        left = len(run.reply) - run.given
        verdict = Verdict(tokens, Finish.NOT_YET if left else run.finish, run.spent_s)
        run.spent_s, run.until = 0.0, now + LEG_S
        if not run.dropped:
            self._ahead -= len(tokens)
            if not run.stopped:
                self._ready[run] = None
            elif not left:
                self._drop(run.session)
        return verdict
