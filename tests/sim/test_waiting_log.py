"""A cell that waits logs one true sentence, once."""

import logging
from collections import Counter

import pytest
from simulated import running
from warm import shared


def waits(caplog):
    return Counter(message for message in caplog.messages if "waiting: " in message)


@pytest.mark.parametrize("store_s", [0.003, 1.2])
def test_only_the_dead_servers_are_named_however_slow_the_store_is(store_s, caplog):
    sim = shared(running, 1, servers=8)
    caplog.set_level(logging.INFO)
    repairs = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    sim.store.delay_s = store_s
    for name in sorted(repairs.keys() - {"s5", "s6"}):
        repairs[name]()
    sim.run_for(8)
    for _ in range(200):
        sim.run_for(0.1)
        assert sim.machines["s0"].status(0).awaited == ["s5", "s6"]
    assert list(waits(caplog).values()) == [1, 1, 1]
    assert all(message.endswith("`draftcell recover --without s5 s6`") for message in waits(caplog))


def test_a_store_that_comes_and_goes_is_told_of_once(caplog):
    sim = shared(running, 1, servers=8)
    caplog.set_level(logging.INFO)
    for name in ("s0", "s1", "s3"):
        sim.faults.kill(sim.machines[name])
    sim.store.vagueness = 0.5
    sim.run_for(40)
    assert set(waits(caplog).values()) == {1}
    assert sum(message.startswith("s2,") for message in waits(caplog)) == 2  # the store, and the dead servers
