"""Work that a busy server is spared, counted in the simulator."""

from statistics import fmean

from simulated import events, running

from draftcell.engine.lending import offers
from draftcell.engine.scheduler import CellScheduler
from draftcell.lab.sim.machine import Hardware


def test_a_busy_cells_admissions_share_its_batches_writes():
    sim = running({"count": 80, "reply_tokens": [5, 10]}, max_batch=16, fixed_ms=30, for_s=3)
    copy, since_s = sim.primary().node.cells[0].context.copy, sim.now_s
    before = copy.written
    sim.run_for(3)
    batches = len(events(sim, "batch", since_s))
    assert len(events(sim, "admit", since_s)) > 2 * batches
    assert copy.written - before < 1.2 * batches
    sim.conclude()


def test_a_turn_in_a_full_cell_takes_little_more_than_one_message(monkeypatch):
    sim = running({"count": 150, "draft_tokens_s": [5, 60]}, max_batch=16, fixed_ms=30)
    drafts, drafted, since_s = [], CellScheduler.drafted, sim.now_s
    monkeypatch.setattr(CellScheduler, "drafted", lambda *arguments: drafts.append(drafted(*arguments)))
    sim.run_for(4)
    turns = sum(row["sequences"] for row in events(sim, "batch", since_s))
    assert 0.9 * turns < len(drafts) < 1.3 * turns


def test_a_lender_waits_a_moment_for_late_guests(monkeypatch):
    def lent_sequences():
        sim = running(60, 1, 1, lend=True, fixed_ms=60, hardware=Hardware(jitter_s=0.008), for_s=12)
        return fmean(row["sequences"] for row in events(sim, "batch", 3) if row["server"])

    waiting = lent_sequences()
    monkeypatch.setattr(offers.Offers, "hold_until", lambda self, now: now)
    assert waiting > 1.03 * lent_sequences()
