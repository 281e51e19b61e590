"""What each source says of the token after one text: the corpus, the session's own text, and the phone.

Each candidate token gets a row of features. None of them names a token or a place in the corpus.
"""

import numpy as np
from numpy.typing import NDArray

from draftcell.guess.index import COUNT, FIRST, LENGTH, LONGEST, RANKED, START, SUFFIX, TOKEN, Ids
from draftcell.jit import scalar_kernel

Floats = NDArray[np.float32]

MOST_CANDIDATES = 16
FROM_PHONE, FROM_CORPUS, FROM_OWN = 6, 4, 6  # candidates, at most
ESCAPE = 3.0  # occurrences that a context yields to its suffix, for each different token that has followed it
LONGEST_COPY = 12
VOTE = 2.5  # a place in the own text counts this much more for each token that it matches
SEEN_BITS = 4096

# The features. The first few describe the text, and are the same for all of its candidates.
ONE, STEPPED, BEST_CLAIM, CONTEXT, CONTEXT_COUNT, BEST_COPY, BEST_CHANCE = range(7)
DRAFTED, CLAIM, LOG_CLAIM = range(7, 10)
CHANCE, LOG_CHANCE, MATCH, MATCH_COUNT, MATCH_SHARE, LONGEST_MATCH = range(10, 16)
COPIED, COPY, VOTES, LONGEST_OWN, COPIES_REPLY, IN_PROMPT, IN_REPLY, COPY_AGE = range(16, 24)
FEATURES = 24
PROMPT, REPLY = 1, 2  # the marks in `seen`


@scalar_kernel
def advance(nodes: Ids, state: int, token: int) -> int:
    """The longest n-gram that ends with this token, if `state` was the longest before it. 0 if there is none."""
    while True:
        low, high = nodes[state, FIRST], nodes[state + 1, FIRST]
        end = high
        while low < high:
            middle = (low + high) >> 1
            if nodes[middle, TOKEN] < token:
                low = middle + 1
            else:
                high = middle
        if low < end and nodes[low, TOKEN] == token:
            return int(low)
        if state == 0:
            return 0
        state = nodes[state, SUFFIX]


@scalar_kernel
def state_after(nodes: Ids, text: Ids, reply_at: int, end: int) -> int:
    state = advance(nodes, 0, START) if end - reply_at < LONGEST else 0
    for at in range(max(reply_at, end - LONGEST), end):
        state = advance(nodes, state, text[at])
    return state


@scalar_kernel
def row_of(token: int, tokens: Ids, rows: Floats, count: int) -> int:
    """The candidate's row, which is `count` if it is new."""
    for row in range(count):
        if tokens[row] == token:
            return row
    tokens[count] = token
    for feature in range(FEATURES):
        rows[count, feature] = 0
    return count


@scalar_kernel
def ask_phone(draft: Ids, parents: Ids, claims: Floats, size: int, node: int, tokens: Ids, rows: Floats) -> int:
    """The phone's guesses under this one node of its tree. Returns the number of candidates, as the next two do."""
    count = 0
    for child in range(node + 1, size):
        if parents[child] == node and claims[child] > 0 and count < FROM_PHONE:
            row = row_of(draft[child], tokens, rows, count)
            count = max(count, row + 1)
            rows[row, DRAFTED], rows[row, CLAIM] = 1, claims[child]
            rows[row, LOG_CLAIM] = 1 + np.log(claims[child] + np.float32(0.01)) / 4
    return count


@scalar_kernel
def ask_own_text(text: Ids, reply_at: int, end: int, tokens: Ids, rows: Floats, count: int) -> int:
    """What followed the earlier places that end as the text does, the latest first."""
    most, last, total, best = count + FROM_OWN, text[max(end - 1, 0)], 0.0, 0
    for at in range(end - 2, -1, -1):
        if text[at] == last:
            length, vote = 1, 1.0
            while length <= at and length < LONGEST_COPY and text[at - length] == text[end - 1 - length]:
                length, vote = length + 1, vote * VOTE
            total += vote
            row = row_of(text[at + 1], tokens, rows, count)
            if row == count:
                if count >= most or (count >= most - FROM_OWN // 2 and length <= best):
                    continue
                count += 1
            best = max(best, length)
            rows[row, VOTES] += vote
            if length > rows[row, COPY]:
                rows[row, COPY], rows[row, COPIES_REPLY], rows[row, COPY_AGE] = length, at >= reply_at, end - at
    for row in range(count):
        if rows[row, COPY]:
            rows[row, COPIED], rows[row, LONGEST_OWN] = 1, rows[row, COPY] == best
            rows[row, COPY] = np.log(rows[row, COPY]) / 2
            rows[row, COPY_AGE] = np.log(rows[row, COPY_AGE]) / 2 - 2
            rows[row, VOTES] /= total
    return count


@scalar_kernel
def ask_corpus(nodes: Ids, state: int, tokens: Ids, states: Ids, rows: Floats, count: int) -> int:
    """Adds the commonest sequels of the longest contexts, and gives every candidate its chance and its next state.

    The chances of all lengths of context are blended as Witten and Bell did.
    """
    while state and nodes[state, FIRST] == nodes[state + 1, FIRST]:
        state = nodes[state, SUFFIX]
    context, most, before, tries = state, count + FROM_CORPUS, 0, 0
    while context and tries < 2 * FROM_CORPUS:
        if nodes[context, COUNT] > before:
            before, first = nodes[context, COUNT], nodes[context, FIRST]
            for rank in range(first, min(nodes[context + 1, FIRST], first + FROM_CORPUS)):
                if count < most:
                    count = max(count, row_of(nodes[nodes[rank, RANKED], TOKEN], tokens, rows, count) + 1)
                tries += 1
        context = nodes[context, SUFFIX]
    for row in range(count):
        node = states[row] = advance(nodes, state, tokens[row])
        context, left, chance, before = state, 1.0, 0.0, 0
        while True:
            seen, found = nodes[context, COUNT], nodes[node, LENGTH] > nodes[context, LENGTH]
            if found and node == states[row]:
                rows[row, MATCH], rows[row, LONGEST_MATCH] = nodes[context, LENGTH] / 6, context == state
                rows[row, MATCH_COUNT] = np.log(np.float32(nodes[node, COUNT])) / 4
                rows[row, MATCH_SHARE] = nodes[node, COUNT] / seen
            if seen > before:
                escapes = ESCAPE * (nodes[context + 1, FIRST] - nodes[context, FIRST])
                part = left / (seen + escapes)
                chance, left, before = chance + part * nodes[node, COUNT] * found, part * escapes, seen
            if context == 0:
                break
            context = nodes[context, SUFFIX]
            if found:
                node = nodes[node, SUFFIX]
        rows[row, CHANCE], rows[row, LOG_CHANCE] = chance, 1 + np.log(np.float32(chance + 1e-4)) / 4
        rows[row, CONTEXT] = nodes[state, LENGTH] / 6
        rows[row, CONTEXT_COUNT] = np.log(np.float32(nodes[state, COUNT])) / 4
    return count


@scalar_kernel
def sum_up(seen: NDArray[np.uint8], tokens: Ids, rows: Floats, count: int) -> None:
    claim, copy, chance = 0.0, 0.0, 0.0
    for row in range(count):
        claim, copy, chance = max(claim, rows[row, CLAIM]), max(copy, rows[row, COPY]), max(chance, rows[row, CHANCE])
    for row in range(count):
        rows[row, ONE], rows[row, STEPPED] = 1, claim > 0
        rows[row, BEST_CLAIM], rows[row, BEST_COPY], rows[row, BEST_CHANCE] = claim, copy, chance
        marks = seen[tokens[row] % SEEN_BITS]
        rows[row, IN_PROMPT], rows[row, IN_REPLY] = marks & PROMPT > 0, marks & REPLY > 0
