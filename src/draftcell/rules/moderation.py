"""Requests while a moderation service looks at them."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from hashlib import sha256
from math import inf
from typing import NamedTuple, Protocol

from draftcell.models.text import Text
from draftcell.ports import Clock
from draftcell.protocol.phone import Request, encode
from draftcell.rules.turns import as_plain_text
from draftcell.settings import ModerationSettings

KEPT_S = 60.0  # a finding is, so that a rider who waits for a seat, or asks for several choices, costs one call

Wait = Callable[[], Callable[[], object]]  # puts a request aside, and gives what takes it up again


class ModerationOutcome(Enum):
    PASSED = auto()
    FLAGGED = auto()
    UNREADABLE = auto()  # the service is up, and will not take this text
    DOWN = auto()


class ModerationFinding(NamedTuple):
    outcome: ModerationOutcome
    categories: tuple[str, ...] = ()


class Moderator(Protocol):
    def screen(self, settings: ModerationSettings, text: str, done: Callable[[ModerationFinding], object]) -> None:
        """Call `done` once, later, and within the settings' timeout."""


def riders_text(text: Text, request: Request) -> str:
    """All that the phone has chosen: every turn, since it may make any up, and a grammar, which can dictate a reply.

    The operator's own text is left out, or one notice of an accident could have every rider refused.
    """
    laid_out = request.laid_out()
    said = as_plain_text(text, "".join(laid_out.blocks[laid_out.public :]))
    if request.decoding is not None and request.decoding.grammar:
        return f"{said}\n{request.decoding.grammar}"
    return said


@dataclass(slots=True)
class _Call:
    digest: bytes  # of the text and the settings
    waiting: list[Callable[[], object]]  # takes up each of the rider's requests, in the order in which they came
    finding: ModerationFinding | None = None
    until: float = inf


class Screening:
    """Owns each rider's latest call. She has one under way at a time, so that no phone can flood the service."""

    def __init__(self, text: Text, clock: Clock) -> None:
        self._text = text
        self._clock = clock
        self._calls: dict[str, _Call] = {}  # by rider, in the order in which they were made

    def finding(
        self, moderator: Moderator, settings: ModerationSettings, rider: str, request: Request, wait: Wait
    ) -> ModerationFinding | None:
        """None if it is not yet known. `wait` has then been called, and what it gave is called when to ask again."""
        call = self._calls.get(rider)
        if call is not None and call.finding is None:
            call.waiting.append(wait())  # she may have several links, and each is owed an answer
            return None
        said = riders_text(self._text, request)
        digest = sha256(encode((settings, said))).digest()
        if call is not None and call.finding is not None and call.digest == digest:
            if call.finding.outcome is ModerationOutcome.DOWN:
                del self._calls[rider]  # it may be up for her next try
            return call.finding
        self._calls.pop(rider, None)
        call = self._calls[rider] = _Call(digest, [wait()])
        moderator.screen(settings, said, partial(self._found, call))
        return None

    def review(self, now: float) -> None:
        while self._calls and next(iter(self._calls.values())).until <= now:
            del self._calls[next(iter(self._calls))]

    def _found(self, call: _Call, finding: ModerationFinding) -> None:
        """Only a digest of the text is kept from here on."""
        waiting, call.waiting = call.waiting, []
        call.finding, call.until = finding, self._clock.time() + KEPT_S
        for take_up in waiting:
            take_up()
