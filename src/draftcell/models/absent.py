"""What a server has in place of a model, if it is only a disk."""

from collections.abc import Callable
from math import inf

from draftcell.models.base import Job, Part, RequestReader, Verified
from draftcell.models.standin.words import Words
from draftcell.models.text import Text
from draftcell.protocol.phone import Request

NO_MODEL = "this server has no model"


class NoVerifier(RequestReader):
    """Fills `Verifier`. It never ends a batch, so it is never measured, and nothing is admitted to it or lent to it."""

    max_batch = max_batch_tokens = cache_sequences = context_tokens = 1
    cache_tokens = tokenizer = 0
    obeys = frozenset[str]()
    fingerprint = ""
    text: Text = Words()
    patience_s = inf

    def objection(self, request: Request) -> str:
        return NO_MODEL

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return (Part(session, 0),)

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        pass

    def forget(self, session: bytes) -> None:
        pass
