"""Drafters that replay a real drafter's recorded guesses, since one machine cannot lend a processor to each phone.

After a wrong guess they carry on with the guesses that followed the right one. Those cannot count, and look no
different, so a phone spends as much on a doomed branch as on a live one.
"""

import asyncio
from collections.abc import Callable, Sequence

from model_prompts import Recording

from draftcell.models.base import Guesses
from draftcell.protocol.phone import Request


class RankedReplay:
    def __init__(self, tokenizer: int, recorded: list[Recording], steps_s: float, guesses: int) -> None:
        self.tokenizer = tokenizer
        self._recorded = {recording.prompt: recording.guesses for recording in recorded}
        self._step_s = 1 / steps_s
        self._guesses = guesses
        self._timer: asyncio.TimerHandle | None = None

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self.abandon()
        recorded = self._recorded[request.prompt]
        guesses = recorded[(len(tokens) + len(path)) % len(recorded)][: self._guesses]
        self._timer = asyncio.get_running_loop().call_later(self._step_s, done, guesses)

    def abandon(self) -> None:
        if self._timer is not None:
            self._timer.cancel()


class PlainReplay:
    """Only the first guess, and no confidence."""

    def __init__(self, ranked: RankedReplay) -> None:
        self.tokenizer = ranked.tokenizer
        self._ranked = ranked
        self._text: list[int] = []
        self._limit = 0

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        self.run_to(0)
        self._request, self._text, self._emit = request, list(tokens), emit

    def run_to(self, position: int) -> None:
        idle, self._limit = len(self._text) >= self._limit, position
        if position <= len(self._text):
            self._ranked.abandon()
        elif idle:
            self._ranked.guess(self._request, self._text, (), self._guessed)

    def _guessed(self, guesses: Guesses) -> None:
        self._text.append(guesses[0][0])
        if len(self._text) < self._limit:
            self._ranked.guess(self._request, self._text, (), self._guessed)
        self._emit(guesses[0][0])
