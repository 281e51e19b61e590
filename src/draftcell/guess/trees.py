"""Growing one tree from all sources, the worthiest token first, and learning from the tokens that were verified."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from draftcell.guess import evidence
from draftcell.guess.evidence import FEATURES, MOST_CANDIDATES, REPLY, SEEN_BITS, Floats
from draftcell.guess.index import Ids
from draftcell.guess.judge import HIDDEN, judge, learn
from draftcell.jit import scalar_kernel
from draftcell.protocol.limits import MAX_DRAFT_TOKENS

WINDOW = 2048  # the latest tokens of a session's own text that are searched
FIRST_AGREEMENT, AGREEMENT_RATE = 0.65, 0.02
SUREST = 0.9  # few chances are higher, so a guess that is barely worth its price is not extended
NOWHERE = -2  # in the phone's tree, whose root is -1
POOL = MAX_DRAFT_TOKENS * MOST_CANDIDATES
REPLY_AT, END, DRAFTED, ROOM = range(4)  # a seat's marks
TOKEN, PARENT, STATE, NODE, DEPTH = range(GUESS := 5)  # the columns of a guess


class SeatRows(NamedTuple):
    """A row for each seat."""

    text: Ids  # the session's own, with room beyond its end for a path of guesses
    seen: NDArray[np.uint8]
    marks: Ids
    draft: Ids  # these three are the phone's tree, as it was last merged
    parents: Ids
    claims: Floats
    agreement: Floats  # how often its drafts have lately had the right token
    chains: bool  # the verifier takes no trees, so each guess must follow the last


class Scratch(NamedTuple):
    tokens: Ids  # these five have a row for each candidate
    states: Ids
    rows: Floats
    hidden: Floats
    chances: Floats
    pool: Ids  # guesses that may yet join the tree
    pool_worths: Floats
    tree: Ids


def new_seats(count: int, chains: bool) -> SeatRows:
    text, seen = np.zeros((count, WINDOW + MAX_DRAFT_TOKENS), np.int32), np.zeros((count, SEEN_BITS), np.uint8)
    draft, parents = np.zeros((2, count, MAX_DRAFT_TOKENS), np.int32)
    claims, agreement = np.zeros(draft.shape, np.float32), np.full(count, FIRST_AGREEMENT, np.float32)
    return SeatRows(text, seen, np.zeros((count, 4), np.int32), draft, parents, claims, agreement, chains)


def new_scratch() -> Scratch:
    rows = MOST_CANDIDATES + 1
    return Scratch(
        tokens=np.zeros(rows, np.int32),
        states=np.zeros(rows, np.int32),
        rows=np.zeros((rows, FEATURES), np.float32),
        hidden=np.zeros((rows, HIDDEN), np.float32),
        chances=np.zeros(rows, np.float32),
        pool=np.zeros((POOL, GUESS), np.int32),
        pool_worths=np.zeros(POOL, np.float32),
        tree=np.zeros((MAX_DRAFT_TOKENS, GUESS), np.int32),
    )


@scalar_kernel
def _weigh(
    nodes: Ids, weights: Floats, seats: SeatRows, work: Scratch, seat: int, end: int, state: int, node: int
) -> int:
    """Fills `work` with the candidates after the seat's text up to `end`, and returns their number."""
    tokens, rows, marks, count = work.tokens, work.rows, seats.marks[seat], 0
    if node != NOWHERE:
        phone = seats.draft[seat], seats.parents[seat], seats.claims[seat]
        count = evidence.ask_phone(*phone, marks[DRAFTED], node, tokens, rows)
    count = evidence.ask_own_text(seats.text[seat], marks[REPLY_AT], end, tokens, rows, count)
    count = evidence.ask_corpus(nodes, state, tokens, work.states, rows, count)
    evidence.sum_up(seats.seen[seat], tokens, rows, count)
    judge(weights, rows, count, work.hidden, work.chances)
    return count


@scalar_kernel
def _child(seats: SeatRows, seat: int, node: int, token: int) -> int:
    """A phone's guess counts only under the very text that it was made for."""
    if node != NOWHERE:
        for child in range(node + 1, seats.marks[seat, DRAFTED]):
            if seats.parents[seat, child] == node and seats.draft[seat, child] == token:
                return child
    return NOWHERE


@scalar_kernel
def grow(
    nodes: Ids,
    weights: Floats,
    seats: SeatRows,
    work: Scratch,
    seat: int,
    least: float,
    ends: Ids,
    worths: Floats,
) -> int:
    """Leaves in `work.tree` the guesses that are worth over `least`, and returns their number.

    A guess at one of the `ends` is worth nothing, since the verifier gives the token after a match anyway.
    """
    text, marks, pool, pool_worths, tree = seats.text[seat], seats.marks[seat], work.pool, work.pool_worths, work.tree
    end, size, pooled = marks[END], 0, 0
    state, node, depth, worth = evidence.state_after(nodes, text, marks[REPLY_AT], end), -1, 0, 1.0
    while size < MAX_DRAFT_TOKENS:
        hopeful = depth < marks[ROOM] and worth * SUREST > least
        count = _weigh(nodes, weights, seats, work, seat, end + depth, state, node) if hopeful else 0
        for row in range(count):
            token = work.tokens[row]
            if worth * work.chances[row] > least and token not in ends:
                guess, pool_worths[pooled] = pool[pooled], worth * work.chances[row]
                guess[TOKEN], guess[PARENT], guess[STATE], guess[DEPTH] = token, size - 1, work.states[row], depth + 1
                guess[NODE] = _child(seats, seat, node, token)
                pooled += 1
        if not pooled:
            break
        best = 0
        for other in range(1, pooled):
            if pool_worths[other] > pool_worths[best]:
                best = other
        pooled -= 1
        worth = worths[size] = pool_worths[best]
        pool_worths[best] = pool_worths[pooled]
        for column in range(GUESS):
            tree[size, column], pool[best, column] = pool[best, column], pool[pooled, column]
        state, node, depth, on_path = tree[size, STATE], tree[size, NODE], tree[size, DEPTH], size
        while on_path >= 0:
            text[end + tree[on_path, DEPTH] - 1], on_path = tree[on_path, TOKEN], tree[on_path, PARENT]
        size += 1
        if seats.chains:
            pooled = 0
    return size


@scalar_kernel
def append(seats: SeatRows, seat: int, token: int, mark: int) -> None:
    text, marks = seats.text[seat], seats.marks[seat]
    if marks[END] == WINDOW:
        for at in range(WINDOW // 2):
            text[at] = text[at + WINDOW // 2]
        marks[END], marks[REPLY_AT] = WINDOW // 2, max(marks[REPLY_AT] - WINDOW // 2, 0)
    text[marks[END]] = token
    marks[END] += 1
    seats.seen[seat, token % SEEN_BITS] |= mark


@scalar_kernel
def follow(nodes: Ids, weights: Floats, seats: SeatRows, work: Scratch, seat: int, tokens: Ids, least: float) -> int:
    """These tokens were verified after the text that was last merged. Each is a lesson, and then joins the text.

    Returns how many of them would have been guessed with no help from the phone, in a tree cut at `least`.
    """
    marks, node, worth, unaided = seats.marks[seat], -1, 1.0, 0
    state = evidence.state_after(nodes, seats.text[seat], marks[REPLY_AT], marks[END])
    for token in tokens:
        chance = _lesson(nodes, weights, seats, work, seat, state, node, token)
        child = _child(seats, seat, node, token)
        if work.rows[0, evidence.STEPPED]:
            seats.agreement[seat] += AGREEMENT_RATE * ((child != NOWHERE) - seats.agreement[seat])
            if worth > least:
                chance = _lesson(nodes, weights, seats, work, seat, state, NOWHERE, token)
        worth *= chance
        unaided += worth > least
        state, node = evidence.advance(nodes, state, token), child
        append(seats, seat, token, REPLY)
    return min(unaided, len(tokens) - 1)


@scalar_kernel
def _lesson(
    nodes: Ids, weights: Floats, seats: SeatRows, work: Scratch, seat: int, state: int, node: int, token: int
) -> float:
    """Returns the chance that this token was given."""
    count = _weigh(nodes, weights, seats, work, seat, seats.marks[seat, END], state, node)
    right = evidence.row_of(token, work.tokens, work.rows, count)
    learn(weights, work.rows, count, work.hidden, work.chances, right)
    return work.chances[right] if right < count else 0.0
