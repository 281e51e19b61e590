"""`restart`: its groups, and whole runs on real servers."""

import asyncio
import signal
from itertools import combinations, pairwise

import pytest
from msgspec.structs import replace
from real_fleet import OPEN, real_fleet, riders, until

from draftcell.admin.groups import cells_of, groups
from draftcell.cli.restart import Roll, roll
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.protocol.admin import CellStatus, ServerStatus
from draftcell.settings import CellSettings, Fleet, ServerSettings, load_fleet


def ring(size, **changes):
    servers = tuple(ServerSettings(name=f"s{number}") for number in range(size))
    return Fleet(servers=servers, cells=tuple(CellSettings(id=n, home=f"s{n}") for n in range(size)), **changes)


@pytest.mark.parametrize(("size", "count"), [(3, 3), (8, 8), (15, 15), (16, 8), (20, 10), (41, 9), (270, 9)])
def test_no_group_has_two_servers_of_one_cell_and_there_are_as_few_as_can_be(size, count):
    fleet, names = ring(size), [f"s{number}" for number in range(size)]
    plan = groups(fleet, cells_of(fleet, {}), names)
    assert len(plan) == count and sorted(name for group in plan for name in group) == sorted(names)
    assert all(len({*group} & {*fleet.candidates(cell)}) <= 1 for group in plan for cell in fleet.cells)


def test_site_disks_never_go_with_a_server_of_their_cell():
    plain = ring(270)
    disks = tuple(ServerSettings(name=f"d{number}", disk_only=True) for number in range(270))
    servers = tuple(server for pair in zip(plain.servers, disks, strict=True) for server in pair)
    fleet = replace(plain, servers=servers, cells=tuple(replace(c, site_disk=f"d{c.id}") for c in plain.cells))
    plan = groups(fleet, cells_of(fleet, {}), [server.name for server in servers])
    assert (len(plan), sum(map(len, plan))) == (9, 540)
    assert all(len({*group} & {*fleet.candidates(cell)}) <= 1 for group in plan for cell in fleet.cells)


def test_a_server_that_still_holds_a_far_cell_does_not_go_with_that_cells_servers():
    fleet, holding = ring(16), CellStatus(0, "standby", 1, False, "s0", [], "", 0, 0, 0.0)
    assert groups(fleet, cells_of(fleet, {}), ["s0", "s8"]) == [["s0", "s8"]]
    up = {"s8": ServerStatus("s8", 1, False, "", [holding])}
    assert groups(fleet, cells_of(fleet, up), ["s0", "s8"]) == [["s0"], ["s8"]]


def starts(fleet, names):
    return [fleet.log(name).count(OPEN) for name in names]


def stopped_apart(fleet, names):
    """By their logs, each had its ports open again before the next began to drain."""

    def started(name):
        return "running as a site disk" if fleet.settings.server(name).disk_only else OPEN

    lines = {name: fleet.log(name).splitlines() for name in names}
    spans = [[[line[:23] for line in lines[n] if word in line][-1] for word in ("draining", started(n))] for n in names]
    return all(one[1] < other[0] or other[1] < one[0] for one, other in combinations(spans, 2))


@pytest.mark.cluster
def test_each_live_server_restarts_once_and_alone_under_a_rider(tmp_path):
    with real_fleet(tmp_path, "abcd", secure=True, workers={"b": 2}) as fleet:
        fleet.kill("d")
        with riders(fleet, ["rider"]) as times:
            done = fleet.run("restart", within_s=200)
        assert done.returncode == 0, done.stderr
        assert done.stdout.endswith("3 restarted; passed over d\n")
        assert starts(fleet, "abc") == [2, 2, 2] and stopped_apart(fleet, "abc")
        assert max(later - earlier for earlier, later in pairwise(times)) < 2


@pytest.mark.cluster
def test_it_stops_at_a_server_that_does_not_return_and_later_goes_on_with_the_rest(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        (tmp_path / "b" / "format-99").touch()
        for _ in range(2):
            stopped = fleet.run("restart", "--timeout-s", 8)
            assert (stopped.returncode, stopped.stderr.startswith("stopped: no answer from b")) == (1, True)
            assert starts(fleet, "abcd") == [2, 1, 1, 1]
        done = fleet.run("restart", "--without", "b")
        assert (done.returncode, "going on with the restart that was begun by" in done.stdout) == (0, True)
        assert starts(fleet, "abcd") == [2, 1, 2, 2]


@pytest.mark.cluster
def test_a_second_run_takes_over_from_the_first(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        first = fleet.children.start("first", *DRAFTCELL, "restart", "--fleet", fleet.file)
        until(lambda: "now a" in fleet.log("first"))
        assert fleet.run("restart").returncode == 0
        assert first.process.wait(60) == 1 and "has taken over" in fleet.log("first")
        assert starts(fleet, "abcd") == [2, 2, 2, 2] and stopped_apart(fleet, "abcd")


def interrupt_as_it_orders(fleet, name, monkeypatch):
    """The order is saved as on its way, and has yet to arrive."""

    async def interrupted(*call):
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(Roll, "_order", interrupted)
        asyncio.run(roll(load_fleet(fleet.file), [name]))


@pytest.mark.cluster
def test_a_run_for_other_servers_first_finishes_the_last_runs_order(tmp_path, monkeypatch):
    with real_fleet(tmp_path, "abcd") as fleet:
        interrupt_as_it_orders(fleet, "b", monkeypatch)
        assert fleet.run("restart", "c").returncode == 0
        assert starts(fleet, "abcd") == [1, 2, 2, 1] and stopped_apart(fleet, "bc")


@pytest.mark.cluster
def test_a_server_that_the_last_run_took_may_be_restarted_again(tmp_path, monkeypatch):
    with real_fleet(tmp_path, "abcd") as fleet:
        interrupt_as_it_orders(fleet, "b", monkeypatch)
        fleet.http("b", "/restart", "POST")
        until(lambda: starts(fleet, "b") == [2])
        done = fleet.run("restart", "b")
        assert (done.returncode, done.stderr, starts(fleet, "b")) == (0, "", [3])


@pytest.mark.cluster
def test_no_server_stops_if_its_cell_needs_it_or_it_could_not_start(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.write(replace(fleet.settings, corpus="gone.jsonl"))
        assert "gone.jsonl" in fleet.run("restart").stderr
        fleet.write(replace(fleet.settings, corpus=None))
        fleet.kill("c")
        assert "cell 0 needs two other servers that take work" in fleet.run("restart").stderr
        assert starts(fleet, "ab") == [1, 1] and "draining" not in fleet.log("a")


@pytest.mark.cluster
def test_a_home_stays_up_while_its_site_disk_is_dead_and_both_restart_once_that_is_back(tmp_path):
    with real_fleet(tmp_path) as fleet:
        servers = (*fleet.settings.servers, replace(fleet.new_server("d"), disk_only=True))
        fleet.write(replace(fleet.settings, servers=servers, cells=(CellSettings(id=0, home="a", site_disk="d"),)))
        fleet.run("apply")
        fleet.start("d")
        until(lambda: "d" in fleet.cell("a")["standbys"] and fleet.run("status").returncode == 0)
        with riders(fleet, ["rider"]) as times:
            fleet.kill("d")
            stopped = fleet.run("restart")
            assert "all are done but a: cell 0 needs one of its site's machines, a or d" in stopped.stderr
            fleet.start("d")
            until(lambda: fleet.cell("d"))
            done = fleet.run("restart", "a", "d")
            assert done.returncode == 0, done.stderr
        assert starts(fleet, "abc") == [2, 2, 2] and stopped_apart(fleet, "ad")
        assert max(later - earlier for earlier, later in pairwise(times)) < 2


@pytest.mark.cluster
def test_sigterm_in_the_middle_of_a_restart_ends_the_server(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:  # whose drain cannot finish
        assert fleet.http("a", "/restart", "POST")[0] == 200
        until(lambda: "draining" in fleet.log("a"))
        fleet.servers["a"].process.send_signal(signal.SIGTERM)
        assert (fleet.servers["a"].process.wait(60), starts(fleet, "a")) == (0, [1])
