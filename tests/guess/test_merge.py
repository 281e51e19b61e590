"""One tree from the phone's draft, the corpus and the session's own text."""

import itertools
import random
from array import array

import numpy as np
import pytest
from recorded import write_lines

from draftcell.guess.guesses import MEMORY_TURNS, TRIAL_EVERY, Guesses
from draftcell.guess.load import load_corpus
from draftcell.guess.trees import WINDOW
from draftcell.models.standin.recording import Ids
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Draft, Finish, Request
from draftcell.protocol.trees import confidence_code
from draftcell.sessions.drafts import HeldDraft
from draftcell.sessions.session import Session

GREETING = [10, 11, 12, 13, 14, 2]
SECRET = [900, 901, 902, 903, 904, 905]


class Cell:
    """A few seats, and a verifier that knows each one's reply."""

    def __init__(self, corpus):
        self.corpus = corpus
        self.drafts = [HeldDraft() for _ in range(4)]
        self.guesses = Guesses(self.drafts)
        self.guesses.corpus = lambda: self.corpus

    def ask(self, prompt=(), reply=(), seat=0, max_tokens=8000):
        request = Request(" ".join(map(str, prompt)), 1, max_tokens)
        self.drafts[seat].clear()
        self.drafts[seat].session = Session(random.randbytes(12), Head("p", request), array("I", reply), Finish(0), 0)

    def send(self, tokens, backs=(), confidence=0.9):
        held, shape = self.drafts[0], bytes(byte for back in backs for byte in (back, confidence_code(confidence)))
        held.add(Draft(len(held.session.tokens), tokens, False, None, 0, 0, b"", shape), held.session.tokens)

    def paths(self, seat=0, least=0.05):
        """Each path of the merged tree with its worth, or None if nothing was merged."""
        if (merged := self.guesses.merge([seat], [(1.0, 1.0)] * 4, least)) is None:
            return None
        paths = []
        for token, parent in zip(*self.drafts[seat].best(MAX_DRAFT_TOKENS, 0), strict=True):
            paths.append((*(paths[parent] if parent >= 0 else ()), token))
        assert len(set(paths)) == len(paths) and list(merged[0]) == sorted(merged[0], reverse=True)
        return dict(zip(paths, merged[0], strict=True))

    def verify(self, tokens, seat=0):
        self.drafts[seat].session.tokens.extend(tokens)
        self.drafts[seat].committed(tokens)
        return self.guesses.learn([seat], len(tokens) - 1, 8).get(seat)


@pytest.fixture
def cell(tmp_path):
    samples = [{"reply": GREETING}] * 20 + [{"reply": [30, 31, 50, 51, 52, 53, 2]}] * 3
    return Cell(load_corpus(write_lines(tmp_path / "corpus.jsonl", samples), Ids()))


def test_a_verifier_that_takes_no_trees_gets_the_likeliest_chain(cell):
    cell.ask()
    cell.send([10, 77], backs=[1, 1], confidence=0.3)
    tree = cell.paths(least=0.01)
    chained = Cell(cell.corpus)
    chained.guesses.chains = True
    chained.ask()
    chained.send([10, 77], backs=[1, 1], confidence=0.3)
    chain = list(chained.paths(least=0.01))
    assert {(10, 11), (10, 77)} <= tree.keys()
    assert chain[:5] == [tuple(GREETING[:length]) for length in range(1, 6)]
    assert all(path[:-1] == parent for parent, path in itertools.pairwise(chain))


def test_a_phone_that_drafts_nothing_gets_the_usual_reply_and_no_guess_at_its_end(cell):
    cell.ask()
    paths = cell.paths()
    assert tuple(GREETING[:-1]) in paths and tuple(GREETING) not in paths
    assert cell.verify(GREETING) == 5


@pytest.mark.parametrize("backs", [(), (1, 1)], ids=["chain", "tree"])
def test_the_corpus_carries_on_from_a_word_that_only_the_phone_knew(cell, backs):
    cell.ask(reply=[70, 71])
    assert not any(path[0] == 777 for path in cell.paths())
    cell.send([777, 50], backs)
    assert (777, 50, 51, 52) in cell.paths()
    assert cell.verify([777, 50, 51, 52, 53]) == 0  # so all of it is the phone's gain


def test_a_phones_guess_counts_only_under_the_text_that_it_extended(cell):
    cell.ask()
    cell.send([777], [1], confidence=0.4)
    before = cell.paths(least=0.02)
    cell.send([777, 11, 888], [1, 1, 1], confidence=0.4)
    after = cell.paths(least=0.02)
    assert (777, 11) in after and after[777,] == before[777,]
    assert {path: worth for path, worth in after.items() if path[0] != 777} == {
        path: worth for path, worth in before.items() if path[0] != 777
    }


@pytest.mark.parametrize("filler", [0, 3 * WINDOW])
def test_a_session_is_guessed_from_its_own_prompt_and_reply(cell, filler):
    cell.ask(prompt=SECRET, reply=SECRET[:3])
    assert (903, 904) in cell.paths()
    cell.ask(reply=[*range(5000, 5000 + filler), *SECRET])
    cell.paths()
    cell.verify(SECRET[:3])
    assert (903, 904) in cell.paths()


@pytest.mark.parametrize("seat", [0, 1], ids=["the same seat", "another"])
def test_no_riders_text_is_ever_guessed_for_another(cell, seat):
    for _ in range(50):
        cell.ask(prompt=SECRET)
        cell.paths()
        cell.verify(SECRET * 3)
    cell.ask(reply=SECRET[:2], seat=seat)
    assert not {path[-1] for path in cell.paths(seat, least=0.0)} & set(SECRET[2:])


def test_no_path_runs_past_the_replys_last_token(cell):
    cell.ask(max_tokens=3)
    assert max(map(len, cell.paths())) == 2


def test_any_draft_gives_a_well_formed_tree(cell):
    rng = random.Random(1)
    for _ in range(300):
        cell.ask(prompt=rng.choices(GREETING, k=rng.randrange(40)))
        tokens = rng.choices([*GREETING, 0, 2**21 - 1, 2**31 - 1], k=rng.randint(1, MAX_DRAFT_TOKENS))
        cell.send(tokens, rng.choice([(), [rng.choice((1, 2, 3, 255)) for _ in tokens]]), rng.random())
        assert all(0 < worth <= 1 for worth in cell.paths(least=0.0).values())
        cell.verify(tokens)
    assert np.isfinite(cell.corpus.weights).all()


def test_trust_follows_how_a_source_fares(cell):
    def worth():
        cell.ask()
        cell.send([777], [1])
        return cell.paths(least=0.0).get((777,), 0.0)

    first = worth()
    for _ in range(300):
        worth()
        cell.verify([10, 11])
    assert first > 0.2 > 2 * worth()


def test_guessing_rests_while_it_does_not_pay_and_wakes_when_it_does(cell):
    rng = random.Random(1)

    def merged(turns, reply):
        count = 0
        for _ in range(turns):
            cell.ask()
            count += cell.paths() is not None
            cell.verify(reply())
        return count

    merged(MEMORY_TURNS, lambda: [rng.randrange(1000, 9000)])
    assert merged(10 * TRIAL_EVERY, lambda: [rng.randrange(1000, 9000)]) == 10
    merged(60 * TRIAL_EVERY, lambda: GREETING)
    assert merged(10, lambda: GREETING) == 10


def test_a_corpus_can_be_replaced_or_removed_during_a_turn(cell, tmp_path):
    cell.ask()
    cell.paths()
    cell.corpus = load_corpus(write_lines(tmp_path / "new.jsonl", [{"reply": [10, 60, 61, 62]}] * 9), Ids())
    cell.ask(seat=1)
    cell.paths(seat=1)
    assert cell.verify([10]) is None
    assert (60, 61) in cell.paths()
    cell.corpus = None
    assert cell.paths() is None and cell.verify([60]) is None


def test_what_is_left_of_one_seats_tree_does_not_shift_the_next_seats_draft(cell):
    cell.ask()
    cell.send([777, 778, 779], [1, 2, 3])
    cell.verify([777])  # which leaves only dead branches
    cell.ask(seat=1)
    cell.drafts[1].add(Draft(0, [888, 889], False, None, 0, 0, b"", bytes([1, 0, 1, 0])), [])
    cell.guesses.merge([0, 1], [(1.0, 1.0)] * 4, 0.05)
    assert {888, 889} <= set(cell.drafts[1].best(MAX_DRAFT_TOKENS, 0)[0])
