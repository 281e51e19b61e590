import asyncio
import subprocess
from contextlib import closing

import pytest

from draftcell.client import Request
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.base import Job
from draftcell.models.conformance import ALONE, TRIALS, Examiner, make_requests, verify
from draftcell.models.load import load_verifier
from draftcell.models.plugin.process import STUCK_S, BatchDeadlines
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Decoding, Finish
from draftcell.settings import ModelSettings


def conform(model):
    command = [*DRAFTCELL, "conform", model, "--seed", "1", "--prompt-tokens", "300"]
    done = subprocess.run(command, capture_output=True, text=True)
    failed = {line.split(":")[0].removeprefix("FAILED  ") for line in done.stdout.splitlines() if "FAILED" in line}
    return done.returncode, failed - {"all at once"}, done.stderr


def load(name):
    return closing(load_verifier(ModelSettings(name=name, fixed_ms=0), RealClock()))


@pytest.mark.parametrize("model", ["plugin:announcer", "plugin:planted:HasNoCache", "plugin:planted:FewSequences"])
def test_a_right_engine_conforms(model):
    assert conform(model) == (0, set(), "")


@pytest.mark.parametrize(
    ("fault", "trials"),
    [
        ("SeesItsNeighbours", {"batch mixes"}),
        ("SeededByProcess", {ALONE.name, *(trial.name for trial in TRIALS[:-1])}),
        ("BelievesTheDraft", {"chains", "trees"}),
        ("CachesRejectedTokens", {"chains", "trees"}),
        ("FollowsFirstChildren", {"trees"}),
        ("RestartsEachChunk", {"prefill in chunks", "cache loss"}),
        ("NeverRollsBack", {"cache loss"}),
        ("PrefillsOnlyPrompts", {"cache loss"}),
        ("Flaky", {"the reference replies"}),
        ("overconfident", {"the drafter"}),
    ],
)
def test_a_planted_fault_fails_the_trials_that_reach_it(fault, trials):
    assert conform(f"plugin:planted:{fault}")[:2] == (1, trials)


@pytest.mark.parametrize(
    ("model", "said"),
    [
        ("plugin:absent", "there are: announcer, planted"),
        ("plugin:announcer:no-such-file", "no-such-file"),
        ("plugin:planted:HasNoFingerprint", "fingerprint"),
    ],
)
def test_an_engine_that_cannot_be_loaded_gets_one_line(model, said):
    code, _, complaint = conform(model)
    assert (code, complaint.count("\n")) == (2, 1)
    assert said in complaint


def test_failed_batches_and_crashes_change_no_token(caplog):
    async def run():
        with load("plugin:announcer") as sound, load("plugin:planted:Flaky") as flaky:
            requests = make_requests(sound, 1, 6000, 200)
            replies = await Examiner(sound, ALONE, requests, None, 1).run()
            assert await Examiner(flaky, TRIALS[-1], requests, replies, 1).run() == replies

    asyncio.run(run())
    for sign in ("MemoryError", "outside its vocabulary", "not a path", "answers to", "starting again"):
        assert sign in caplog.text


def test_the_server_ends_replies_and_keeps_bad_drafts_from_the_engine():
    async def reply(verifier, request, draft):
        tokens, cached = [], 0
        while True:
            prefill = 0 if tokens else len(request.prompt)
            (verdict,) = await verify(
                verifier, [Job(b"s", request, tokens, len(tokens), draft, cached=cached, prefill=prefill)]
            )
            tokens, cached = tokens + verdict.tokens, cached + prefill + len(verdict.tokens)
            if verdict.finish:
                return tokens, verdict.finish

    async def run():
        with load("plugin:announcer") as verifier:
            whole, finish = await reply(verifier, Request("Hi", 1, 8000), [])
            assert (whole[-1], finish) == (256, Finish.END_TOKEN)
            assert await reply(verifier, Request("Hi", 1, 5), whole[:9]) == (whole[:5], Finish.LENGTH)
            assert await reply(verifier, Request("Hi", 1, 9), [whole[0], 2**31 - 1, 5]) == (whole[:9], Finish.LENGTH)
            assert await reply(verifier, Request("Hi", 1, 99, stop=("e ",)), whole[:9]) == (
                list(b"The "),
                Finish.STOP_STRING,
            )
            endless = Request("Hi", 1, len(whole) + 3, decoding=Decoding(ignore_eos=True))
            assert await reply(verifier, endless, []) == (whole + list(b"The"), Finish.LENGTH)

    asyncio.run(run())


def test_a_batch_may_take_longer_on_a_slow_engine_and_if_it_is_larger_than_any_before():
    deadlines = BatchDeadlines()
    assert deadlines.within_s(1, patience_s=1) == STUCK_S
    deadlines.took(100, 0.5)
    assert [deadlines.within_s(tokens, patience_s=1) for tokens in (1, 100, 1000, 10**6)] == [4, 4, 13, 3 + STUCK_S]
