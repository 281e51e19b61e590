"""What a plug-in implements. Every method may block, and none is given a callback."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from draftcell.models.base import NO_LIMIT, Guesses, Job, Part
from draftcell.models.text import Text
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings


class EngineError(Exception):
    """The engine cannot do what was asked. Any exception counts as one, but this one is logged without a traceback."""


class BlockingVerifier(ABC):
    """The target model and its cache. It has a process to itself, and is called from that process's main thread."""

    fingerprint: str  # equal on two servers only if they give the same replies
    vocabulary: int  # token ids are below this
    end_tokens: frozenset[int] = frozenset()
    context_tokens: int = NO_LIMIT  # of a prompt and its reply together
    cache_tokens: int = 0  # 0 if it has no cache, and can check any session at once
    cache_sequences: int = NO_LIMIT  # the most keys that the cache holds text under, shared parts among them
    max_batch_tokens: int = NO_LIMIT  # sequences, drafted tokens and prefilled tokens together
    obeys: frozenset[str] = frozenset()  # the fields of `Decoding` that it applies
    patience_s: float = 0.7  # a batch that is overdue by this much makes the server hand its cells over

    @abstractmethod
    def verify(self, jobs: list[Job]) -> list[list[int]]:
        """For each job, the draft's longest matching path and one more token; for one that is not checked, nothing.

        The server cuts them at end tokens, stop strings and length limits.
        """

    @abstractmethod
    def forget(self, key: bytes) -> None:
        """Drop whatever is cached under a job's `session`, if anything is."""


class BlockingDrafter(ABC):
    """A phone's small model. It is called from one background thread."""

    @abstractmethod
    def guess(self, request: Request, tokens: Sequence[int]) -> Guesses:
        """One to four guesses at what follows `tokens`, which are the reply so far and then some earlier guesses."""


class Engine(ABC):
    """What an entry point makes. Servers and phones both have one, so it loads no weights itself."""

    text: Text

    @abstractmethod
    def verifier(self, settings: ModelSettings) -> BlockingVerifier: ...

    def drafter(self, threads: int) -> BlockingDrafter:
        raise EngineError("it has no drafter")

    def objection(self, request: Request) -> str:
        """Why the model cannot answer the request, or nothing if it can. The server waits for this and for `parts`."""
        return ""

    def slow_objection(self, request: Request) -> str:
        """The same, for work such as trying a grammar. It is asked once, on a thread, of a new request with one."""
        return ""

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        """How it caches the request: the parts that others may share, in order, and then the rest under `session`.

        A shared part's key must follow from `request.salt` and all the text up to its end, alike on every server.
        """
        return (Part(session, self.text.count(request.text)),)
