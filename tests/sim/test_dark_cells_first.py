"""A server that is back from a power cut sees to the cells that it left dark before those that can do without it."""

from simulated import events, fleet, longest_gap_s, running


def district_comes_back(*names):
    """Cell 0 loses all four of its copies' servers. Cell 7 has s4 and s5 meanwhile."""
    sim = running(4, {"cell": 7, "count": 4, "reply_tokens": 3000}, servers=8, for_s=4)
    for name in "s0", "s1", "s2", "s3":
        sim.faults.kill(sim.machines[name])
    sim.run_for(5)
    assert sim.record(7).names == ["s7", "s4", "s5"]
    for name in names:
        sim.machines[name].start(sim.fleet)
    return sim


def test_a_cell_that_has_its_standbys_waits_for_the_dark_one_and_then_moves_them_back():
    sim = district_comes_back("s0", "s1", "s2", "s3")
    sim.run_until(sim.serving, 2, "the dark cell")
    sim.run_for(2)
    assert sim.record(7).names == ["s7", "s4", "s5"]
    sim.run_until(lambda: set(sim.record(7).names) == {"s7", "s0", "s1"}, 5, "the usual standbys")
    sim.conclude(waits_from_s=sim.now_s)


def test_a_cell_that_needs_a_standby_has_it_at_once():
    sim = district_comes_back("s0")
    sim.run_for(0.5)
    lost_s = sim.now_s
    for name in "s4", "s5", "s6":
        sim.faults.inject("power_loss", sim.machines[name])
    sim.run_for(2.5)
    assert sim.record(7).names == ["s7", "s0"] and 0 < longest_gap_s(sim, lost_s) < 1.3


def test_a_home_prefills_its_running_replies_while_its_recovery_waits_for_other_servers():
    verifier = {"max_batch": 16, "fixed_ms": 16, "prefill_token_ms": 0.5, "cache_tokens": 50_000}
    sim = fleet(verifier, {"count": 8, "reply_tokens": 1000}, servers=3)
    sim.run_for(6)
    for machine in sim.machines.values():
        sim.faults.kill(machine)
    sim.machines["s0"].start(sim.fleet)
    sim.run_for(3)
    for name in "s1", "s2":
        sim.machines[name].start(sim.fleet)
    sim.run_until(sim.serving, 2, "the dark cell")
    since_s = sim.now_s
    sim.run_for(0.3)
    assert len({row["phone"] for row in events(sim, "ack", since_s) if row["tokens"]}) == 8
    sim.conclude(waits_from_s=sim.now_s)


def test_a_recovery_that_has_heard_many_servers_hardly_waits_for_a_dead_one():
    sim = district_comes_back("s0", "s1", "s2")
    sim.faults.kill(sim.machines["s6"])
    sim.run_for(2.5)
    sim.machines["s3"].start(sim.fleet)
    sim.run_until(sim.serving, 0.4, "the dark cell")
    sim.conclude(waits_from_s=sim.now_s)


def test_a_recovery_that_waits_for_servers_to_start_seldom_reads_the_store():
    sim = running(1, for_s=1)
    for machine in sim.machines.values():
        sim.faults.kill(machine)
    sim.machines["s0"].start(sim.fleet)
    before = sim.store.reads
    sim.run_for(2)
    assert sim.store.reads - before < 10
