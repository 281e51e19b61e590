"""From logits to a token, in the same way for verifier and drafter."""

import math
import time
from collections.abc import Container, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from draftcell.models.memo import Memo
from draftcell.models.noise import noise
from draftcell.models.penalties import Logits as Logits
from draftcell.models.penalties import penalised
from draftcell.models.real.grammar_steps import Task
from draftcell.models.real.grammars import STUCK_S, Grammars, Match
from draftcell.models.real.tokenizer import RealText
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request


class Chooser:
    """Applies a request's rules to logits. It owns each reply's place in its grammar, which only saves work."""

    def __init__(self, text: RealText, vocabulary: int, *, exact: bool) -> None:
        self.grammars = Grammars(text, vocabulary)
        self._end_tokens = [token for token in text.end_tokens if token < vocabulary]
        self._exact = exact
        self._prompt_tokens = Memo(partial(_distinct_tokens, text), 2 * MAX_SEATS)
        self.matches: dict[bytes, Match] = {}

    def choose(
        self, key: bytes, logits: Logits, request: Request, reply: Sequence[int], wait_s: float = STUCK_S
    ) -> int | None:
        """The token that follows `reply`, or None if the rules allow none. It does not depend on `key`."""
        scored = self.scores(key, logits, request, reply, wait_s)
        best = int(scored.argmax())
        return None if scored[best] == -np.inf else best

    def scores(
        self, key: bytes, logits: Logits, request: Request, reply: Sequence[int], wait_s: float = STUCK_S
    ) -> Logits:
        """The rules apply in vLLM's order. A token that they forbid scores minus infinity.

        Raises `NoAnswerError` if a grammar has not answered within `wait_s`.
        """
        if (rules := request.decoding) is not None:
            if rules.grammar:
                allowed = self._match(key, rules.grammar).allowed(reply, time.monotonic() + wait_s)
                logits = np.where(allowed[: len(logits)], logits, -np.inf)
            if len(reply) < rules.min_tokens:
                logits = logits.copy()
                logits[self._end_tokens] = -np.inf
            prompt = self._prompt_tokens(request) if rules.repetition_penalty != 1 else ()
            logits = penalised(logits, rules, prompt, reply)
            if request.temperature and rules.min_p:
                least = float(logits.max()) + request.temperature * math.log(rules.min_p)
                logits = np.where(logits >= least, logits, -np.inf)
            if request.temperature and (rules.top_k or rules.top_p < 1) and logits.max() > -np.inf:
                least = _least_kept(logits, request.temperature, rules.top_k, rules.top_p)
                logits = np.where(logits >= least, logits, -np.inf)
        return scores(logits, request, len(reply))

    def follow(self, key: bytes, request: Request, reply: Sequence[int]) -> None:
        """Let a grammar catch up with its reply while the model runs. It never waits."""
        if request.decoding is not None and request.decoding.grammar:
            self._match(key, request.decoding.grammar).follow(reply)

    def forget(self, key: bytes) -> None:
        self.matches.pop(key, None)

    def forget_all_but(self, keys: Container[bytes]) -> None:
        self.matches = {key: match for key, match in self.matches.items() if key in keys}

    def _match(self, key: bytes, grammar: str) -> Match:
        if key not in self.matches or self.matches[key].task.grammar != grammar:
            self.matches[key] = Match(self.grammars, Task(grammar, exact=self._exact))
        return self.matches[key]


def _distinct_tokens(text: RealText, request: Request) -> NDArray[np.integer]:
    """Of its whole prompt, however that is cut into blocks."""
    return np.unique(text.encode(request.text))


def _least_kept(logits: Logits, temperature: float, top_k: int, top_p: float) -> float:
    """The lowest logit among the `top_k` highest, and then among the fewest of those with `top_p` of their mass."""
    if 0 < top_k < len(logits):
        logits = np.partition(logits, -top_k)[-top_k:]
    if top_p == 1:
        return float(logits.min())
    falling = np.sort(logits)[::-1].astype(np.float64)
    with np.errstate(over="ignore"):  # at a temperature near zero
        mass = np.cumsum(np.exp((falling - falling[0]) / temperature))
    return float(falling[np.searchsorted(mass, top_p * mass[-1])])


def scores(logits: Logits, request: Request, position: int) -> Logits:
    """The highest score is the token. With Gumbel noise that is a fair sample at the request's temperature."""
    return logits + request.temperature * noise(request.seed, position, len(logits)) if request.temperature else logits
