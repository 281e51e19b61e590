"""One server that is slow, and not dead, during a founding or a recovery."""

from simulated import events, running

from draftcell.lab.sim.machine import Hardware


def founding(servers):
    """Each has a cell, and has just started with an empty disk beside an empty store."""
    sim = running(*({"cell": n, "count": 1, "join_s": 900} for n in range(servers)), servers=servers, for_s=0)
    sim.watch.give_up()
    for machine in sim.machines.values():
        sim.faults.inject("wipe", machine)
    sim.store.restore({})
    for machine in sim.machines.values():
        machine.start(sim.fleet)
    return sim


def test_a_server_that_is_late_for_a_founding_takes_on_no_far_cell():
    sim = founding(14)
    sim.store.delay_s = 0.4  # as when a whole fleet writes, so that each founder takes a census
    late = sim.machines["s13"]
    late.node._peers.send = lambda *message, **options: None
    held, far = set(late.node.cells), range(6)
    sim.run_until(lambda: all(map(sim.serving, far)), 8, "the far cells to be founded")
    assert all(sim.record(cell).unmerged == ("s13",) for cell in far)
    del late.node._peers.send
    sim.run_until(lambda: not any(sim.record(cell).unmerged for cell in far), 3, "the doubt to end")
    assert set(late.node.cells) == held


def test_a_slow_home_gives_its_copy_to_a_recovery_beside_a_dead_server_and_does_not_lead_it():
    sim = running({"count": 8, "reply_tokens": 3000}, servers=8, hardware=Hardware(call_s=2e-6), for_s=2)
    for machine in sim.machines.values():
        sim.faults.kill(machine)
    sim.run_for(3)
    repaired_s = sim.now_s - 1
    for name in [name for name in sim.machines if name != "s4"]:
        sim.machines[name].start(sim.fleet)
    sim.machines["s0"].process._call_s = 2e-4
    sim.run_for(4)
    assert len({row["phone"] for row in events(sim, "ack", repaired_s) if row["tokens"]}) == 8
    assert sim.primary().name != "s0"
