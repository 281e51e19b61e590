"""The JavaScript client, under the operator's rules."""

import json
import subprocess

import pytest
from real_fleet import real_fleet

from draftcell.settings import RuleSettings


@pytest.mark.cluster
def test_a_phone_is_told_the_rules_and_a_refusals_code(tmp_path, js_client):
    rules = RuleSettings(system_prompt="help", max_reply_tokens=6)
    with real_fleet(tmp_path, prefixes={"help": "Help with trips."}, rules=rules) as fleet:
        url = fleet.settings.phone_url(fleet.settings.servers[0])
        command = ["node", "--experimental-websocket", "test/rules.js", url]
        done = subprocess.run(command, cwd=js_client, stdout=subprocess.PIPE, text=True, timeout=60, check=True)
    assert json.loads(done.stdout) == {
        "rules": {"systemPrompt": "Help with trips.", "maxReplyTokens": 6},
        "outcomes": ["system_prompt_required", "served"],
    }
