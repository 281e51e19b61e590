"""The hash stand-in, written from the protocol page."""

import hashlib
import struct
import zlib

VOCABULARY = 32000
END = 0


def text_hash(tokens):
    return zlib.crc32(struct.pack(f"<{len(tokens)}I", *tokens))


def reply(model_seed, prompt, seed, max_tokens):
    state = hashlib.sha256(model_seed.to_bytes(8, "little") + seed.to_bytes(8, "little") + prompt.encode()).digest()
    tokens = []
    while len(tokens) < max_tokens and END not in tokens[-1:]:
        tokens.append(int.from_bytes(state[:8], "little") % VOCABULARY)
        state = hashlib.sha256(state + tokens[-1].to_bytes(4, "little")).digest()
    return tokens
