"""Blocks of prefix that many sessions share. A stored head names them by digest, and a file holds each one once."""

import hashlib
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Request

DIGEST_CHARS = 32
LEAST_PROMPT_CHARS = 400  # below this, a row in the index costs about what it could save


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:DIGEST_CHARS]


def by_digest(request: Request) -> tuple[str, ...]:
    """The blocks that are stored apart from its head. A conversation's next turn has this prompt as a block."""
    return request.blocks if request.prefix and len(request.prompt) >= LEAST_PROMPT_CHARS else request.prefix


def split(head: Head, known: Mapping[str, str] = {}) -> tuple[Head, dict[str, str]]:
    """The head with digests for its blocks, and the text of each digest. Some texts' digests may be `known`."""
    request = head.request
    if not request.prefix:
        return head, {}
    blocks = by_digest(request)
    with_prompt = len(blocks) > len(request.prefix)  # no block is empty, so an empty digest marks the case
    digests = tuple([known.get(block) or digest(block) for block in blocks])
    stored = replace(request, prefix=(*digests, ""), prompt="") if with_prompt else replace(request, prefix=digests)
    return replace(head, request=stored), dict(zip(digests, blocks, strict=True))


def joined(head: Head, text_of: Callable[[str], str]) -> Head:
    request = head.request
    if not request.prefix:
        return head
    blocks = [text_of(name) for name in request.prefix if name]
    prompt = request.prompt if request.prefix[-1] else blocks.pop()
    return replace(head, request=replace(request, prefix=tuple(blocks), prompt=prompt))
