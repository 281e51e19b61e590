"""Guessing from a table, and from the session's own text, where names and times are found."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from math import exp

from draftcell.models.base import Guesses
from draftcell.models.ngrams.table import ONE, ORDER, NgramTable
from draftcell.models.noise import noise_of
from draftcell.models.text import Text
from draftcell.protocol.phone import Request

GUESSES = 4
SAMPLED_FROM = 8
PROMPT_CHARS = 8192  # at its end
MOST_PLACES = 32  # of the last token in the own text
LONE_TOKEN_TRUST = 0.5  # in a match of one token there

_encoding = ThreadPoolExecutor(1, "prompts")  # a plug-in's tokenizer may be slow


class Guesser:
    """One session's text, with the places of each token in it."""

    def __init__(self, table: NgramTable, prompt: Sequence[int], temperature: float = 0.0, seed: int = 0) -> None:
        self._table = table
        self._temperature, self._seed = temperature, seed
        self._text: list[int] = []
        self._places: defaultdict[int, list[int]] = defaultdict(list)
        self._reply_at = len(prompt)
        self._extend(prompt)

    def guesses(self, tokens: Sequence[int], path: Sequence[int]) -> Guesses:
        """`tokens` only grows from call to call."""
        text = self._text
        self._extend([*tokens[len(text) - self._reply_at :], *path])
        ranked = _ranked(self._chances())
        for _ in path:
            self._places[text.pop()].pop()
        return self._sampled(ranked, len(tokens) + len(path)) if self._temperature else ranked[:GUESSES]

    def _extend(self, tokens: Sequence[int]) -> None:
        for place, token in enumerate(tokens, len(self._text)):
            self._places[token].append(place)
        self._text += tokens

    def _chances(self) -> dict[int, float]:
        """Each context, from the longest, takes its part of the weight that is left. The own text goes first."""
        chances: defaultdict[int, float] = defaultdict(float)
        rows = self._table.rows(self._text[max(self._reply_at, len(self._text) - ORDER) :])
        own, left = self._followers(), 1.0
        for length in range(ORDER, -1, -1):
            if followers := own[length]:
                part = left * (LONE_TOKEN_TRUST if length == 1 else 1) / (len(followers) + len(set(followers)))
                for token in followers:
                    chances[token] += part
                left -= part * len(followers)
            if length < len(rows):
                row, leaves = rows[length]
                for word in row:
                    chances[word >> 8] += left * (word & ONE) / ONE
                left *= leaves
        return chances

    def _followers(self) -> list[list[int]]:
        """For each length, what came next wherever the text's end has appeared before."""
        text, last = self._text, len(self._text) - 1
        followers: list[list[int]] = [[] for _ in range(ORDER + 1)]
        for place in self._places[text[last]][-MOST_PLACES - 1 : -1] if text else ():
            for back in range(min(ORDER, place + 1)):
                if text[place - back] != text[last - back]:
                    break
                followers[back + 1].append(text[place + 1])
        return followers

    def _sampled(self, ranked: Guesses, position: int) -> Guesses:
        best = dict(ranked[:SAMPLED_FROM])
        draws = zip(best, noise_of(self._seed, position, list(best)).tolist(), strict=True)
        weights = {token: best[token] * exp(self._temperature * draw) for token, draw in draws}
        total = sum(weights.values()) + max(1 - sum(best.values()), 0)
        return [(token, weight / total) for token, weight in _ranked(weights)[:GUESSES]]


def _ranked(chances: dict[int, float]) -> Guesses:
    return sorted(chances.items(), key=lambda guess: (-guess[1], guess[0]))


class NgramDrafter:
    """One phone's drafter; many may share a table. It copies from the prompt too if `text` can encode."""

    cheap = True  # so it never rests, which would save next to nothing

    def __init__(self, table: NgramTable, text: Text | None = None) -> None:
        self.tokenizer = table.tokenizer
        self._table = table
        self._encode: Callable[[str], list[int]] = getattr(text, "encode", None) or (lambda prompt: [])
        self._session: tuple[Request, asyncio.Future[Guesser]] | None = None
        self._known = 0  # tokens of the reply
        self._step: asyncio.Task[None] | asyncio.Handle | None = None

    def guess(
        self, request: Request, tokens: Sequence[int], path: Sequence[int], done: Callable[[Guesses], object]
    ) -> None:
        self.abandon()
        loop = asyncio.get_running_loop()
        if self._session is None or self._session[0] is not request or len(tokens) < self._known:
            self._session = request, loop.run_in_executor(_encoding, self._read, request)
        guesser, self._known = self._session[1], len(tokens)

        async def once_read(final: Sequence[int]) -> None:
            guesses = (await asyncio.shield(guesser)).guesses(final, path)
            self._step = loop.call_soon(done, guesses)

        if guesser.done():
            self._step = loop.call_soon(done, guesser.result().guesses(tokens, path))
        else:
            self._step = loop.create_task(once_read(list(tokens)))

    def abandon(self) -> None:
        if self._step is not None:
            self._step.cancel()

    def _read(self, request: Request) -> Guesser:
        return Guesser(self._table, self._encode(request.text[-PROMPT_CHARS:]), request.temperature, request.seed)
