"""Whether a cell's phones reach a server.

An open link proves nothing, since a cut or a frozen shaper closes none. So a server pings a few phones that it has not
heard lately. Every WebSocket client answers a ping, on a spare link too, so a standby can put the same question.

A pong queues behind whatever its phone is uploading, but not on a spare link. So each phone is given the time that its
draft or its next request may take. That is a guess, and moves a cell only for phones that do not ask for relays.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from heapq import nsmallest
from itertools import islice
from math import inf
from zlib import crc32

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.replication.timing import ABSENT_S, ANSWER_S, FRESH_S

SAMPLE_PHONES = 9
PLANNED_PHONES = 63  # so that a minority with no spare links is next to never most of them
STRANDED_S = 2.0  # after a ping, by when a phone is about to give up its own link to the primary
UPLOAD_WITHIN_S = 6.0  # for a padded draft
WEAKEST_CHANNEL = 0.05
CROWD_CHANNEL = 0.35  # some phone in a crowd has at least this

Links = Mapping[str, Sequence[PhoneConnection]]


def listen(links: Links, phones: Iterable[str], since: float) -> dict[str, float]:
    """When each phone was last heard directly. If most have been quiet since that time, those are pinged, once."""
    heard, quiet = {}, []
    for phone in phones:
        last_at = -inf
        for link in links.get(phone, ()):
            if link.heard_at > last_at and not link.relayed:
                last_at = link.heard_at
        heard[phone] = last_at
        if last_at < since:
            quiet.append(phone)
    if 2 * len(quiet) > len(heard):
        for link in (link for phone in quiet for link in links.get(phone, ())):
            if not link.relayed and link.pinged_at <= link.heard_at:
                link.ping()
    return heard


def answering(links: Links, phones: Sequence[str], now: float) -> bool:
    """A standby's side. With no names it tries its own newest phones. It takes a few calls for the pings to return."""
    heard = listen(links, phones or list(links)[-SAMPLE_PHONES:], now - ANSWER_S)
    return 2 * sum(at > now - ABSENT_S for at in heard.values()) >= max(len(heard), 1)


class PhoneReach:
    """A primary's side. Owns a sample of its phones, and since when each has been silent."""

    def __init__(
        self,
        links: Links,
        seated: Callable[[], Iterable[Seat]],
        drafting_s: Callable[[str], float | None],
        asking_s: Callable[[], float],
        now: float,
    ) -> None:
        """Two say how long uploads take: a phone's draft, if it is owed tokens, and a usual request at best."""
        self.sample: dict[str, float] = {}
        self.heard_at = now  # from any phone
        self._links = links
        self._seated = seated
        self._looked_at = self._most_heard_at = now  # the last call of `cut_off`, and the last that said no
        self._drafting_s = drafting_s
        self._asking_s = asking_s
        self._request_s = (-inf, 0.0)  # when `asking_s` last gave an answer, and the answer
        self._all_here_at = now  # or when a phone was last heard, while a standby has more of them

    def reset(self, now: float) -> None:
        """Phones have no reason to speak to a primary that is not serving."""
        self.heard_at, self.sample = now, {}

    def linked(self) -> list[str]:
        """A sample for a planned move, which cannot lose the others, such as riders who left and still have seats.

        It goes by a hash of their names, so it is blind to who came first, and changes little as seats do.
        Newcomers open no spare links before their first tokens, so they count only if nobody else does.
        """
        seats, links = list(self._seated()), self._links
        begun = [seat.phone for seat in seats if seat.phone in links and (seat.state is not STARTING or seat.sent)]
        phones = (phone for phone in begun or [seat.phone for seat in seats] or self.sample if phone in links)
        return nsmallest(PLANNED_PHONES, phones, key=lambda phone: crc32(phone.encode()))

    def cut_off(self, now: float, phones_there: int) -> bool:
        """The phones may only have gone, which a standby's pings will show. One has links to `phones_there`."""
        links, phones = self._links, [seat.phone for seat in islice(self._seated(), SAMPLE_PHONES)]
        quiet_s = ANSWER_S if phones else PROMISED_WAIT_S
        heard = listen(links, phones or islice(links, SAMPLE_PHONES), now - quiet_s)
        self.sample = {phone: max(at, self.sample.get(phone, now)) for phone, at in heard.items()}
        self._looked_at, self.heard_at = now, max([self.heard_at, *heard.values()])
        self._all_here_at = now if phones_there <= len(links) else max(self._all_here_at, self.heard_at)
        if self._lost("", self._all_here_at + 2 * PROMISED_WAIT_S, now):  # they would have dialled this server too
            return True
        due = ((phone, at + quiet_s + FRESH_S) for phone, at in self.sample.items() if now > at + quiet_s + FRESH_S)
        lost = [phone for phone, due_at in due if self._lost(phone, due_at, now)]
        unasking = sum(not any(link.relays for link in links.get(phone, ())) for phone in lost)
        relayed = sum(any(link.relayed for link in links.get(phone, ())) for phone in lost)
        if not (most := unasking > 0 and 2 * (unasking + relayed) > len(heard)):
            self._most_heard_at = now
        return most

    def stranded(self, seats: Iterable[Seat], now: float) -> list[str]:
        """The phones that are owed tokens, ask for no relay, have none, and do not answer. It pings the quiet ones.

        If most are, moving the cell is given a moment first.
        """
        phones = []
        for seat in [seat for seat in seats if seat.connection is None or not seat.connection.relays]:
            own = self._links.get(seat.phone, ())
            if (seat.running or seat.interrupted) and not any(link.relays for link in own):
                listen(self._links, [seat.phone], now - ABSENT_S)
                since = (link.pinged_at if link.pinged_at > link.heard_at else inf for link in own)
                if now > max(since, default=seat.lost_at or inf) + STRANDED_S:
                    phones.append(seat.phone)
        return [] if 0 < self._looked_at - self._most_heard_at < ABSENT_S else phones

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
