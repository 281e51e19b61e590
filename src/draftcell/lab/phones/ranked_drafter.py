"""The stand-in for a drafter's whole forward pass: a few ranked guesses, each with a confidence."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import partial
from hashlib import sha512
from struct import Struct

from draftcell.models.base import Guesses
from draftcell.models.standin.hashed import TOKENIZER, VOCABULARY, advance, first_state, next_token
from draftcell.ports import Clock, Timer
from draftcell.protocol.phone import Request

# Fitted to SmolLM2-135M and 360M drafting for the 1.7B model.
CONCENTRATION = 2.25  # of the Beta distribution of the first guess's chance
RUNNERS_UP = (0.55, 0.38, 0.25)  # each one's part of the chance that is left
NOISE = 0.1  # in a reported confidence

WORD = 2.0**-32
_words = Struct("<16I").unpack


class PacedRankedDrafter(ABC):
    """Owns the time that a simulated phone takes for each step."""

    tokenizer = TOKENIZER

    def __init__(self, clock: Clock, tokens_s: float) -> None:
        self._clock = clock
        self._step_s = 1 / tokens_s
        self._step: tuple[Callable[[], Guesses], Callable[[Guesses], object]] | None = None
        self._timer: Timer | None = None
        self._due = 0.0
        self._answering = False

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self.abandon()
        self._step = self._prepare(request, tokens, path), done
        # A step that follows another at once counts from when that was due, so a late timer does not slow the phone.
        self._due = (self._due if self._answering else self._clock.time()) + self._step_s
        self._answering = False
        self._timer = self._clock.call_at(self._due, self._answer)

    def abandon(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._step = None

    def _answer(self) -> None:
        if self._step is not None:
            guesses, done = self._step
            self._timer = self._step = None
            self._answering = True
            done(guesses())
            self._answering = False

    @abstractmethod
    def _prepare(self, request: Request, tokens: Sequence[int], path: Sequence[int]) -> Callable[[], Guesses]:
        """The step's work, to be done only if it is not abandoned."""


class RankedHashDrafter(PacedRankedDrafter):
    """Owns one phone's true agreement and bias. Every draw is a hash of its seed and the text."""

    def __init__(
        self,
        clock: Clock,
        model_seed: int,
        phone_seed: int,
        tokens_s: float,
        agreement: float,
        guesses: int,
        bias: float,
    ) -> None:
        super().__init__(clock, tokens_s)
        self.agreement = agreement  # may be changed between replies
        self._model_seed = model_seed
        self._salt = phone_seed.to_bytes(8, "little")
        self._parts = (*RUNNERS_UP, 0.0)[:guesses]
        self._bias = bias
        self._request: Request | None = None
        self._final = (0, b"")  # the length of the reply at the last step, and the target's state there

    def _prepare(self, request: Request, tokens: Sequence[int], path: Sequence[int]) -> Callable[[], Guesses]:
        length, state = self._final
        if request is not self._request or length > len(tokens):
            self._request, length, state = request, 0, first_state(self._model_seed, request)
        if length < len(tokens):
            state = advance(state, tokens[length:])
        self._final = len(tokens), state
        return partial(self._guesses, advance(state, path))

    def _guesses(self, state: bytes) -> Guesses:
        digest = sha512(self._salt + state).digest()
        words = _words(digest)
        agreement = min(max(self.agreement, 0.01), 0.99)
        chance = _beta(CONCENTRATION * agreement, CONCENTRATION * (1 - agreement), digest)
        target, luck, left = next_token(state), words[0] * WORD, 1.0
        taken, guesses = [0, target], []
        for part, word in zip(self._parts, words[1:], strict=False):
            if 0 <= luck < chance:
                token = target
            else:
                token = word % VOCABULARY
                while token in taken:
                    token = (token + 1) % VOCABULARY
                taken.append(token)
            confidence = chance**self._bias * (1 - NOISE + 2 * NOISE * word * WORD)
            guesses.append((token, confidence if confidence < 1 else 1.0))
            luck -= chance
            left -= chance
            chance = min(chance, part * left) if left > 0 else 0.0
        return guesses


def _beta(alpha: float, beta: float, digest: bytes) -> float:
    """Jöhnk's method, on the words of the digest that the guesses do not use. About half of its tries succeed."""
    while True:
        words = _words(digest)
        for index in range(6, 16, 2):
            x: float = ((words[index] + 1) * WORD) ** (1 / alpha)
            y: float = ((words[index + 1] + 1) * WORD) ** (1 / beta)
            if 0 < x + y <= 1:
                return x / (x + y)
        digest = sha512(digest).digest()
