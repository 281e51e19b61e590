"""Which tokens a grammar allows next, by llguidance."""

import re
from collections.abc import Callable, Sequence
from functools import lru_cache

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper
from numpy.typing import NDArray

from draftcell.models.chats import common_length
from draftcell.models.real.tokenizer import RealText

# Without this, llguidance allows only its tokenizer's own split of forced text. With it, any token whose bytes fit
# is allowed, so a mask follows from the reply's text alone.
OPTIONS = '\n%llguidance {"no_forcing": true}\n'
# Phones write the grammars, so the memory and the time that one may take are bounded.
LIMITS = LLParserLimits(
    max_lexer_states=50_000, initial_lexer_fuel=250_000, max_grammar_size=50_000, verbose_errors=False
)
VERDICTS_KEPT = 256


class Grammars:
    """Owns one model's vocabulary as llguidance needs it, and compiles grammars for it."""

    def __init__(self, text: RealText, vocabulary: int) -> None:
        tokens = _Vocabulary(text, vocabulary)
        self._can_end = bool(tokens.end_tokens)
        self._tokenizer = LLTokenizer(TokenizerWrapper(tokens), eos_token=tokens.end_tokens or None)
        self.problem = lru_cache(VERDICTS_KEPT)(self._problem)

    def _problem(self, grammar: str) -> str:
        """Why the grammar cannot be obeyed; empty if it can."""
        if not self._can_end:
            return "the model has no end token"
        if "%llguidance" in grammar:
            return "it may not set llguidance's options"
        return re.sub(r"^at \d+\(\d+\): (?=failed)", "", self.compile(grammar).get_error().partition("\n")[0])[:300]

    def compile(self, grammar: str) -> LLMatcher:
        """Once for each reply. Even a deep copy shares its lexer, so one reply could use up another's limits."""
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
            self._mask = self._matcher.compute_logit_bias()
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
