"""However many cells and servers suffer from one server, it is one line of `status`."""

import pytest
from sim.test_one_slow_server import founding
from simulated import running

from draftcell.admin.client import AdminError
from draftcell.admin.overview import overview
from draftcell.cli.status import _show
from draftcell.protocol.admin import Concern

SERVERS = 10


@pytest.fixture(scope="module")
def sim():
    return running(*[1] * SERVERS, servers=SERVERS, for_s=2)


@pytest.fixture
def answers(sim):
    return {name: machine.node.status() for name, machine in sim.machines.items()}


def far(name, ms):
    return Concern("round_trip", f"the round trip to {name} is {ms} ms", about=name)


def test_a_hung_server_shares_its_line_with_its_cell_and_with_every_doubt(sim, answers):
    for number, answer in enumerate(answers.values()):
        answer.concerns = [Concern("doubt", "a cell waits for s3", number, "s3"), far("s3", 900 + number)]
    (line,) = overview(sim.fleet, answers | {"s3": AdminError("silent")}).causes
    assert line.startswith("no answer from s3: silent | cell 3 is not served: its primary, s3, does not answer | on s0")
    assert "a cell waits for s3" in line


def test_a_slow_server_is_blamed_for_what_it_says_of_all_the_others(sim, answers):
    slow = answers.pop("s3")
    for number, (name, answer) in enumerate(answers.items()):
        answer.concerns = [far("s3", 500 + number)]
        slow.concerns += [far(name, 600), Concern("shaper", f"the shaper of cell {number} is silent", number)]
    (line,) = overview(sim.fleet, answers | {"s3": slow}).causes
    assert line.startswith("on s3: the shaper of cell 0 is silent (and 8 more like it) | ") and len(line) < 400


def test_a_cause_that_servers_share_is_one_line_and_another_servers_own_is_a_second(sim, answers):
    for number in 1, 2, 5:
        answers[f"s{number}"].concerns = [Concern("full", f"cell {number} is full", number)]
    answers["s7"].concerns = [Concern("disk", "the disk has stalled")]
    assert overview(sim.fleet, answers).causes == [
        "cell 7 is not served: on s7, the disk has stalled",
        "on s1, s2, s5: cell 1 is full (and 2 more like it)",
    ]


def test_a_server_that_is_dead_at_the_founding_is_one_line():
    sim = founding(SERVERS)
    sim.faults.kill(sim.machines["s3"])
    sim.run_for(7)
    answers = {name: each.node.status() for name, each in sim.machines.items() if each.process.alive}
    (line,) = overview(sim.fleet, answers | {"s3": AdminError("down")}).causes
    assert line.startswith("no answer from s3: down | ") and "`draftcell recover --without s3`" in line


def test_status_has_one_aligned_line_for_each_cell(sim, answers, capsys):
    seen = overview(sim.fleet, answers)
    seen.cells[3].phones, seen.cells[3].state = 1_234_567, "serving {away} [bold]" + " and far" * 60
    _show(seen)
    heading, *rows, _, _ = capsys.readouterr().out.splitlines()[-SERVERS - 3 :]
    phones_end, state = heading.index("phones") + len("phones"), heading.index("state")
    assert [row[:phones_end].split()[-1] for row in rows] == [f"{cell.phones:,}" for cell in seen.cells]
    assert [row[state:] for row in rows] == [cell.state for cell in seen.cells]
