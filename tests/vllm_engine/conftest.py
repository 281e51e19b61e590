import pytest
from model_tools import need_models, save_tiny_model
from vllm_tools import need_vllm


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    need_models()
    if item.get_closest_marker("vllm"):
        need_vllm()


@pytest.fixture(scope="session")
def tiny_model(tmp_path_factory):
    """Its heads are as small as vLLM's attention on a CPU takes."""
    return save_tiny_model(tmp_path_factory.mktemp("tiny"), hidden_size=128)
