"""The client as an app gets it, against real servers."""

import json
import os
import shutil
import subprocess

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet

from draftcell.client import Request, load_text
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.text import reply_text
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster
REPLY = target_reply(1, Request("user: Next train?\nassistant:", 2, 100))


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleet")
    corpus, table = folder / "corpus.jsonl", folder / "ngrams"
    corpus.write_text(json.dumps({"reply": REPLY}))  # nothing else could foresee a hash
    cells = CellSettings(id=0, home="a", station="Harrow"), CellSettings(id=7, home="b", station="Pinner")
    with real_fleet(folder, cells=cells) as fleet:
        fleet.settled("b", 7)
        subprocess.run([*DRAFTCELL, "ngrams", corpus, table, "--model", "hash"], check=True)
        fleet.write(replace(fleet.settings, publish={"ngrams": str(table), "drafter.onnx": str(corpus)}))
        assert fleet.run("reload").returncode == 0
        yield f"http://127.0.0.1:{fleet.settings.servers[0].port}"


def test_the_packed_file_installs_has_types_and_drafts(js_client, tmp_path, url):
    def run(*command):
        return subprocess.check_output(command, cwd=tmp_path, text=True, timeout=120)

    # The app takes the locked releases, which `npm ci` has left in the cache.
    shutil.copy(js_client / "package-lock.json", tmp_path)
    shutil.copy(js_client / "test/app/app.mts", tmp_path)
    (tmp_path / "package.json").write_text("{}")
    packed = run("npm", "pack", "--silent", js_client).strip()
    run("npm", "install", "--prefer-offline", "--no-audit", "--no-fund", packed)
    assert not (tmp_path / "node_modules/onnxruntime-web").exists()
    compiler = js_client / "node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--target", "es2022"
    subprocess.run([*compiler, "app.mts"], cwd=tmp_path, check=True)
    script = "console.log(JSON.stringify(await (await import('./app.mjs')).converse(process.argv[1])))"
    said = json.loads(run("node", "--input-type=module", "-e", script, url))
    assert (said["text"], said["drafts"]) == (reply_text(load_text("hash"), REPLY), True)
    assert 0 < said["accepted"] < len(REPLY)


def test_chats_in_node(js_client, url):
    subprocess.run(["node", "--test", "test/chats.js"], cwd=js_client, env=os.environ | {"FLEET": url}, check=True)
