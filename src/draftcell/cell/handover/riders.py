"""A primary that hands over resumes its riders' replies for them, so that their tokens do not wait for the uplink.

A whole cell's resumes crowd a thin uplink, and each queues behind whatever its phone was sending. They still come, and
to a phone the early answer looks like a quick one. One with another ticket or session takes no notice of it.
"""

from msgspec.structs import asdict

from draftcell.cell.handover.reach import Links
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import Handed
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.phone import Ask, FromPhone, Leave, Resume, handed_ticket
from draftcell.sessions.running_hash import hash_at


def resumes(scheduler: CellScheduler, now: float) -> dict[str, Resume]:
    """What each phone that is owed tokens will say to the next primary. The acks that are held will never go out."""
    held, owed = scheduler.outbox.held_from(), {}
    for phone, seat in scheduler.seats.by_phone.items():
        if (session := seat.session) and seat.connection and (seat.running or seat.connection in held):
            position = held.get(seat.connection, seat.sent)
            # The meter counts afresh from each resume, and the controller from a turn whose ack may be held.
            since = min(scheduler.meter.served_at[seat.number], float(scheduler.controller.served_at[seat.number]))
            waited_ms = int(1000 * min(now - since, PROMISED_RESUME_S))
            ticket = handed_ticket(seat.ticket, session.id)
            owed[phone] = Resume(ticket, session.id, position, waited_ms, None, hash_at(session.tokens, position))
            owed[phone].wording = seat.wording
    return owed


class HandedRiders:
    """A new primary's side. Owns the resumes that the last one has made, until their phones speak for themselves."""

    def __init__(self, links: Links, scheduler: CellScheduler, sessions: SessionManager, now: float) -> None:
        self.resumes: dict[str, Resume] = {}
        self.spoken: set[str] = set()
        self._answered: set[PhoneConnection] = set()
        self._made_at = now  # near enough: the last primary makes them as it hears of this one
        self._links = links
        self._scheduler = scheduler
        self._sessions = sessions

    def resume(self, now: float) -> None:
        """Each goes on its phone's own link, or else on a bridge once there is one."""
        for phone in [phone for phone in self.resumes if phone in self._links]:
            resume, link = self.resumes.pop(phone), min(reversed(self._links[phone]), key=lambda link: link.relayed)
            session = self._scheduler.primary.table.get(resume.session)
            if phone not in self.spoken and session and session.begins_with(resume.position, resume.text_hash):
                self._answered.add(link)
                resume.waited_ms += int(1000 * (now - self._made_at))
                self._sessions.heard(link, Handed(**asdict(resume)), 0, now)

    def repeats(self, link: PhoneConnection, message: FromPhone, now: float) -> bool:
        """True if this is the resume that was made for it, and it has been answered without losing its turn."""
        if not isinstance(message, Ask | Resume | Leave):
            return False
        self.spoken.add(link.phone)
        made = link in self._answered
        self._answered.discard(link)
        return made and isinstance(message, Resume) and self._scheduler.repeat(link, message, now)
