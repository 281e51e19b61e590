"""A write leaves out a session that the table lacks, so that write must release nothing."""

import pytest
from simulated import LONG, Probe, running

from draftcell.errors import BrokenPromiseError


def test_a_primary_stops_rather_than_acknowledge_tokens_of_a_session_that_has_left_its_table():
    sim = running(1)
    session = Probe(sim).ask(LONG)
    sim.run_for(0.5)
    del sim.primary().node.copies[0].table.sessions[session]
    with pytest.raises(BrokenPromiseError, match="its tokens were not saved"):
        sim.run_for(1)
