"""One loan on the verifier that checks it, and the answers that it gives.

While batches have slots to spare, a loan *runs on* in one after another, with no word from its primary. Its tokens are
sent together every 0.2 s, or sooner if they fill a verdict. Each such stretch is a *leg*.
See journal/runs-on-helpers.md.
"""

from array import array
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import ceil, inf

from msgspec.structs import replace

from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import Job, Verdict
from draftcell.pool.forecast import LEG_S, SHORTEST_LEG_S
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.sessions.running_hash import hash_at
from draftcell.sessions.session import TOKEN_TYPE


@dataclass(slots=True, eq=False)
class Guest:
    """One sequence of a loan."""

    text: CachedText
    job: Job
    start: int  # the position from which its primary lacks the tokens
    verdict: Verdict | None = None  # of its latest batch

    @property
    def may_run_on(self) -> bool:
        """It had no draft, and its reply goes on. One whose grammar took time stops, so that its phone is charged."""
        verdict = self.verdict
        if verdict is None or self.job.draft or verdict.finish or verdict.spent_s:
            return False
        return bool(verdict.tokens)

    @property
    def end(self) -> int:
        """The length of its reply after its latest batch."""
        return self.job.position + (len(self.verdict.tokens) if self.verdict else 0)

    def gained(self) -> tuple[Verdict, int]:
        """All its tokens from `start`, and the running hash of the text that they follow."""
        assert self.verdict is not None, "a sequence is answered only after a batch"
        reply = array(TOKEN_TYPE, self.job.tokens[: self.job.position])
        reply.fromlist(self.verdict.tokens)
        return replace(self.verdict, tokens=reply[self.start :].tolist()), hash_at(reply, self.start)


@dataclass(eq=False)
class Guests:
    """The sequences of one loan. None stands for one whose text is not here."""

    server: str
    cell: int
    serial: int
    loans: list[Guest | None]
    until: float
    due_at: float = inf
    wanted_at: float = inf
    first: int = 0  # of the loan's sequences, if it was split between batches
    more: bool = False  # the rest of them will be answered later
    run_until: float = -inf  # see `Borrow.run_s`
    answer_by: float = -inf  # the end of this leg
    save_at: float = 0.0  # legs end a whole number of their lengths after this
    leg: int = 0
    in_batch: list[Guest] = field(default_factory=list)

    @property
    def leg_is_full(self) -> bool:
        """One more batch would give some sequence more tokens than a primary accepts in one verdict."""
        return any(guest.end - guest.start > MAX_DRAFT_TOKENS for guest in self.in_batch)

    def next_save_at(self, now: float) -> float:
        """The end of a leg that begins now. All of a cell's legs then end together, and share one write."""
        return self.save_at + LEG_S * ceil((now + SHORTEST_LEG_S - self.save_at) / LEG_S)

    def take_verdicts(self, verdicts: Iterator[Verdict]) -> None:
        for guest in self.in_batch:
            guest.verdict = next(verdicts)
