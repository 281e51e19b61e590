import gc
import os

from hypothesis import HealthCheck, settings

from draftcell.cli.main import GC_THRESHOLDS
from draftcell.models.load import SPIN_COUNT

pytest_plugins = ["warm"]

# A server sets this before it imports torch, but a test may import torch first.
os.environ.setdefault("GOMP_SPINCOUNT", SPIN_COUNT)

gc.set_threshold(*GC_THRESHOLDS)

# How long an example takes depends on what else the machine is doing.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


def pytest_collection_finish():
    gc.freeze()
