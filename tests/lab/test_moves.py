from itertools import pairwise

import msgspec
import pytest
from simulated import events, running, scenario

from draftcell.lab.cluster.site import write_site
from draftcell.lab.scenario.moves import moves
from draftcell.lab.scenario.spec import draw_phones
from draftcell.settings import ControlSettings

MOVERS = {"cell": 2, "count": 3, "move_s": [2, 4]}


def test_riders_go_to_the_next_cell_and_back():
    plan = scenario(1, 1, MOVERS)
    stayer, *_, mover = draw_phones(plan)
    times, cells = zip(*moves(mover, plan.cells, 30), strict=True)
    assert cells[:4] == (0, 2, 0, 2)
    assert all(2 <= after - before <= 4 for before, after in pairwise((mover.join_s, *times)))
    assert 26 <= times[-1] < 30
    assert not list(moves(stayer, plan.cells, 30))


def test_moving_riders_keep_every_promise():
    sim = running(1, 1, MOVERS, for_s=13)
    assert len(events(sim, "move")) >= 9
    sim.conclude()


def test_staged_phones_are_given_the_shaper_that_they_move_to(tmp_path):
    hosts = ["a", "b", "c"]
    staged = write_site(scenario(1, 1, MOVERS), ControlSettings(), hosts, hosts, ["http://e:1"], False, 7400, tmp_path)
    phones = {host: command for host, command in staged if command.startswith("draftcell phones")}
    assert "--shaper 0=127.0.0.1:7412 --start-at" in phones["a"]
    assert "--shaper 0=a:7412 2=127.0.0.1:7414 --start-at" in phones["c"]


def test_a_lone_cell_has_nowhere_to_move_to():
    with pytest.raises(msgspec.ValidationError, match="second cell"):
        scenario(MOVERS)
