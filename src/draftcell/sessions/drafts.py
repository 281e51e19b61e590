"""The drafted tokens that a primary holds for one session."""

from collections.abc import Sequence
from operator import sub

from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Draft
from draftcell.protocol.trees import CHAIN, CODES, chances
from draftcell.sessions.session import Session

DEAD = -1.0  # the worth of a token on a branch that the committed text has left
AS_CLAIMED = chances(1.0, 1.0)
NO_TOKENS: list[int] = []  # these lists are replaced and never changed, so an empty draft makes none
NO_WORTHS: list[float] = []


class HeldDraft:
    """Owns a session's tree of drafted tokens, in the order sent. A plain chain is the tree with no shape.

    A draft names its position. Committed text moves the root down the tree, and drops the tree if it leaves it, so
    resends, late drafts and drafting ahead are one case. Each token names its parent by the distance back, which holds
    while earlier tokens are dropped.
    """

    __slots__ = (
        "_ahead",
        "_backs",
        "_codes",
        "_end",
        "_leaves",
        "_left",
        "_tokens",
        "chances",
        "frontier",
        "merged",
        "session",
        "steps",
        "trials",
        "worths",
    )

    def __init__(self) -> None:
        self.steps = 0  # texts that the tree extends; a chain's length
        self.worths = NO_WORTHS  # each token's chance of being committed; empty for a plain chain
        self.frontier = 1.0  # the highest worth of a token that has no children
        self.chances = AS_CLAIMED  # the controller sets this, and collects the trials
        self.trials: list[int] = []  # the code of each guess that was put to the test, plus CODES if it was right
        self._left: list[float] = []  # for the root and then each token, the worth that its children have not taken
        self._leaves: list[float] = []  # likewise, its worth if it has no children
        self.session: Session | None = None  # while it has turns
        self.merged: tuple[list[int], list[int]] | None = None  # tokens and parents with the server's, best first
        self.clear()

    def clear(self) -> None:
        self._tokens = NO_TOKENS
        self._backs = self._codes = b""
        self._ahead = NO_TOKENS  # committed tokens that the tree has not reached
        self._end: int | None = None  # where a following draft must start; None once the tree has gone wrong
        self.steps, self.worths, self.frontier = 0, NO_WORTHS, 1.0

    def add(self, draft: Draft, committed: Sequence[int]) -> None:
        position, tokens, shape = draft.position, draft.tokens, draft.shape
        if not draft.follows:
            if (behind := len(committed) - position) < 0:
                return
            if self._end is not None or self._tokens or self._ahead:
                self.clear()
            if behind:
                if behind > MAX_DRAFT_TOKENS:
                    return
                self._ahead = list(committed[position:])
        elif position != self._end or (self._tokens and bool(shape) != bool(self._backs)):
            return
        self._end = position + len(tokens)
        self._tokens = self._tokens + tokens if self._tokens else tokens
        if shape:
            self._backs += shape[::2]
            self._codes += shape[1::2]
        if self._backs or self._ahead or (steps := len(self._tokens)) > MAX_DRAFT_TOKENS:
            self._move_root()
        else:
            self.steps = steps

    def committed(self, tokens: list[int]) -> None:
        held = self._tokens
        if held and not (self._backs or self._ahead) and held[: len(tokens)] != tokens[: len(held)]:
            self.clear()  # a chain that the text has left, as after most turns
        elif self._end is not None or held:
            self._ahead = self._ahead + tokens if self._ahead else tokens
            self._move_root()

    def sent(self) -> tuple[list[int], bytes, bytes]:
        """The phone's tokens after the committed text, the distance back to each one's parent, and their codes."""
        if not self.steps:
            return NO_TOKENS, b"", b""
        return self._tokens, self._backs or b"\1" * len(self._tokens), self._codes

    def best(self, count: int, deepest: int) -> tuple[list[int], Sequence[int]]:
        """Up to `count` tokens of the highest worth, and their parents, with no path longer than `deepest`."""
        if (merged := self.merged) is not None:
            self.merged = None  # it was made for this one turn, and no deeper than that allows
            return merged[0][:count], merged[1][:count]
        tokens, backs, worths = self._tokens, self._backs, self.worths
        if not worths:
            return tokens[: count if count < deepest else deepest] if self.steps else [], CHAIN
        if len(worths) <= count and self.steps <= deepest and DEAD not in worths:
            return tokens.copy(), list(map(sub, range(len(backs)), backs))
        places, depths = {-1: -1}, {-1: 0}
        draft: list[int] = []
        parents: list[int] = []
        # The sort is stable, and no child is worth more than its parent, so parents come first.
        for index in sorted(range(len(worths)), key=worths.__getitem__, reverse=True)[:count]:
            parent = index - backs[index]
            if parent in places and depths[parent] < deepest:
                places[index], depths[index] = len(draft), depths[parent] + 1
                parents.append(places[parent])
                draft.append(tokens[index])
        return draft, parents

    def _move_root(self) -> None:
        if self._ahead and self._tokens and not (self._descend() if self._backs else self._descend_chain()):
            self.clear()
            return
        tokens, ahead = self._tokens, self._ahead
        if len(tokens) > MAX_DRAFT_TOKENS or len(ahead) > MAX_DRAFT_TOKENS:
            tokens = self._tokens = tokens[:MAX_DRAFT_TOKENS]
            self._backs, self._codes, self._end = self._backs[: len(tokens)], self._codes[: len(tokens)], None
        if self._backs and not ahead:
            self._weigh()
        else:
            self.steps, self.worths, self.frontier = 0 if ahead else len(tokens), NO_WORTHS, 1.0

    def _descend_chain(self) -> bool:
        tokens, ahead = self._tokens, self._ahead
        if len(ahead) < len(tokens):
            self._tokens, self._ahead = tokens[len(ahead) :], NO_TOKENS
            return tokens[: len(ahead)] == ahead
        self._tokens, self._ahead = NO_TOKENS, ahead[len(tokens) :]
        return ahead[: len(tokens)] == tokens

    def _descend(self) -> bool:
        """Follow the committed tokens to a leaf, whose children may be on their way. False if they leave the tree."""
        tokens, backs, codes, trials = self._tokens, self._backs, self._codes, self.trials
        parents, root, depth = list(map(sub, range(len(backs)), backs)), -1, 0
        for token in self._ahead:
            if not (children := parents.count(root)):
                break
            found = index = -1
            for _ in range(children):
                index = parents.index(root, index + 1)
                if found < 0 and tokens[index] == token:
                    found = index
                    trials.append(codes[index] + CODES)
                else:
                    trials.append(codes[index])
            if found < 0:
                return False
            root, depth = found, depth + 1
        self._tokens, self._ahead = tokens[root + 1 :], self._ahead[depth:]
        self._backs, self._codes, self.worths = backs[root + 1 :], codes[root + 1 :], NO_WORTHS
        return True

    def _weigh(self) -> None:
        """Weigh the tokens that are new. Whatever a phone claims, a token's children share no more than its worth."""
        if not self.worths:
            self.steps, self._left, self._leaves = 0, [1.0], [1.0]
        worths, left, leaves, table = [1.0, *self.worths], self._left, self._leaves, self.chances
        known = len(self.worths)
        for back, code in zip(self._backs[known:], self._codes[known:], strict=True):
            parent = len(worths) - back
            if parent < 0 or worths[parent] == DEAD:
                worth = DEAD
            else:
                worth = worths[parent] * table[code]
                if worth > left[parent]:
                    worth = left[parent]
                left[parent] -= worth
                if leaves[parent] != DEAD:
                    leaves[parent] = DEAD
                    self.steps += 1
            worths.append(worth)
            left.append(worth)
            leaves.append(worth)
        self.worths, self.frontier = worths[1:], max(leaves)
