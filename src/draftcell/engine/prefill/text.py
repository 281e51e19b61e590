"""A session's text as one verifier's cache sees it."""

from array import array
from collections.abc import Callable
from enum import IntEnum

from draftcell.models.base import Job
from draftcell.protocol.phone import Request


class Rank(IntEnum):
    """Why a text is prefilled. A lower rank goes first, and is dropped last."""

    URGENT = 0  # its phone is waiting for a token
    NEW = 1  # it is admitted once it is cached
    NEEDED = 2  # a recovery would be too slow without it
    SPARE = 3  # the verifier has nothing else to do
    NONE = 4


class Entry:
    """What the verifier holds under one key: a shared part, or a session's own text."""

    __slots__ = ("began_in", "children", "held", "job", "key", "parent", "reply", "texts", "tokens", "used_at")

    def __init__(self, key: bytes, tokens: int, parent: "Entry | None") -> None:
        self.key = key
        self.tokens = tokens  # not counting a reply
        self.parent = parent
        self.held = 0  # once the batches that have been planned have prefilled
        self.reply = b""  # the tokens from which it holds what it does of a reply
        self.began_in: int | None = None  # the cell that this server led when the session began there
        self.children = 0
        self.texts: list[Text] = []
        self.job: Job | None = None  # the check whose tokens will join those held
        self.used_at = 0.0


class Text:
    """One holder's claim on a session's entry: a seat of this server, or a neighbour's cell."""

    __slots__ = (
        "checked_at",
        "deadline",
        "entry",
        "live_until",
        "longest",
        "prefilled",
        "prompt_tokens",
        "rank",
        "request",
        "shared",
        "swept",
        "tokens",
    )

    def __init__(self, entry: Entry, request: Request, tokens: "array[int]", context_tokens: int) -> None:
        self.entry = entry
        self.request = request
        self.tokens = tokens  # the reply, which its holder extends
        self.shared: list[Entry] = []  # in order
        while entry.parent is not None:
            entry = entry.parent
            self.shared.insert(0, entry)
        self.prompt_tokens = self.entry.tokens + sum(part.tokens for part in self.shared)
        self.longest = min(request.max_tokens, context_tokens - self.prompt_tokens)  # that the reply can become
        self.rank = Rank.NONE
        self.deadline = 0.0
        self.prefilled: Callable[[], object] | None = None  # told when the queue has cached all of it
        self.live_until = 0.0  # it is checked on this verifier
        self.swept = 0  # a guest's: the count of sweeps when its cell last sent any of it
        self.checked_at = 0.0  # 0 if it has had no turn since it was last dropped

    def own_missing(self) -> int:
        missing = self.entry.tokens + len(self.tokens) - self.entry.held
        return missing if missing > 0 else 0

    def shared_missing(self) -> int:
        parent = self.entry.parent
        if parent is None or parent.held >= parent.tokens:
            return 0
        return sum(part.tokens - part.held for part in self.shared)

    def missing(self) -> int:
        return self.own_missing() + self.shared_missing()
