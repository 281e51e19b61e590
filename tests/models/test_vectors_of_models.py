"""What the protocol page tells apps about real models is what the server does."""

import json

import numpy as np
import pytest
from client.test_vectors import load

from draftcell.client import ChatMessage, Request, load_text

pytestmark = pytest.mark.models
MODEL = load("model")


@pytest.fixture(scope="module")
def text(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tokenizer")
    config = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": MODEL["template"]}
    (folder / "tokenizer.json").write_text(json.dumps(MODEL["tokenizer"]))
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    return load_text(str(folder))


def test_the_fingerprint(text):
    assert text.tokenizer == MODEL["fingerprint"]


@pytest.mark.parametrize("vector", MODEL["escapes"], ids=lambda vector: ascii(vector["text"]))
def test_an_escaped_text_holds_no_marker(text, vector):
    markers = {token["id"] for token in MODEL["tokenizer"]["added_tokens"] if token["content"] not in ("   ", "plain")}
    assert text.chat_prompt([ChatMessage("user", vector["text"])]) == f"### {vector['escaped']}<|im_end|>"
    assert not markers & set(text.encode("a" + vector["escaped"]))


@pytest.mark.parametrize("vector", MODEL["noise"], ids=lambda vector: str(vector["seed"]))
def test_the_sampling_noise(vector):
    from draftcell.models.real.choice import scores

    noise = scores(np.zeros(len(vector["noise"])), Request("", int(vector["seed"]), 1, 1.0), vector["position"])
    assert noise.tolist() == pytest.approx(vector["noise"], abs=1e-12)
