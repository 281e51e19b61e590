"""What a station has in place of a verifier, if all of its riders are checked on other servers."""

from msgspec.structs import replace

from draftcell.models.standin.hashed import HashVerifier
from draftcell.models.text import Text
from draftcell.ports import Clock
from draftcell.settings import ModelSettings

USUAL_PREFILL_TOKEN_MS = 0.1


class Elsewhere(HashVerifier):
    """Fills `Verifier` with a model's text and no engine, so no session is ever its own.

    It runs only the batches that measure it. They take the time that the settings say, which the cell's policy then
    plans by. It has a cache, so that its cell keeps track of what its helpers have prefilled.
    """

    def __init__(self, settings: ModelSettings, clock: Clock, text: Text) -> None:
        super().__init__(replace(settings, prefill_token_ms=settings.prefill_token_ms or USUAL_PREFILL_TOKEN_MS), clock)
        self.text, self.tokenizer = text, text.tokenizer
