"""Turning text into a model's tokens, for guesses. A wrong split only makes a worse guess."""

from collections.abc import Callable, Iterable
from typing import Protocol

PROBED_IDS = 2**18


class Tokenizer(Protocol):
    """A model's tokenizer. It may also have `encode`, `encode_replies` and `end_tokens`."""

    def piece(self, token: int) -> bytes: ...


class GreedyEncoder:
    """For a tokenizer that cannot encode: at each place, the longest piece that fits."""

    def __init__(self, piece: Callable[[int], bytes]) -> None:
        self._tokens = {spelling: token for token in reversed(range(PROBED_IDS)) if (spelling := piece(token))}
        self._starts = {spelling[:length] for spelling in self._tokens for length in range(1, len(spelling) + 1)}

    def __call__(self, text: str) -> list[int]:
        data, tokens, at = text.encode(), [], 0
        while at < len(data):
            end, found, after = at + 1, None, at + 1
            while end <= len(data) and (spelling := data[at:end]) in self._starts:
                if spelling in self._tokens:
                    found, after = self._tokens[spelling], end
                end += 1
            if found is not None:
                tokens.append(found)
            at = after
        return tokens


def encoder(text: Tokenizer) -> Callable[[str], list[int]]:
    return getattr(text, "encode", None) or GreedyEncoder(text.piece)


def bulk_encoder(text: Tokenizer) -> Callable[[list[str]], list[list[int]]]:
    encode = encoder(text)
    return getattr(text, "encode_replies", lambda replies: list(map(encode, replies)))


def end_tokens(text: Tokenizer) -> Iterable[int]:
    return getattr(text, "end_tokens", ())
