"""What a gateway's callers share in a real cell's cache, the operator's texts by name, and the priority tier."""

import asyncio
import json
import re
import subprocess
import urllib.request
from contextlib import contextmanager

import openai
import pytest
from real_fleet import real_fleet

from draftcell.client import ChatMessage, Request, Tool, load_text
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.text import reply_text
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster
TEXT = load_text("hash")
SYSTEM, NOTICES = "You help riders of Harrow Transit. " * 30, "The lift at platform 4 is closed. " * 100 + "Sorry."
QUESTION = "My ticket number is 4711. " * 40


@contextmanager
def gateway(fleet, *options):
    command = [*DRAFTCELL, "gateway", "--fleet", fleet.file, "--port", "0", *map(str, options)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield re.search(r"http://\S+/v1", process.stdout.readline())[0]
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    model = ModelSettings(prefill_token_ms=0.2)
    settings = {"model": model, "prefixes": {"help": SYSTEM}, "lend": False}  # a helper has a cache of its own to fill
    with real_fleet(tmp_path_factory.mktemp("fleet"), secure=True, **settings) as fleet:
        yield fleet


def ask(url, *systems, key="one", question=QUESTION, calls=1, **fields):
    """The answers to so many calls at once, each checked against the target."""
    turns = [*({"role": "system", "content": each} for each in systems), {"role": "user", "content": question}]

    async def run():
        async with openai.AsyncOpenAI(base_url=url, api_key=key, max_retries=0) as sdk:
            create, asked = sdk.chat.completions.create, {"model": "hash", "messages": turns, "max_tokens": 5}
            return await asyncio.gather(*(create(**asked, seed=seed, extra_body=fields) for seed in range(calls)))

    answers = asyncio.run(run())
    for seed, answer in enumerate(answers if systems else ()):
        assert answer.choices[0].message.content == expected([ChatMessage(**turn) for turn in turns], seed)
    return answers


def expected(turns, seed=0, tools=()):
    return reply_text(TEXT, target_reply(1, Request(TEXT.chat_prompt(turns, tools), seed, 5)))


def cached(answers):
    return sorted(answer.usage.prompt_tokens_details.cached_tokens for answer in answers)


def prefilled(fleet):
    return float(re.search(r"^draftcell_prefilled_tokens_total\S* (\S+)", fleet.http("a", "/metrics")[1], re.M)[1])


def test_callers_share_their_system_messages_but_only_with_the_same_key_and_salt(fleet):
    systems, size = ("Be brief.", NOTICES), TEXT.count(NOTICES)
    with gateway(fleet, "--api-key", "one", "--api-key", "two", "--phones", 8) as url:
        before = prefilled(fleet)
        first, *rest = cached(ask(url, *systems, calls=8))
        assert first == 0 and all(size <= each < size + 20 for each in rest)
        assert prefilled(fleet) - before < size + 8 * (TEXT.count(QUESTION) + 20)
        assert cached(ask(url, *systems, key="two")) == cached(ask(url, *systems, cache_salt="x")) == [0]
        assert cached(ask(url, *systems, cache_salt="x", question="Why?")) == [rest[0]]
        with pytest.raises(openai.AuthenticationError):
            ask(url, key="o")
    with gateway(fleet, "--api-key", "one") as url:
        assert cached(ask(url, *systems)) == [0]


def test_a_caller_names_the_operators_texts_and_shares_them_with_all(fleet, tmp_path):
    (tools := tmp_path / "tools.json").write_text('[{"name": "departures"}]')
    assert fleet.run("notice", 0, NOTICES, "--tools", tools).returncode == 0
    with gateway(fleet) as url:
        with urllib.request.urlopen(f"{url}/shared") as response:
            shared = json.load(response)
        assert (shared["prefixes"], shared["notice"]["text"]) == ({"help": SYSTEM}, NOTICES)
        assert [Tool(**tool) for tool in shared["notice"]["tools"]] == [Tool("departures")]
        turns = [ChatMessage("system", f"{SYSTEM}\n\n{NOTICES}"), ChatMessage("user", QUESTION)]
        for key in "one", "two":
            (answer,) = ask(url, key=key, prefix="help", notice=True, tool_choice="none")
            assert answer.choices[0].message.content == expected(turns)
        assert cached([answer])[0] >= TEXT.count(SYSTEM + NOTICES)
        with pytest.raises(openai.BadRequestError, match="prefix must be one of"):
            ask(url, prefix="other")


def test_the_priority_tier_goes_to_staff_phones_or_is_refused(fleet, tmp_path):
    with gateway(fleet) as url, pytest.raises(openai.BadRequestError, match="--staff-phones"):
        ask(url, service_tier="priority")
    (tokens := tmp_path / "staff").write_text(fleet.run("token", "phone", "rider").stdout)
    assert "not for staff" in fleet.run("gateway", "--staff-token-file", tokens).stderr
    tokens.write_text(token := fleet.run("token", "staff", "guard").stdout)
    assert fleet.credentials.grant("phone", token.strip()).staff
    with gateway(fleet, "--staff-token-file", tokens) as url:
        tiers = [ask(url, SYSTEM, service_tier=tier)[0].service_tier for tier in ("auto", "priority")]
    assert tiers == ["default", "priority"]
    assert "sessions erased: 1;" in fleet.run("erase", "guard").stdout
