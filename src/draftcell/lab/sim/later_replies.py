"""The replies that an erasure must spare, since their primary could show that they began after it.

That is judged from the true order of events, where the primary was sure to know both ages (`sessions.births`):

- It opened the session itself, in its present epoch, and no other cell has had it.
- Each of the rider's erasures has a lease, whose every reading was answered, and no process has started since.
- No clock has jumped, and the two moments are further apart than the servers' allowances for their clocks.
"""

from typing import NamedTuple

from draftcell.lab.sim.erasures import Erasure
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.phone import Ack, Admit, Ask, Compose, Hello, Resume

ROUNDING_S = 1.0  # of a lease's age
KEPT_PART = 0.5  # of an erasure's age, at least, although each server that passes it on takes off a tenth
SAVED_WITHIN_S = 2.0  # a reply that is spared may be out of the table until the next write is saved


class Opened(NamedTuple):
    cell: int
    epoch: int


class LaterReplies:
    """Owns when each session was first asked for, and who first admitted it."""

    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._asked_at: dict[bytes, float] = {}
        self._quoting: set[bytes] = set()  # each may be as old as a session that it quotes
        self._opened: dict[bytes, Opened] = {}
        self._missed_at: dict[bytes, float] = {}  # when each was first found missing, though it was owed
        trial.watch.on_request.append(self._requested)
        trial.watch.on_shown.append(self._shown)

    def wrongly_taken(self, cell: int, epoch: int, session: bytes) -> bool:
        """Call at each look at a primary that lacks the session."""
        now = self._trial.world.now
        if session not in self._missed_at and self._provably_later(session):
            self._missed_at[session] = now
        if self._opened.get(session) != Opened(cell, epoch):
            return False
        return now > self._missed_at.get(session, now) + SAVED_WITHIN_S

    def _provably_later(self, session: bytes) -> bool:
        trial = self._trial
        if session not in self._asked_at or session in self._quoting or trial.ledger.moved(session):
            return False
        if any(row["event"] == "fault" and row["kind"] == "clock_jump" for row in trial.rows):
            return False
        erasures = list(trial.erasures.of(session))
        return bool(erasures) and all(self._known_before(each, self._asked_at[session]) for each in erasures)

    def _known_before(self, erasure: Erasure, asked_at: float) -> bool:
        """Whether any word of the erasure would show that it was made before then."""
        store, now = self._trial.store, self._trial.world.now
        if erasure.packed not in store.leases or erasure.packed in store.undated:
            return False
        if not self._trial.running() <= erasure.running:
            return False
        least_age_s = KEPT_PART * (now - store.leases[erasure.packed] - ROUNDING_S)
        return least_age_s > now - asked_at

    def _requested(self, hello: Hello, request: Ask | Resume, session: bytes) -> None:
        self._asked_at.setdefault(session, self._trial.world.now)
        if isinstance(request, Compose):
            self._quoting.add(session)

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        service = machine.node.cells[hello.cell].service
        self._opened.setdefault(session, Opened(hello.cell, service.primary.epoch if service else 0))
