import io
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from tools import need

LAST_RELEASE = "6b1ba53"


@pytest.fixture(scope="session")
def old_python(request, tmp_path_factory):
    """The command of a Python whose `draftcell` is 0.4.0's, or that of the commit that a test names."""
    commit = getattr(request, "param", LAST_RELEASE)
    command = need("git"), "archive", commit, "src"
    found = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
    if found.returncode:
        pytest.skip(f"this checkout lacks commit {commit}, so this was NOT tested")
    with tarfile.open(fileobj=io.BytesIO(found.stdout)) as archive:
        archive.extractall(folder := tmp_path_factory.mktemp("released"), filter="data")
    return "env", f"PYTHONPATH={folder / 'src'}", sys.executable, "-P"
