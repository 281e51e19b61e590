import json
import subprocess

import pytest
from real_fleet import real_fleet

from draftcell.client import Request, load_text
from draftcell.lab.check.target import target_reply
from draftcell.models.standin.words import VOCABULARY


@pytest.mark.cluster
def test_a_conversation_uploads_only_its_new_turns(js_client, tmp_path):
    system, piece = "You help riders. " * 1200, load_text("hash").piece
    with real_fleet(tmp_path, prefixes={"help": system}) as fleet:
        url = fleet.settings.phone_url(fleet.settings.servers[0])
        done = subprocess.run(
            ["node", "--experimental-websocket", "test/converse.js", url],
            input=json.dumps([piece(token).hex() for token in range(VOCABULARY)]),
            cwd=js_client,
            stdout=subprocess.PIPE,
            text=True,
            timeout=60,
            check=True,
        )
    turns = [json.loads(line) for line in done.stdout.splitlines()]
    for turn in turns:
        assert turn["text"].startswith(system)
        assert turn["tokens"] == target_reply(1, Request(turn["text"], turn["seed"], 40))
    assert [turn["uploaded"] < 480 for turn in turns] == [True, True, True, False]
    assert turns[-1]["uploaded"] < len(system) / 4
