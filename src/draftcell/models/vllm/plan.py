"""A batch of jobs as the rows of vLLM's passes. To vLLM, a draft is only some more of a prompt."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from draftcell.models.base import Job
from draftcell.models.real.cache import Ids
from draftcell.models.real.prompts import Prompt
from draftcell.models.vllm.blocks import Holding, KvBlocks
from draftcell.models.vllm.messages import TOKEN_TYPE, Draw, PassRow
from draftcell.protocol.phone import Decoding

TOKEN_BYTES = np.dtype(TOKEN_TYPE).itemsize


@dataclass
class Check:
    """A job whose row is scored."""

    row: int
    chain: list[int]
    room: int  # tokens until the reply must end
    holding: Holding
    start: int  # of its own text
    length: int  # of the whole text, without the chain


class PassPlan:
    """Owns the rows of one batch. The blocks are taken as it is made, and count as computed from then on."""

    def __init__(self, blocks: KvBlocks, vocabulary: int, context_tokens: int) -> None:
        self.rows: list[PassRow] = []
        self._blocks = blocks
        self._vocabulary = vocabulary
        self._context_tokens = context_tokens

    def add(self, job: Job, prompt: Prompt) -> Check | None:
        """What the job needs and the cache lacks is computed too, so a lost cache costs time and changes no answer."""
        text = np.concatenate((*prompt.shared.values(), prompt.own, job.tokens), dtype=TOKEN_TYPE, casting="unsafe")
        start, earlier = 0, list[int]()
        for key, tokens in prompt.shared.items():
            holding = self._blocks.holding(key, start)
            holding.counted = job.cached + job.prefill if key == job.session else len(tokens)
            # The block in which a part ends goes on differently for each of its users, so they compute that one.
            self._compute(holding, text[: self._blocks.block_start(start + holding.counted)], start, earlier)
            if key == job.session:
                return None
            start, earlier = start + len(tokens), earlier + holding.blocks

        holding = self._blocks.holding(job.session, start)
        holding.computed = min(holding.computed, start + job.cached, len(text) - 1)
        if not job.check:
            holding.counted = job.cached + job.prefill
            self._compute(holding, text[:-1][: start + holding.counted], start, earlier)
            return None
        room = min(job.request.max_tokens, self._context_tokens - prompt.length) - job.position
        chain = first_chain(job.usable_rows(self._vocabulary, room - 1))
        self._compute(holding, np.concatenate((text, np.array(chain, TOKEN_TYPE))), start, earlier)
        self.rows[-1].scored, self.rows[-1].draw = len(chain) + 1, draw_of(job)
        return Check(len(self.rows) - 1, chain, room, holding, start, len(text))

    def _compute(self, holding: Holding, text: Ids, start: int, earlier: list[int]) -> None:
        self._blocks.fit(holding, start, len(text))
        if holding.computed < len(text):
            self.rows.append(PassRow(text.tobytes(), holding.computed, earlier + holding.blocks))
            holding.computed = len(text)


def first_chain(children: dict[tuple[int, int], int]) -> list[int]:
    """The path through each row's first child, which is its likeliest. vLLM's attention takes no trees."""
    chain, end = [], 0
    for (parent, token), row in children.items():
        if parent == end:
            chain.append(token)
            end = row
    return chain


def draw_of(job: Job) -> Draw | None:
    """None if the request has a rule, such as a grammar, that only the server's `Chooser` applies."""
    request = job.request
    rules = request.decoding or Decoding()
    if replace(rules, top_k=0, top_p=1.0, ignore_eos=False) != Decoding():
        return None
    return Draw(request.seed, job.position, request.temperature, rules.top_k, rules.top_p)


def passes(rows: list[PassRow], most_rows: int, most_tokens: int) -> Iterator[list[tuple[int, PassRow]]]:
    """The rows in order, each with its number, cut to fit vLLM's limits. Only a row's last piece is scored."""
    batch: list[tuple[int, PassRow]] = []
    room = most_tokens
    for number, row in enumerate(rows):
        end, computed = len(row.text) // TOKEN_BYTES, row.computed
        while end - computed > room or len(batch) == most_rows:
            piece = min(room, end - computed - row.scored)
            if piece and len(batch) < most_rows:
                batch.append((number, PassRow(row.text[: (computed + piece) * TOKEN_BYTES], computed, row.blocks)))
                computed += piece
            yield batch
            batch, room = [], most_tokens
        batch.append((number, replace(row, computed=computed)))
        room -= end - computed
    if batch:
        yield batch
