"""The playbook, run again for a server that was dead during an upgrade."""

import json
import shutil
import subprocess

import pytest
from ops.test_install import DEPLOY, OPT, play, toy_release

from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet


@pytest.mark.cluster
def test_the_playbook_switches_a_server_only_once_another_runs_the_new_release(tmp_path):
    def install(version, running):
        toy_release(tmp_path, version)
        status = json.dumps({"servers": [{"name": "a", "release": ""}, {"name": "b", "release": running}]})
        program = f"#!/bin/sh\ntest $1 = status && echo '{status}' && exit 3\necho {version}"
        (tmp_path / "bin/draftcell").write_text(program)
        options = "--tags", "program", "--start-at-task", "Ask for its version", "--limit", "a,localhost"
        assert (done := play(tmp_path, playbook, options)).returncode == 0, done.stdout + done.stderr
        return subprocess.check_output(f"{tmp_path}/machines/a{OPT}/bin/draftcell", text=True).strip()

    for name in "bin", "deploy", "dist":
        (tmp_path / name).mkdir()
    (tmp_path / "constraints.txt").touch()
    playbook = shutil.copy(DEPLOY / "install.yml", tmp_path / "deploy")
    servers = tuple(ServerSettings(name=name, host=f"127.0.0.{number}") for number, name in enumerate("ab", 1))
    save_fleet(tmp_path / "fleet.toml", Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),)))
    assert [install("1.0", ""), install("2.0", "1.0"), install("2.0", "2.0")] == ["1.0", "1.0", "2.0"]
