"""The drafter for a real model."""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from weakref import WeakKeyDictionary

import numpy as np

from draftcell.models.base import Guesses
from draftcell.models.memo import Memo
from draftcell.models.real.cache import NO_IDS, KvCache, Span
from draftcell.models.real.choice import Chooser, Logits
from draftcell.models.real.grammars import NoAnswerError
from draftcell.models.real.model import PASS_TOKENS, CausalModel
from draftcell.models.real.prompts import KEY_BYTES, split_prompt
from draftcell.protocol.phone import Request

GUESSES = 4
PROMPTS_KEPT = 256


@dataclass
class _Step:
    key: bytes
    request: Request
    text: list[int]  # the reply so far, and the path
    done: Callable[[Guesses], object]


class RealDrafter:
    """One phone's drafter. Call it inside the event loop that it is to answer on."""

    def __init__(self, model: CausalModel) -> None:
        self.tokenizer = model.text.tokenizer
        self._key = secrets.token_bytes(KEY_BYTES)
        self._steps = _steps(model, asyncio.get_running_loop())

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self._steps.start(self, _Step(self._key, request, [*tokens, *path], done))

    def abandon(self) -> None:
        self._steps.waiting.pop(self, None)


class _DraftSteps:
    """Owns the cache that a model's drafters share, and runs all their waiting steps in one pass."""

    def __init__(self, model: CausalModel, loop: asyncio.AbstractEventLoop) -> None:
        self.waiting: dict[RealDrafter, _Step] = {}
        self._latest: WeakKeyDictionary[RealDrafter, tuple[bytes, Request]] = WeakKeyDictionary()
        self._model = model
        self._loop = loop
        self._running = False
        self._cache = KvCache()
        self._chooser = Chooser(model.text, model.vocabulary, exact=False)
        self._split = Memo(partial(split_prompt, model.text), PROMPTS_KEPT)

    def start(self, drafter: RealDrafter, step: _Step) -> None:
        self.waiting[drafter] = step
        self._latest[drafter] = step.key, step.request
        self._loop.call_soon(self._run)

    def _run(self) -> None:
        if self.waiting and not self._running:
            self._running, steps = True, dict(self.waiting)
            texts = list(self._latest.values())
            work = self._loop.run_in_executor(self._model.thread, self._pass, list(steps.values()), texts)
            work.add_done_callback(partial(self._answer, steps))

    def _answer(self, steps: dict[RealDrafter, _Step], work: asyncio.Future[list[Guesses]]) -> None:
        self._running = False
        for (drafter, step), guesses in zip(steps.items(), work.result(), strict=True):
            if guesses and self.waiting.get(drafter) is step:
                del self.waiting[drafter]
                step.done(guesses)
        self._run()

    def _pass(self, steps: list[_Step], texts: list[tuple[bytes, Request]]) -> list[Guesses]:
        """A step whose text is still being prefilled gets no guesses, and stays for the next pass."""
        shared = (self._split(request).shared for _, request in texts)
        self._cache.drop_all_but({key for key, _ in texts}.union(*shared))
        self._chooser.forget_all_but({key for key, _ in texts})
        spans: list[Span] = []
        scored: list[_Step] = []
        found: dict[bytes, Guesses] = {}
        for step in steps:
            if self._split(step.request).length + len(step.text) > self._model.context_tokens:
                found[step.key] = [(0, 0.0)]  # any guess is as good, and the phone may be waiting for a full draft
            elif self._plan(step, spans):
                scored.append(step)
        for step, logits in zip(scored, self._model.run(self._cache, spans), strict=True):
            try:
                found[step.key] = ranked_guesses(self._chooser.scores(step.key, logits[0], step.request, step.text))
            except NoAnswerError:
                found[step.key] = ranked_guesses(logits[0])
        self._cache.settle()
        return [found.get(step.key, ()) for step in steps]

    def _plan(self, step: _Step, spans: list[Span]) -> bool:
        """Going to another branch computes its few tokens again, which adds next to nothing to a pass."""
        prompt = self._split(step.request)
        # A target with a larger output layer may use ids that this model lacks.
        known = np.array([token if token < self._model.vocabulary else 0 for token in step.text], np.int32)
        own, context = np.concatenate((prompt.own, known)), NO_IDS
        for key, tokens in (*prompt.shared.items(), (step.key, own[:-1])):
            affordable = self._cache.held(key, tokens) + max(PASS_TOKENS - sum(len(span.tokens) for span in spans), 0)
            context = self._cache.hold(key, tokens[:affordable], context, spans)
            if affordable < len(tokens):
                return False
        spans.append(self._cache.branch(context, [int(own[-1])], [-1]))
        self._cache.keep(step.key, spans[-1], [0])
        return True


_steps = cache(_DraftSteps)


def ranked_guesses(scored: Logits) -> Guesses:
    best = np.argpartition(scored, -GUESSES)[-GUESSES:]
    best = best[scored[best] > -np.inf]
    if not best.size:
        return [(0, 0.0)]  # the path has left the grammar
    weights = np.exp(scored - scored.max())
    return sorted(zip(best.tolist(), (weights[best] / weights.sum()).tolist(), strict=True), key=lambda each: -each[1])
