"""The environment of `make install-vllm`, and settings with which it starts quickly and shares a machine."""

import asyncio
import json
import os
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from real_fleet import RealFleet, until

from draftcell.lab.cluster.processes import Children, Ports
from draftcell.models.vllm.process import FORCED, USUAL
from draftcell.settings import CellSettings, Fleet, ModelSettings

PYTHON = Path(__file__).parents[1] / ".venv/vllm/bin/python"
START_S = 600


def need_vllm():
    if not (PYTHON.parents[1] / "installed").exists():
        stop = pytest.fail if os.environ.get("REQUIRE_TOOLS") else pytest.skip
        stop("vLLM was NOT tested: run `make install-vllm` first")


def vllm_settings(model, *arguments, **changes):
    """One thread, since on a busy machine several would wait for each other."""
    small = {"threads": 1, "cache_mb": 256, "max_batch": 8, "context_tokens": 1024} | changes
    return ModelSettings(name=f"vllm:{model}", vllm_python=str(PYTHON), vllm_args=arguments, **small)


def own_replies(model, questions, max_tokens, rules=None):
    """The greedy tokens that vLLM itself gives in fp32, with its own template, tokenizer, scheduler and sampler.

    `rules` has more of vLLM's sampling parameters for each question.
    """
    from draftcell.models.real.files import ModelFiles

    (files := ModelFiles(model)).fetch_weights()
    environment = os.environ | USUAL | FORCED | {"OMP_NUM_THREADS": "1"}
    asked = repr([str(files.folder), questions, max_tokens, rules or [{}] * len(questions)])
    done = subprocess.run([PYTHON, "-P", "-c", OWN_REPLIES, asked], env=environment, stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout.splitlines()[-1])


OWN_REPLIES = """
import ast, json, sys
from vllm import LLM, SamplingParams

model, questions, max_tokens, rules = ast.literal_eval(sys.argv[1])
llm = LLM(model, dtype="float32", enforce_eager=True, max_model_len=1024, kv_cache_memory_bytes=2**28)
chats = [[{"role": "user", "content": question}] for question in questions]
sampling = [SamplingParams(temperature=0, max_tokens=max_tokens, **each) for each in rules]
outputs = llm.chat(chats, sampling, use_tqdm=False)
print(json.dumps([list(output.outputs[0].token_ids) for output in outputs]))
"""


class Flawed:
    """A phone's drafter that knows a reply, and gets every fourth token wrong."""

    def __init__(self, text, reply):
        self.tokenizer = text.tokenizer
        self._guesses = [token ^ (place % 4 == 3) for place, token in enumerate(reply)]
        self._step = None

    def guess(self, request, tokens, path, done):
        token = self._guesses[(len(tokens) + len(path)) % len(self._guesses)]
        self.abandon()
        self._step = asyncio.get_running_loop().call_later(0.005, done, [(token, 0.75), (token ^ 2, 0.2)])

    def abandon(self):
        if self._step is not None:
            self._step.cancel()


def corpus_of(replies, folder):
    """Samples from which the server guesses some stretches of those replies, and goes wrong after each."""
    pieces = [reply[start : start + 6] for reply in replies for start in range(0, len(reply), 8)]
    (folder / "corpus.jsonl").write_text("".join(json.dumps({"reply": piece}) + "\n" for piece in pieces * 5))
    return str(folder / "corpus.jsonl")


@contextmanager
def vllm_fleet(folder, **settings):
    """Three servers, one of which is the primary of both others. On a busy machine it need not be the home."""

    def ready():
        assert all(server.running for server in fleet.servers.values()), [fleet.log(name) for name in fleet.servers]
        return any((seen := fleet.cell(name)).get("serving") and len(seen["standbys"]) == 2 for name in fleet.servers)

    with closing(Ports()) as ports, closing(Children(folder / "logs")) as children:
        fleet = RealFleet(folder, children, ports)
        fleet.write(
            Fleet(servers=tuple(map(fleet.new_server, "abc")), cells=(CellSettings(id=0, home="a"),), **settings)
        )
        for name in "abc":
            fleet.start(name)
        fleet.opened(START_S)
        until(ready, START_S)
        yield fleet


def primary_of(fleet):
    return until(lambda: next((name for name in fleet.servers if fleet.cell(name).get("serving")), None), START_S)


async def through_a_failover(fleet, text, requests, guesses):
    """The tokens that each phone was shown, and how many it had drafted, if the primary is killed in mid-reply."""
    shown = [[] for _ in requests]

    async def ride(number):
        drafter = Flawed(text, guesses[number])
        async with fleet.client(f"rider {number}", text=text, drafter=drafter, patience_s=START_S) as client:
            reply = client.ask(requests[number])
            async for token in reply:
                shown[number].append(token)
            return reply.accepted

    rides = asyncio.gather(*map(ride, range(len(requests))))
    while min(map(len, shown)) < 10 and not rides.done():
        await asyncio.sleep(0.005)

    primary = primary_of(fleet)
    fleet.kill(primary)
    assert any(len(tokens) < request.max_tokens for tokens, request in zip(shown, requests, strict=True))
    return shown, sum(await rides)
