"""The process of a plug-in's verifier, and what it and its server tell each other."""

import traceback
from multiprocessing.connection import Connection
from operator import index
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from draftcell.errors import UserError
from draftcell.models.base import Job
from draftcell.models.plugin.child import run_child
from draftcell.models.plugin.find import describe, find_engine, loading
from draftcell.models.plugin.interfaces import BlockingVerifier, EngineError
from draftcell.protocol.phone import Request, encode
from draftcell.settings import ModelSettings

LEAST_SEQUENCES = 8


class Traits(Struct, frozen=True):
    """The verifier's attributes."""

    fingerprint: Annotated[str, Meta(min_length=1)]
    vocabulary: Annotated[int, Meta(ge=2, le=2**31)]
    end_tokens: frozenset[int]
    context_tokens: Annotated[int, Meta(ge=16)]
    cache_tokens: Annotated[int, Meta(ge=0)]
    cache_sequences: Annotated[int, Meta(ge=LEAST_SEQUENCES)]
    max_batch_tokens: Annotated[int, Meta(ge=2)]
    obeys: frozenset[str]
    patience_s: Annotated[float, Meta(gt=0)]


class JobStep(Struct, array_like=True, gc=False):
    """A job, without the text that the last step for its key has brought, if that was checked.

    A shared part is never checked, and may long outlast the rider whose request brought it.
    """

    key: bytes
    request: Request | None
    kept: int  # tokens of the reply
    added: list[int]
    draft: list[int]
    parents: list[int]
    cached: int
    prefill: int
    check: bool


Call = tuple[list[bytes], list[JobStep]]  # keys to forget, and then a batch


def serve(verifier: BlockingVerifier, server: Connection) -> None:
    """Answers each call with the tokens, or with why there are none."""
    texts: dict[bytes, tuple[Request, list[int]]] = {}
    decode = msgspec.msgpack.Decoder(Call).decode

    def job_of(step: JobStep) -> Job:
        if step.request is not None:
            texts[step.key] = step.request, []
        request, tokens = texts[step.key] if step.check else texts.pop(step.key)
        tokens[step.kept :] = step.added
        own = tokens.copy()  # the engine may keep it, or change it
        return Job(step.key, request, own, len(own), step.draft, step.parents, step.cached, step.prefill, step.check)

    while True:
        forgotten, steps = decode(server.recv_bytes())
        try:
            for key in forgotten:
                texts.pop(key, None)
                verifier.forget(key)
        except Exception:
            traceback.print_exc()
            return  # nobody knows what its cache now holds
        try:
            verified = verifier.verify(list(map(job_of, steps))) if steps else []
            answer = encode([list(map(index, tokens)) for tokens in verified])
        except Exception as error:
            if not isinstance(error, EngineError):
                traceback.print_exc()
            answer = encode(describe(error).encode(errors="replace").decode())
        server.send_bytes(answer)


def main(server: Connection) -> None:
    settings = msgspec.msgpack.decode(server.recv_bytes(), type=ModelSettings)
    try:
        with loading(settings.name):
            verifier = find_engine(settings.name).verifier(settings)
            traits = msgspec.convert(verifier, Traits, from_attributes=True)
    except UserError as error:
        server.send_bytes(encode(str(error)))
    else:
        server.send_bytes(encode(traits))
        serve(verifier, server)


if __name__ == "__main__":
    run_child(main)
