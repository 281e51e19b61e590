"""Whether a cell's phones reach a server.

An open link proves nothing, since a cut or a frozen shaper closes none. So a server pings a few phones that it has not
heard lately. Every WebSocket client answers a ping, on a spare link too, so a standby can put the same question.

A pong queues behind whatever its phone is uploading, but not on a spare link. So a phone that is owed no tokens, and
may be sending its next request, is given the time that a request takes.

That is a guess, and is made only for phones that do not ask for relays. The silence of the others means nothing.
"""

import random
from collections.abc import Callable, Mapping, Sequence
from math import inf
from statistics import median

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.protocol.limits import PROMISED_WAIT_S, SEAT_KEPT_S
from draftcell.replication.timing import ABSENT_S, ANSWER_S, FRESH_S

SAMPLE_PHONES = 9
UPLOAD_WITHIN_S = 6.0  # for a padded draft, behind which its phone's answer queues
WEAKEST_CHANNEL = 0.05
CROWD_CHANNEL = 0.35  # some phone in a crowd has at least this

Links = Mapping[str, Sequence[PhoneConnection]]


def most_heard(links: Links, phones: Sequence[str], since: float) -> bool:
    heard = sum(any(link.heard_at > since and not link.relayed for link in links.get(phone, ())) for phone in phones)
    return 2 * heard >= len(phones)


def ping(links: Links, phones: Sequence[str], since: float) -> None:
    """Ping those that have been neither heard nor pinged since that time."""
    for phone in phones:
        for link in links.get(phone, ()):
            if max(link.heard_at, link.pinged_at) < since:
                link.ping()


def answering(links: Links, phones: Sequence[str], now: float) -> bool:
    """A standby's side. With no names it tries its own newest phones. It takes a few calls for the pings to return."""
    phones = phones or list(links)[-SAMPLE_PHONES:]
    if not most_heard(links, phones, now - ABSENT_S / 2):
        ping(links, phones, now - ABSENT_S / 2)
    return bool(phones) and most_heard(links, phones, now - ABSENT_S)


class Reach:
    """A primary's side. Owns a sample of its phones, and how long most of them have been silent."""

    def __init__(
        self,
        links: Links,
        seated: Callable[[], dict[str, float]],
        asking_s: Callable[[], float],
        epoch: int,
        now: float,
    ) -> None:
        """`seated` gives the phones that are owed tokens, each with how long its upload may keep it silent.

        `asking_s` is how long a usual request of late takes to upload on a perfect channel.
        """
        self.sample: list[str] = []
        self.idle = True  # nobody was owed tokens, so the sample is of phones that only keep a link
        self.heard_at = now  # from any phone
        self._links = links
        self._seated = seated
        self._asking_s = asking_s
        self._request_s = (-inf, 0.0)  # when `asking_s` last gave an answer, and the answer
        self._rng = random.Random(epoch)
        self._sampled_at = -inf
        self._quiet_since: float | None = None
        self._sought_since = inf  # when a phone first came to a standby, with none heard here since

    def reset(self, now: float) -> None:
        """Phones have no reason to speak to a primary that is not serving."""
        self.heard_at, self._quiet_since, self._sampled_at = now, None, -inf

    def look(self, now: float) -> None:
        self._draw(now)
        links, quiet_s = self._links, PROMISED_WAIT_S if self.idle else ANSWER_S
        self.heard_at = max([self.heard_at, *(link.heard_at for phone in self.sample for link in links.get(phone, ()))])
        if most_heard(links, self.sample, (self._quiet_since or now) - quiet_s):
            self._quiet_since = None
        else:
            self._quiet_since = self._quiet_since or now
            ping(links, self.sample, now - ABSENT_S)

    def cut_off(self, now: float, sought_at: float, phones_there: int) -> bool:
        """The phones may only have gone, which a standby's pings will show. `sought_at` is its last hello."""
        if self._sought_since < self.heard_at or self._sought_since == inf:
            self._sought_since = sought_at if sought_at > self.heard_at + ANSWER_S else inf
        late_s = now - self._sought_since - 2 * PROMISED_WAIT_S  # in which it would have dialled the primary too
        sought = self.idle and late_s > 0 and late_s > self._uploading_s(now, all_phones=True)
        return (sought and phones_there > sum(map(self._relays, self._links))) or self._silent(now)

    def _relays(self, phone: str) -> bool:
        return any(link.relays for link in self._links.get(phone, ()))

    def _stranded(self, since: float) -> bool:
        """Some of the sample are silent and cannot ask for a relay. With those that have asked, they are most of it."""
        silent = [phone for phone in self.sample if not most_heard(self._links, [phone], since)]
        stranded = sum(not self._relays(phone) for phone in silent)
        relayed = sum(any(link.relayed for link in self._links.get(phone, ())) for phone in silent)
        return stranded > 0 and 2 * (stranded + relayed) > len(self.sample)

    def _silent(self, now: float) -> bool:
        if self._quiet_since is None or now < self._quiet_since + FRESH_S:
            return False
        since = self._quiet_since - ANSWER_S
        if not self._stranded(since):
            return False
        seated = self._seated()
        excused_s = min(median(seated.get(phone, 0.0) for phone in self.sample), UPLOAD_WITHIN_S)
        # A few phones may all be in the middle of an upload, but a crowd never is.
        all_excused_s = excused_s if len(seated) < SAMPLE_PHONES else 0.0
        most_excused_s = UPLOAD_WITHIN_S + excused_s if excused_s else PROMISED_WAIT_S
        lost = sum(phone in seated and not most_heard(self._links, [phone], since) for phone in self.sample)
        if 2 * lost <= len(self.sample):  # it takes phones that are owed nothing to make a silent majority
            all_excused_s = max(all_excused_s, self._uploading_s(now, all_phones=True))
            most_excused_s = max(most_excused_s, PROMISED_WAIT_S + self._uploading_s(now, all_phones=False))
            if most_excused_s > SEAT_KEPT_S and self.heard_at > now - ANSWER_S:
                self._sampled_at = -inf  # this sample can prove nothing in its time, and would hide a cut
        nobody = now > max(self.heard_at, self._quiet_since) + FRESH_S + all_excused_s
        return nobody or now > self._quiet_since + most_excused_s

    def _uploading_s(self, now: float, all_phones: bool) -> float:
        """How long requests may keep some phones silent, or all of them at once."""
        if now > self._request_s[0] + PROMISED_WAIT_S:
            self._request_s = now, self._asking_s() or self._request_s[1]  # in a long upload, no session is recent
        crowd = all_phones and len(self._links) >= SAMPLE_PHONES
        return self._request_s[1] / (CROWD_CHANNEL if crowd else WEAKEST_CHANNEL)

    def _draw(self, now: float) -> None:
        """Keep a sample long enough for its pings to return. One that is silent is kept until its seats are gone."""
        waiting = self._quiet_since is not None
        due = now >= self._sampled_at + (SEAT_KEPT_S if waiting or self.idle else PROMISED_WAIT_S)
        if not due and len(self.sample) == SAMPLE_PHONES and not self.idle:
            return
        seated = self._seated()
        if not due and self.sample and (not seated if self.idle else waiting or seated.keys() == set(self.sample)):
            return
        phones = list(seated or self._links)
        self.sample = self._rng.sample(phones, min(len(phones), SAMPLE_PHONES))
        self.idle, self._sampled_at, self._quiet_since = not seated, now, None
