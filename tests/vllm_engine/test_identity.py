"""A fingerprint names the weights and the config that vLLM has really loaded."""

import json
import shutil
from contextlib import closing

import pytest
from model_tools import Bench, save_tiny_model
from vllm_engine.test_blocks import Paged
from vllm_engine.test_engine import on_vllm

from draftcell.models.plugin.interfaces import EngineError

pytestmark = pytest.mark.models


@pytest.mark.vllm
def test_another_config_is_another_engine_and_another_folder_is_not(runner, tiny_model, tmp_path):
    def fingerprint(model):
        with closing(on_vllm(runner, model, exact=False).verifier) as verifier:
            return verifier.fingerprint

    shutil.copytree(tiny_model, tmp_path, dirs_exist_ok=True)
    assert (first := fingerprint(tiny_model)) == fingerprint(tmp_path)
    config = json.loads((path := tmp_path / "config.json").read_text())
    path.write_text(json.dumps(config | {"rms_norm_eps": 0.1}))
    assert fingerprint(tmp_path) != first


def test_vllm_starts_again_only_on_the_same_weights(runner, tmp_path, monkeypatch):
    monkeypatch.setattr("draftcell.models.vllm.backend.VllmProcess", lambda _, start: Paged(start, 16))
    monkeypatch.setattr("draftcell.models.vllm.backend.vllm_program", lambda *_: None)
    with closing(Bench(runner, f"vllm:{save_tiny_model(tmp_path)}", exact=False).verifier) as verifier:
        save_tiny_model(tmp_path)
        verifier._backend.restart()
        save_tiny_model(tmp_path, seed=1)
        with pytest.raises(EngineError, match="weights have changed"):
            verifier._backend.restart()
