"""One phone's place in a cell, and every change of its state.

A seat is kept for a phone, which attaches a session to it. Once the phone's share is in force the session starts, and
has a job whenever it is in a batch. A phone that leaves, falls silent or asks for another session is detached first,
from whatever state.
"""

from dataclasses import dataclass
from enum import IntEnum, auto
from math import inf

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.errors import BrokenPromiseError
from draftcell.models.base import Job
from draftcell.protocol.phone import Ask, Resume, handed_ticket
from draftcell.protocol.wording import Wording
from draftcell.sessions.session import Session

STAFF_AHEAD_S = 600.0  # their new sessions stand in line as if they had come so much earlier


class Handed(Resume):
    """The last primary made it for its phone, which may have missed that one's acks. So all of the reply is sent."""


class State(IntEnum):
    KEPT = auto()  # no connection is attached
    STARTING = auto()  # its session has not been admitted yet
    RUNNING = auto()  # the controller is giving it turns
    FINISHED = auto()  # the reply has ended, but its last ack may be lost


KEPT, STARTING, RUNNING, FINISHED = State
NEXT = {
    KEPT: (KEPT, STARTING),
    STARTING: (KEPT, RUNNING, FINISHED),
    RUNNING: (KEPT, RUNNING, FINISHED),  # it starts again if another copy turns out to be longer
    FINISHED: (KEPT,),
}


@dataclass(slots=True, eq=False)
class Seat:
    """Owns its state, and with it its connection, its session and its job."""

    number: int
    phone: str
    until: float  # by the serving clock
    state: State = KEPT
    running: bool = False
    job: Job | None = None  # in a batch, here or on a lender
    share_serial: int = 0  # the message to the shaper that gave it a share
    session: Session | None = None
    connection: PhoneConnection | None = None
    lost_at: float | None = None  # since when its phone is expected back
    retaken_at: float = -inf  # when a link last took it over, with a reply unfinished
    inherited_session: bytes | None = None  # the unfinished one that the last primary had for its phone
    inherited_reply: bool = False  # the last primary had begun a reply to its phone, and not ended it
    inherited_end: bool = False  # or had ended it, so that it is owed its last ack at most
    guessed: bool = False  # it was inherited, and its phone has given no sign since
    staff: bool = False
    cached: int = 0  # tokens of its prompt that were not prefilled for it
    ticket: int = 0
    wording: Wording | None = None
    sent: int = 0  # the position up to which acks have been written for this ticket
    gather_until: float = 0.0  # before this, an ack with no order waits for more tokens
    read_until: float = 0.0  # when its reader would run out of the text that she has been sent

    @property
    def interrupted(self) -> bool:
        """Its phone is expected back for the rest of a reply."""
        return self.lost_at is not None and (self.inherited_reply if self.session is None else not self.session.finish)

    def has_answered(self, ask: Ask) -> bool:
        """It repeats the ask for this reply, whose admission is still on its way."""
        if (session := self.session) is None or not (self.running or session.tokens):
            return False
        same_ticket = self.ticket in (ask.ticket, handed_ticket(ask.ticket, session.id))
        asked, own = ask.request, session.head.request  # its text may be left out
        return same_ticket and (asked.seed, asked.max_tokens) == (own.seed, own.max_tokens)

    def owed_elsewhere(self, connection: PhoneConnection) -> bool:
        """Its phone may still lack part of a reply, if only the last ack, and that link was not the one to get it."""
        if self.lost_at is None:
            return self.connection not in (None, connection)
        return self.session is not None or self.inherited_reply

    def attach(self, connection: PhoneConnection, session: Session, resume: Resume, until: float) -> None:
        self._move(STARTING)
        self.session, self.lost_at, self.guessed = session, None, False
        self.follow(connection, resume, until)

    def follow(self, connection: PhoneConnection, resume: Resume, until: float) -> None:
        """Its acks now answer that request."""
        self.connection, self.wording = connection, resume.wording
        self.ticket, self.sent, self.until = resume.ticket, resume.position, until
        if isinstance(resume, Handed):
            self.sent = 0

    def settle(self, finished: bool) -> None:
        """Its session has started, or ended."""
        self._move(FINISHED if finished else RUNNING)

    def detach(self) -> None:
        self._move(KEPT)
        self.connection = None

    def _move(self, state: State) -> None:
        if state not in NEXT[self.state]:
            raise BrokenPromiseError(f"the seat of {self.phone} cannot go from {self.state.name} to {state.name}")
        self.state, self.running, self.job = state, state is RUNNING, None


Turn = tuple[Seat, Job]
