"""One phone's place in a cell, and every change of its state.

A seat is kept for a phone, which attaches a session to it. Once the phone's share is in force the session starts, and
then goes back and forth between waiting for a batch and being in one. A phone that leaves, falls silent or asks for
another session is detached first, from whatever state.
"""

from enum import IntEnum, auto
from math import inf

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.errors import BrokenPromiseError
from draftcell.models.base import Job
from draftcell.protocol.phone import Resume
from draftcell.sessions.table import Session


class State(IntEnum):
    KEPT = auto()  # no connection is attached
    STARTING = auto()  # its session has not been admitted yet
    READY = auto()  # for its next turn
    VERIFYING = auto()  # in a batch, here or on a lender
    FINISHED = auto()  # the reply has ended, but its last ack may be lost


KEPT, STARTING, READY, VERIFYING, FINISHED = State
NEXT = {
    KEPT: (KEPT, STARTING),
    STARTING: (KEPT, READY, FINISHED),
    READY: (VERIFYING, KEPT, READY, FINISHED),  # the last two if another copy turns out to be longer
    VERIFYING: (READY, KEPT, FINISHED),
    FINISHED: (KEPT,),
}


class Seat:
    """Owns its state, and with it its connection, its session and its job."""

    __slots__ = (
        "_next",
        "connection",
        "gather_until",
        "inherited_end",
        "inherited_reply",
        "job",
        "lost_at",
        "number",
        "phone",
        "retaken_at",
        "running",
        "sent",
        "session",
        "share_serial",
        "state",
        "ticket",
        "until",
    )

    def __init__(self, number: int, phone: str, until: float) -> None:
        self.number = number
        self.phone = phone
        self.until = until  # by the serving clock
        self.share_serial = 0  # the message to the shaper that gave it a share
        self.session: Session | None = None
        self.connection: PhoneConnection | None = None
        self.lost_at: float | None = None  # since when its phone is expected back
        self.retaken_at = -inf  # when a link last took it over, with a reply unfinished
        self.inherited_reply = False  # the last primary had begun a reply to its phone, and not ended it
        self.inherited_end = False  # or had ended it, so that it is owed its last ack at most
        self.ticket = 0
        self.sent = 0  # the position up to which acks have been written for this ticket
        self.gather_until = 0.0  # before this, an ack with no order waits for more tokens
        self._next = NEXT[KEPT]
        self._move(KEPT)

    @property
    def interrupted(self) -> bool:
        """Its phone is expected back for the rest of a reply."""
        return self.lost_at is not None and (self.inherited_reply if self.session is None else not self.session.finish)

    def attach(self, connection: PhoneConnection, session: Session, resume: Resume, until: float) -> None:
        self._move(STARTING)
        self.connection, self.session, self.lost_at = connection, session, None
        self.ticket, self.sent, self.until = resume.ticket, resume.position, until

    def start(self, finished: bool) -> None:
        self._move(FINISHED if finished else READY)

    def verify(self, job: Job) -> None:
        self._move(VERIFYING, job)

    def settle(self, finished: bool = False) -> None:
        """Its turn is over, or has been given back."""
        self._move(FINISHED if finished else READY)

    def detach(self) -> None:
        self._move(KEPT)
        self.connection = None

    def _move(self, state: State, job: Job | None = None) -> None:
        if state not in self._next:
            raise BrokenPromiseError(f"the seat of {self.phone} cannot go from {self.state.name} to {state.name}")
        self.state: State = state
        self.job = job
        self.running = state is READY or state is VERIFYING  # the controller is giving it turns
        self._next = NEXT[state]
