"""The two roles that a model can fill."""

from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

from msgspec import Struct

from draftcell.protocol.phone import Finish, Request


class Job(Struct, gc=False):
    """One sequence of a batch: check `draft` after the first `position` tokens of the reply."""

    session: bytes
    request: Request
    tokens: Sequence[int]  # the reply so far; it may grow, so read no further than `position`
    position: int
    draft: list[int]


class Verdict(Struct, array_like=True, gc=False):
    """The draft's matching tokens and one more of the target's, cut where the reply ends.

    A real model may stop short of that, even at no tokens, while it reads a long text. Ask again.
    """

    tokens: list[int]
    finish: Finish


class Verified(Struct, gc=False):
    verdicts: list[Verdict]  # one for each job
    start: float  # by the server's clock
    end: float
    typical: bool = True  # false if it spent time on reading, which its size does not show


class Verifier(Protocol):
    """Runs one batch at a time, and may hold a cache for each session."""

    max_batch: int
    fingerprint: str  # equal on two servers only if they give the same replies
    tokenizer: int  # the tokenizer's fingerprint, as in a phone's hello

    @property
    def patience_s(self) -> float:
        """A batch that is overdue by this much means that the verifier has hung."""

    def objection(self, request: Request) -> str:
        """Why this model cannot answer the request, or nothing if it can."""

    def reserve(self, session: bytes, request: Request) -> bool:
        """Whether a new session can be taken on now, beside the others. Its room is held until `forget`."""

    def expect(self, session: bytes, request: Request, position: int) -> None:
        """Hold room for a session that the last primary was serving, until it has had its time to resume."""

    def rebuild_s(self, sessions: Iterable[bytes]) -> float:
        """How long another server would take to read those of the sessions that are live, if they moved there now."""

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """Start a batch, or queue it behind the one that is running. Draft tokens may be any integers."""

    def forget(self, session: bytes) -> None:
        """Drop the session's cache. A cache is only a saving: any job can be answered without one."""


class Drafter(Protocol):
    """Drafts one chain of tokens at a time, in the background."""

    tokenizer: int

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        """Abandon the chain and start another after `tokens`, the reply so far. Nothing is drafted until `run_to`."""

    def run_to(self, position: int) -> None:
        """Draft until the chain reaches `position`, passing each token to `emit`. A lower position stops the work."""
