"""The replies that an erasure must spare, since they began after it.

That is judged from the true order of events. No fault excuses the loss of one, and a wrong clock excuses only as many
seconds as it is wrong by. What is left cannot be told from an earlier reply (`sessions.births`):

- The reply began within three seconds of the erasure's date, or the erasure has no date.
- It holds text from before then, which the same erasure takes.
- A date of the store, or of one of its cell's servers, was behind by that much.
- One of those servers' steady clocks had run that much slow since it last heard from the store.
"""

from math import inf
from typing import NamedTuple

from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.phone import Ack, Admit, Ask, Blocks, Compose, Hello, Resume, Said
from draftcell.sessions.births import date_of

TOO_CLOSE_S = 3.0
DRIFT = 0.001


class Beginning(NamedTuple):
    """The earliest dates that clocks could give a session's text, for the erasures of its phone and of its user."""

    phone: str
    user: bytes | None
    for_phone: float
    for_user: float


class LaterReplies:
    """Owns each session's beginning."""

    def __init__(self, trial: Trial) -> None:
        self._trial = trial
        self._beginnings: dict[bytes, Beginning] = {}
        self._admitted: set[bytes] = set()
        trial.watch.on_request.append(self._requested)
        trial.watch.on_shown.append(self._shown)

    def must_be_spared(self, session: bytes) -> bool:
        """By every erasure of its owners."""
        beginning, erasures = self._beginnings.get(session), list(self._trial.erasures.of(session))
        if beginning is None or not erasures:
            return False
        for erasure in erasures:
            began_on = beginning.for_phone if erasure.phone == beginning.phone else beginning.for_user
            if began_on <= date_of(erasure.packed) + TOO_CLOSE_S:
                return False
        return True

    def _requested(self, hello: Hello, request: Ask | Resume, session: bytes) -> None:
        """Any ask may be the one that makes the session, so the earliest counts."""
        if not isinstance(request, Ask):
            return
        user, circle = request.request.user, request.request.circle
        recalled = circle is not None and circle.erasures is not None
        for_phone = for_user = -inf if recalled else self._earliest_date(hello.cell)
        passages = request.passages if isinstance(request, Compose) else ()
        sources = [each.session for each in passages if isinstance(each, Blocks | Said)]
        for source in filter(None, map(self._beginnings.get, [session, *sources])):
            for_phone = min(for_phone, source.for_phone)
            if source.user == user:
                for_user = min(for_user, source.for_user)
        self._beginnings[session] = Beginning(hello.credential, user, for_phone, for_user)

    def _shown(self, machine: Machine, hello: Hello, session: bytes, message: Admit | Ack) -> None:
        """The ask may have waited while a server restarted with another date."""
        if session in self._beginnings and session not in self._admitted:
            self._admitted.add(session)
            phone, user, for_phone, for_user = self._beginnings[session]
            date = self._earliest_date(hello.cell)
            self._beginnings[session] = Beginning(phone, user, min(for_phone, date), min(for_user, date))

    def _earliest_date(self, cell: int) -> float:
        trial, store = self._trial, self._trial.store
        behind_s = max(-store.date_error_s, 0.0)
        slow_s = 0.0
        names = [name for each in trial.fleet.cells if each.id == cell for name in trial.fleet.candidates(each)]
        for name in names or trial.machines:  # the cell may have left the fleet file
            process = trial.machines[name].process
            behind_s = max(behind_s, -process.date_error_s)
            if process.alive:
                unheard_s = trial.world.now - store.answered_at.get(name, trial.start_s)
                slow_s = max(slow_s, (max(1 - process.rate, 0.0) + DRIFT) * unheard_s)
        return trial.world.date() - behind_s - slow_s
