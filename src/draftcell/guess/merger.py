"""A loaded corpus, and one cell's use of it. Importing this needs Numba, so a server with no corpus never does."""

from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, chain, pairwise

import numpy as np
from numpy.typing import NDArray

from draftcell.guess import batches
from draftcell.guess.batches import SIZE
from draftcell.guess.index import COUNT, FIRST, Ids
from draftcell.guess.judge import first_weights
from draftcell.guess.trees import WINDOW, new_scratch, new_seats
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.sessions.drafts import HeldDraft
from draftcell.sessions.session import Session

PROMPT_CHARS = 4096  # from the end of a prompt, which bounds the time to tokenise it


class Corpus:
    """Owns the index, and the trust in each source, which all of a server's cells share."""

    def __init__(self, nodes: Ids, encode: Callable[[str], list[int]], end_tokens: Iterable[int]) -> None:
        self.nodes = nodes
        nodes.flags.writeable = False  # or each kernel would be compiled for both kinds of array
        self.weights = first_weights()
        self.encode = encode
        self.ends = np.array(sorted(end_tokens), np.int32)
        self.tokens = int(nodes[0, COUNT] - nodes[nodes[1, FIRST] - 1, COUNT])  # less the starts

    def rehearse(self) -> None:
        """Compile the kernels now, on the caller's thread."""
        merger, nothing = self.merger([HeldDraft()]), np.zeros(0, np.int32)
        batches.begin(merger.seats, 0, nothing, nothing)
        merger.merge([], [], 1.0)
        merger.learn([], 1.0)

    def merger(self, drafts: list[HeldDraft], chains: bool = False) -> "Merger":
        return Merger(self, drafts, chains)


class Merger:
    """Owns a copy of each seat's text, which is read for that seat's guesses alone."""

    def __init__(self, corpus: Corpus, drafts: list[HeldDraft], chains: bool) -> None:
        self.corpus = corpus
        self.seats = new_seats(len(drafts), chains)
        self._drafts = drafts
        self._work = new_scratch()
        self._copied = [(b"", 0)] * len(drafts)  # the session, and how much of its reply

    def merge(
        self, turns: Sequence[tuple[int, Session]], trusts: Sequence[tuple[float, float]], least: float
    ) -> tuple[NDArray[np.float64], list[int]]:
        """Gives each seat's held draft its merged tree. Returns all their worths, end to end, and each one's size."""
        corpus, rows, sent = self.corpus, list[int](), []
        for seat, session in turns:
            if self._copied[seat] != (session.id, position := len(session.tokens)):
                self._copy(seat, session)
            sent.append(draft := self._drafts[seat].sent())
            rows += seat, len(draft[0]), session.head.request.max_tokens - position - 1
        table, believed = np.array(rows, np.int32).reshape(-1, 3), np.array(trusts, np.float32).reshape(-1, 2)
        believed[[not draft[2] for draft in sent]] = 0
        tokens = np.fromiter(chain.from_iterable([draft[0] for draft in sent]), np.int32)
        backs = np.frombuffer(b"".join([draft[1] for draft in sent]), np.uint8)
        codes = np.frombuffer(b"".join([draft[2] or draft[1] for draft in sent]), np.uint8)
        batches.take_drafts(self.seats, table, tokens, backs, codes, believed)

        room = len(turns) * MAX_DRAFT_TOKENS
        trees, worths = np.empty((2, room), np.int32), np.empty(room, np.float32)
        batches.grow_all(corpus.nodes, corpus.weights, self.seats, self._work, table, least, corpus.ends, trees, worths)
        cuts = list(accumulate(sizes := table[:, SIZE].tolist(), initial=0))
        guessed, parents = trees[:, : cuts[-1]].tolist()
        for (seat, _), (start, end) in zip(turns, pairwise(cuts), strict=True):
            self._drafts[seat].merged = guessed[start:end], parents[start:end]
        return worths[: cuts[-1]].astype(float), sizes

    def learn(self, turns: Sequence[tuple[int, Session]], least: float) -> list[int]:
        """These merged trees were verified. Returns how many tokens each would have matched without its phone."""
        corpus, rows, verified = self.corpus, list[int](), bytearray()
        for seat, session in turns:
            new = session.tokens[self._copied[seat][1] :]
            self._copied[seat] = session.id, len(session.tokens)
            rows += seat, len(new), 0
            verified += new
        table, tokens = np.array(rows, np.int32).reshape(-1, 3), np.frombuffer(verified, np.int32)
        batches.follow_all(corpus.nodes, corpus.weights, self.seats, self._work, table, tokens, least)
        if not np.isfinite(corpus.weights.sum()):
            corpus.weights = first_weights()
        return list(table[:, SIZE].tolist())

    def drop(self, seat: int) -> None:
        self.seats.text[seat] = self.seats.seen[seat] = self.seats.draft[seat] = 0
        self._copied[seat] = b"", 0

    def _copy(self, seat: int, session: Session) -> None:
        prompt = self.corpus.encode(session.head.request.text[-PROMPT_CHARS:])
        batches.begin(self.seats, seat, np.array(prompt, np.int32), np.array(session.tokens[-WINDOW:], np.int32))
        self._copied[seat] = session.id, len(session.tokens)
