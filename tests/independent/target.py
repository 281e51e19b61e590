"""The hash stand-in, written from the protocol page."""

import hashlib
import struct
import zlib

VOCABULARY = 32000
END = 0
WAVERS = "~"  # ends a prompt for which the wavering engine may give either of two tokens
EITHER = "^"  # ends one that the next model, whose seed is one higher, may answer instead


def text_hash(tokens):
    return zlib.crc32(struct.pack(f"<{len(tokens)}I", *tokens))


def first_state(model_seed, prompt, seed):
    return hashlib.sha256(model_seed.to_bytes(8, "little") + seed.to_bytes(8, "little") + prompt.encode()).digest()


def next_state(state, token):
    return hashlib.sha256(state + token.to_bytes(4, "little")).digest()


def token_of(state):
    return int.from_bytes(state[:8], "little") % VOCABULARY


def other(token):
    return token and token % (VOCABULARY - 1) + 1


def reply(model_seed, prompt, seed, max_tokens, shown=()):
    """Where `shown` has the wavering engine's other token, the reply goes on from that."""
    state, tokens = first_state(model_seed, prompt, seed), []
    while len(tokens) < max_tokens and END not in tokens[-1:]:
        token = token_of(state)
        tokens.append(other(token) if len(shown) > len(tokens) and shown[len(tokens)] == other(token) else token)
        state = next_state(state, tokens[-1])
    return tokens


def follow(model_seed, request, answer, held, position, tokens):
    """Return the reply that is due after this ack. The tokens that were held before it never change."""
    if position > held or tokens == answer[position : position + len(tokens)]:
        return answer
    shown = answer[:held] + tokens[held - position :]
    if request[0].endswith(EITHER):
        second = reply(model_seed + 1, *request)
        return second if second[: len(shown)] == shown else answer
    return reply(model_seed, *request, shown) if request[0].endswith(WAVERS) else answer
