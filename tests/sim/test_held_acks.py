"""A reply is kept for the whole retention after its last ack, however long a slow disk has held that ack."""

import pytest
from sim.test_expiry_by_line import QUIET
from sim.test_verdicts import found, servers_keep_text_for
from simulated import Probe, running, stored

from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.findings import Harm
from draftcell.lab.sim.world import Process
from draftcell.protocol import phone as wire

ONE_TOKEN = wire.Request("And the first train?", 1, 1)
RETENTION_S = 15


def run_to_the_next_second(sim):
    table = sim.primary().node.copies[0].table
    second = table.clock
    sim.run_until(lambda: table.clock != second, 2, "the cell's next second", step_s=0.001)


def hold_writes(sim, for_s):
    """A standby that is merely late would be skipped, so both are."""
    repair = sim.faults.inject_into("pause", [each for each in sim.machines.values() if each is not sim.primary()])
    sim.world.after(for_s, repair)


def kept_after_a_held_ack_s(sim, held_s):
    """The reply is made just before a second of the cell's ends, and its only ack is then held."""
    sent_s = []

    def overhear(_, message):
        if isinstance(message, wire.Ack) and message.finish:
            sent_s.append(sim.now_s)

    probe = Probe(sim)
    run_to_the_next_second(sim)
    sim.run_for(0.75)
    sim.watch.listeners.append(overhear)
    probe.send(wire.Ask(1, ONE_TOKEN))
    sim.run_until(lambda: stored(sim, ONE_TOKEN), 1, "the reply to be made", step_s=0.0002)
    probe.send(wire.Leave())
    hold_writes(sim, held_s)
    sim.run_for(RETENTION_S - 3)
    sim.run_until(lambda: stored(sim, ONE_TOKEN) is None, 7, "the reply to expire", step_s=0.005)
    kept_s = sim.now_s - sent_s[0]
    sim.run_for(1)  # for the judge's next audit
    return kept_s


@pytest.mark.parametrize("held_s", [1.3, 1.35, 1.4, 1.45, 1.5])
def test_the_retention_counts_from_the_ack(held_s):
    sim = running(QUIET, retention_s=RETENTION_S, for_s=3)
    assert RETENTION_S <= kept_after_a_held_ack_s(sim, held_s) < RETENTION_S + 1.1


def test_a_second_waits_for_the_last_ones_tokens_although_a_heartbeat_has_overtaken_them():
    """Tokens that no reader is waiting for are written some time after they were stamped."""
    sim = running(QUIET, for_s=3)
    (probe := Probe(sim)).ask(ONE_TOKEN)
    probe.finish()
    primary = sim.primary().node.cells[0].service.primary
    piece = primary.table.touch(primary.table.get(wire.session_id("probe", ONE_TOKEN)))
    run_to_the_next_second(sim)
    sim.run_for(0.5)
    hold_writes(sim, 0.9)
    released_in = []
    primary.write([piece], lambda: released_in.append(primary.table.clock))
    sim.run_for(1.5)
    assert released_in == [piece.touched + 1]


def judged_with_clocks_at(rate, monkeypatch):
    start = Process.__init__
    monkeypatch.setattr(Process, "__init__", lambda process, world, *_: start(process, world, rate))
    sim = running(QUIET, retention_s=RETENTION_S, for_s=0)
    Custody(sim, sound=True)
    sim.run_for(3)
    return sim


@pytest.mark.parametrize("held_s", [1.2, 1.3, 1.4])
def test_the_judge_lets_a_server_count_by_its_own_fast_clock(held_s, monkeypatch):
    sim = judged_with_clocks_at(1.1, monkeypatch)
    assert kept_after_a_held_ack_s(sim, held_s) < RETENTION_S - 1


@pytest.mark.parametrize("rate", [1, 1.05])
def test_but_it_catches_a_reply_that_goes_two_seconds_early_by_that_clock(rate, monkeypatch):
    servers_keep_text_for(RETENTION_S - 2, monkeypatch)
    sim = judged_with_clocks_at(rate, monkeypatch)
    with found(Harm.EARLY):
        kept_after_a_held_ack_s(sim, 1.3)
