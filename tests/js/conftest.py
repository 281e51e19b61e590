import fcntl
import subprocess
from pathlib import Path

import pytest
from tools import need


@pytest.fixture(scope="session")
def js_client():
    """The JavaScript client's folder, with the packages of its lock file installed."""
    need("node")
    npm = need("npm")
    folder = Path(__file__).parents[2] / "clients/js"
    wanted, installed = folder / "package-lock.json", folder / "node_modules/.package-lock.json"
    with wanted.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Test workers share the folder, and `npm ci` starts by emptying it.
        if not installed.exists() or installed.stat().st_mtime < wanted.stat().st_mtime:
            subprocess.run([npm, "ci", "--no-audit", "--no-fund", "--ignore-scripts"], cwd=folder, check=True)
    return folder
