"""`draftcell conform` on the real vLLM."""

import subprocess

import pytest
from vllm_tools import vllm_settings

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet

pytestmark = [pytest.mark.models, pytest.mark.vllm]


def test_vllm_conforms(tiny_model, tmp_path):
    servers = ServerSettings(name="a"), ServerSettings(name="b", port=7410, peer_port=7411, admin_port=7412)
    fleet = Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),), model=vllm_settings(tiny_model))
    save_fleet(tmp_path / "fleet.toml", fleet)
    command = *DRAFTCELL, "conform", fleet.model.name, "--fleet", tmp_path / "fleet.toml", "--seed", "1"
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "vLLM 0.32.0 float32" in done.stdout and done.stdout.count("\nok ") == 7
