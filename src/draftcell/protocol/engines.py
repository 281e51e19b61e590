"""An engine is a model as one kind of verifier runs it. A session belongs to the engine that gave its first token."""

from hashlib import sha256
from typing import Annotated

from msgspec import Meta, Struct

from draftcell.protocol.wording import Wording

TOKENIZER_BITS, FINGERPRINT_BYTES = 23, 5
NOBODY = 0  # the identity of no engine

EngineId = Annotated[int, Meta(ge=0, le=2**63 - 1)]


def identity(fingerprint: str, tokenizer: int) -> int:
    """It begins with the tokenizer, so that a saved reply still says who can read it once its engine has gone."""
    digest = int.from_bytes(sha256(fingerprint.encode()).digest()[:FINGERPRINT_BYTES])
    return tokenizer % 2**TOKENIZER_BITS << 8 * FINGERPRINT_BYTES | digest if fingerprint else NOBODY


def readable(engine: int, tokenizer: int) -> bool:
    """By a phone with that tokenizer. One that names none is taken at its word."""
    return not tokenizer or engine >> 8 * FINGERPRINT_BYTES == tokenizer % 2**TOKENIZER_BITS


class EngineProfile(Struct, array_like=True, frozen=True, gc=False):
    """What a primary must know of a verifier's engine, to give it new sessions."""

    identity: EngineId = NOBODY
    obeys: frozenset[str] = frozenset()
    context_tokens: int = 0
    pilot: bool = False  # it runs a model that only the pilot's stations should give
    outdated: bool = False  # its server's settings name another model, which a restart will load
    wording: Wording = Wording()
    stop_strings: tuple[str, ...] = ()  # the model's own, which end every reply
