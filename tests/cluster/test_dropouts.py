import pytest
from cluster.runs import draftcell, results, scenario


@pytest.mark.cluster
def test_real_phones_keep_every_promise_through_a_blackout_and_a_change_of_address(tmp_path):
    faults = (4, "dead_air", "primary", 3), (12, "new_address", "primary", 0)
    draftcell("bench", scenario(tmp_path, 17, *faults), "--out", tmp_path / "out")
    _, history = results(tmp_path / "out")

    def served(start_s, end_s):
        return {event["phone"] for event in history if event["event"] == "ack" and start_s < event["t"] < end_s}

    dark_s, moved_s = (event["t"] for event in history if event["event"] == "fault")
    assert not served(dark_s + 1, dark_s + 2.5)
    assert len(served(moved_s + 0.15, moved_s + 0.35)) < 40
    assert len(served(dark_s + 3, moved_s)) == len(served(moved_s + 1, 17)) == 40
