"""Which tokens a grammar allows next, by llguidance."""

import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import lru_cache
from threading import Lock

import numpy as np
from llguidance import LLMatcher, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from draftcell.models.chats import common_length
from draftcell.models.real.grammar_trial import COMPILE_WITHIN_S, LIMITS, explained, try_grammar
from draftcell.models.real.tokenizer import RealText

# Without this, llguidance allows only its tokenizer's own split of forced text. With it, any token whose bytes fit
# is allowed, so a mask follows from the reply's text alone.
OPTIONS = '\n%llguidance {"no_forcing": true}\n'
VERDICTS_KEPT = 256
SPARES_KEPT = 64
# The limits count steps, and a step of an ambiguous grammar can take 0.4 s. So each reply also has an allowance of
# CPU, which each token adds this much to. Free text takes a tenth of it with 49,000 ids, and half with 250,000.
MASK_S = 0.004
ALLOWANCE_S = COMPILE_WITHIN_S


class CostlyGrammarError(Exception):
    """A reply's grammar has used up its allowance. Time differs between servers, so no token may follow from it."""


class Grammars:
    """Owns one model's vocabulary as llguidance needs it, and compiles grammars for it."""

    def __init__(self, text: RealText, vocabulary: int) -> None:
        tokens = _Vocabulary(text, vocabulary)
        self._can_end = bool(tokens.end_tokens)
        self._tokenizer = LLTokenizer(TokenizerWrapper(tokens), eos_token=tokens.end_tokens or None)
        self._try = lru_cache(VERDICTS_KEPT)(try_grammar)
        self._spares: deque[tuple[str, LLMatcher]] = deque(maxlen=SPARES_KEPT)
        self._spares_lock = Lock()

    def prepare(self, grammar: str) -> str:
        """Compile it for a reply that is to come, or say why it cannot be obeyed. Blocks, on any thread."""
        if not self._can_end:
            return "the model has no end token"
        if "%llguidance" in grammar:
            return "it may not set llguidance's options"
        if problem := self._try(grammar):
            return problem
        if (matcher := self._compile(grammar)).is_error():
            return explained(grammar, matcher.get_error())
        with self._spares_lock:
            self._spares.append((grammar, matcher))
        return ""

    def compile(self, grammar: str) -> LLMatcher:
        """Once for each reply. Even a deep copy shares its lexer, so one reply could use up another's limits."""
        with self._spares_lock:
            if spare := next((each for each in self._spares if each[0] == grammar), None):
                self._spares.remove(spare)
        return spare[1] if spare else self._compile(grammar)

    def _compile(self, grammar: str) -> LLMatcher:
        return LLMatcher(self._tokenizer, grammar + OPTIONS, log_level=0, limits=LIMITS)


class Match:
    """Owns one reply's place in its grammar."""

    def __init__(self, start: Callable[[], LLMatcher], exact: bool) -> None:
        """An `exact` match takes the same steps on any server, so that even llguidance's limits strike alike."""
        self._start = start
        self._exact = exact
        self._matcher = start()
        self._tokens: list[int] = []
        self._mask: bytes | None = None  # after those tokens
        self._allowance_s = ALLOWANCE_S

    def allowed(self, reply: Sequence[int]) -> NDArray[np.bool_]:
        """For each token, whether it may follow `reply`. None may, if llguidance has reached one of its limits."""
        self.follow(reply)
        mask: NDArray[np.bool_] = np.frombuffer(self._next_mask(), np.uint8) != 0
        return np.zeros_like(mask) if self._matcher.is_error() else mask

    def follow(self, reply: Sequence[int]) -> None:
        if list(reply[: len(self._tokens)]) != self._tokens:
            self._go_back(common_length(reply, self._tokens))
        for token in reply[len(self._tokens) :]:
            if self._exact:
                self._next_mask()
            self._matcher.consume_token(token)
            self._tokens.append(token)
            self._mask = None

    def _go_back(self, length: int) -> None:
        if self._exact or self._matcher.is_error() or not self._matcher.rollback(len(self._tokens) - length):
            self._matcher, length = self._start(), 0
        self._tokens, self._mask = self._tokens[:length], None

    def _next_mask(self) -> bytes:
        if self._mask is None:
            if self._exact and self._allowance_s < 0:
                raise CostlyGrammarError
            began = time.thread_time()
            self._mask = self._matcher.compute_logit_bias()
            self._allowance_s = min(self._allowance_s + MASK_S - (time.thread_time() - began), ALLOWANCE_S)
        return self._mask


class _Vocabulary:
    """A tokenizer, as llguidance takes one. To it, a token that starts with the byte 0xFF is a control token."""

    bos_token_id = None

    def __init__(self, text: RealText, size: int) -> None:
        self.end_tokens = sorted(token for token in text.end_tokens if token < size)
        self.eos_token_id = self.end_tokens[0] if self.end_tokens else 0
        self._text = text
        self._size = size

    @property
    def tokens(self) -> list[bytes]:
        pieces = (b"" if token in self.end_tokens else self._text.piece(token) for token in range(self._size))
        return [piece or b"\xff<%d>" % token for token, piece in enumerate(pieces)]

    def __call__(self, text: bytes) -> list[int]:
        return []  # only forcing would need text to be split
