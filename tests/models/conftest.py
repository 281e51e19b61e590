import pytest
from model_tools import SMOL, Bench, need_models, save_tiny_model


def pytest_collection_modifyitems(items):
    """Real cells go last, or in a fresh clone each of their servers would compile the kernels."""
    items.sort(key=lambda item: bool(item.get_closest_marker("models") and item.get_closest_marker("cluster")))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    if item.get_closest_marker("models"):
        need_models()


@pytest.fixture(scope="session")
def tiny_model(tmp_path_factory):
    return save_tiny_model(tmp_path_factory.mktemp("tiny"))


@pytest.fixture
def tiny(runner, tiny_model):
    return Bench(runner, tiny_model)


@pytest.fixture(scope="module")
def smol(runner):
    return Bench(runner, SMOL)


@pytest.fixture(scope="module", params=["hash", pytest.param("real", marks=pytest.mark.models)])
def bench(request, runner):
    return Bench(runner, "hash" if request.param == "hash" else request.getfixturevalue("tiny_model"))
