"""An engine with no cache answers from each job's own text, whatever else has come under the same session."""

import asyncio
from array import array
from contextlib import closing

import pytest

from draftcell.models.base import Job
from draftcell.models.conformance import verify
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.sessions.session import TOKEN_TYPE
from draftcell.settings import ModelSettings

REQUEST = Request("When is the next train?", 1, 200)
REPLY = b"The next train to Harrow leaves from platform two. The train at platform four calls at "
OTHER = b"The last bus to the market leaves from stop three. Passengers should change at Harrow. The "
ENDS = [at + 1 for at, byte in enumerate(REPLY) if byte == ord(" ")]

BATCHES = {
    "twice in a batch, the later position first": [[REPLY[:end], REPLY[:4]] for end in ENDS],
    "twice in a batch, the earlier position first": [[REPLY[:4], REPLY[:end]] for end in ENDS],
    "three times in a batch": [[REPLY[:end], OTHER[:end], REPLY[:4]] for end in ENDS],
    "two copies that differ, in turn": [[text[:end]] for end in ENDS for text in (REPLY, OTHER)],
    "one copy that grows": [[REPLY[:end]] for end in ENDS],
}


def from_the_text(reply):
    from planted_engines import HasNoCache, Planted

    (tokens,) = HasNoCache(Planted(""), ModelSettings(fixed_ms=0)).verify([job_at(reply)])
    return tokens


def job_at(reply):
    return Job(b"session", REQUEST, array(TOKEN_TYPE, list(reply)), len(reply), [], [])


@pytest.mark.parametrize("engine", ["HasNoCache", "AnswersBySession", "ExtendsItsJobs"])
def test_each_job_is_answered_from_its_own_text(engine):
    async def run():
        settings = ModelSettings(name=f"plugin:planted:{engine}", fixed_ms=0)
        with closing(load_verifier(settings, RealClock())) as verifier:
            return {
                name: [[each.tokens for each in await verify(verifier, list(map(job_at, batch)))] for batch in batches]
                for name, batches in BATCHES.items()
            }

    answers = asyncio.run(run())
    expected = {name: [list(map(from_the_text, batch)) for batch in batches] for name, batches in BATCHES.items()}
    assert [name for name in BATCHES if answers[name] != expected[name]] == []
