"""A request's text as tokens, cut into the parts that other requests may share."""

from dataclasses import dataclass
from hashlib import sha256

import numpy as np
from msgspec.msgpack import encode

from draftcell.models.real.cache import Ids
from draftcell.models.real.tokenizer import RealText
from draftcell.protocol.phone import Request

KEY_BYTES = 16


@dataclass(frozen=True)
class Prompt:
    shared: dict[bytes, Ids]  # in order
    own: Ids  # never empty
    length: int
    highest: int  # of its tokens


def split_prompt(text: RealText, request: Request) -> Prompt:
    """The text is tokenised whole, and a key is a hash of tokens, so no way of cutting it can change a reply."""
    encoded, cuts = text.encode_blocks(request.prefix, request.prompt)
    tokens = np.array(encoded, "<i4")
    shared, key, start = {}, b"", 0
    for block, end in enumerate(cuts):
        if end > start:
            key = sha256(encode((key, request.salt(block), tokens[start:end].tobytes()))).digest()[:KEY_BYTES]
            shared[key], start = tokens[start:end], end
    return Prompt(shared, tokens[start:], len(tokens), int(tokens.max()))
