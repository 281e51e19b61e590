"""No backup brings back a model that the fleet has finished changing from."""

import shutil

import pytest
from ops.test_apply import apply as apply_from
from ops.test_apply import desk
from ops.test_outgoing_model import NEW, apply, engine
from real_fleet import real_fleet, until


@pytest.mark.cluster
@pytest.mark.parametrize("command", ["switch-model", "restart"])
def test_folders_from_before_their_turn_follow_a_finished_change_of_model(tmp_path, command):
    with real_fleet(tmp_path, workers={"b": 2}) as fleet:
        apply(fleet, model=NEW)
        for name in "ab":
            shutil.copytree(tmp_path / name, tmp_path / f"backup-{name}")
        assert fleet.run(command, within_s=240).returncode == 0
        for name in "abc":
            fleet.kill(name)
        for name in "ab":
            (tmp_path / name).rename(tmp_path / f"lost-{name}")
            (tmp_path / f"backup-{name}").rename(tmp_path / name)
        for name in "abc":
            fleet.start(name)
        until(lambda: all("seed 2" in engine(fleet, name) for name in "abc"), 90)


@pytest.mark.cluster
def test_a_restart_from_another_desk_leaves_this_desks_file_current(tmp_path):
    with real_fleet(tmp_path) as fleet:
        ours = desk(fleet)
        assert apply_from(fleet, ours).returncode == 0
        stale = shutil.copy(ours, tmp_path / "stale.toml")
        assert apply_from(fleet, ours, model=NEW).returncode == 0
        assert fleet.run("restart", file=shutil.copy(ours, tmp_path / "theirs.toml"), within_s=240).returncode == 0
        assert "this is not an edit of" in apply_from(fleet, stale, revoked=("thief",)).stderr
        assert apply_from(fleet, ours, revoked=("thief",)).returncode == 0
