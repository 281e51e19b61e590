"""The texts that are waiting to be prefilled."""

from operator import attrgetter

from draftcell.engine.prefill.cache import Cache, Space
from draftcell.engine.prefill.text import Rank, Text
from draftcell.models.base import Job


class PrefillQueue:
    """Owns the order of prefill: by rank, then by deadline where a phone waits, or else the most tokens first."""

    def __init__(self, cache: Cache) -> None:
        self.waiting: dict[Rank, dict[Text, None]] = {rank: {} for rank in Rank}
        self._cache = cache

    def add(self, text: Text, rank: Rank, deadline: float = 0.0) -> None:
        self.remove(text)
        text.rank, text.deadline = rank, deadline
        self.waiting[rank][text] = None

    def remove(self, text: Text) -> None:
        self.waiting[text.rank].pop(text, None)

    def holds(self, text: Text) -> bool:
        return text in self.waiting[text.rank]

    def tokens(self, rank: Rank) -> int:
        texts = self.waiting[rank]
        return sum(map(Text.own_missing, texts)) + max(map(Text.shared_missing, texts), default=0)

    def take(self, rank: Rank, most_tokens: int, most_slots: int, space: Space) -> list[Job]:
        waiting = self.waiting[rank]
        if rank < Rank.NEEDED:
            texts = sorted(waiting, key=attrgetter("deadline"))
        else:
            texts = sorted(waiting, key=Text.own_missing, reverse=True)
        jobs: list[Job] = []
        for text in texts:
            if most_tokens <= 0 or len(jobs) >= most_slots or not space.slots:
                break
            more = self._cache.prefill(text, most_tokens, space)
            jobs += more
            most_tokens -= sum(job.prefill for job in more)
            if not text.missing():
                del waiting[text]
            elif not more and text.entry.key not in space.keys:
                break  # the cache is full
        return jobs
