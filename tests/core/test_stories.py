"""What `why` and `usage` make of records."""

import pytest

from draftcell.logbook.record import RequestRecord
from draftcell.logbook.stories import stories, tell
from draftcell.logbook.totals import Totals, add_up

SERVED = {"seat_ms": 0, "admitted_ms": 10, "first_token_ms": 100, "end_ms": 2010, "longest_wait_ms": 300}


def record(outcome, **fields):
    return RequestRecord(**{"at": 0.0, "server": "a", "id": "01", "rider": "ada", "cell": 0} | fields, outcome=outcome)


CRASHED = record(
    "finished", **SERVED, server="b", resumed=True, failover="a is lost", waited_ms=1400, position=8, tokens=12
)
CASES = {
    "a seat after refusals": (
        [record("finished", **SERVED | {"seat_ms": 3000, "admitted_ms": 3010}, tokens=1, refusals={"it is full": 3})],
        ["a refused it 3 times: it is full.", "It got a seat after 3.0 s."],
    ),
    "a long prefill": (
        [record("waiting", seat_ms=5, end_ms=4005)],
        ["In its seat it waited 4.0 s to start", "It is still waiting."],
    ),
    "a crash takes the first part's record": (
        [CRASHED],
        ["record of tokens 1 to 8.", "b took the cell over: a is lost.", "The next token came after 1.5 s"],
    ),
    "one token before a crash, and one after": (
        [record("finished", **SERVED, server="b", resumed=True, position=1, tokens=1)],
        ["has a record of token 1.", "b made 1 token in"],
    ),
    "a move": (
        [
            record("moved", **SERVED, tokens=8),
            record("running", **SERVED, cell=1, resumed=True, from_cell=0, position=8),
        ],
        ["The rider moved", "asked for at Kenton (cell 1).", "resumed it on a, from cell 0."],
    ),
    "a helper": ([record("finished", **SERVED, tokens=5, verifier="gpu")], ["on the verifier of gpu."]),
    "a name that would steer the terminal": ([record("failed", rider="x\n\x1b[2J")], [r"of 'x\n\x1b[2J' at cell 0"]),
}


@pytest.mark.parametrize("case", CASES)
def test_a_story_says(case):
    records, wanted = CASES[case]
    (story,) = stories(records)
    told = "\n".join(tell(story, {1: "Kenton"}))
    assert [each for each in wanted if each not in told] == []


def test_a_request_that_two_primaries_served_counts_once_and_so_does_each_token():
    deposed = record("deposed", **SERVED, tokens=10, prompt_tokens=40, refusals={"it is full": 2})
    denials = [record("denied", id="", server=name, denials={"the token has expired": 2}) for name in "ab"]
    totals = add_up([deposed, CRASHED, *denials, record("failed", id=""), record("failed", id="")], "rider")
    assert add_up([record("other_model", id="")], "rider") == {"ada": Totals()}
    assert totals == {"ada": Totals(3, 1, 1, 2, 4, 40, 0, 20, 1.5)}
