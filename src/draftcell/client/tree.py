"""A ranked drafter's tree of guesses beyond the acknowledged text: which to extend next, and when to send them."""

from collections.abc import Callable, Sequence
from heapq import heappop, heappush
from operator import itemgetter

from msgspec.structs import astuple

from draftcell.client.drafting import NEVER, Drafting, DraftingPace
from draftcell.client.links import Links
from draftcell.models.base import Guesses, RankedDrafter
from draftcell.models.guesses import checked_guesses
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Ack, Request, TreeOrder
from draftcell.protocol.trees import chances, confidence_code

SENT_WORTH = 0.5  # the part of its worth that a sent guess has for drafting ahead
LEAST_WORTH = 0.02

Path = tuple[int, ...]  # guesses that follow one another, from the end of the final text


class Tree(Drafting):
    """Owns one session's guesses. It extends the one of highest worth, and under a plain order keeps to a chain.

    A guess's worth is the chance that it becomes final: the product of the trusted confidences on its path.
    """

    def __init__(
        self,
        clock: Clock,
        drafter: RankedDrafter,
        pace: DraftingPace,
        links: Links,
        request: Request,
        grew: Callable[[], object],
    ) -> None:
        super().__init__(clock, pace, links, request, grew)
        self._drafter = drafter
        self._may_rest = not getattr(drafter, "cheap", False)
        self._reply: Sequence[int] = ()
        self._order = TreeOrder(draft_max=self._head_start)
        self._answers: dict[Path, Guesses] = {}  # every step taken, even on branches that this order leaves out
        self._asked: Path | None = None  # the step under way
        self._sent: dict[Path, int] = {}  # each one's place among the tokens that the primary holds
        self._send_at = NEVER  # these two in steps
        self._sent_at = 0
        self._ripe = False  # it has been sent as whole
        self._rebuild()
        self._draft_on()

    @property
    def tokens(self) -> list[int]:
        path: Path = ()
        while guesses := self._answers.get(path):
            path += (guesses[0][0],)
        return list(path)

    def _sent_of(self, tokens: list[int]) -> int:
        return sum(tuple(tokens[: end + 1]) in self._sent for end in range(len(tokens)))

    def _advance(self, reply: Sequence[int], new: list[int]) -> None:
        """Only the branch that foresaw all of `new` lives on, and it is sent afresh."""
        final, depth = tuple(new), len(new)
        self._reply, self._sent, self._send_at = reply, {}, NEVER
        self._answers = {path[depth:]: guesses for path, guesses in self._answers.items() if path[:depth] == final}
        if self._asked is not None and self._asked[:depth] == final:
            self._asked = self._asked[depth:]
        else:
            self._abandon()
        self._rebuild()
        self._draft_on()

    def obey(self, ack: Ack) -> None:
        self._heard(ack)
        order = self._order = ack.order if isinstance(ack.order, TreeOrder) else TreeOrder(*astuple(ack.order))
        self._send_at, self._sent_at, self._ripe = order.send_at or NEVER, 0, False
        if self._answers:  # otherwise the root is its only leaf, under any order
            self._rebuild()
        self._send_if_due(self._acked_at)
        self._draft_on()

    def unsend(self) -> None:
        super().unsend()
        self._sent, self._send_at = {}, NEVER

    def stop(self) -> None:
        self._answers.clear()
        self._abandon()

    def _rebuild(self) -> None:
        """Weigh the guesses again, for a new root or a new order."""
        self._worths: dict[Path, float] = {}
        self._leaves: list[tuple[float, Path]] = []  # a heap, from which extended ones drop when they reach the top
        self._unsent: list[tuple[float, Path, int]] = []  # with its worth and code; parents come first
        self._steps = 0
        self._add((), 1.0)

    def _add(self, path: Path, worth: float) -> None:
        guesses = self._answers.get(path)
        if guesses is None:
            if len(self._reply) + len(path) + 1 < self._request.max_tokens:  # the last token needs no guess
                self._worths[path] = worth
                heappush(self._leaves, (-worth, path))
            return
        self._steps += 1
        left, least, trusted = worth, -1.0, chances(self._order.power, self._order.scale)
        for token, confidence in guesses:
            code = confidence_code(confidence)
            part = min(worth * trusted[code], left)
            if part <= least:
                break
            left, least, child = left - part, self._order.least, (*path, token)
            if child not in self._sent:
                self._unsent.append((part, child, code))
            self._add(child, part)

    def _best_leaf(self) -> tuple[float, Path] | None:
        leaves = self._leaves
        while leaves and leaves[0][1] in self._answers:
            heappop(leaves)
        return leaves[0] if leaves else None

    def _draft_on(self) -> None:
        if self._steps >= min(self._ahead(self._order.draft_max), 2 * MAX_DRAFT_TOKENS):
            self._abandon()
        elif self._asked is None and (leaf := self._best_leaf()) and self._pays(-leaf[0]):
            self._asked, self._token_began_at = leaf[1], self._clock.time()
            self._tell(self._drafter.guess, self._request, self._reply, leaf[1], self._guessed)

    def _pays(self, worth: float) -> bool:
        """Beyond the steps that the cell waits for, a long shot is not worth the drafter's time."""
        return worth >= LEAST_WORTH or self._steps < max(self._order.send_at, self.least_ahead)

    def _abandon(self) -> None:
        if self._asked is not None:
            self._asked = None
            self._tell(self._drafter.abandon)

    def _guessed(self, given: Guesses) -> None:
        path, self._asked, now = self._asked, None, self._clock.time()
        if path is None or (guesses := self._tell(checked_guesses, given)) is None:
            return
        self._pace.observe(now - self._token_began_at)
        self._answers[path] = guesses
        if path in self._worths:
            self._add(path, self._worths[path])
        self._send_if_due(now)
        self._draft_on()
        self.grew()

    def _send_if_due(self, now: float) -> None:
        order, since = self._order, self._steps - self._sent_at
        if self._send_at == NEVER or not since:
            return
        leaf = self._best_leaf()
        if self._ripe:
            last = leaf is None or len(self._sent) + len(self._unsent) >= order.send_max
            due = order.step and (since >= order.step or last) and sum(map(_worth, self._unsent)) >= order.top_up
        else:
            self._ripe = self._steps >= self._send_at or leaf is None or -leaf[0] < order.ripe
            due = self._ripe
        if due:
            self._sent_at = self._steps
            self._send(now)
            if not order.step:
                self._look_ahead()

    def _look_ahead(self) -> None:
        """No more will be sent. The verifier gives the token after each sent guess, so only deeper steps are kept."""
        worths, sent = self._worths, self._sent
        self._leaves = sorted((-worths[path] * (SENT_WORTH if path in sent else 1), path) for _, path in self._leaves)

    def _send(self, now: float) -> None:
        sent, unsent = self._sent, self._unsent
        first, tokens, shape = len(sent), [], bytearray()
        room = min(self._order.send_max, MAX_DRAFT_TOKENS) - first
        unsent.sort(key=_worth, reverse=True)  # which is stable, so parents still come first
        for _, path, code in unsent[: max(room, 0)]:
            shape.append(len(sent) - sent[path[:-1]] if len(path) > 1 else len(sent) + 1)
            shape.append(code)
            sent[path] = len(sent)
            tokens.append(path[-1])
        unsent.clear()
        if tokens:
            self._send_draft(now, len(self._reply) + first, tokens, first > 0, bytes(shape))


_worth = itemgetter(0)
