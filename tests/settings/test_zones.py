"""Which servers are a cell's candidates, and which restart together, where servers share zones."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from draftcell.admin.groups import cells_of, groups
from draftcell.lab.scenario.spec import PACKAGED, StationSpec, fleet_for, load_scenario
from draftcell.settings import CellSettings, ControlSettings, Fleet, OwnVerifier, ServerSettings, load_fleet, save_fleet

BARE = OwnVerifier(absent=True)


def in_zones(*sizes, **keys):
    """Stations in map order, with so many in each zone."""
    zones = [f"z{zone}" for zone, size in enumerate(sizes) for _ in range(size)]
    servers = tuple(ServerSettings(name=f"s{number}", zone=zone) for number, zone in enumerate(zones))
    return Fleet(servers=servers, cells=tuple(CellSettings(id=n, home=f"s{n}") for n in range(len(zones))), **keys)


def with_gpu_rooms(fleet, rooms):
    """The stations lose their verifiers, and each room has one."""
    stations = (replace(server, verifier=BARE) for server in fleet.servers)
    gpus = (ServerSettings(name=f"gpu{room}", zone=f"room{room}") for room in range(rooms))
    return replace(fleet, servers=(*stations, *gpus))


def zones_of(fleet, cell):
    return [fleet.zone_of(name) for name in fleet.candidates(cell)]


def copies_held(fleet):
    """By server: the cells whose standby or reserve it is."""
    return Counter(name for cell in fleet.cells for name in fleet.candidates(cell)[1:4])


def test_a_scenarios_zones_losses_and_absent_verifiers_reach_the_fleet_file(tmp_path):
    station = StationSpec(server=1, zone="north", verifier=OwnVerifier(absent=True))
    scenario = replace(load_scenario(PACKAGED / "demo.toml"), servers=3, stations=(station,), losses=2)
    save_fleet(tmp_path / "fleet.toml", fleet_for(scenario, ControlSettings()))
    fleet = load_fleet(tmp_path / "fleet.toml")
    assert fleet.losses == 2
    assert [fleet.zone_of(name) for name in ("s0", "s1", "removed")] == ["s0", "north", "removed"]
    assert [fleet.has_verifier(name) for name in ("s0", "s1", "removed")] == [True, False, False]
    assert replace(fleet, servers=fleet.servers[::2]).server("s1") is None


def test_two_spellings_of_one_zone_are_refused():
    with pytest.raises(ValueError, match="the zones North and north differ only in case"):
        Fleet(servers=(ServerSettings(name="a", zone="North"), ServerSettings(name="b", zone="north")), cells=())


@pytest.mark.parametrize("size", [2, 3, 8, 9, 40])
def test_without_zones_the_candidates_follow_the_home_in_the_file(size):
    fleet = in_zones(size)
    fleet = replace(fleet, servers=tuple(replace(server, zone=None) for server in fleet.servers))
    for cell in fleet.cells:
        assert fleet.candidates(cell) == [f"s{(cell.id + step) % size}" for step in range(min(size, 8))]


@pytest.mark.parametrize("seed", range(30))
def test_any_fleets_cells_are_spread_over_as_many_zones_as_there_are(seed):
    rng = random.Random(seed)
    sizes = [rng.randint(1, 9) for _ in range(rng.randint(2, 11))]
    fleet = in_zones(*sizes)
    hub = tuple(CellSettings(id=100 + number, home="s0") for number in range(rng.randint(0, 5)))
    servers = rng.sample(fleet.servers, len(fleet.servers)) if seed % 2 else fleet.servers
    fleet = replace(fleet, servers=tuple(servers), cells=fleet.cells + hub)
    for cell in fleet.cells:
        names, zones = fleet.candidates(cell), zones_of(fleet, cell)
        assert names[0] == cell.home and len(set(names)) == len(names) == min(len(servers), 8)
        assert all(len(set(zones[:count])) == min(count, len(sizes)) for count in range(1, len(names) + 1))
        outside = sum(server.zone != zones[0] for server in servers)
        assert zones[0] not in zones[1 : 1 + min(outside, 2)]


@pytest.mark.parametrize("sizes", [[9] * 30, [4] * 3, [100] * 3, [50, 50]])
def test_where_zones_are_alike_every_server_holds_three_other_cells(sizes):
    assert set(copies_held(in_zones(*sizes)).values()) == {3}


def test_a_new_server_moves_only_the_cells_near_it():
    before = in_zones(*[9] * 30)
    after = replace(before, servers=(*before.servers, ServerSettings(name="new", zone="z15")))
    moved = [cell.id // 9 for cell in before.cells if before.candidates(cell) != after.candidates(cell)]
    assert moved and set(moved) <= set(range(8, 16))


def test_a_site_disk_stays_beside_its_home_and_counts_for_no_zone():
    plain = in_zones(3, 3, 3)
    disk = ServerSettings(name="disk", zone="z0", disk_only=True)
    fleet = replace(plain, servers=(*plain.servers, disk), cells=(replace(plain.cells[0], site_disk="disk"),))
    assert fleet.candidates(fleet.cells[0]) == ["s0", "disk", *plain.candidates(plain.cells[0])[1:]]


def test_the_few_verifiers_of_a_fleet_hold_no_copies_unless_they_are_needed():
    fleet = with_gpu_rooms(in_zones(*[9] * 5), rooms=5)
    assert not any(fleet.has_verifier(name) for cell in fleet.cells for name in fleet.candidates(cell))
    for needy in replace(fleet, lend=False), with_gpu_rooms(in_zones(9), rooms=5):
        assert all(any(map(needy.has_verifier, needy.candidates(cell))) for cell in needy.cells)


@pytest.mark.parametrize(
    "fleet", [in_zones(*[8] * 30), in_zones(100, 100, 100), with_gpu_rooms(in_zones(*[9] * 30), rooms=30)]
)
def test_a_restart_takes_one_server_of_a_cell_and_an_eighth_of_the_verifiers_at_most(fleet):
    plan = groups(fleet, cells_of(fleet, {}), fleet.ring)
    assert len(plan) <= 16 and sorted(name for group in plan for name in group) == sorted(fleet.ring)
    assert all(len({*group} & {*fleet.candidates(cell)}) <= 1 for group in plan for cell in fleet.cells)
    assert all(sum(map(fleet.has_verifier, group)) <= len(fleet.verifiers()) / 8 for group in plan)


def test_verifiers_that_share_a_room_and_hold_no_cell_do_not_all_restart_together():
    fleet = with_gpu_rooms(in_zones(9, 9, 9), rooms=4)
    servers = (replace(each, zone="room") if fleet.has_verifier(each.name) else each for each in fleet.servers)
    fleet = replace(fleet, servers=tuple(servers))
    assert all(sum(map(fleet.has_verifier, group)) <= 1 for group in groups(fleet, cells_of(fleet, {}), fleet.ring))
