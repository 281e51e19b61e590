"""Whether a cell's phones reach a server.

An open link proves nothing, since a cut or a frozen shaper closes none. So a server pings a few phones that it has not
heard lately. Every WebSocket client answers a ping, on a spare link too, so a standby can put the same question.

A pong queues behind whatever its phone is uploading, so silence earns a phone only a relay, which does no harm.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from heapq import nsmallest
from math import inf
from zlib import crc32

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.replication.timing import ABSENT_S, ANSWER_S

SAMPLE_PHONES = 9
PLANNED_PHONES = 63  # so that a minority with no spare links is next to never most of them
STRANDED_S = 2.0  # after a ping, by when a phone is about to give up its own link to the primary

Links = Mapping[str, Sequence[PhoneConnection]]


def listen(links: Links, phones: Iterable[str], since: float) -> dict[str, float]:
    """When each phone was last heard directly. If most have been quiet since that time, those are pinged, once."""
    direct = {phone: [link for link in links.get(phone, ()) if not link.relayed] for phone in phones}
    heard = {phone: max((link.heard_at for link in each), default=-inf) for phone, each in direct.items()}
    quiet = [phone for phone, at in heard.items() if at < since]
    if 2 * len(quiet) > len(heard):
        for link in (link for phone in quiet for link in direct[phone] if link.pinged_at <= link.heard_at):
            link.ping()
    return heard


def answering(links: Links, phones: Sequence[str], now: float) -> bool:
    """A standby's side. With no names it tries its own newest phones. It takes a few calls for the pings to return."""
    heard = listen(links, phones or list(links)[-SAMPLE_PHONES:], now - ANSWER_S)
    return 2 * sum(at > now - ABSENT_S for at in heard.values()) >= max(len(heard), 1)


class Reach:
    """A primary's side."""

    def __init__(self, links: Links, seated: Callable[[], Iterable[Seat]], now: float) -> None:
        self.heard_at = now  # from any phone
        self._links = links
        self._seated = seated

    def linked(self) -> list[str]:
        """A sample for a planned move, which cannot lose the others, such as riders who left and still have seats.

        It goes by a hash of their names, so it is blind to who came first, and changes little as seats do.
        Newcomers open no spare links before their first tokens, so they count only if nobody else does.
        """
        seats, links = list(self._seated()), self._links
        begun = [seat.phone for seat in seats if seat.phone in links and (seat.state is not STARTING or seat.sent)]
        phones = (phone for phone in begun or [seat.phone for seat in seats] or links if phone in links)
        return nsmallest(PLANNED_PHONES, phones, key=lambda phone: crc32(phone.encode()))

    def stranded(self, now: float) -> list[str]:
        """The phones that are owed tokens, ask for no relay, have none, and do not answer.

        In a cell where nobody speaks, a few idle phones stand for all.
        """
        seats = (seat for seat in self._seated() if seat.connection is None or not seat.connection.relays)
        owed = [s.phone for s in seats if (s.running or s.interrupted) and self._silent(s.phone, now, s.lost_at)]
        idle = (
            [phone for phone in self._links if self._unasking(phone)] if now > self.heard_at + PROMISED_WAIT_S else []
        )
        unheard = [phone for phone in idle[:SAMPLE_PHONES] if self._silent(phone, now)]
        return [*dict.fromkeys([*owed, *idle])] if 2 * len(unheard) > min(len(idle), SAMPLE_PHONES) else owed

    def _lost(self, phone: str, due_at: float, now: float) -> bool:
        """No upload explains its silence. A few phones may all be in the middle of slow ones, but a crowd never is."""
        if now <= due_at:
            return False
        draft_s = self._drafting_s(phone)
        if draft_s is None and now > self._request_s[0] + PROMISED_WAIT_S:
            self._request_s = now, self._asking_s() or self._request_s[1]  # in a long upload, no session is recent
        upload_s = self._request_s[1] / WEAKEST_CHANNEL if draft_s is None else min(draft_s, UPLOAD_WITHIN_S)
        crowd = len(self.sample) == SAMPLE_PHONES and now > self.heard_at + FRESH_S
        return now > due_at + upload_s * (WEAKEST_CHANNEL / CROWD_CHANNEL if crowd else 1)
