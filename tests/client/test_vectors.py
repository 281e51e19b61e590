import json
from pathlib import Path

import pytest
from client.scripted import World, to_message

from draftcell.models.hashed import advance, first_state, next_token
from draftcell.protocol import phone as wire

VECTORS = Path(__file__).parents[1] / "vectors"


def load(name):
    return json.loads((VECTORS / f"{name}.json").read_text(encoding="utf-8"))


SCRIPTS = load("acks") | load("drafts") | load("failover")


@pytest.mark.parametrize("vector", load("wire"), ids=lambda vector: vector["message"]["type"])
def test_wire_encoding(vector):
    message, data = to_message(vector["message"]), bytes.fromhex(vector["hex"])
    decoder = wire.from_phone if isinstance(message, wire.FromPhone) else wire.to_phone
    assert wire.encode(message) == data
    assert decoder.decode(data) == message


@pytest.mark.parametrize("vector", load("target"))
def test_hash_target(vector):
    state = first_state(vector["model_seed"], wire.Request(vector["prompt"], vector["seed"], vector["max_tokens"]))
    for token in vector["tokens"]:
        assert next_token(state) == token
        state = advance(state, [token])


@pytest.mark.parametrize("name", SCRIPTS)
def test_script(name):
    World().play(SCRIPTS[name])
