"""What a cell in doubt owes, judged from what phones send and take.

- It need not hold text that it has not shown since the doubt began, unless it calls its copy whole.
- A phone that vouches gives up the acks that it has not taken, if only the missing server has their tokens.
- Text that a rider names when she is told to wait is owed for `retention_s` more, while two disks that saved her wait
  are sound. A recovery may have to do without one.
"""

from array import array
from collections.abc import Callable
from typing import NamedTuple

from draftcell.engine.seating.admission import IN_DOUBT
from draftcell.lab.sim.findings import Harm
from draftcell.lab.sim.ledger import EXPIRY_MARGIN_S
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.served import in_step, primaries
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.watch import LEAST_COPIES
from draftcell.protocol.phone import Ack, Admit, Ask, Error, Hello, Refuse, Resume, Wait
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import TOKEN_TYPE


class NamedResume(NamedTuple):
    resume: Resume
    served_s: float  # the cell's, when she was told to wait
    savers: set[Machine]


class Doubts:
    def __init__(self, trial: Trial, text_on: Callable[[Machine, int, bytes], list[int] | None]) -> None:
        self.waits: dict[tuple[int, bytes], NamedResume] = {}  # by cell and session
        self._trial = trial
        self._text_on = text_on
        self._shown_in: dict[tuple[int, bytes], object] = {}
        self._resumes: dict[tuple[str, int], Resume] = {}  # by phone and ticket
        trial.watch.on_shown.append(self._shown)
        trial.watch.on_request.append(self._requested)
        trial.watch.on_denied.append(self._denied)

    def covers(self, cell: int, session: bytes) -> bool:
        return (doubt := self._doubt(cell)) is not None and self._shown_in.get((cell, session)) != doubt

    def spoiled(self, cell: int, machines: set[Machine]) -> None:
        """Their copies of that cell are no longer as they were."""
        for key, named in list(self.waits.items()):
            if key[0] == cell and named.savers & machines:
                named.savers.difference_update(machines)
                if len(named.savers) < LEAST_COPIES:
                    del self.waits[key]

    def audit(self, machine: Machine, cell: int, held: dict[bytes, list[int]]) -> None:
        for (home, session), (resume, *_) in self.waits.items():
            if home == cell and self._awaited(cell, session) and not self.covers(cell, session):
                text = held.get(session, [])[: resume.position]
                if len(text) < resume.position or resume.text_hash not in (None, hash_of(array(TOKEN_TYPE, text))):
                    self._trial.fail(Harm.EARLY, f"{machine} lacks the text of {session.hex()} that a rider waits for")

    def _doubt(self, cell: int) -> tuple[int, tuple[str, ...]] | None:
        record = self._trial.watch.of_last_recovery(cell)
        return (record.dated, record.unmerged) if record and record.unmerged else None

    def _awaited(self, cell: int, session: bytes) -> bool:
        trial, named = self._trial, self.waits.get((cell, session))
        if named is None or session in trial.erased:
            return False
        age_s = trial.ledger.served.seconds(cell, trial.world.now) - named.served_s
        return age_s < trial.fleet.retention_s - EXPIRY_MARGIN_S

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        if self._doubt(hello.cell) is None or self._leads(machine, hello.cell):
            self._shown_in[hello.cell, session] = self._doubt(hello.cell)

    def _leads(self, machine: Machine, cell: int) -> bool:
        return any((machine, cell) == each[:2] for each in primaries(self._trial))

    def _requested(self, hello: Hello, request: Ask | Resume, session: bytes) -> None:
        trial, cell = self._trial, hello.cell
        if isinstance(request, Resume):
            self._resumes[hello.credential, request.ticket] = request
        if not request.vouch:
            return
        trial.watch.retire_tickets(hello.credential, session, but=request.ticket)
        if (debt := trial.ledger.debts[cell].get(session)) is None or (doubt := self._doubt(cell)) is None:
            return
        present = (machine for name, machine in trial.machines.items() if name not in doubt[1])
        if not any(debt.met_by(self._text_on(machine, cell, session)) for machine in present):
            acks = (row for row in trial.rows if row["event"] == "ack" and row["session"] == session.hex())
            length, last = max(((a["position"] + len(a["tokens"]), a["tokens"][-1]) for a in acks), default=(0, None))
            if length < debt.length:
                trial.ledger.owe(cell, session, debt._replace(length=length, last=last))
                trial.watch.excuse(session)

    def _denied(self, machine: Machine, hello: Hello, answer: Wait | Refuse | Error) -> None:
        trial, resume = self._trial, self._resumes.get((hello.credential, answer.ticket))
        if resume is None or not resume.position or resume.trial:
            return
        key = hello.cell if resume.from_cell is None else resume.from_cell, resume.session
        if isinstance(answer, Error):
            if self._awaited(*key):
                trial.fail(Harm.EARLY, f"phone {hello.credential} had waited, and was then told: {answer.message}")
        elif answer.reason == IN_DOUBT and self._leads(machine, hello.cell):
            owed = self._awaited(*key) or trial.ledger.kept(*key, trial.world.now)
            if owed and (debt := trial.ledger.debts[key[0]].get(resume.session)) and debt.length >= resume.position:
                savers = set(in_step(trial, key[0]))
                self.waits[key] = NamedResume(resume, trial.ledger.served.seconds(key[0], trial.world.now), savers)
