"""The texts that are waiting to be prefilled."""

from itertools import islice
from math import inf
from operator import attrgetter

from draftcell.engine.prefill.cache import Cache, Space
from draftcell.engine.prefill.text import AT_ONCE, CachedText
from draftcell.models.base import NO_LIMIT, Job
from draftcell.protocol.lending import Rank

HELD_S = 3.0  # past its deadline, that hurried copies may keep a new session's text from being prefilled at all
HELD_EVERY = 4  # batches, in one of which such texts then go first


def _checked_here(copy: CachedText, now: float) -> bool:
    """As when a rider's old cell still wants its text kept warm. A batch holds a text once, and its turns go first."""
    return any(text is not copy and now < text.live_until for text in copy.entry.texts)


class PrefillQueue:
    """Owns the order of prefill: by rank, then by deadline where a phone waits, or else the most tokens first.

    Another cell's new session may be waiting for its copy, so the oldest such goes by its deadline once that is past.
    """

    def __init__(self, cache: Cache) -> None:
        self.waiting: dict[Rank, dict[CachedText, None]] = {rank: {} for rank in Rank}
        self.moving_until = -inf  # a cell waits to move here, so its copies give way to no prompt
        self.moving_phones = 0  # of that cell
        self._cache = cache
        self._takes = 0  # of the queue of new texts

    def add(self, text: CachedText, rank: Rank, deadline: float = 0.0) -> None:
        self.remove(text)
        text.rank, text.deadline = rank, deadline
        self.waiting[rank][text] = None

    def remove(self, text: CachedText) -> None:
        self.waiting[text.rank].pop(text, None)

    def holds(self, text: CachedText) -> bool:
        return text in self.waiting[text.rank]

    def tokens(self, rank: Rank, enough: int = NO_LIMIT) -> int:
        """What these texts lack. The count stops once it is past `enough`."""
        own = shared = 0
        for text in self.waiting[rank]:
            own, shared = own + text.own_missing(), max(shared, text.shared_missing())
            if own + shared > enough:
                break
        return own + shared

    def ahead(self, deadline: float) -> int:
        """The tokens that would be prefilled before a new prompt with that deadline. A shared part counts once."""
        texts = [*self.waiting[Rank.URGENT], *(text for text in self.waiting[Rank.NEW] if text.deadline <= deadline)]
        return sum(text.own_missing() for text in texts) + max((text.shared_missing() for text in texts), default=0)

    def take(self, rank: Rank, most_tokens: int, most_slots: int, space: Space, sharing: bool = False) -> list[Job]:
        """With `sharing`, prompts that hurried copies have held up go first now and then."""
        waiting, unstarted = self.waiting[rank], (text for text in self.waiting[Rank.NEEDED] if not text.tokens)
        overdue = [text for text in islice(unstarted, int(rank != Rank.URGENT)) if text.deadline < space.now]
        if rank < Rank.NEEDED:
            texts = sorted([*waiting, *overdue], key=attrgetter("deadline"))
            self._takes += rank == Rank.NEW
            if sharing and rank == Rank.NEW and not self._takes % HELD_EVERY and space.now > self.moving_until:
                texts.sort(key=lambda text: text.deadline == AT_ONCE or text.deadline > space.now - HELD_S)
        else:
            texts = sorted(waiting, key=lambda text: (text not in overdue, -text.own_missing()))
        jobs: list[Job] = []
        kept = max(space.slots - most_slots, 0)
        space.slots -= kept  # a text takes a slot for each of its parts
        for text in texts:
            if most_tokens <= 0 or not space.slots:
                break
            only_warm = text.rank >= Rank.NEEDED or text.deadline == AT_ONCE
            if only_warm and text.missing() and _checked_here(text, space.now):
                continue
            more = self._cache.prefill(text, most_tokens, space)
            jobs += more
            most_tokens -= sum(job.prefill for job in more)
            if not text.missing():
                self.remove(text)
                if text.prefilled is not None:
                    text.prefilled()
            elif not more and text not in overdue and text.entry.key not in space.keys:
                break  # the cache is full
        space.slots += kept
        return jobs
