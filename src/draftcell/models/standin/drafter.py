"""The stand-in drafter: it knows the hash target, errs as often as it is told to, and takes its time."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from struct import Struct

from draftcell.models.standin.hashed import (
    TOKENIZER,
    VOCABULARY,
    advance,
    first_state,
    new_hash,
    next_state,
    next_token,
)
from draftcell.ports import Clock, Timer
from draftcell.protocol.phone import Request

_first_word = Struct("<Q").unpack_from


class PacedDrafter(ABC):
    """Owns the time that a simulated phone takes for each token of a chain."""

    tokenizer = TOKENIZER

    def __init__(self, clock: Clock, tokens_s: float) -> None:
        self._clock = clock
        self._token_s = 1 / tokens_s
        self._emit: Callable[[int], object] = lambda token: None
        self._position = 0
        self._limit = 0
        self._due = 0.0
        self._timer: Timer | None = None

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        self.run_to(0)
        self._position, self._emit = len(tokens), emit
        self._root(request, tokens)

    def run_to(self, position: int) -> None:
        self._limit = position
        if self._timer is None:
            if position > self._position:
                self._due = self._clock.time() + self._token_s
                self._timer = self._clock.call_at(self._due, self._draft)
        elif position <= self._position:
            self._timer.cancel()
            self._timer = None

    def _draft(self) -> None:
        token = self._token(self._position)
        self._position += 1
        # Counting from when the token was due keeps a late timer from slowing the phone.
        self._due += self._token_s
        self._timer = self._clock.call_at(self._due, self._draft) if self._position < self._limit else None
        self._emit(token)

    @abstractmethod
    def _root(self, request: Request, tokens: Sequence[int]) -> None:
        """A chain begins after these tokens."""

    @abstractmethod
    def _token(self, position: int) -> int:
        """The chain's next token."""


class HashDrafter(PacedDrafter):
    def __init__(self, clock: Clock, model_seed: int, phone_seed: int, tokens_s: float, agreement: float) -> None:
        super().__init__(clock, tokens_s)
        self.agreement = agreement  # may be changed between replies
        self._model_seed = model_seed
        self._salt = phone_seed.to_bytes(8, "little")
        self._request: Request | None = None
        self._length = 0  # of the reply at the last `begin`
        self._final = b""  # the target's state there, but for `_unhashed`
        self._unhashed: list[int] = []  # they wait for the next draft, which a busy cell may never ask for
        self._state: bytes | None = None  # at the end of the chain, once it has a token

    def _root(self, request: Request, tokens: Sequence[int]) -> None:
        if request is not self._request or self._length > len(tokens):
            self._length, self._final, self._unhashed = 0, first_state(self._model_seed, request), []
        self._unhashed += tokens[self._length :]
        self._request, self._length, self._state = request, len(tokens), None

    def _token(self, position: int) -> int:
        if self._state is None:
            self._state = self._final = advance(self._final, self._unhashed)
            self._unhashed = []
        state, hashing = self._state, new_hash()
        hashing.update(self._salt + state)
        token = next_token(state)
        if (luck := _first_word(hashing.digest())[0]) >= self.agreement * 2.0**64:
            token = (token + 1 + luck % (VOCABULARY - 1)) % VOCABULARY
        self._state = next_state(state, token)
        return token
