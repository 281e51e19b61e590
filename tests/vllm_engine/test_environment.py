"""Finding vLLM's environment, and refusing one that will not do. A few lines stand in for vLLM."""

import sys

import pytest
from model_tools import Bench

from draftcell.errors import UserError
from draftcell.models.vllm.cores import thread_variables
from draftcell.server.preflight import check_model
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.models


@pytest.fixture
def installed(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    return (tmp_path / "vllm.py").write_text


def refusal(runner, model, **settings):
    with pytest.raises(UserError) as raised:
        Bench(runner, f"vllm:{model}", **{"vllm_python": sys.executable} | settings)
    return str(raised.value)


@pytest.mark.parametrize("version", ["0.31.2", "0.32.1", "0.32.0rc1", "0.33.0+cpu"])
def test_another_release_is_refused(runner, tiny_model, installed, version):
    installed(f"__version__ = {version!r}")
    assert f"has vLLM {version}, and this release of draftcell works only with vLLM 0.32.0" in refusal(
        runner, tiny_model
    )


def test_usage_statistics_are_off_whatever_the_environment_says(runner, tiny_model, installed, monkeypatch):
    monkeypatch.setenv("VLLM_NO_USAGE_STATS", "0")
    installed("import os; __version__ = 'with no statistics: ' + os.environ['VLLM_NO_USAGE_STATS']")
    assert "with no statistics: 1" in refusal(runner, tiny_model)


def test_the_python_beside_the_vllm_command_is_the_default(runner, tiny_model, tmp_path, monkeypatch):
    for name in ("vllm", "python3"):
        (tmp_path / name).write_text(f"#!/bin/sh\necho {name} > {tmp_path}/ran; exit 1\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert str(tmp_path / "python3") in refusal(runner, tiny_model, vllm_python=None)
    assert (tmp_path / "ran").read_text() == "python3\n"


def test_an_environment_without_vllm_is_named_with_the_setting(runner, tiny_model):
    said = refusal(runner, tiny_model)
    assert f"{sys.executable} has no vLLM" in said and "model.vllm_python" in said
    assert "/no/python" in refusal(runner, tiny_model, vllm_python="/no/python")


def test_a_server_does_not_agree_to_settings_with_which_it_could_not_start_vllm(runner, tiny_model):
    with pytest.raises(UserError, match="has no vLLM"):
        runner.run(check_model(ModelSettings(name=f"vllm:{tiny_model}", vllm_python=sys.executable)))


@pytest.mark.parametrize(
    ("threads", "cores", "bound_to"),
    [(2, [4, 6, 7], "4 6"), (8, [0, 1, 2, 3], None), (2, [0, 1, 2, 3], None), (1, [0, 1], "0")],
)
def test_threads_keep_their_cores_only_if_they_leave_just_one(threads, cores, bound_to):
    variables = thread_variables(threads, cores)
    assert variables.get("GOMP_CPU_AFFINITY") == bound_to
    assert ("GOMP_SPINCOUNT" in variables) == (bound_to is not None)
    assert int(variables["OMP_NUM_THREADS"]) <= len(cores)
