"""Whether a primary holds text for too long, by the true time for which its cell has been served.

- Overdue: the disks that it has met saw the retention pass since the session was last used. Or else, whatever they
  saw, the cell has run for two retentions since it was last founded or recovered.
- Revived: those disks saw the cell go on without the session, and nobody has asked for it since.

A request may have been made on two forks of the cell's history. Each then has a copy with an age of its own, so all
this must hold for every run, between one recovery and the next, in which the session was shown.
"""

from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass, field
from math import inf

from draftcell.engine.seating.seats import CROWD
from draftcell.lab.sim.findings import Excuse, Harm
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.served import served_by
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import Process
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.phone import Ack, Admit, Ask, Error, Hello, Refuse, Resume, Wait, handed_ticket

SEATED_S = SEAT_KEPT_S + 1  # of one primary's service. A seat keeps its session, and each takeover keeps the seats.
SPANS = 15  # of a retention. Sessions expire a span at a time, which is a second at least.
UNCONFIRMED_S = 1.0  # a cell leaves out its last second, which a deposed primary may have counted alone
SPREADS_S = 3.0  # within which the standbys have heard of an expiry


@dataclass
class SessionLife:
    """Of one session in one cell. Moments are given by the cell's next slot."""

    shown: dict[int, int] = field(default_factory=dict)  # last, in each run
    used_at: float | None = None  # by the world's clock, for as long as it may have a seat
    ended_by: Process | None = None  # which sent its last token, if nobody has asked for it since
    idle: int = 0
    gone: int | None = None
    overdue: bool = False  # at the last audit. A primary needs one write to drop what it has only just met.


class Expiry:
    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._served = trial.ledger.served
        self._lives: defaultdict[int, dict[bytes, SessionLife]] = defaultdict(dict)
        self._phones: defaultdict[int, dict[str, SessionLife]] = defaultdict(
            dict
        )  # by cell, with the last that each was sent
        self._asked: dict[tuple[str, int], bytes] = {}  # by phone and ticket
        trial.watch.on_request.append(self._requested)
        trial.watch.on_denied.append(self._denied)
        trial.watch.on_left.append(self._left)
        trial.watch.on_shown.append(self._shown)
        trial.watch.on_wanted.append(self._used)

    def audit(self, primary: Machine, cell: int, held: Container[bytes]) -> None:
        served, now, memory = self._served, self._trial.world.now, primary.folder.archive(cell).memory
        crowded = len(self._phones[cell]) > CROWD  # a crowd that falls silent keeps its seats for longer
        seated_s = SEATED_S + crowded * self._trial.fleet.retention_s / 2
        for session, life in self._lives[cell].items():
            if life.used_at is not None:
                life.idle = served.next_slot(cell)
                if life.used_at == -inf or min(now - life.used_at, served.spell_s(cell)) > seated_s:
                    life.used_at = None
            if not life.shown or (session not in held and life.gone is not None):
                continue
            runs = [memory.through(slot) for slot in life.shown.values()]
            was_overdue, life.overdue = life.overdue, False
            if session in held:
                what = f"{primary} serves cell {cell} with session {session.hex()}"
                if all(self._saw_it_gone(cell, life, pasts) for pasts in runs):
                    self._trial.fail(Harm.REVIVED, f"{what}, which had expired")
                life.gone, life.overdue = None, self._overdue(cell, session, life, runs)
                if life.overdue and was_overdue:
                    age_s = served.steady_s(cell, life.idle)
                    self._trial.fail(Harm.OVERDUE, f"{what}, which nobody has used in {age_s:.0f} s of service")
            elif all(runs) and session not in self._trial.erased:
                life.gone = served.next_slot(cell)

    def _saw_it_gone(self, cell: int, life: SessionLife, pasts: list[int]) -> bool:
        """A primary may expire a session, and die before any other server hears."""
        if (gone := life.gone) is None:
            return False
        return any(past >> gone & 1 and self._served.steady_s(cell, gone, past) > SPREADS_S for past in pasts)

    def _overdue(self, cell: int, session: bytes, life: SessionLife, runs: list[list[int]]) -> bool:
        trial, served = self._trial, self._served
        retention_s, recoveries = trial.fleet.retention_s, trial.watch.recoveries[cell]
        due_s = (retention_s + max(retention_s // SPANS, 1) + UNCONFIRMED_S) / (1 - trial.hardware.clock_error)
        if served.steady_s(cell, life.idle) <= due_s:
            return False
        if served.steady_s(cell, max(recoveries, default=0)) > 2 * due_s:
            return True
        if not all(any(served.steady_s(cell, life.idle, past) > due_s for past in pasts) for pasts in runs):
            trial.excused[Excuse.TIME_FORGOTTEN].add(session)
        else:
            return True
        return False

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        self._left(machine, hello)  # a seat has one session at a time
        life = self._phones[hello.cell][hello.credential] = self._used(hello.cell, session)
        life.shown[len(self._trial.watch.recoveries[hello.cell])] = self._served.next_slot(hello.cell)
        if isinstance(message, Ack) and message.finish and hello.cell in served_by(machine):
            life.ended_by = machine.process_for(hello.cell)

    def _requested(self, hello: Hello, request: Ask | Resume, session: bytes) -> None:
        for ticket in request.ticket, handed_ticket(request.ticket, session):
            self._asked[hello.credential, ticket] = session

    def _denied(self, machine: Machine, hello: Hello, message: Wait | Refuse | Error) -> None:
        """A request that is held is tried again at each sign of life, so its phone is still asking."""
        session = self._asked.get((hello.credential, message.ticket), b"")
        if isinstance(message, Wait) and (life := self._lives[hello.cell].get(session)) is not None:
            life.gone = None

    def _left(self, machine: Machine, hello: Hello) -> None:
        """No seat keeps a finished reply once its phone has left."""
        life = self._phones[hello.cell].get(hello.credential)
        if life is not None and life.ended_by is machine.process_for(hello.cell) and life.used_at is not None:
            life.used_at = -inf

    def _used(self, cell: int, session: bytes) -> SessionLife:
        lives = self._lives[cell]
        life = lives.get(session) or lives.setdefault(session, SessionLife())
        life.used_at, life.gone, life.ended_by = self._trial.world.now, None, None
        return life
