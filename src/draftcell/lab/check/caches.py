"""The rules of a verifier with a cache, judged from each batch's jobs.

Drops leave no event. So a check is traced back through the prefills that it needs, to the server's last check of that
text, and what it relies on must have been counted in `cached` all that while.
"""

from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate

from draftcell.lab.check.events import KILLS, BatchEvent, FaultEvent, PrefixEvent, RepairEvent
from draftcell.lab.check.replies import CheckedReply, text_tokens
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import VerifierSpec

DIES_WITHIN_S = 0.25


class _Text:
    """A prefix or a session's own text on one verifier. Batches are named by their number in that process."""

    __slots__ = ("known", "known_at", "prefills")

    def __init__(self) -> None:
        self.known = 0  # the most that it held after batch `known_at`
        self.known_at = 0
        self.prefills: list[tuple[int, int]] = []  # since then: the batch, and the tokens

    @property
    def most(self) -> int:
        return self.known + sum(tokens for _, tokens in self.prefills)


class _VerifierCache:
    """One verifier's cache, from its start."""

    def __init__(self) -> None:
        self.texts: defaultdict[str, _Text] = defaultdict(_Text)
        self.batches: list[tuple[float, int]] = []  # each one's start, and its `cached`
        self.relied_on: list[int] = []  # for each batch, the change in the tokens kept for later checks

    def use(self, name: str, tokens: int, yielded: int = 0) -> int:
        """The latest batch needs the first `tokens` of a text. Returns how many of them it could not have."""
        text, until = self.texts[name], len(self.batches) - 1
        needed = tokens
        for batch, prefilled in (*reversed(text.prefills), (text.known_at, text.known)):
            self.relied_on[batch] += needed
            self.relied_on[until] -= needed
            needed, until = max(needed - prefilled, 0), batch
        text.known = max(text.most, tokens + yielded)
        text.known_at, text.prefills = len(self.batches) - 1, []
        return needed


class Caches:
    """Owns what each verifier process could hold, and the prefixes and notices that the history has declared."""

    def __init__(
        self, verdicts: Verdicts, models: Mapping[int, VerifierSpec], replies: Mapping[str, CheckedReply]
    ) -> None:
        self.prefixes: dict[str, str] = {}
        self._verdicts = verdicts
        self._models = models
        self._replies = replies
        self._processes: defaultdict[int, _VerifierCache] = defaultdict(_VerifierCache)
        self._killed_s: dict[int, float] = {}
        self.produced: dict[str, int] = {}  # by session, the longest reply that any batch has reached

    def prefix(self, prefix: PrefixEvent) -> None:
        self.prefixes[prefix.name] = prefix.text

    def fault(self, fault: FaultEvent) -> None:
        if fault.kind in KILLS:
            servers = [server for server in self._processes if fault.befalls(server)]
            self._killed_s |= dict.fromkeys(servers, fault.t)

    def repair(self, repair: RepairEvent) -> None:
        for server, killed_s in list(self._killed_s.items()):
            if repair.kind in KILLS and repair.befalls(server):
                del self._killed_s[server]
                # With overlapping faults, a new process may be at work already.
                if self._processes[server].batches[-1][0] <= killed_s + DIES_WITHIN_S:
                    self._check_size(server, self._processes.pop(server))

    def add(self, batch: BatchEvent) -> None:
        if batch.jobs is None or batch.cached is None:
            self._broken(batch, "does not list its jobs and its cache")
            return
        process = self._processes[batch.server]
        before = process.batches[-1][1] if process.batches else 0
        if (limit := self._models[batch.server].cache_tokens) is not None and batch.cached > limit:
            self._broken(batch, f"left {batch.cached} tokens in a cache of {limit}")
        if batch.cached > before + sum(job.prefilled + job.yielded for job in batch.jobs):
            self._broken(batch, f"left {batch.cached} tokens in the cache, more than it found or added")
        process.batches.append((batch.t, batch.cached))
        process.relied_on.append(0)
        for job in batch.jobs:
            if job.prefilled:
                process.texts[job.name].prefills.append((len(process.batches) - 1, job.prefilled))
            if job.name not in self.prefixes:
                self.produced.setdefault(job.name, 0)
        prefixes: set[str] = set()
        for job in batch.jobs:
            reply = self._replies.get(job.name)  # with clocks that differ, its `ask` may be yet to come
            if reply is not None:
                prefixes.update(reply.shared)
            if job.position is None:
                continue
            if job.name in self.prefixes:
                self._broken(batch, f"checked the prefix {job.name}")
                continue
            if lacking := process.use(job.name, (reply.prompt_tokens if reply else 0) + job.position, job.yielded):
                self._broken(batch, f"checked session {job.name} without {lacking} tokens of its text")
            self.produced[job.name] = max(self.produced[job.name], job.position + job.yielded)
        for name in prefixes:
            if lacking := process.use(name, text_tokens(self.prefixes.get(name, ""))):
                self._broken(batch, f"served a session without {lacking} tokens of the prefix {name}")

    def check_sizes(self) -> None:
        for server, process in self._processes.items():
            self._check_size(server, process)

    def finish(self, t: float, outsiders: bool) -> None:
        self.check_sizes()
        for session in () if outsiders else sorted(self.produced.keys() - self._replies.keys() - self.prefixes.keys()):
            self._verdicts.broken("bench", t, f"a batch held {session}, which is neither a session nor a prefix")
        for session, reply in self._replies.items():
            if max(reply.shown, reply.stored or 0) > (produced := self.produced.get(session, 0)):
                lengths = f"they reached {produced}, {reply.shown} were shown, and {reply.stored or 0} are stored"
                self._verdicts.broken("bench", t, f"{reply} has tokens that none of its checks yielded: {lengths}")

    def _check_size(self, server: int, process: _VerifierCache) -> None:
        for (t, cached), kept in zip(process.batches, accumulate(process.relied_on), strict=True):
            if kept > cached:
                what = f"server {server} said that it held {cached} tokens, but went on to use {kept} of them"
                self._verdicts.broken("bench", t, what)
                return

    def _broken(self, batch: BatchEvent, what: str) -> None:
        self._verdicts.broken("bench", batch.t, f"a batch on server {batch.server} {what}")
