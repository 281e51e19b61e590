"""The two roles that a model can fill."""

from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Protocol, runtime_checkable

from msgspec import Struct

from draftcell.protocol.phone import Finish, Request
from draftcell.protocol.trees import CHAIN as CHAIN

if TYPE_CHECKING:
    from draftcell.models.text import Text

NO_LIMIT = 2**31
UNVETTED = "the server could not look at this request just now"  # as an objection, it means that the phone may retry
CRASHES = "the engine keeps failing on this request, and must be restarted for it"  # an objection too


class Part(Struct, frozen=True, gc=False):
    """A stretch of text that a verifier caches under one key."""

    key: bytes
    tokens: int


class Job(Struct, gc=False):
    """One sequence of a batch: prefill some of a text, then check `draft` after `position` tokens of the reply.

    A session's own text is its last part and then its reply. A job for a shared part has that part's key in place of
    a session, any request that has the part, and no reply. The parts before a job's own are wholly cached by then,
    perhaps by earlier jobs of the same batch.
    """

    session: bytes
    request: Request
    tokens: Sequence[int]  # the reply so far; it may grow, so read no further than `position`
    position: int
    draft: list[int]
    parents: Sequence[int] = CHAIN  # for each drafted token, the earlier one that it follows; -1 for the text
    cached: int = 0  # tokens of the own text that the verifier holds; it drops any that it has beyond them
    prefill: int = 0  # tokens of the own text to add to those
    check: bool = True  # only if the text is then whole; a job that is not checked yields no token
    ran: int = 0  # the last tokens before `position`, that earlier batches of this turn have yielded
    ahead: int = 0  # further tokens that it has room for, if its session has run ahead. No verifier need read this.

    def usable_rows(self, vocabulary: int, deepest: int) -> dict[tuple[int, int], int]:
        """The draft as a map from a row and a token to the row that holds that token. Row 0 is the end of the text.

        Equal siblings share a row. An id that the model lacks is a mismatch, so it and all under it are left out.
        """
        rows: dict[tuple[int, int], int] = {}
        placed = {-1: (0, 0)}  # each node's row and depth
        for node, (token, parent) in enumerate(zip(self.draft, self.parents, strict=False)):
            if parent in placed and 0 <= token < vocabulary:
                row, depth = placed[parent]
                if depth < deepest:
                    placed[node] = rows.setdefault((row, token), len(rows) + 1), depth + 1
        return rows


class Verdict(Struct, array_like=True, gc=False):
    """The draft's longest matching path and one more token of the target's, cut where the reply ends.

    These tokens join the session's cached text. A verifier that runs out of time may stop short, even of the first.
    """

    tokens: list[int]
    finish: Finish
    spent_s: float = 0.0  # on this request's own rules, such as a grammar; its phone is charged for it


class Verified(Struct, gc=False):
    verdicts: list[Verdict]  # one for each job
    start: float  # by the server's clock
    end: float
    typical: bool = True  # false if it spent time on something that its size does not show
    cached: int = 0  # tokens held after the batch


class RequestReader(Protocol):
    """The part of a verifier that looks at requests. The defaults are for one that reads any request at once."""

    text: "Text"

    def objection(self, request: Request) -> str:
        """Why this model cannot answer the request, as far as it knows without delay; or nothing."""

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        """Give `done` the whole objection to a new request, and the seconds that finding it took.

        Work that has no small bound is done elsewhere, so `done` may come at once or later. Where another engine
        will answer the request, `context_tokens` is that engine's, and the prompt's length is judged by it.
        """
        done(self.objection(request), 0.0)

    def at_hand(self, request: Request) -> bool:
        """Whether `parts` would answer without delay. If not, the request is read elsewhere, for a later call."""
        return True

    def guests_objection(self, request: Request) -> str | None:
        """What rules out a session that another server has admitted. None while the request is not `at_hand`."""
        return self.objection(request) if self.at_hand(request) else None

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]]) -> None:
        """These sessions may come to this server all at once. It may read them elsewhere, to have them at hand."""
        return

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        """How it would cache the request: the parts that others may share, in order, then the rest under `session`.

        A shared part's key follows from `request.salt` and all the text up to its end, alike on every server.
        """


class Verifier(RequestReader, Protocol):
    """Runs one batch at a time. The server decides what it prefills and what it drops, and keeps within its limits."""

    max_batch: int
    max_batch_tokens: int  # sequences, drafted tokens and prefilled tokens together
    cache_tokens: int  # 0 if it has no cache, and can check any session at once
    cache_sequences: int  # the most keys that its cache holds text under, shared parts among them
    context_tokens: int  # a reply ends when the whole text is this long
    obeys: frozenset[str]  # the fields of `Decoding` that it applies; the server refuses a request that uses another
    fingerprint: str  # equal on two servers only if they give the same replies
    tokenizer: int  # the tokenizer's fingerprint, as in a phone's hello

    @property
    def patience_s(self) -> float:
        """A batch that is overdue by this much means that the verifier has hung."""

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        """Start a batch, or queue it behind the one that is running. Draft tokens may be any integers."""

    def forget(self, session: bytes) -> None:
        """Drop a session's own text or a shared part, once the batches already submitted have run."""


class Drafter(Protocol):
    """Drafts one chain of tokens at a time, in the background."""

    tokenizer: int

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        """Abandon the chain and start another after `tokens`, the reply so far. Nothing is drafted until `run_to`."""

    def run_to(self, position: int) -> None:
        """Draft until the chain reaches `position`, passing each token to `emit`. A lower position stops the work."""


Guesses = Sequence[tuple[int, float]]  # different tokens, the likeliest first, each with a confidence from 0 to 1


@runtime_checkable
class RankedDrafter(Protocol):
    """Gives a few guesses at the next token of a text, one step at a time, in the background."""

    tokenizer: int

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        """Start a step after `tokens`, the reply so far, and `path`, a run of earlier guesses. `done` comes later.

        Any step under way is abandoned. Until the request changes, `tokens` only grows, perhaps during the step.
        """

    def abandon(self) -> None:
        """The step under way, if any, must not call `done`."""
