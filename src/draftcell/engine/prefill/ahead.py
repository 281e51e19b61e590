"""Shared text that is prefilled before any session begins with it, as a new notice is."""

from functools import partial

from draftcell.engine.prefill.cache import Cache
from draftcell.engine.prefill.queue import PrefillQueue
from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import Verifier
from draftcell.models.memo import digest
from draftcell.protocol.lending import Rank
from draftcell.protocol.phone import Request

PREFILL_WITHIN_S = 3.0  # after which phones hear of a notice anyway, and their own texts bring it in
GIVE_UP_S = 20.0


class Ahead:
    """Owns those texts until they are cached. Their parts then wait for a session as any others do."""

    def __init__(self, verifier: Verifier, cache: Cache, queue: PrefillQueue) -> None:
        self._verifier = verifier
        self._cache = cache
        self._queue = queue
        self._texts: dict[Request, tuple[CachedText | None, float]] = {}  # None while the verifier looks it over

    def add(self, request: Request, rank: Rank, now: float) -> None:
        has_engine = bool(self._verifier.fingerprint)
        if has_engine and self._verifier.cache_tokens and request not in self._texts:
            self._texts[request] = None, now
            self._verifier.vet(request.laid_out(), partial(self._open, request, rank, now))

    def pending(self, request: Request) -> bool:
        return request in self._texts

    def tick(self, now: float) -> None:
        for request, (text, since) in list(self._texts.items()):
            if text is not None and (not text.missing() or now > since + GIVE_UP_S):
                del self._texts[request]
                self._queue.remove(text)
                self._cache.close(text, now)
            elif text is not None and text.rank < Rank.SPARE and now > since + PREFILL_WITHIN_S:
                self._queue.add(text, Rank.SPARE)

    def _open(self, request: Request, rank: Rank, since: float, objection: str, seconds: float) -> None:
        """It waits as a new rider's prompt does, so it takes only the time that running replies can spare."""
        if objection:
            del self._texts[request]
        else:
            text = self._cache.open(digest(request), request)
            self._texts[request] = text, since
            self._queue.add(text, rank, since + text.missing() * self._cache.token_s)
