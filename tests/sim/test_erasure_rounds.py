"""`erase` says that it is done only if no server has the rider's text."""

from simulated import Probe, running

from draftcell.cell.erasure import Erasing
from draftcell.cell.erasure_rounds import ErasureRounds
from draftcell.protocol import phone as wire
from draftcell.protocol.admin import Erased

PRIVATE = wire.Request("private", seed=2, max_tokens=3000)


def play(sim, rounds, absent=()):
    """One round of the command."""
    names, erasure = rounds.begin()
    begun = {name: Erasing(sim.machines[name].node, erasure) for name in names if name not in absent}
    for _ in range(200):  # the last acks are still on their way, and the watch looks as soon as the record changes
        sim.run_for(0.001)
        sim.watch.excuse(wire.session_id("probe", PRIVATE))
    for name in names:
        if name in begun:
            rounds.answered(name, begun[name].answer)
        else:
            rounds.failed(name, f"{name} does not answer")


def done(rounds):
    return not (rounds.has_news or rounds.problems)


def holders(sim):
    return [name for name, machine in sim.machines.items() if b"private" in machine.folder.dump()]


def test_a_session_that_moves_to_a_cell_that_has_already_erased_is_erased_there_again():
    sim = running(1, 1, servers=4)
    Probe(sim).ask(PRIVATE)
    rounds = ErasureRounds("probe", list(sim.machines), [0, 1])
    play(sim, rounds, absent=["s0"])
    sim.run_for(3)
    moved = Probe(sim, cell=1)
    moved.resume(PRIVATE, 0, from_cell=0)
    moved.wait_for(wire.Ack)
    for _ in range(6):
        play(sim, rounds)
        if done(rounds):
            break
    assert done(rounds)
    assert holders(sim) == []
    assert moved.wait_for(wire.Error).code == "unknown_session"


def test_a_session_that_is_on_its_way_between_cells_counts_as_left():
    sim = running(1, {"cell": 4, "count": 1}, servers=8)
    Probe(sim).ask(PRIVATE)
    sim.faults.cut([("s0", "s4")])
    Probe(sim, cell=4).resume(PRIVATE, 0, from_cell=0)
    sim.run_for(0.2)
    rounds = ErasureRounds("probe", list(sim.machines), [0, 4])
    play(sim, rounds)
    play(sim, rounds)
    assert [problem.split(":")[0] for problem in rounds.problems] == ["cell 4 still has a session of the rider on s4"]


def test_a_copy_whose_session_is_later_than_its_primarys_clock_is_reported():
    sim = running(1)
    probe = Probe(sim)
    probe.ask(PRIVATE)
    probe.send(wire.Leave())
    sim.run_for(1)
    sim.faults.inject("partition", apart := sim.machines["s2"])
    sim.run_for(2)
    table = apart.node.copies[0].table
    table.get(wire.session_id("probe", PRIVATE)).touched = table.clock + 1000
    rounds = ErasureRounds("probe", list(sim.machines), [0])
    for _ in range(6):
        play(sim, rounds)
        assert not done(rounds)
    assert "still has a session of the rider on s2" in rounds.problems[0]


def test_a_server_that_failed_is_left_out_only_of_the_round_that_spreads_the_seconds():
    rounds = ErasureRounds("rider", ["a", "b"], [0])
    rounds.begin()
    rounds.answered("a", Erased({0: 7}, 1, {0: 7}))
    rounds.failed("b", "b does not answer")
    names, erasure = rounds.begin()
    assert (names, erasure.before) == (["a"], {0: 7})
    rounds.answered("a", Erased({0: 7}, 0, {0: 7}))
    assert not done(rounds)
    assert rounds.begin()[0] == ["a", "b"]
