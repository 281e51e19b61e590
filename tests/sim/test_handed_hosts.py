"""After a handover, a session stays on the helper that has its text, although that one is a little slow to answer."""

from simulated import fleet

VERIFIER = {"max_batch": 4, "fixed_ms": 60, "prefill_token_ms": 2, "cache_tokens": 24_000}
RIDERS = {"count": 14, "join_s": [0, 8], "prompt_bytes": 400, "reply_tokens": 1500}


def hosts(sim):
    placement = sim.primary().node.cells[0].service.scheduler.placement
    return {session: placement.host_name(seat) for session, seat in placement.seats.items()}


def test_a_host_that_answers_its_first_poll_late_keeps_its_sessions():
    sim = fleet(VERIFIER, RIDERS, servers=6, lend=True)
    sim.run_for(20)
    old = sim.primary()
    old.node.drain()
    while sim.primary() is old:
        before = hosts(sim)
        sim.run_for(0.001)
    host = next(name for name in before.values() if name and name not in (old.name, *sim.record(0).names))
    sim.world.after(0.25, sim.faults.inject("pause", sim.machines[host]))
    sim.run_for(0.4)
    after = hosts(sim)
    assert {after[session] for session, name in before.items() if name == host} == {host}
