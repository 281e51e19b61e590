import json
import subprocess

import pytest
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.lab.check.target import target_reply


@pytest.mark.cluster
def test_a_phone_names_the_notice_and_gets_its_text_only_if_it_drafts(js_client, tmp_path):
    system, text = "You help riders. " * 100, "Der Aufzug ist außer Betrieb 🚆. " * 100 + "Sorry."
    (tools := tmp_path / "tools.json").write_text('[{"name": "departures"}]')
    with real_fleet(tmp_path, prefixes={"help": system}) as fleet:
        assert fleet.run("notice", 0, text, "--tools", tools).returncode == 0
        url = fleet.settings.phone_url(fleet.settings.servers[0])
        command = ["node", "--experimental-websocket", "test/notice.js", url, "ada"]
        done = subprocess.run(command, cwd=js_client, stdout=subprocess.PIPE, text=True, timeout=60, check=True)
    plain, drafting = map(json.loads, done.stdout.splitlines())
    assert (plain["text"], drafting["text"]) == (None, text)
    for seed, phone in enumerate((plain, drafting), 1):
        assert phone["tokens"] == target_reply(1, Request(f"{system}\n\n{text}Lifts?", seed, 8))
        assert phone["tools"] == [{"name": "departures", "description": "", "parameters": {}}]
        assert phone["uploaded"] < 120
