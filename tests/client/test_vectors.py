import json
import re
from pathlib import Path

import msgspec
import pytest
from client.scripted import World, to_message

from draftcell.models.standin.hashed import advance, first_state, next_token
from draftcell.protocol import phone as wire

VECTORS = Path(__file__).parents[1] / "vectors"


def load(name):
    return json.loads((VECTORS / f"{name}.json").read_text(encoding="utf-8"))


SCRIPTS = {
    name: steps
    for file in (
        "acks",
        "addresses",
        "again",
        "blackouts",
        "drafts",
        "failover",
        "places",
        "relays",
        "trees",
        "pacing",
        "packed",
        "seats",
        "shared",
        "spares",
        "vouching",
    )
    for name, steps in load(file).items()
}


@pytest.mark.parametrize("vector", load("wire"), ids=lambda vector: vector["message"]["type"])
def test_wire_encoding(vector):
    message, data = to_message(vector["message"]), bytes.fromhex(vector["hex"])
    decoder = wire.from_phone if isinstance(message, wire.FromPhone) else wire.to_phone
    encoders = {wire.Ask: wire.encode_ask, wire.Resume: wire.encode_resume, wire.Draft: wire.encode_draft}
    encoders[wire.Status] = wire.encode_status
    assert encoders.get(type(message), wire.encode)(message) == data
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


def test_the_protocol_pages_examples_are_true():
    page = (VECTORS.parents[1] / "docs" / "protocol.md").read_text(encoding="utf-8")
    examples = re.findall(r"^\| `(\[.*\])` \| `([0-9a-f ]+)` \|$", page, re.MULTILINE)
    assert len(examples) >= 8
    for written, in_hex in examples:
        data = bytes.fromhex(in_hex)
        fields = ["session" if isinstance(field, bytes) else field for field in msgspec.msgpack.decode(data)]
        assert fields == json.loads(written.replace("session", '"session"'))
        (wire.from_phone if fields[0] < 16 else wire.to_phone).decode(data)
