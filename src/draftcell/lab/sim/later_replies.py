"""The replies that an erasure must spare, since their primary could show that they began after it.

That is judged from the true order of events, where the primary was sure to know both ages (`sessions.births`).

It knows a session's age if it opened the session, or took it in a quiet move from a primary that knew. So does a
successor, of a reply that had finished while it was a standby and had the time to ask.

It knows an erasure's age if that has a lease whose every reading was answered, and no process has found it on its disk.

No clock may have jumped, no date may be wrong, and the two moments must be further apart than the servers' allowances
for their clocks.
"""

from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import NamedTuple

from draftcell.lab.sim.erasures import EraseRun
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.peer import Member
from draftcell.protocol.phone import Ack, Admit, Ask, Blocks, Compose, Hello, Resume, Said
from draftcell.sessions.births import date_of

ROUNDING_S = 1.0  # of a lease's age
KEPT_PART = 0.8  # of an erasure's age: a tenth is taken off, and clocks may differ by as much again
KEPT_PART_IN_FAULTS = 0.5  # the news does not age while it lies in a socket
PASSED_PART = 0.8  # the same, for each time that a session's age is passed on
SAVED_WITHIN_S = 2.0  # a reply that is spared may be out of the table until the next write is saved
ASKED_WITHIN_S = 8.0  # by a standby, once the record store is out of reach


class CellEpoch(NamedTuple):
    cell: int
    epoch: int


@dataclass
class Course:
    """What is known of one session's age, and by whom."""

    asked_at: float
    cell: int  # of its latest request
    ageless: bool = False
    terms: list[CellEpoch] = field(default_factory=list)  # that have held it and known its age, the present one last
    heirs: tuple[Member, ...] = ()  # standbys of the last of those, that have had its age


class LaterReplies:
    """Owns each session's course."""

    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._courses: dict[bytes, Course] = {}
        self._missed_at: dict[bytes, float] = {}  # when each was first found missing, though it was owed
        trial.watch.on_request.append(self._requested)
        trial.watch.on_shown.append(self._shown)

    def wrongly_taken(self, primary: Machine, cell: int, epoch: int, session: bytes) -> bool:
        """Call at each look at a primary that lacks the session."""
        course, now = self._courses.get(session), self._trial.world.now
        if course is None or course.ageless or not course.terms or not course.cell == course.terms[-1].cell == cell:
            return False
        succeeded = course.terms[-1].epoch != epoch
        if succeeded and primary.member_for(cell) not in course.heirs:
            return False
        if session not in self._missed_at and self._provably_later(session, len(course.terms) - 1 + succeeded):
            self._missed_at[session] = now
        return now > self._missed_at.get(session, now) + SAVED_WITHIN_S

    def _provably_later(self, session: bytes, passed_on: int) -> bool:
        trial = self._trial
        if any(row["event"] == "fault" and row["kind"] == "clock_jump" for row in trial.rows):
            return False
        if any(machine.date_error_s for machine in trial.machines.values()):
            return False
        age_s = (trial.world.now - self._courses[session].asked_at) / PASSED_PART**passed_on
        erasures = list(trial.erasures.of(session))
        return bool(erasures) and all(self._least_age_s(each) > age_s for each in erasures)

    def _least_age_s(self, erasure: EraseRun) -> float:
        """That any word of the erasure would give."""
        store, made_at = self._trial.store, erasure.began_at
        if date_of(erasure.packed) == inf:
            return 0.0
        part = KEPT_PART if self._quiet_since(made_at) else KEPT_PART_IN_FAULTS
        return part * (store.world.now - made_at - ROUNDING_S)

    def _quiet_since(self, moment: float) -> bool:
        """Whether nothing but the record store has been at fault since then."""
        rows = [row for row in self._trial.rows if row["event"] in ("fault", "repair") and row["kind"] != "etcd_down"]
        repairs = sum(row["event"] == "repair" for row in rows)
        return 2 * repairs == len(rows) and all(row["t"] < moment for row in rows)

    def _requested(self, hello: Hello, request: Ask | Resume, session: bytes) -> None:
        course = self._courses.setdefault(session, Course(self._trial.world.now, hello.cell))
        course.cell = hello.cell
        if isinstance(request, Ask) and _recalls_earlier_text(request):
            course.ageless = True

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        course, service = self._courses.get(session), machine.node.cells[hello.cell].service
        if course is None or course.ageless or service is None or session not in self._trial.erased:
            return
        term = CellEpoch(hello.cell, service.primary.epoch)
        if not course.terms:
            course.terms.append(term)
        elif isinstance(message, Admit) and course.cell == term.cell != course.terms[-1].cell:
            course.ageless = not (self._quiet_since(course.asked_at) and all(map(self._lasts, course.terms)))
            course.terms.append(term)
            course.heirs = ()
        if isinstance(message, Ack) and message.finish and term == course.terms[-1] and self._trial.store.outages[None]:
            self._trial.world.after(ASKED_WITHIN_S, partial(self._note_heirs, course, term))

    def _lasts(self, term: CellEpoch) -> bool:
        record = self._trial.record(term.cell)
        return record is not None and record.epoch == term.epoch

    def _note_heirs(self, course: Course, term: CellEpoch) -> None:
        trial, record = self._trial, self._trial.record(term.cell)
        undisturbed = trial.store.outages[None] and self._quiet_since(course.asked_at)
        if undisturbed and record is not None and self._lasts(term) and term == course.terms[-1]:
            course.heirs = record.standbys


def _recalls_earlier_text(ask: Ask) -> bool:
    """It is then as old as that text."""
    quotes = isinstance(ask, Compose) and any(isinstance(each, Blocks | Said) for each in ask.passages)
    return quotes or (ask.request.circle is not None and ask.request.circle.erasures is not None)
