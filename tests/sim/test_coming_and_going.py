"""A phone that gives up its seat before each resume looks like a rider who has come back, so its prefill is urgent."""

import pytest
from sim.test_greedy import RIDERS, busy_cell, greedy
from simulated import epochs, longest_gap_s, tokens_s

from draftcell.lab.phones.greedy import GreedyPhone
from draftcell.protocol import phone as wire


@pytest.mark.parametrize("away_s", [0.2, 12])
def test_it_makes_nobody_late_and_takes_a_small_part_of_the_verifier(monkeypatch, away_s):
    def send(phone, message, send=GreedyPhone._send):
        def come_back():
            away.clear()
            send(phone, message)

        if isinstance(message, wire.Resume):
            send(phone, wire.Leave())
            away.append(sim.world.after(away_s, come_back))
        elif not away:
            send(phone, message)

    monkeypatch.setattr(GreedyPhone, "_send", send)
    sim, riders, away = busy_cell(), range(RIDERS), []
    before, since_s, phone = tokens_s(sim, riders), sim.now_s, greedy(sim, "switches")
    sim.run_until(lambda: phone.admissions == 2, 40, "both sessions")
    assert tokens_s(sim, riders, for_s=45) > 0.8 * before
    assert longest_gap_s(sim, since_s) < 2 and epochs(sim) == 1
    assert phone.admissions > 3
