"""A batch's tokens, as they are chosen beside the logits, against the server's own choice of each."""

import random

import numpy as np
import pytest

from draftcell.models.load import load_text
from draftcell.models.noise import noise, sample
from draftcell.models.vllm.messages import Draw
from draftcell.protocol.phone import Decoding, Request

pytestmark = pytest.mark.models


def test_the_noise_for_a_gpu_is_the_drafters():
    import torch

    from draftcell.models.vllm.sampling import noise_by_formula

    keys = [(0, 0), (1, 8191), (2**64 - 1, 3), (0x8000_0000_FFFF_FFFF, 77)]
    found = noise_by_formula(keys, 150_000, torch.device("cpu")).numpy()
    np.testing.assert_allclose(found, [noise(*key, 150_000) for key in keys], rtol=0, atol=1e-13)


@pytest.mark.parametrize("temperature", [1e-300, 0.05, 1.0, 1e300])
@pytest.mark.parametrize("vocabulary", [1, 40, 3000])  # of 40 ids, usually none is lucky
def test_a_sample_that_skips_most_of_the_noise_is_the_one_that_all_of_it_gives(temperature, vocabulary):
    rng = np.random.default_rng(1)
    for position in range(1000):
        logits = rng.normal(0, rng.choice((0.1, 1, 5)), vocabulary).round(rng.choice((0, 6))).astype(np.float32)
        logits[1:][rng.random(vocabulary - 1) < rng.choice((0, 0.9))] = -np.inf
        whole = logits + temperature * noise(7, position, vocabulary)
        assert sample(logits, temperature, 7, position) == whole.argmax()


@pytest.mark.parametrize("spread", [0.3, 3.0])  # at 0.3, top_p keeps more tokens than are sorted at first
@pytest.mark.parametrize("kind", ["float32", "bfloat16"])  # which has many equal logits
def test_a_batch_gets_the_tokens_that_the_server_would_choose_one_by_one(tiny_model, spread, kind):
    import torch

    from draftcell.models.real.choice import Chooser
    from draftcell.models.vllm.sampling import choose

    rng, vocabulary = random.Random(1), 3000
    logits = torch.tensor(np.random.default_rng(1).normal(0, spread, (600, vocabulary))).to(getattr(torch, kind))
    draws = [
        Draw(
            rng.getrandbits(64),
            rng.randrange(50),
            rng.choice((0.0, 1e-300, 0.7, 1.5)),
            rng.choice((0, 0, 1, 5, 700, vocabulary, 2**31)),
            rng.choice((1.0, 1.0, 1e-9, 0.5, 0.95)),
        )
        for _ in logits
    ]
    chooser, expected = Chooser(load_text(tiny_model), vocabulary, exact=True), []
    for row, draw in zip(logits.float().numpy(), draws, strict=True):
        request = Request("", draw.seed, 99, draw.temperature, decoding=Decoding(draw.top_p, draw.top_k))
        expected.append(chooser.choose(b"", row, request, [5] * (draw.position + 2)))
    assert choose(logits, [(draw, 2) for draw in draws]) == expected
    assert [choose(row[None], [(draw, 2)])[0] for row, draw in zip(logits, draws, strict=True)] == expected
