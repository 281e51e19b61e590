"""A tiny model in the real vLLM, beside the same model in the server's own pass."""

import json
import os
from contextlib import closing

import psutil
import pytest
from model_tools import Bench, Session
from msgspec.structs import asdict, replace
from vllm_tools import own_replies, vllm_settings

from draftcell.errors import UserError
from draftcell.models.base import Job
from draftcell.models.conformance import verify
from draftcell.models.text import ChatMessage, reply_text
from draftcell.models.tools import json_grammar
from draftcell.protocol.phone import Decoding, Finish, Request

pytestmark = [pytest.mark.models, pytest.mark.vllm]
SCHEMA = {
    "type": "object",
    "properties": {"late": {"type": "boolean"}},
    "required": ["late"],
    "additionalProperties": False,
}
PLAIN = Request("The next train", 3, 40, prefix=("Answer riders briefly. " * 5,))


def vllm_processes():
    return [each for each in psutil.Process().children() if any("launch.py" in word for word in each.cmdline())]


def on_vllm(runner, model, *arguments, **changes):
    settings = asdict(vllm_settings(model, *arguments, **changes))
    del settings["fixed_ms"]
    return Bench(runner, **settings)


@pytest.fixture(scope="module")
def vllm(runner, tiny_model):
    bench = on_vllm(runner, tiny_model)
    with closing(bench.verifier):
        runner.run(bench.verifier.rehearse([]))
        yield bench


@pytest.fixture(scope="module")
def own(runner, tiny_model):
    return Bench(runner, tiny_model, threads=1)


def test_every_rule_gives_the_reply_of_the_servers_own_pass_in_a_batch_with_drafts(vllm, own):
    warm = replace(PLAIN, temperature=1.5)
    stop = reply_text(own.text, own.alone(warm).tokens[10:]).replace("\ufffd", " ").split()[1]
    penalties = Decoding(presence_penalty=1, frequency_penalty=1, repetition_penalty=1.5, min_p=0.1, logit_bias={70: 5})
    grammar = Decoding(grammar=json_grammar(SCHEMA))
    rules = Decoding(top_p=0.8), Decoding(top_k=3), Decoding(min_tokens=30), penalties, grammar
    requests = [PLAIN, warm, replace(warm, stop=(stop,)), *(replace(warm, decoding=each) for each in rules)]
    expected = {request: own.alone(request) for request in requests}
    assert expected[requests[2]].finish == Finish.STOP_STRING
    sessions = [Session(request) for request in requests]
    vllm.finish(sessions, lambda session: session.guess(expected[session.request].tokens, 5, len(session.tokens) % 7))
    assert [(each.tokens, each.finish) for each in sessions] == [
        (each.tokens, each.finish) for each in expected.values()
    ]
    assert json.loads(reply_text(vllm.text, sessions[-1].tokens)).keys() == {"late"}


def test_each_penalty_gives_the_greedy_reply_of_vllms_own_sampler_under_drafts(vllm, tiny_model):
    penalties = [
        {"presence_penalty": 2.0},
        {"frequency_penalty": 1.5},
        {"repetition_penalty": 1.5},
        {"logit_bias": {70: 6.0, 300: 9.0}},
        {"presence_penalty": 0.5, "frequency_penalty": -0.25, "repetition_penalty": 1.3, "logit_bias": {70: 6.0}},
    ]
    question, tokens, rules = "Next train?", 60, [{}, *penalties]
    plain, *penalised = expected = own_replies(tiny_model, [question] * len(rules), tokens, rules)
    assert plain not in penalised
    prompt = vllm.text.chat_prompt([ChatMessage("user", question)])
    sessions = [Session(Request(prompt, 1, tokens, decoding=Decoding(**each))) for each in rules]
    vllm.finish(sessions, lambda session: session.guess(expected[sessions.index(session)], 9, right=6))
    assert [session.tokens for session in sessions] == expected


def test_a_reply_goes_on_after_vllm_is_killed(vllm, own):
    session, expected = Session(PLAIN), own.alone(PLAIN).tokens
    assert vllm.step(session, expected[:9]) == expected[:10]
    [process] = vllm_processes()
    process.kill()
    job = Job(session.id, PLAIN, session.tokens, 10, expected[10:12])
    [verdict] = vllm.runner.run(verify(vllm.verifier, [job]))  # which waits however long the restart takes
    session.tokens += verdict.tokens
    assert session.tokens == expected[:13]
    assert vllm.finish([session])[0].tokens == expected


def test_only_the_threads_that_run_the_model_are_bound_to_cores(runner, tiny_model):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 3:
        pytest.skip("it needs three cores")
    earlier = psutil.Process().children()
    os.sched_setaffinity(0, cores[:3])
    try:
        bench = on_vllm(runner, tiny_model, threads=2)
    finally:
        os.sched_setaffinity(0, cores)
    with closing(bench.verifier):
        [process] = [each for each in vllm_processes() if each not in earlier]
        allowed = [sorted(os.sched_getaffinity(thread.id)) for thread in process.threads()]
    assert [each for each in allowed if each != cores[:3]] == [[cores[0]], [cores[1]]]


def test_an_argument_that_the_server_owns_is_refused(runner, tiny_model):
    with pytest.raises(UserError, match=r"may not have --max-num-seqs: set model\.max_batch"):
        on_vllm(runner, tiny_model, "--max-num-seqs", "4")
