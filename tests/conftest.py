import asyncio
import gc
import os
from contextlib import ExitStack
from itertools import count

import pytest
from hypothesis import HealthCheck, settings
from real_fleet import RealFleet

from draftcell.cli.main import GC_THRESHOLDS
from draftcell.models.load import SPIN_COUNT

pytest_plugins = ["warm"]
FOLDERS = count()

# A server sets this before it imports torch, but a test may import torch first.
os.environ.setdefault("GOMP_SPINCOUNT", SPIN_COUNT)

gc.set_threshold(*GC_THRESHOLDS)

# How long an example takes depends on what else the machine is doing.
# Every run tries the same ones, unless it is given --hypothesis-profile=random.
settings.register_profile("random", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("repeatable", settings.get_profile("random"), derandomize=True, database=None)
settings.load_profile("repeatable")


def pytest_collection_finish():
    gc.freeze()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    """A real fleet that a fixture holds is described with a failure, as one in a test's own block is."""
    with ExitStack() as stack:
        for value in item.funcargs.values():
            if isinstance(value, RealFleet):
                stack.enter_context(value.described_on_failure())
        return (yield)


@pytest.fixture(scope="module")
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture
def tmp_path(tmp_path):
    """pytest reuses the name of a folder that it has deleted, but models and recordings are cached by their paths."""
    (folder := tmp_path / str(next(FOLDERS))).mkdir()
    return folder


@pytest.fixture(autouse=True)
def own_device(tmp_path_factory):
    """Clients remember their replies on disk, and many tests' riders have the same names and questions.

    It does without `monkeypatch`, which a test that shares a warm-up may not have.
    """
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.getbasetemp() / "state" / os.urandom(8).hex())
