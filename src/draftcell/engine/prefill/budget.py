"""Whether the cache will have room for its sessions as they grow.

Replies grow until `max_tokens`. If all grow at one rate, the cache is fullest just before one of them ends, and the
server can always make them do so, by giving everyone bare turns. So a session is admitted if that peak fits.
An engine may also limit the number of sequences. Each then counts as at least its equal part of the cache.

A new session must leave room for the largest that was refused before it, or short ones would keep a long one out.
The first rider of an empty cell stands in that line from the cell's last admission, or a busy cell would keep it out.
"""

from math import ceil, inf
from typing import NamedTuple

import numpy as np

from draftcell.engine.prefill.cache import WARM_PART, Cache
from draftcell.engine.prefill.claims import Claim, Claims
from draftcell.engine.prefill.text import CachedText
from draftcell.engine.run_ahead import MOST_ROOM_PART
from draftcell.models.base import NO_LIMIT
from draftcell.protocol.lending import Rank, Warm
from draftcell.replication.timing import GIVE_UP_S

NEW_PART = 0.9  # of the cache; the rest is for sessions that resume, and for replies that grow unevenly
FULL_PART = 0.97
OWN_PART = 0.45  # that this server's own sessions can win back from a neighbour's claim


class Waiting(NamedTuple):
    tokens: int
    place: tuple[float, float]  # since when it counts as waiting, and when it was first refused
    until: float


class Expected(NamedTuple):
    tokens: int  # at most
    told: bool  # by its phone
    until: float


def could_resume(size: int, longest_text: int) -> bool:
    """In a cache whose new texts may be that long. One that resumes may also have the part that is kept for it."""
    return size <= longest_text * FULL_PART / NEW_PART


class CacheBudget:
    """Owns the forecast of the cache's peak, and the room that neighbours count on if they fail."""

    def __init__(self, cache: Cache) -> None:
        self.peak = 0  # of the texts that are checked here
        self.workers = 1  # that share the whole cache
        self.most_limit = 0  # to which a worker's part of it could grow
        self.started = 0  # sessions that this server's cells have ever admitted on this verifier
        self.refusals = 0  # since it last had room for a text
        self.free = 0  # for more text that is only kept warm
        self.may_grow = NO_LIMIT  # a reply with more tokens than this still to come gets only the turns that are due
        self._claims = Claims()
        self._cache = cache
        self.key_tokens = cache.limit / cache.most_keys if cache.most_keys < NO_LIMIT else 0
        self._expected: dict[str, Expected] = {}  # by phone
        self._awaited = 0  # the room that is kept for those
        self._line: dict[bytes, Waiting] = {}  # by session
        self._wanted = 0, -inf  # tokens and until when, for a new session here that only those claims keep out
        self._refused = 0, -inf  # the same, for the largest text that was lately refused

    @property
    def room(self) -> int:
        """For text that this verifier might inherit."""
        return max(int(FULL_PART * self._cache.limit) - self.peak, 0)

    @property
    def most_room(self) -> int:
        """The same, once all that is only claimed has given way."""
        if not self._cache.whole:
            return NO_LIMIT
        return max(int(FULL_PART * self.most_limit) - self.peak, self.room)

    @property
    def kept(self) -> int:
        """Of any verifier's room, for sessions that resume."""
        return int((FULL_PART - NEW_PART) * self._cache.limit)

    @property
    def least_limit(self) -> int:
        """Of the cache, for the texts that have been admitted."""
        return ceil(self.peak / FULL_PART)

    def wanted_limits(self, now: float) -> tuple[int, int, int]:
        """Of the cache: for those texts, for its neighbours' claims too, and then for a text that was refused."""
        claimed = self.peak + self._claimed(now)
        most = max(claimed + self.refused(now), self.peak + self._claims.hoped(now))
        return self.least_limit, ceil(claimed / NEW_PART), ceil(most / NEW_PART)

    def refused(self, now: float) -> int:
        """The largest text that was lately refused."""
        tokens, until = self._refused
        return tokens * (until > now)

    def offered(self, now: float) -> int:
        """The room that neighbours are told of. They admit no more than that, so their claims shrink to it."""
        if not self._cache.whole:
            return NO_LIMIT
        wanted, until = self._wanted
        return self.room if now > until else min(max(int(NEW_PART * self._cache.limit) - wanted, 0), self.room)

    def claim(self, cell: int, tokens: int, now: float, warm: Warm | None = None) -> dict[str, int]:
        """Returns what other cells have claimed for the same losses."""
        more = (warm.hope, warm.brings, warm.most_sessions) if warm else (0, {}, None)
        self._claims.note(cell, Claim(tokens, *more), now)
        return self._claims.beside(cell)

    def expect(self, phone: str, most: int, until: float, told: int = 0) -> None:
        """Keep room for a reply that is not here. Its phone is believed, as it could have asked for as much anew.

        If it has not `told` the size, the `most` is only a guess, so newcomers keep their part.
        """
        self._expected[phone] = Expected(min(told or most, most), 0 < told <= NEW_PART * self._cache.whole, until)

    def owed(self, but: int, now: float) -> int:
        """To all cells but that one, or to replies that are expected."""
        return max(self._claims.owed(now, but), self._awaited) if self._cache.whole else 0

    def most_sessions(self, now: float) -> float:
        """With more, this verifier would prefill too slowly for a neighbour's failover."""
        return self._claims.most_sessions(now)

    def at_least(self, tokens: int) -> int:
        """The room that a text of so many takes, as one of the engine's sequences."""
        return max(tokens, ceil(self.key_tokens))

    @property
    def longest_text(self) -> int:
        """The most room that a new session could ever be given."""
        return int(NEW_PART * self._cache.whole) if self._cache.whole else NO_LIMIT

    def too_long(self, text: CachedText) -> bool:
        return self.most(text) > self.longest_text

    def admits(self, text: CachedText, new: bool, heirs_room: float, now: float, since: float = inf) -> bool:
        """`heirs_room` is what the verifiers that would inherit this one's sessions can hold.

        The text stands in line `since` then, if that was before its first refusal.
        """
        refused_at = self._line[text.entry.key].place[1] if text.entry.key in self._line else now
        place = min(since, refused_at), refused_at
        limit = most = FULL_PART * self._cache.limit
        if new:
            most = min(self._for_new(text) - self._claimed(now), heirs_room)
            limit = most - self._ahead(place)
        peak = self.peak + self.most(text)
        if peak > limit:
            text.live_until, before = inf, text.live_until
            peak = self._forecast(now)[0]
            text.live_until = before
        if peak <= limit:
            self.peak, self.refusals = peak, 0
            self._line.pop(text.entry.key, None)
            return True
        self.refusals += 1
        if self.most(text) >= self._refused[0] or now > self._refused[1]:
            self._refused = self.most(text), now + GIVE_UP_S
        if new and peak <= min(OWN_PART * self._cache.limit, heirs_room):
            self._wanted = peak, now + GIVE_UP_S
        if new and self.most(text) <= most:
            self._line[text.entry.key] = Waiting(text.missing() + text.longest, place, now + GIVE_UP_S)
        return False

    def _for_new(self, text: CachedText) -> float:
        """Running ahead keeps a little of the cache for good, and so does each idle worker of a hub.

        A text that needs that little too would be refused for ever. So it may take it from the part for resumes.
        """
        cache, needed = self._cache, self.most(text)
        has_all_it_can = cache.limit >= (1 - MOST_ROOM_PART) * cache.whole - 2 * self.workers
        if has_all_it_can and NEW_PART * cache.limit < needed <= self.longest_text:
            return needed
        return NEW_PART * cache.limit

    def refresh(self, now: float) -> None:
        self.peak, self.may_grow = self._forecast(now)
        self._line = {key: each for key, each in self._line.items() if each.until > now}
        self._claims.expire(now)
        self._expected = {phone: each for phone, each in self._expected.items() if each.until > now}
        guessed = min(sum(each.tokens for each in self._expected.values() if not each.told), self._most_unowed)
        self._awaited = min(
            guessed + sum(each.tokens * each.told for each in self._expected.values()), self._cache.whole
        )
        texts = self._cache.texts
        kept = (text for text in texts if text.rank <= Rank.NEEDED and now >= text.live_until)
        warm = int(sum(max(text.entry.held, self.key_tokens) for text in kept))
        self.free = max(int(WARM_PART * self._cache.limit) - self.peak - warm, 0)

    @property
    def _most_unowed(self) -> int:
        """That is kept for texts which may never come."""
        return int((NEW_PART - OWN_PART) * self._cache.whole) // self.workers

    def _claimed(self, now: float) -> int:
        """Room for a refused text is not owed. An empty cache keeps none, or two would wait for each other."""
        hoped = min(self._claims.first_hope(now), self._most_unowed) if self.peak else 0
        return max(self._claims.owed(now), hoped, self._awaited)

    def _ahead(self, place: tuple[float, float]) -> int:
        return max((each.tokens for each in self._line.values() if each.place < place), default=0)

    def most(self, text: CachedText) -> int:
        return max(text.prompt_tokens + text.longest, ceil((1 + len(text.shared)) * self.key_tokens))

    def _forecast(self, now: float) -> tuple[int, int]:
        live = [text for text in self._cache.texts if now < text.live_until]
        if not live:
            return 0, NO_LIMIT
        parts = {part for text in live for part in text.shared}
        shared = sum(part.tokens for part in parts)
        to_come = np.array([text.longest - len(text.tokens) for text in live])
        order = np.argsort(-to_come)
        to_come, lengths = to_come[order], np.array([text.entry.tokens + len(text.tokens) for text in live])[order]
        totals = shared + lengths.cumsum() + to_come * np.arange(1, len(live) + 1)
        too_full = to_come[totals > FULL_PART * self._cache.limit]
        by_keys = ceil((len(live) + len(parts)) * self.key_tokens)
        return max(int(totals.max()), by_keys), int(too_full.min(initial=NO_LIMIT))
