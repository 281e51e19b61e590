"""A verifier whose engine a cell's replies need says so once that cell's primary has stopped polling it.

It may be far from the cell, having come with a rider. The next primary would then never think of asking it.

Silence frees only a verifier that would come back from a restart with the same engine. One that would not waits for a
primary's word, and these reminders ask for that.
"""

from collections.abc import Callable

from draftcell.cell.service import Resources
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import PeerMessage, Reminder
from draftcell.replication.timing import ANSWER_S, LATE_S


class Reminders:
    def __init__(self, resources: Resources, send: Callable[[str, PeerMessage], object]) -> None:
        self._resources, self._send, self._due_at = resources, send, 0.0

    def tick(self, now: float) -> None:
        if now < self._due_at:
            return
        resources, self._due_at = self._resources, now + LATE_S
        for cell, guest in resources.lender.texts.cells.items():
            if guest.kept_at is None or now < guest.kept_at + ANSWER_S:
                continue
            silent = now > guest.kept_at + PROMISED_RESUME_S
            if silent and not (resources.lender.engine.outdated and resources.holders(cell)):
                guest.kept_at = None
            elif silent or (guest.sessions and not guest.nearby):
                for name in resources.holders(cell):
                    self._send(name, Reminder(cell, resources.prefill.engine))
