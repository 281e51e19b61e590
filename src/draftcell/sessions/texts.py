"""Blocks of prefix that many sessions share. A stored head names them by digest, and a file holds each one once."""

import hashlib
from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol.peer import Head

DIGEST_CHARS = 32


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:DIGEST_CHARS]


def split(head: Head) -> tuple[Head, dict[str, str]]:
    """The head with digests for its blocks, and the text of each digest."""
    blocks = head.request.prefix
    digests = tuple(map(digest, blocks))
    return _with_prefix(head, digests), dict(zip(digests, blocks, strict=True))


def joined(head: Head, text_of: Callable[[str], str]) -> Head:
    return _with_prefix(head, tuple(map(text_of, head.request.prefix)))


def _with_prefix(head: Head, prefix: tuple[str, ...]) -> Head:
    return replace(head, request=replace(head.request, prefix=prefix)) if prefix else head
