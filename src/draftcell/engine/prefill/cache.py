"""The server's account of its own verifier's KV cache. The verifier holds just what this says, and no more."""

from array import array
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from math import inf

from draftcell.engine.prefill.text import CachedText, Entry
from draftcell.models.base import NO_LIMIT, Job, Part, Verdict, Verifier
from draftcell.protocol.lending import Rank
from draftcell.protocol.phone import Request
from draftcell.sessions.session import TOKEN_TYPE

WARM_PART = 0.93  # of the cache, that text which is not checked here may fill it to
EVICT_MORE = 0.01  # of the cache, so that a full one is not searched for every job
MOST_PREFIXES = 64  # that are reported
UNUSED_KEPT_S = 300.0  # a shared part waits this long for its next request, and a session's text for its phone


@dataclass(slots=True)
class Space:
    """What is left of the batch that is being planned."""

    now: float
    slots: int
    tokens: int  # sequences, drafted and prefilled together
    keys: set[bytes] = field(default_factory=set)
    reserved: int = 0  # of the cache, for what its checks may yield

    def add(self, job: Job) -> bool:
        """False if the job does not fit, or if the batch has its text already."""
        tokens = 1 + len(job.draft) + job.prefill
        if tokens > self.tokens or not self.slots or job.session in self.keys:
            return False
        self.keys.add(job.session)
        self.slots -= 1
        self.tokens -= tokens
        return True


class Cache:
    """Owns the entries, and chooses which to drop so that no batch overfills the verifier."""

    def __init__(self, verifier: Verifier) -> None:
        self.whole = verifier.cache_tokens  # 0 if the verifier has no cache
        self.limit = self.whole  # less for a worker, whose part follows its demand
        self.held = 0
        self.token_s = 0.0  # what it costs to prefill a dropped token again
        self.retention_s = inf  # which no text may outlast
        self.ahead = 0  # tokens that a turn which runs on may bring beside its own; see `RunAhead`
        self.forget: Callable[[bytes], None] = verifier.forget  # unless its runner has to keep the order
        self.texts: dict[CachedText, None] = {}
        self._verifier = verifier
        self._entries: dict[bytes, Entry] = {}
        self._shared: dict[bytes, Entry] = {}  # those that are parts of prompts, and so few beside the sessions'
        self._holding: set[Entry] = set()  # each takes one of the verifier's sequences
        self._reserved = 0

    @property
    def promised(self) -> int:
        """The most that it holds once the planned batches have run."""
        return self.held + self._reserved

    @property
    def most_keys(self) -> int:
        """A worker has the same part of the engine's sequences as of its tokens."""
        keys = self._verifier.cache_sequences
        return keys * self.limit // self.whole if self.whole and keys < NO_LIMIT else keys

    @property
    def occupied(self) -> int:
        """The least limit that would cover both its tokens and its sequences."""
        return max(self.promised, self.room_for_keys(len(self._holding)))

    def room_for_keys(self, count: int) -> int:
        keys = self._verifier.cache_sequences
        return -(-count * self.whole // keys) if keys < NO_LIMIT else 0

    def has_begun(self, key: bytes) -> bool:
        """Whether the verifier holds any of that text."""
        entry = self._entries.get(key)
        return entry is not None and entry.held > 0

    def is_shared(self, key: bytes) -> bool:
        return (entry := self._entries.get(key)) is not None and entry.request is None

    def open(
        self, session: bytes, request: Request, tokens: "array[int] | None" = None, owner: bytes = b""
    ) -> CachedText:
        entry, request = self._entries.get(session), request.laid_out()
        if entry is None:
            *shared, own = self._verifier.parts(session, request) if self.whole else (Part(session, 0),)
            for place, part in enumerate(shared):
                entry = self._entries.get(part.key) or self._add(part.key, part.tokens, entry)
                self._shared[part.key] = entry
                entry.common = place < request.common
            entry = self._add(session, own.tokens, entry)
            entry.held = 0 if self.whole else NO_LIMIT  # with no cache, no text lacks anything
        # Two copies of a request can differ in which blocks are shared, and the entry hangs from the first one's.
        request = entry.request = entry.request or request
        parts = [entry]
        while parts[0].parent is not None:
            parts.insert(0, parts[0].parent)
        entry.owner = owner or entry.owner
        for each in parts[request.public :] if owner else ():
            each.senders.add(owner)
            if request.user is not None:
                each.senders.add(request.user)
        prompt_tokens, reply = sum(part.tokens for part in parts), array(TOKEN_TYPE) if tokens is None else tokens
        longest = min(request.max_tokens, self._verifier.context_tokens - prompt_tokens)
        own_tokens = sum(part.tokens for part in parts if not part.common)
        text = CachedText(entry, parts[:-1], request, reply, prompt_tokens, longest, own_tokens)
        entry.texts.append(text)
        self.texts[text] = None
        return text

    def close(self, text: CachedText, now: float) -> None:
        del self.texts[text]
        text.entry.texts.remove(text)
        if not text.entry.texts:
            for part in (*text.shared, text.entry):
                part.used_at = now
            if not (text.entry.awaited and self.whole):
                self._remove(text.entry)

    def prefixes(self) -> list[bytes]:
        """The whole parts that begin a text or that several use, the most used first. They outlast their sessions."""
        parts = [
            e for e in self._shared.values() if not e.request and e.held >= e.tokens and (e.common or not e.parent)
        ]
        parts.sort(key=lambda entry: (not entry.common, -entry.children))
        return [entry.key for entry in parts[:MOST_PREFIXES]]

    def sweep(self, now: float) -> None:
        """Forget the entries that nothing uses."""
        kept_s = min(UNUSED_KEPT_S, self.retention_s)
        for entry in reversed(list(self._entries.values())):
            if not (entry.children or entry.texts) and (not entry.held or now > entry.used_at + kept_s):
                self._remove(entry)

    def trim(self, now: float) -> None:
        """Its limit may have been lowered, so drop what is not checked here until it fits."""
        if self.occupied > self.limit:
            for _, victim in self._victims(None, Rank.NEW, Space(now, 0, 0)):
                if self.occupied > self.limit:
                    self._drop(victim)

    def erase(self, owners: Container[bytes]) -> None:
        """Forget what it was keeping for those phones' next requests."""
        for entry in reversed(list(self._entries.values())):
            if not (entry.children or entry.texts) and any(sender in owners for sender in entry.senders):
                self._remove(entry)

    def check(self, text: CachedText, job: Job, most_prefill: int, space: Space) -> bool:
        """Put a check in the batch, with the prefill of whatever its text lacks. False if it does not fit."""
        entry = text.entry
        if not space.slots or entry.key in space.keys:
            return False
        self._follow(text)
        length, yields = entry.tokens + job.position, len(job.draft) + 1
        lacking = length - entry.held if length > entry.held else 0
        if lacking > most_prefill or (tokens := lacking + yields) > space.tokens:
            return False
        roomy = entry.held and self.held + self._reserved + tokens <= self.limit
        if text.shared_missing() or not (roomy or self._make_room(tokens, entry, text, Rank.URGENT, space)):
            return False
        job.request, job.cached, job.prefill = text.request, length - lacking, lacking
        if length != entry.held:
            self.held, entry.held = self.held + length - entry.held, length
        if job.ahead and (job.draft or lacking or self.held + self._reserved + yields + job.ahead > self.limit):
            job.ahead = 0
        yields += job.ahead
        self._reserved += yields
        entry.job, entry.awaited, text.checked_at = job, False, space.now
        space.keys.add(entry.key)
        space.slots, space.tokens, space.reserved = space.slots - 1, space.tokens - tokens, space.reserved + yields
        return True

    def run_on(self, job: Job, yielded: list[int], space: Space) -> bool:
        """Put a bare check in the batch again, after the tokens that it yielded. False if its text has changed."""
        if job.session in space.keys:
            return False
        reply: array[int] = job.tokens if job.ran else job.tokens[: job.position]  # type: ignore[assignment]
        if self.whole:
            entry, length = self._entries.get(job.session), job.cached + job.prefill + len(yielded)
            if entry is None or entry.yielded is not yielded or entry.held != length or entry.job:
                return False
            if (free := self.limit - self.held - self._reserved) <= 0:
                return False
            job.cached, job.prefill, job.ahead = length, 0, self.ahead if free > self.ahead else 0
            entry.job, entry.reply = job, reply
            self._reserved += 1 + job.ahead
            space.reserved += 1 + job.ahead
        reply.fromlist(yielded)
        job.tokens, job.position, job.ran = reply, job.position + len(yielded), job.ran + len(yielded)
        space.keys.add(job.session)
        space.slots, space.tokens = space.slots - 1, space.tokens - 1
        return True

    def prefill(self, text: CachedText, most: int, space: Space) -> list[Job]:
        """Put up to `most` of the tokens that a text lacks in the batch, in order."""
        jobs = []
        if text.entry.key not in space.keys:
            self._follow(text)
        for entry in (*text.shared, text.entry):
            tokens = text.tokens if entry is text.entry else ()
            lacking = entry.tokens + len(tokens) - entry.held
            if lacking <= 0:
                continue
            count = min(lacking, most, space.tokens - 1)
            if count <= 0 or not space.slots or entry.key in space.keys:
                break
            if not self._make_room(count, entry, text, text.rank, space):
                break
            job = Job(entry.key, text.request, tokens, len(tokens), [], cached=entry.held, prefill=count, check=False)
            jobs.append(job)
            self.held += count
            entry.held, entry.job = entry.held + count, None
            space.add(job)
            most -= count
            if count < lacking:
                break
        return jobs

    def verified(self, jobs: list[Job], verdicts: list[Verdict], reserved: int) -> None:
        entries, held = self._entries, self.held
        for job, verdict in zip(jobs, verdicts, strict=True):
            if (entry := entries.get(job.session)) is not None and entry.job is job:
                entry.held += (gained := len(verdict.tokens))
                entry.checked, entry.yielded, entry.job = job.position, verdict.tokens, None
                held += gained
        self.held, self._reserved = held, self._reserved - reserved

    def _follow(self, text: CachedText) -> None:
        """Holders share a session's entry, and a length cannot say that theirs is the reply which it was made from."""
        entry, reply = text.entry, text.tokens
        if reply is entry.reply and reply[entry.checked :].tolist() == entry.yielded:
            return
        made_from = entry.reply[: entry.checked] + array(TOKEN_TYPE, entry.yielded)
        if made_from[: len(reply)] != reply[: len(made_from)]:
            self._drop(entry)
        elif len(made_from) > len(reply):
            reply = made_from
        entry.reply, entry.checked, entry.yielded = reply, len(reply), []

    def _add(self, key: bytes, tokens: int, parent: Entry | None) -> Entry:
        entry = self._entries[key] = Entry(key, tokens, parent)
        if parent is not None:
            parent.children += 1
        return entry

    def _remove(self, entry: Entry) -> None:
        self._drop(entry)
        del self._entries[entry.key]
        self._shared.pop(entry.key, None)
        if entry.parent is not None:
            entry.parent.children -= 1

    def _drop(self, entry: Entry) -> None:
        self.forget(entry.key)
        self._holding.discard(entry)
        self.held -= entry.held * bool(self.whole)
        entry.held, entry.job = 0, None
        for text in entry.texts:
            text.checked_at = 0.0

    def _make_room(self, tokens: int, entry: Entry, text: CachedText, rank: Rank, space: Space) -> bool:
        """For more tokens under one of the text's entries.

        Nothing in a batch can be dropped. So a text that no budget counts leaves room for the checks that follow it.
        """
        counted = rank == Rank.URGENT or (rank == Rank.NEW and space.now < text.live_until)
        part, holding = 1 if counted else WARM_PART, self._holding
        most_held = int(part * self.limit) - self._reserved - tokens
        most_keys = self.most_keys if entry in holding else int(part * self.most_keys) - 1
        if self.held > most_held or len(holding) > most_keys:
            for worth, victim in self._victims(text, rank, space):
                if self.held <= most_held - (EVICT_MORE * self.limit if worth else 0) and len(holding) <= most_keys:
                    break
                self._drop(victim)
        if fits := self.held <= most_held and len(holding) <= most_keys:
            holding.add(entry)
        return fits

    def _victims(self, keep: CachedText | None, rank: Rank, space: Space) -> list[tuple[int, Entry]]:
        """What may be dropped for a text of this rank, the least worth keeping first, and no part before its users.

        A text that is checked here goes only for one whose phone is waiting, and only once it has had a turn.
        """
        ranks: dict[Entry, int] = {}
        pinned = {keep.entry, *keep.shared} if keep else set()
        for text in self.texts:
            entry, live = text.entry, space.now < text.live_until
            if any(part.key in space.keys for part in text.shared):
                pinned.update(text.shared)  # a drop would reach the verifier before the batch
            if entry.key in space.keys or (live and entry.held and not text.checked_at):
                pinned.update(text.shared, (entry,))
            else:
                own = Rank.URGENT if live else min(max(text.rank, Rank.NEEDED), Rank.SPARE)
                for each in (*text.shared, entry):
                    ranks[each] = min(ranks.get(each, own), own)
        victims = [
            (ranks.get(entry, Rank.NONE), entry)
            for entry in reversed(self._entries.values())
            if entry in self._holding and entry not in pinned
        ]
        victims = [(own, entry) for own, entry in victims if own > max(rank, Rank.NEW) or rank == Rank.URGENT]
        return sorted(victims, key=lambda pair: (-pair[0], -self._slack(*pair)))

    def _slack(self, rank: int, entry: Entry) -> float:
        """Higher for a text whose next turn is later, less the time to prefill it again if that turn is here."""
        checked_at = max((text.checked_at for text in entry.texts), default=-inf)
        return checked_at - entry.held * self.token_s * (rank == Rank.URGENT)
