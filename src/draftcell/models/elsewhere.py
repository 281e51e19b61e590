"""What a station has in place of a verifier, if all of its riders are checked on other servers."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from draftcell.models.base import Part, RequestReader
from draftcell.models.standin.hashed import HashVerifier
from draftcell.ports import Clock
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import ModelSettings

USUAL_PREFILL_TOKEN_MS = 0.1


class Elsewhere(HashVerifier):
    """Fills `Verifier` with a model's own reader and no engine, so no session is ever its own.

    It judges and counts a request just as the model's verifiers do. It runs only the batches that measure it. They take
    the time that the settings say, which the cell's policy then plans by. It has a cache, so that its cell keeps track
    of what its helpers have prefilled.
    """

    obeys = frozenset(Decoding.__struct_fields__)  # it is for the engine that answers to say which it does not

    def __init__(self, settings: ModelSettings, clock: Clock, reader: RequestReader) -> None:
        super().__init__(replace(settings, prefill_token_ms=settings.prefill_token_ms or USUAL_PREFILL_TOKEN_MS), clock)
        self.text, self.tokenizer = reader.text, reader.text.tokenizer
        self._reader = reader

    def objection(self, request: Request) -> str:
        return self._reader.objection(request)

    def vet(self, request: Request, done: Callable[[str, float], object], context_tokens: int = 0) -> None:
        self._reader.vet(request, done, context_tokens)

    def at_hand(self, request: Request) -> bool:
        return self._reader.at_hand(request)

    def read_ahead(self, requests: Iterable[tuple[bytes, Request]]) -> None:
        self._reader.read_ahead(requests)

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        return self._reader.parts(session, request)
