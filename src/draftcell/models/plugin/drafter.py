"""A plug-in's drafter, as a phone sees it."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import index

from draftcell.models.base import Guesses
from draftcell.models.plugin.find import describe, find_engine, loading
from draftcell.models.plugin.interfaces import EngineError
from draftcell.protocol.phone import Request

MOST_GUESSES = 4

log = logging.getLogger(__name__)


class PluginDrafter:
    """Owns the drafter's thread. A step that fails gives no guess, and the reply goes on at the verifier's pace."""

    def __init__(self, model: str, threads: int) -> None:
        engine = find_engine(model)
        with loading(model):
            self._drafter = engine.drafter(threads)
        self.tokenizer = engine.text.tokenizer
        self._thread = ThreadPoolExecutor(1, "drafter")
        self._step: asyncio.Future[Guesses] | None = None
        self._failed = False

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self.abandon()
        self._step = asyncio.wrap_future(self._thread.submit(self.checked_guess, request, [*tokens, *path]))
        self._step.add_done_callback(partial(self._finish, done))

    def abandon(self) -> None:
        if self._step is not None:
            self._step.cancel()
            self._step = None

    def checked_guess(self, request: Request, tokens: Sequence[int]) -> Guesses:
        """Blocks."""
        guesses = [(index(token), float(chance)) for token, chance in self._drafter.guess(request, tokens)]
        if not 0 < len(guesses) == len(dict(guesses)) <= MOST_GUESSES:
            raise EngineError(f"a step must give from 1 to {MOST_GUESSES} different tokens")
        if not all(0 <= token < 2**31 and 0 <= chance <= 1 for token, chance in guesses):
            raise EngineError("a guess must be a token id and a confidence from 0 to 1")
        return guesses

    def _finish(self, done: Callable[[Guesses], object], step: asyncio.Future[Guesses]) -> None:
        if step.cancelled():
            return
        if isinstance(error := step.exception(), Exception):
            if not self._failed:
                log.warning("the drafter failed, so replies may be slower: %s", describe(error))
            self._failed = True
        elif step is self._step:
            done(step.result())
