"""The stand-in drafter: it knows the hash target, errs as often as it is told to, and takes its time."""

import math
from collections.abc import Callable, Sequence
from hashlib import sha256

from draftcell.models.hashed import TOKENIZER, VOCABULARY, advance, first_state, next_token
from draftcell.ports import Clock, Timer
from draftcell.protocol.phone import Request

ROUNDING_S = 1e-5  # sums of times since 1970 differ by this much with the order of adding


class HashDrafter:
    tokenizer = TOKENIZER

    def __init__(self, clock: Clock, model_seed: int, phone_seed: int, tokens_s: float, agreement: float) -> None:
        self.agreement = agreement  # may be changed between replies
        self._clock = clock
        self._model_seed = model_seed
        self._salt = phone_seed.to_bytes(8, "little")
        self._token_s = 1 / tokens_s
        self._request: Request | None = None
        self._final = (0, b"")  # the length of the reply at the last `begin`, and the target's state there
        self._emit: Callable[[int], object] = lambda token: None
        self._state = b""
        self._position = 0
        self._limit = 0
        self._needed = 0
        self._due = 0.0  # when the token in progress is done
        self._emitting = False
        self._timer: Timer | None = None
        self._timer_at = 0.0

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        self.run_to(0)
        self._needed = 0
        length, state = self._final
        if request is not self._request or length > len(tokens):
            length, state = 0, first_state(self._model_seed, request)
        self._request, self._emit = request, emit
        self._final = self._position, self._state = len(tokens), advance(state, tokens[length:])

    def run_to(self, position: int) -> None:
        if self._position >= self._limit:
            self._due = self._clock.time() + self._token_s
        self._limit = position
        self._arm()

    def needed_at(self, position: int) -> None:
        """Tokens take their time all the same, but one timer serves for all of them up to `position`."""
        self._needed = position
        if not self._emitting:
            self._catch_up(self._clock.time())

    def _wake(self) -> None:
        self._timer = None
        self._catch_up(max(self._clock.time(), self._timer_at) + ROUNDING_S)

    def _catch_up(self, now: float) -> None:
        self._emitting = True
        while self._due <= now and self._position < self._limit:
            state = self._state
            token = next_token(state)
            luck = int.from_bytes(sha256(self._salt + state).digest()[:8], "little")
            if luck >= self.agreement * 2.0**64:
                token = (token + 1 + luck % (VOCABULARY - 1)) % VOCABULARY
            self._state = advance(state, (token,))
            self._position += 1
            # Counting from when the token was due keeps a late timer from slowing the phone.
            self._due += self._token_s
            self._emit(token)
        self._emitting = False
        self._arm()

    def _arm(self) -> None:
        ahead = max(min(self._needed, self._limit) - self._position - 1, 0)
        when = self._due + ahead * self._token_s if self._position < self._limit else math.inf
        if self._timer is not None and abs(when - self._timer_at) > ROUNDING_S:
            self._timer.cancel()
            self._timer = None
        if self._timer is None and when < math.inf:
            self._timer_at, self._timer = when, self._clock.call_at(when, self._wake)
