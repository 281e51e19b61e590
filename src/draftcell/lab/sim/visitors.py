"""Riders who ask one question, leave, and may come back much later with the same one."""

import random
from collections.abc import Iterable

from msgspec.structs import replace

from draftcell.client.errors import ClientError, ContradictionError
from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.quoting import Earlier
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.findings import Harm
from draftcell.lab.sim.radio import Handset
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.protocol.phone import Request, session_id
from draftcell.settings import cell_urls

GOODBYE_S = 0.1  # for the server to hear that the phone leaves
QUESTIONS = 3  # for each rider
PATIENCE_S = (0.3, 3.0, 3.0)  # the first cuts a reply short


class App(Phone):
    def take_tickets_from(self, ticket: int) -> None:
        """The watch tells a rider's sessions apart by their tickets."""
        self._ticket = ticket


class Visit(Listener):
    """Owns one start of the app."""

    def __init__(
        self,
        trial: Trial,
        custody: Custody,
        rng: random.Random,
        phone: int,
        cell: int,
        request: Request | None = None,
        quotable: Iterable[Earlier] = (),
    ) -> None:
        if request is None:
            seed = rng.randrange(QUESTIONS)
            request = Request(f"Which platform at station {cell}?", seed, max_tokens=4 + 4 * seed)
        self.session = session_id(str(phone), request)
        self.over = False
        self._trial = trial
        self._custody = custody
        self._name = phone
        handset = Handset(replace(draw_phones(trial.scenario)[0], phone=phone), trial.stations[cell])
        self._phone = App(trial.world, handset, NoDrafter(), cell_urls(trial.fleet, cell), cell, str(phone))
        self._phone.take_tickets_from(rng.randrange(2**30))
        self._phone.quoter.earlier = list(quotable)
        new = not any(row["event"] == "visit" and row["session"] == self.session.hex() for row in trial.rows)
        trial.note(trial.world.now, "visit", phone=phone, session=self.session.hex(), seed=request.seed)
        self._reply = self._phone.ask(request, self, new)
        trial.world.after(rng.choice(PATIENCE_S), self.leave)

    def admitted(self) -> None:
        self._trial.note(self._trial.world.now, "admit", phone=self._name, session=self.session.hex())

    def acked(self, position: int, tokens: list[int]) -> None:
        keys = {"phone": self._name, "session": self.session.hex(), "position": position, "tokens": tokens}
        self._trial.note(self._trial.world.now, "ack", **keys)

    def ended(self, error: ClientError | None) -> None:
        if error is not None and self.session not in self._trial.erased:
            harm = Harm.WRONG if isinstance(error, ContradictionError) else Harm.LOST
            self._custody.differs(self.session, harm, f"phone {self._name} was told: {error}", self._reply.tokens)
        self._trial.world.after(0, self.leave)

    def leave(self) -> None:
        if not self.over:
            self.over = True
            if isinstance(self._trial, WaveringTrial):
                self._trial.completed(self.session.hex(), self._reply.request, self._reply.tokens)
            self._phone.cancel()
            self._trial.world.after(GOODBYE_S, self._phone.close)
