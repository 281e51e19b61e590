import json
import subprocess

import pytest
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.lab.check.target import target_reply
from draftcell.settings import ControlSettings


@pytest.mark.cluster
def test_runners_up_from_javascript_are_committed(js_client, tmp_path):
    with real_fleet(tmp_path, control=ControlSettings(policy="fifo", draft_length=3, tree_tokens=6)) as fleet:
        url = fleet.settings.phone_url(fleet.settings.servers[0])
        command = ["node", "--experimental-websocket", "test/rank.js", url]
        reply = json.loads(subprocess.check_output(command, cwd=js_client, timeout=60))
    assert reply["tokens"] == target_reply(1, Request("Next train to Harrow?", 2, 60))
    assert reply["turns"] < 30  # every first guess is wrong, so chains would take 60
