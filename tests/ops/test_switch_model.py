import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.server.stopping import DRAIN_WITHIN_S, LAST_CALL_S
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster


def test_after_a_switch_no_server_waits_for_a_drain_that_cannot_happen(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.write(replace(fleet.settings, model=ModelSettings(seed=2)))
        assert fleet.run("switch-model").returncode == 0
        for name in "abc":
            fleet.servers[name].process.terminate()
            assert fleet.servers[name].process.wait(DRAIN_WITHIN_S - LAST_CALL_S) == 0
            fleet.start(name)
            until(lambda: fleet.cell(name))  # noqa: B023
        fleet.settled("a")
