import os
import shutil

import pytest


def need(program):
    """Skip a test that needs a missing program, but fail where every test must run."""
    path = shutil.which(program)
    if path is None and os.environ.get("REQUIRE_TOOLS"):
        pytest.fail(f"{program} is not installed")
    return path or pytest.skip(f"{program} is not installed, so this was NOT tested")
