"""A phone that vanishes closes nothing, and a server must not hold its links for ever."""

from simulated import running


def linked(sim):
    return [len(machine.node.cells[0].connections) for machine in sim.members()]


def test_the_links_of_vanished_phones_are_closed_and_those_of_idle_ones_are_kept():
    sim = running({"count": 4, "reply_tokens": 100, "think_s": 900}, duration_s=2000, for_s=10)
    for rider in list(sim.riders.values())[:3]:
        rider.vanish()
    assert linked(sim) == [4, 4, 4]
    sim.run_for(185)
    assert linked(sim) == [4, 1, 1]
    sim.run_for(480)
    assert linked(sim) == [1, 1, 1]


def test_jumps_of_a_servers_clock_close_no_link():
    sim = running(4)
    before = [link for links in sim.members()[1].node.cells[0].connections.values() for link in links]
    for _ in range(4):
        sim.faults.clock_jump(sim.members()[1])
        sim.run_for(1)
    assert sum(link.host is not None for link in before) == 4


def test_the_bench_frees_a_vanished_phones_sockets_only_after_every_server_has_given_them_up():
    sim = running(1, duration_s=2000)
    links = sim.riders[0].phone.links
    sim.riders[0].vanish()
    sim.run_for(665)
    assert linked(sim) == [0, 0, 0] and links.any_open
    sim.run_for(60)
    assert not links.any_open
