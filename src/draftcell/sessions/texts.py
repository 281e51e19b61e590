"""Blocks of prefix that many sessions share. A stored head names them by digest, and a file holds each one once."""

import hashlib
from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol.peer import Head

DIGEST_CHARS = 32
LEAST_PROMPT_CHARS = 400  # below this, a row in the index costs about what it could save


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:DIGEST_CHARS]


def split(head: Head) -> tuple[Head, dict[str, str]]:
    """The head with digests for its blocks, and the text of each digest."""
    request = head.request
    if not request.prefix:
        return head, {}
    # A conversation's next turn has this prompt as a block. No block is empty, so an empty digest marks the case.
    with_prompt = len(request.prompt) >= LEAST_PROMPT_CHARS
    blocks = request.blocks if with_prompt else request.prefix
    digests = tuple(map(digest, blocks))
    stored = replace(request, prefix=(*digests, ""), prompt="") if with_prompt else replace(request, prefix=digests)
    return replace(head, request=stored), dict(zip(digests, blocks, strict=True))


def joined(head: Head, text_of: Callable[[str], str]) -> Head:
    request = head.request
    if not request.prefix:
        return head
    blocks = [text_of(name) for name in request.prefix if name]
    prompt = request.prompt if request.prefix[-1] else blocks.pop()
    return replace(head, request=replace(request, prefix=tuple(blocks), prompt=prompt))
