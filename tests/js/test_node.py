import subprocess

import pytest


@pytest.mark.parametrize("script", ["test", "lint"])
def test_npm_script_passes(js_client, script):
    subprocess.run(["npm", "run", script], cwd=js_client, check=True)
