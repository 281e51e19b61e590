"""The chain of drafted tokens beyond the acknowledged text: how far it runs, and when it is sent."""

import logging
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from math import inf
from typing import TypeVar, TypeVarTuple

from draftcell.client.links import Links
from draftcell.client.rest import Rest
from draftcell.models.base import Drafter
from draftcell.models.guesses import checked_token
from draftcell.ports import Clock
from draftcell.protocol.limits import ALIVE_EVERY_S, MAX_DRAFT_TOKENS
from draftcell.protocol.packed import pack
from draftcell.protocol.phone import Ack, Alive, Draft, Request, encode, encode_draft

HEAD_START_TOKENS = 8  # drafted while the phone waits to be admitted, unless its last reply needed no drafts
PACE_WINDOW_TOKENS = 32
LARGEST_COUNT = 2**31 - 1
NEVER = sys.maxsize

Arguments = TypeVarTuple("Arguments")
Result = TypeVar("Result")

log = logging.getLogger(__name__)


class DraftingPace:
    """The drafter's recent time for a token, and its rests. It outlives sessions."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self.rest = Rest()
        self.ordered = True  # the cell asked for a draft in the latest session
        self._tokens = 0

    def observe(self, seconds: float) -> None:
        if self._tokens < PACE_WINDOW_TOKENS:
            self._tokens += 1
        self.seconds += (seconds - self.seconds) / self._tokens


class Drafting(ABC):
    """One session's draft, as the session drives it. Owns the stamp of the order that is being obeyed."""

    def __init__(
        self, clock: Clock, pace: DraftingPace, links: Links, request: Request, grew: Callable[[], object]
    ) -> None:
        self.links = links
        self.least_ahead = 0  # drafted whatever the order, for an app that shows drafts
        self.accepted = 0  # final tokens that had been sent as drafts
        self._clock = clock
        self._pace = pace
        self._request = request
        self.grew = grew
        self._broken = False
        self._may_rest = True
        self._stamp = 0
        self._acked_at = self._alive_at = 0.0
        self._timed_at = -inf  # when the last draft with a stamp was sent
        self._obeying = False  # the stamp is this primary's
        self._token_began_at = 0.0
        self._wanted = False  # the last order, or the app, asked for a draft
        self._head_start, pace.ordered = HEAD_START_TOKENS * pace.ordered, False

    @property
    @abstractmethod
    def tokens(self) -> list[int]:
        """The likeliest guess at what follows the final text."""

    def advance(self, reply: Sequence[int], new: list[int]) -> None:
        """`new` has become final at the end of `reply`. A shown draft also pays if it is still ahead."""
        won, now = self.count(new), self._clock.time()
        self._advance(reply, new)
        if self._wanted and self._may_rest:
            self._pace.rest.turned(now, now - self._acked_at, won + bool(self.least_ahead and self.tokens))

    def count(self, new: list[int]) -> int:
        """Note how many of one turn's tokens were sent as drafts. The last is always the verifier's own."""
        won = self._sent_of(new[:-1]) if len(new) > 1 else 0
        self.accepted += won
        return won

    @abstractmethod
    def _sent_of(self, tokens: list[int]) -> int: ...

    @abstractmethod
    def _advance(self, reply: Sequence[int], new: list[int]) -> None: ...

    @abstractmethod
    def obey(self, ack: Ack) -> None: ...

    def tick(self, now: float) -> None:
        if (
            self._wanted
            and self._acked_at < self._pace.rest.until
            and self._pace.rest.overdue(now, now - self._acked_at)
        ):
            self._draft_on()

    @abstractmethod
    def _draft_on(self) -> None:
        """As far as the last order says."""

    @abstractmethod
    def stop(self) -> None: ...

    def unsend(self) -> None:
        """The primary holds none of the draft. Send nothing until its next order."""
        self._obeying, self._timed_at = False, -inf

    def alive(self, now: float) -> Alive:
        return Alive(self._stamp, self._held_ms(now)) if self._obeying else Alive()

    def _tell(self, method: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result | None:
        """Call the drafter, or check what it gave. None if it has failed.

        A drafter is the app's code, and only saves time. One that fails is left alone until the next reply.
        """
        if not self._broken:
            try:
                return method(*arguments)
            except Exception:
                self._broken = True
                log.exception("the drafter has failed, so this reply goes on without it")
        return None

    def _heard(self, ack: Ack) -> None:
        self._obeying, self._stamp, self._acked_at = True, ack.stamp, self._clock.time()
        self._wanted = bool(ack.order.draft_max or self.least_ahead)
        self._pace.ordered |= self._wanted
        if self.links.padding and self._acked_at >= self._alive_at:
            # Heavy drafts alone cannot tell the server a long round trip from a weak channel.
            self._alive_at = self._acked_at + ALIVE_EVERY_S
            self.links.send(encode(self.alive(self._acked_at)))

    def _ahead(self, ordered: int) -> int:
        """How far to draft."""
        return max(ordered, self.least_ahead) if self._clock.time() >= self._pace.rest.until else 0

    def _held_ms(self, now: float) -> int:
        return min(int((now - self._acked_at) * 1000), LARGEST_COUNT)

    def _send_draft(self, now: float, position: int, tokens: list[int], follows: bool, shape: bytes = b"") -> None:
        links = self.links
        data = pack(position, tokens, follows, shape) if now < self._timed_at + links.packed_ms / 1000 else None
        if data is None:
            self._timed_at, pace_us = now, min(round(self._pace.seconds * 1e6), LARGEST_COUNT)
            timing = self._stamp, self._held_ms(now), pace_us
            data = encode_draft(Draft(position, tokens, follows, *timing, bytes(links.padding * len(tokens)), shape))
        if not follows:
            links.pacer.clear()  # any draft that is still waiting is out of date
        links.pacer.queue(data)


class NoDrafting(Drafting):
    """For a reply with no drafter. It keeps only the stamp that its signs of life repeat."""

    @property
    def tokens(self) -> list[int]:
        return []

    def advance(self, reply: Sequence[int], new: list[int]) -> None:
        pass

    def obey(self, ack: Ack) -> None:
        self._heard(ack)

    def tick(self, now: float) -> None:
        pass

    def stop(self) -> None:
        pass

    def _sent_of(self, tokens: list[int]) -> int:
        return 0

    def _advance(self, reply: Sequence[int], new: list[int]) -> None:
        pass

    def _draft_on(self) -> None:
        pass


class Chain(Drafting):
    """Owns a plain drafter's tokens. All marks are positions in the reply, so they hold still while acks arrive."""

    def __init__(
        self,
        clock: Clock,
        drafter: Drafter,
        pace: DraftingPace,
        links: Links,
        request: Request,
        grew: Callable[[], object],
    ) -> None:
        super().__init__(clock, pace, links, request, grew)
        self._tokens: list[int] = []
        self._drafter = drafter
        self._start = 0  # the end of the acknowledged text
        self._sent = 0  # the primary has the chain up to here
        self._send_at = NEVER
        self._step = 0
        self._send_max = 0
        self._draft_max = 0
        self._ordered = 0, 0  # from which position, and how far
        self._tell(drafter.begin, request, (), self._add)
        self._run_to(self._ahead(self._head_start))

    @property
    def tokens(self) -> list[int]:
        return self._tokens

    def _sent_of(self, tokens: list[int]) -> int:
        count = max(min(self._sent - self._start, len(tokens)), 0)
        while self._tokens[:count] != tokens[:count]:
            count -= 1
        return count

    def _advance(self, reply: Sequence[int], new: list[int]) -> None:
        """The chain lives on only if it foresaw all of `new`."""
        self._start = len(reply)
        if self._tokens[: len(new)] == new:
            del self._tokens[: len(new)]
        else:
            self._tokens.clear()
            self._sent = self._draft_max = 0
            self._tell(self._drafter.begin, self._request, reply, self._add)

    def obey(self, ack: Ack) -> None:
        order, origin = ack.order, ack.position + len(ack.tokens)
        self._heard(ack)
        self._step = order.step
        self._send_max = min(origin + min(order.send_max, MAX_DRAFT_TOKENS), self._request.max_tokens)
        self._send_at = min(origin + order.send_at, self._send_max) if order.send_at > 0 else NEVER
        self._ordered = origin, order.draft_max
        self._draft_on()
        if self._start + len(self._tokens) >= self._send_at:
            self._send(self._acked_at)

    def unsend(self) -> None:
        super().unsend()
        self._sent, self._send_at = 0, NEVER

    def stop(self) -> None:
        self._tokens.clear()
        self._send_at = NEVER
        self._tell(self._drafter.run_to, 0)

    def _draft_on(self) -> None:
        self._run_to(self._ordered[0] + self._ahead(self._ordered[1]))

    def _run_to(self, position: int) -> None:
        if self._start + len(self._tokens) >= self._draft_max:
            self._token_began_at = self._clock.time()
        self._draft_max = min(position, self._request.max_tokens)
        self._tell(self._drafter.run_to, self._draft_max)

    def _add(self, given: int) -> None:
        sound = type(given) is int and 0 <= given <= LARGEST_COUNT and not self._broken
        if (token := given if sound else self._tell(checked_token, given)) is None:
            return
        now = self._clock.time()
        self._pace.observe(now - self._token_began_at)
        self._token_began_at = now
        self._tokens.append(token)
        if self._start + len(self._tokens) >= self._send_at:
            self._send(now)
        self.grew()

    def _send(self, now: float) -> None:
        start = self._start
        first, end = max(self._sent, start), min(start + len(self._tokens), self._send_max)
        if end > first:
            self._sent = end
            self._send_draft(now, first, self._tokens[first - start : end - start], first > start)
        more = self._step > 0 and end < self._send_max
        self._send_at = min(end + self._step, self._send_max) if more else NEVER
