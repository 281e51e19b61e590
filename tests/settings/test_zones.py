from msgspec.structs import replace

from draftcell.lab.scenario.spec import PACKAGED, StationSpec, fleet_for, load_scenario
from draftcell.settings import ControlSettings, OwnVerifier, load_fleet, save_fleet


def test_a_scenarios_zones_losses_and_absent_verifiers_reach_the_fleet_file(tmp_path):
    station = StationSpec(server=1, zone="north", verifier=OwnVerifier(absent=True))
    scenario = replace(load_scenario(PACKAGED / "demo.toml"), servers=3, stations=(station,), losses=2)
    save_fleet(tmp_path / "fleet.toml", fleet_for(scenario, ControlSettings()))
    fleet = load_fleet(tmp_path / "fleet.toml")
    assert fleet.losses == 2
    assert [fleet.zone_of(name) for name in ("s0", "s1", "removed")] == ["s0", "north", "removed"]
    assert [fleet.has_verifier(name) for name in ("s0", "s1", "removed")] == [True, False, False]
    assert replace(fleet, servers=fleet.servers[::2]).server("s1") is None
