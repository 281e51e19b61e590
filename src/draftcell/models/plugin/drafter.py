"""A plug-in's drafter, as a phone sees it."""

import asyncio
import logging
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from threading import Thread, current_thread

from draftcell.models.base import Guesses
from draftcell.models.guesses import checked_token
from draftcell.models.plugin.find import describe, find_engine, loading
from draftcell.models.plugin.interfaces import EngineError
from draftcell.protocol.phone import Request

MOST_GUESSES = 4
EXIT_WITHIN_S = 5.0

Steps = SimpleQueue[Callable[[], None] | None]

log = logging.getLogger(__name__)


class PluginDrafter:
    """Owns the drafter's thread. A step that fails gives no guess, and the reply goes on at the verifier's pace."""

    def __init__(self, model: str, threads: int) -> None:
        engine = find_engine(model)
        with loading(model):
            self._drafter = engine.drafter(threads)
        self.tokenizer = engine.text.tokenizer
        self._steps = Steps()
        thread = Thread(target=_take_steps, args=(self._steps,), name="drafter", daemon=True)
        thread.start()
        weakref.finalize(self, _stop, self._steps, thread)
        self._step: asyncio.Future[Guesses] | None = None
        self._failed = False

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self.abandon()
        step = Future[Guesses]()
        self._steps.put(partial(self._take, step, request, [*tokens, *path]))
        self._step = asyncio.wrap_future(step)
        self._step.add_done_callback(partial(self._finish, done))

    def abandon(self) -> None:
        if self._step is not None:
            self._step.cancel()
            self._step = None
        with suppress(Empty):  # or steps would pile up behind one that has hung
            self._steps.get_nowait()

    def checked_guess(self, request: Request, tokens: Sequence[int]) -> Guesses:
        """Blocks."""
        guesses = [(checked_token(token), float(chance)) for token, chance in self._drafter.guess(request, tokens)]
        if not 0 < len(guesses) == len(dict(guesses)) <= MOST_GUESSES:
            raise EngineError(f"a step must give from 1 to {MOST_GUESSES} different tokens")
        if not all(0 <= chance <= 1 for _, chance in guesses):
            raise EngineError("a guess must be a token id and a confidence from 0 to 1")
        return guesses

    def _take(self, step: Future[Guesses], request: Request, tokens: Sequence[int]) -> None:
        if step.set_running_or_notify_cancel():
            try:
                step.set_result(self.checked_guess(request, tokens))
            except BaseException as error:
                step.set_exception(EngineError(describe(error)))

    def _finish(self, done: Callable[[Guesses], object], step: asyncio.Future[Guesses]) -> None:
        if step.cancelled():
            return
        if isinstance(error := step.exception(), Exception):
            if not self._failed:
                log.warning("the drafter failed, so replies may be slower: %s", describe(error))
            self._failed = True
        elif step is self._step:
            done(step.result())


def _take_steps(steps: Steps) -> None:
    for step in iter(steps.get, None):
        step()
        del step  # which would keep its drafter alive


def _stop(steps: Steps, thread: Thread) -> None:
    """An executor would keep an app from exiting for as long as a step hangs. Exiting in mid-step can abort it."""
    steps.put(None)
    if thread is not current_thread():
        thread.join(EXIT_WITHIN_S)
