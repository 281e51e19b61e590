"""A session's text as one verifier's cache sees it."""

from array import array
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from draftcell.models.base import Job
from draftcell.protocol.lending import Rank
from draftcell.protocol.phone import Request
from draftcell.sessions.session import TOKEN_TYPE

AT_ONCE = -inf  # the deadline of a copy without which a loss would break a promise


@dataclass(slots=True, eq=False)
class Entry:
    """What the verifier holds under one key: a shared part, or a session's own text."""

    key: bytes
    tokens: int  # not counting a reply
    parent: "Entry | None"
    held: int = 0  # once the batches that have been planned have prefilled
    # What it holds of a reply was made from `reply[:checked]` and then `yielded`. A holder's array only grows.
    reply: "array[int]" = field(default_factory=lambda: array(TOKEN_TYPE))
    checked: int = 0
    yielded: list[int] = field(default_factory=list)
    children: int = 0
    texts: "list[CachedText]" = field(default_factory=list)
    job: Job | None = None  # the check whose tokens will join those held
    used_at: float = 0.0
    request: Request | None = None  # a session's, as it was when the entry was made
    awaited: bool = False  # its phone fell silent, so it outlasts its texts until its room is needed
    common: bool = False  # a part that other phones may share
    owner: bytes = b""  # of a session's entry: the hash of its phone, if known
    senders: set[bytes] = field(default_factory=set)  # the same of all who have sent it, unless it is the operator's


@dataclass(slots=True, eq=False)
class CachedText:
    """One holder's claim on a session's entry: a seat of this server, or a neighbour's cell."""

    entry: Entry
    shared: list[Entry]  # the parts before it, in order
    request: Request
    tokens: "array[int]"  # the reply, which its holder extends
    prompt_tokens: int
    longest: int  # that the reply can become
    own_tokens: int = 0  # of the prompt, those that no other rider's begins with
    rank: Rank = Rank.NONE
    deadline: float = 0.0
    prefilled: Callable[[], object] | None = None  # told when the queue has cached all of it
    live_until: float = 0.0  # it is checked on this verifier
    swept: int = 0  # a guest's: the count of sweeps when its cell last sent any of it
    told: int = 0  # a guest's: how much of the reply its cell has sent
    checked_at: float = 0.0  # 0 if it has had no turn since it was last dropped

    def own_missing(self) -> int:
        missing = self.entry.tokens + len(self.tokens) - self.entry.held
        return missing if missing > 0 else 0

    def shared_missing(self) -> int:
        parent = self.entry.parent
        if parent is None or parent.held >= parent.tokens:
            return 0
        return sum(part.tokens - part.held for part in self.shared)

    def unasked(self) -> list[int]:
        """What each shared part lacks, unless another text is already having it prefilled."""
        joined = max(
            (place + 1 for place, part in enumerate(self.shared) if part.common and part.children > 1), default=0
        )
        return [(part.tokens - part.held) * (place >= joined) for place, part in enumerate(self.shared)]

    def saved_prefill(self) -> int:
        """The tokens of a new session's prompt that need not be prefilled for it."""
        return self.prompt_tokens - self.own_missing() - sum(self.unasked())

    def missing(self) -> int:
        return self.own_missing() + self.shared_missing()
