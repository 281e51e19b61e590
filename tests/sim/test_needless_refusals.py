"""The checker catches a cell that says that its cache is full, when it cannot be."""

import pytest
from simulated import fleet

from draftcell.engine.limits import Limit
from draftcell.engine.seating.admission import Admission
from draftcell.lab.sim.world import ViolationError

CACHED = {"max_batch": 8, "fixed_ms": 200, "prefill_token_ms": 0.1}


@pytest.fixture(autouse=True)
def first_phone_refused(monkeypatch):
    ask = Admission.ask

    def refusing(admission, phone, had_turn, now, *more):
        return (
            admission.refuse(phone, Limit.CACHE, now) if phone == "0" else ask(admission, phone, had_turn, now, *more)
        )

    monkeypatch.setattr(Admission, "ask", refusing)


def test_text_that_is_spread_over_many_caches_is_no_excuse():
    riders = ({"cell": cell, "count": 1, "reply_tokens": 900} for cell in range(6))
    sim = fleet(CACHED | {"cache_tokens": 10_000}, *riders, servers=6, lend=False)
    sim.run_for(3)
    with pytest.raises(ViolationError, match="no phone of cell 0 was shown a token"):
        sim.conclude()


def test_nor_is_a_crowd_that_has_long_gone():
    crowd = {"cell": 1, "count": 12, "prompt_bytes": 800, "reply_tokens": 10, "questions": 1}
    sim = fleet(CACHED | {"cache_tokens": 4000}, {"count": 1, "reply_tokens": 900}, crowd)
    sim.run_for(25)
    with pytest.raises(ViolationError, match="no phone of cell 0 was shown a token"):
        sim.conclude()
