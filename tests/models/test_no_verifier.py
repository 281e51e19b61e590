"""A server with no verifier reads requests as the model does, and the model survives those that it cannot take."""

import subprocess
import sys

import pytest
from model_tools import Bench, Session

from draftcell.protocol.phone import Decoding, Request

pytestmark = pytest.mark.models

CONTEXT = 64
TOO_LONG = Request("?" * 100, 1, 4)  # a token for each byte
UNKNOWN_TOKEN = Request("Next train?", 1, 4, decoding=Decoding(logit_bias=((100_257, -100.0),)))
WITHOUT_TORCH = """
import asyncio, sys
sys.modules.update(torch=None, numba=None)
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import ModelSettings

async def main():
    found = asyncio.Queue()
    verifier = load_verifier(ModelSettings(name=sys.argv[1], absent=True), RealClock())
    verifier.vet(Request("Hi", 1, 4, decoding=Decoding(grammar="start: nothing")), lambda why, _: found.put_nowait(why))
    print(await found.get())

asyncio.run(main())
"""


@pytest.fixture(scope="module")
def model(runner, tiny_model):
    return Bench(runner, tiny_model, context_tokens=CONTEXT)


@pytest.fixture(scope="module")
def station(runner, tiny_model):
    return Bench(runner, tiny_model, context_tokens=CONTEXT, absent=True)


@pytest.mark.parametrize(
    ("asked", "refused"),
    [
        (Request("Next train?", 1, 4, prefix=("You announce trains. ",)), False),
        (Request("Next train?", 1, 4, decoding=Decoding(grammar='start: "a" "b"')), False),
        (TOO_LONG, True),
        (UNKNOWN_TOKEN, True),
        (Request("Next train?", 1, 4, decoding=Decoding(grammar="start: nothing")), True),
        (Request("Next train?", 1, 4, decoding=Decoding(grammar='%llguidance {}\nstart: "a"')), True),
    ],
)
def test_it_judges_and_cuts_a_request_as_a_verifier_does(model, station, asked, refused):
    assert station.vet(asked) == model.vet(asked)
    assert bool(station.vet(asked)) == refused
    assert station.verifier.parts(b"session", asked) == model.verifier.parts(b"session", asked)


def test_it_needs_no_torch(tiny_model):
    said = subprocess.check_output([sys.executable, "-c", WITHOUT_TORCH, tiny_model], text=True)
    assert said.startswith("grammar is not supported as it is")


@pytest.mark.parametrize("unvetted", [TOO_LONG, UNKNOWN_TOKEN])
def test_a_job_that_the_model_cannot_take_gets_no_token_and_the_rest_of_its_batch_do(model, unvetted):
    plain = Request("Next train?", 1, 4)
    given = model.batch({Session(unvetted): (), Session(plain): ()})
    assert given == [[], model.alone(plain).tokens[:1]]
    assert model.verifier.guests_objection(unvetted) == model.vet(unvetted)
