"""The rules by which a session belongs to one engine, as two small models that are searched exhaustively.

`texts` has one request, three copies and two engines whose replies begin alike. Any server may restart with the other
engine at any moment, and the primary may not have heard. `drains` has one running reply, and every verifier of its
engine is drained in any order. It takes a mark to last until the next poll, and has no crash.
"""

from collections import deque
from itertools import permutations, product
from typing import NamedTuple

REPLIES = {"A": "xaa", "B": "xbb"}
SERVERS, MOST_RANK = range(3), 3


def explore(first, steps, broken_promise):
    """The promise that breaks first, if any, and how many states were reached."""
    seen, queue = set(first), deque(first)
    while queue:
        if promise := broken_promise(state := queue.popleft()):
            return promise, len(seen)
        new = set(steps(state)) - seen
        seen |= new
        queue += new
    return "", len(seen)


def put(values, at, value):
    return (*values[:at], value, *values[at + 1 :])


class Copy(NamedTuple):
    rank: int = 0
    length: int = 0
    text: str = ""
    engine: str = ""  # a server with another model converts an old copy, of A's text, with none
    old: bool = False


class Texts(NamedTuple):
    runs: tuple[str, ...]
    copies: tuple[Copy, ...] = (Copy(),) * 3  # the first is the primary's
    rank: int = 0
    seated: bool = False
    loan: tuple[int, str] | None = None  # a helper, and the text that it was sent
    shown: str = ""
    retracted: bool = False


def texts(*mutants, upgraded=False):
    def told(copy, other):
        agree = copy.text.startswith(other.text) or other.text.startswith(copy.text)
        knows = other.old and (other.length >= copy.length or not other.rank or "any copy tells" in mutants)
        return copy._replace(engine=other.engine) if copy.old and not copy.engine and knows and agree else copy

    def merged(ours, theirs):
        ours, theirs = told(ours, theirs), told(theirs, ours)
        if theirs <= ours:
            return ours
        joins = "a prefix joins" in mutants and ours.text and theirs.text.startswith(ours.text)
        return theirs._replace(engine=ours.engine) if joins else theirs

    def grown(state, engine):
        own = state.copies[0]
        own = own._replace(length=own.length + 1, text=own.text + REPLIES[engine][own.length])
        return state._replace(copies=put(state.copies, 0, own), loan=None)

    def steps(state):
        own = state.copies[0]
        for engine in REPLIES if state.rank < MOST_RANK else ():  # the phone asks, or resumes
            taken = own._replace(rank=state.rank + 1)
            if not own.text:
                taken = taken._replace(engine=engine, rank=own.rank if "no new rank" in mutants else taken.rank)
            elif "asking again starts afresh" in mutants and own.engine not in state.runs:
                taken = Copy(taken.rank, engine=engine)
            yield state._replace(copies=put(state.copies, 0, taken), rank=state.rank + 1, seated=True, loan=None)
        if state.seated and own.length < len(REPLIES["A"]):
            if state.runs[0] == own.engine or "the primary checks all" in mutants:
                yield grown(state, state.runs[0])
            yield from (state._replace(loan=(n, own.text)) for n in SERVERS[1:] if state.runs[n] == own.engine)
        engine = state.loan and state.loan[1] == own.text and state.runs[state.loan[0]]
        if engine and (engine == own.engine or "a verdict names no engine" in mutants):
            yield grown(state, engine)
        for n in SERVERS[1:]:
            theirs = merged(state.copies[n], own)
            yield state._replace(runs=put(state.runs, n, "AB"[state.runs[n] == "A"]))
            yield (written := state._replace(copies=put(state.copies, n, theirs)))
            if state.seated and theirs.text == own.text:  # an ack
                yield written._replace(shown=own.text, retracted=not own.text.startswith(state.shown))
        for order in permutations(SERVERS):  # a takeover merges one other copy
            copies, runs = (tuple(each[n] for n in order) for each in (state.copies, state.runs))
            copies = put(copies, 0, merged(copies[0], copies[1]))
            yield state._replace(runs=runs, copies=copies, seated=False, loan=None)

    def broken_promise(state):
        joined = any(copy.text and not REPLIES[copy.engine or "A"].startswith(copy.text) for copy in state.copies)
        return "exact" if joined else "saved" * state.retracted

    if upgraded:
        olds = ((Copy(0, 2, "xa", "", True), Copy(0, len(text), text, "A", True), Copy()) for text in ("", "x"))
        return explore([Texts(("B", "A", "A"), copies) for copies in olds], steps, broken_promise)
    return explore([Texts(runs) for runs in product(REPLIES, repeat=3)], steps, broken_promise)


OLD, NEW = range(4), -1  # the verifiers of the reply's engine, and any primary with another
STAYING, LEAVING, GONE, UNHEARD = "staying", "leaving", "gone", "unheard"


class Drains(NamedTuple):
    primary: int = 0
    verifiers: tuple[str, ...] = (STAYING,) * len(OLD)
    heard: tuple[str, ...] = (UNHEARD,) * len(OLD)
    kept: tuple[bool, ...] = (False,) * len(OLD)


def drains(*mutants):
    def keeps(state, n):
        if state.primary != NEW or (state.heard[n] == UNHEARD and "only the known are kept" in mutants):
            return False
        if "kept only once leaving" in mutants:
            return state.heard[n] == LEAVING and state.heard.count(STAYING) < 2
        return state.heard[n] != LEAVING or state.heard.count(STAYING) < 2

    def steps(state):
        up = [n for n in OLD if state.verifiers[n] != GONE]
        for n in up:
            yield state._replace(verifiers=put(state.verifiers, n, LEAVING))
            if n != state.primary:
                heard = put(state.heard, n, state.verifiers[n])
                yield state._replace(kept=put(state.kept, n, keeps(state, n)), heard=heard)
                if state.verifiers[n] == LEAVING and not state.kept[n]:
                    yield state._replace(verifiers=put(state.verifiers, n, GONE))
        stays = state.primary != NEW and "the last primary leaves" not in mutants
        kept = put(state.kept, state.primary, True) if stays else state.kept
        yield from (Drains(n, state.verifiers, kept=kept) for n in [*up, NEW])

    return explore([Drains()], steps, lambda state: "resume" * (set(state.verifiers) == {GONE}))
