"""A disk on site, and a cut backhaul, on real processes."""

import pytest
from cluster.runs import PHONES, draftcell, results, scenario
from tools import need

pytestmark = pytest.mark.cluster
CUT = {"at_s": 3, "kind": "backhaul_cut", "servers": [0], "for_s": 6}


@pytest.mark.parametrize("options", [(), ("--etcd",)], ids=["sqlite", "etcd"])
def test_a_station_that_is_cut_off_serves_its_riders_and_new_ones(tmp_path, options):
    if options:
        need("etcd")
    phones = [PHONES | {"count": 10}, PHONES | {"count": 5, "join_s": 5}]
    plan = scenario(tmp_path, 11, faults=[CUT], phones=phones, stations=[{"server": 0, "site_disk": True}])
    draftcell("bench", plan, *options, "--out", tmp_path / "out")
    report, history = results(tmp_path / "out")
    assert len({event["phone"] for event in history if event["event"] == "ack" and 6 < event["t"] < 9}) == 15
    assert "s0-disk" in {process["name"] for process in report["processes"]}
    log = (tmp_path / "out" / "process-logs" / "s0.log").read_text()
    assert "the record store does not answer" in log and "s1 is late" in log


def test_without_the_disk_it_goes_dark(tmp_path):
    draftcell("bench", scenario(tmp_path, 11, faults=[CUT]), "--out", tmp_path / "out", code=1)
    _, history = results(tmp_path / "out")
    assert not [event for event in history if event["event"] == "ack" and 3.5 < event["t"] < 9]
