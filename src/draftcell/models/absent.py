"""What a server has in place of a model, if it is only a disk."""

from collections.abc import Callable, Iterable
from math import inf

from draftcell.models.base import Job, Part, Verified
from draftcell.models.standin.words import Words
from draftcell.protocol.phone import Request

NO_MODEL = "this server has no model"


class NoVerifier:
    """Fills `Verifier`. It never ends a batch, so it is never measured, and nothing is admitted to it or lent to it."""

    max_batch = max_batch_tokens = cache_sequences = context_tokens = 1
    cache_tokens = tokenizer = 0
    obeys = frozenset[str]()
    fingerprint = ""
    text = Words()
    patience_s = inf

    def objection(self, request: Request) -> str:
        return NO_MODEL

    def vet(self, request: Request, done: Callable[[str, float], object]) -> None:
        done(NO_MODEL, 0.0)

    def at_hand(self, request: Request) -> bool:
        return True

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]]) -> None:
        pass

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return (Part(session, 0),)

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        pass

    def forget(self, session: bytes) -> None:
        pass
