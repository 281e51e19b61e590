"""A cell's own count of the riders who are on time."""

from types import SimpleNamespace

import pytest
from simulated import running

from draftcell.engine.meter import CellMeter
from draftcell.engine.readers import RECENT_S


class Rider:
    """Ada, as a cell's meter hears of her. Each step takes its time first."""

    def __init__(self):
        self.now = 100.0
        self.meter = CellMeter(SimpleNamespace(time=lambda: self.now))
        self.running = []

    def ask(self, ticket=1):
        self.meter.asks.heard("ada", "link", ticket, self.now)

    def refuse(self):
        self.meter.asks.queued("ada", self.now + 1)

    def queue(self):
        self.meter.asks.queued("ada")

    def admit(self):
        self.meter.phones[0], self.running = "ada", [0]
        self.queue()
        self.meter.started(0, self.now, 0)

    def ack(self, tokens):
        self.meter.acknowledged(self.now, [SimpleNamespace(seat=0, checked=0, gained=tokens, ran=0)])

    def leave(self):
        self.meter.asks.left("ada", "link")
        if self.running:
            self.meter.stopped(0, self.now)
        self.running = []

    def count(self):
        return self.meter.readers.count(self.running, self.meter.asks.unstarted_s(self.now, RECENT_S), self.now)


ASKED, SEATED = [(0, "ask")], [(0, "ask"), (0, "admit")]
CASES = {
    "a first token within 2 s": ([*SEATED, (1.9, "ack", 1)], 2.0, (1, 0)),
    "a late first token, though she then catches up": ([*SEATED, (2.1, "ack", 100)], 3, (1, 1)),
    "ten tokens last her for 2 s": ([*SEATED, (1, "ack", 10), (3.9, "ack", 10)], 5.9, (1, 0)),
    "she has run out of text": ([*SEATED, (1, "ack", 10)], 4.1, (1, 1)),
    "the clock runs through a refusal": (
        [*ASKED, (0, "refuse"), (1.5, "ask"), (1.5, "admit"), (2.5, "ack", 9)],
        3,
        (1, 1),
    ),
    "a refusal that she does not notice": (
        [*ASKED, (0, "refuse"), (1, "ask"), (1, "admit"), (1.5, "ack", 9)],
        3,
        (1, 0),
    ),
    "still refused": ([*ASKED, (0, "refuse"), (1, "ask"), (1, "refuse")], 2.5, (1, 1)),
    "she falls silent at a refusal": ([*ASKED, (0, "refuse")], 20, (1, 1)),
    "she leaves at a refusal": ([*ASKED, (0, "refuse"), (0.1, "leave")], 20, (1, 1)),
    "she tires of a queue, and asks anew": ([*ASKED, (0, "queue"), (8, "ask", 2)], 8, (1, 1)),
    "she changes her mind at once": ([*ASKED, (0, "queue"), (0.5, "leave")], 20, (0, 0)),
    "a bad request": ([*ASKED, (5, "leave")], 20, (0, 0)),
    "a reply that has ended": ([*SEATED, (1, "ack", 10), (2, "leave")], 31, (1, 0)),
    "a seat and no token count once": ([*SEATED, (5, "leave")], 6, (1, 1)),
    "all is forgotten after 30 s": ([*SEATED, (5, "leave")], 36, (0, 0)),
}


@pytest.mark.parametrize("case", CASES)
def test_who_counts_and_who_is_late(case):
    (steps, counted_at, expected), ada = CASES[case], Rider()
    for at, step, *arguments in steps:
        ada.now = 100 + at
        getattr(ada, step)(*arguments)
    ada.now = 100 + counted_at
    assert ada.count() == expected


def ridership(sim):
    return sim.primary().node.cells[0].status().ridership


def test_a_quiet_cell_has_everybody_on_time_and_seats_left():
    seen = ridership(running({"count": 6, "reply_tokens": 3000}))
    assert (seen.requests, seen.late_requests, seen.refusal) == (6, 0, "")
    assert seen.seats_left > 100


def test_a_full_cell_counts_those_whom_it_refuses_and_names_its_limit():
    sim = running({"count": 12, "reply_tokens": 3000}, max_batch=1, fixed_ms=900, for_s=12)
    seen = ridership(sim)
    assert (seen.requests, seen.late_requests, seen.seats_left, seen.limit) == (12, 12, 0, "turns")
    assert seen.refusal
