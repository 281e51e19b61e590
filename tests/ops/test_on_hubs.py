"""An operator's jobs again, with workers on two of the servers."""

import pytest
from ops import test_apply, test_lockouts, test_restart, test_rider_tokens, test_rotation, test_switch_model
from real_fleet import RealFleet

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(
    "case",
    [
        test_apply.test_a_bad_edit_is_refused_and_changes_nothing,
        test_apply.test_a_name_is_revoked_while_the_store_is_down_and_an_absent_server_hears_of_it_later,
        test_lockouts.test_a_servers_ports_are_changed_as_the_manual_says,
        test_restart.test_sigterm_in_the_middle_of_a_restart_ends_the_server,
        test_rider_tokens.test_keys_are_rotated_and_outlast_an_outage_with_a_power_cut,
        test_rotation.test_a_revoked_phone_is_cut_off_in_mid_reply_and_no_other,
        test_rotation.test_certificates_and_their_authority_are_replaced_with_no_outage,
        test_rotation.test_the_secret_is_rotated_with_no_outage,
        test_switch_model.test_the_whole_fleet_changes_with_a_server_dead_which_follows_when_it_returns,
    ],
)
def test_as_without_workers(case, tmp_path, monkeypatch):
    start = RealFleet.start

    def start_with_workers(fleet, name):
        fleet.workers |= {"a": 2, "b": 2}
        start(fleet, name)

    monkeypatch.setattr(RealFleet, "start", start_with_workers)
    case(tmp_path)
    assert "with 2 workers" in (tmp_path / "logs" / "a.log").read_text()
