import fcntl
import functools
import http.server
import json
import subprocess
import threading
from pathlib import Path

import pytest
from tools import need

from draftcell.errors import UserError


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


@pytest.fixture(scope="module")
def js(js_client):
    """Calls a function of test/answer.js. What the client refuses is raised as it is in Python."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "encoding": "utf-8"}
    with subprocess.Popen(["node", "test/answer.js"], cwd=js_client, **pipes) as node:

        def call(*asked):
            print(json.dumps(asked), file=node.stdin, flush=True)
            if "value" in (answer := json.loads(node.stdout.readline())):
                return answer["value"]
            raise (UserError if answer["code"] == "bad_request" else RuntimeError)(answer["message"])

        yield call


@pytest.fixture
def site(js_client):
    files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=js_client)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), files) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def page_url(site):
    """A page that uses a `Phone`, with the one package that it needs."""
    return f"{site}/test/page/"
