"""Seconds to the first token, for bursts of 40 gateway callers who have the same notices.

    python benchmarks/shared_prompts.py [MODEL [WAY...]]

The notices are a `named` prefix with no tool, an `unnamed` system message with a tool, or `published` with it. Each way
has a new fleet, so its first burst finds the cache cold. The first two ways run on 0.4.0 too.
"""

import asyncio
import json
import os
import re
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import aiohttp

sys.path.append("tests")

from model_tools import generate
from real_fleet import real_fleet

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, Tool, reply_text
from draftcell.settings import ModelSettings

MODEL = sys.argv[1] if sys.argv[1:] else "HuggingFaceTB/SmolLM2-135M-Instruct"
CALLERS, CHECKED, BURSTS, MAX_TOKENS = 40, 10, 3, 16
TOOL = {
    "name": "departures",
    "description": "The next trains",
    "parameters": {"properties": {"to": {"type": "string"}}},
}
PLACES = "Watford", "Uxbridge", "Amersham", "Chesham", "Baker Street", "Wembley Park", "Aldgate", "Pinner"
NOTICES = " ".join(
    f"Line {n} leaves from platform {n % 7} every {n % 9 + 3} minutes, and its lift is closed." for n in range(36)
)


async def call(http, url, question, system, fields):
    messages = [*([{"role": "system", "content": system}] if system else []), {"role": "user", "content": question}]
    body = {"model": "any", "messages": messages, "max_tokens": MAX_TOKENS, "stream": True, **fields}
    began, first_s, said = time.monotonic(), None, ""
    while first_s is None:
        async with http.post(f"{url}/chat/completions", json=body) as response:
            if response.status == 429:
                await asyncio.sleep(0.2)
                continue
            response.raise_for_status()
            async for line in response.content:
                if line.startswith(b"data: {"):
                    first_s = first_s or time.monotonic() - began
                    said += json.loads(line[6:])["choices"][0]["delta"].get("content") or ""
    return first_s, said


async def burst(url, number, system, fields):
    questions = [f"When is train {number}{n} to {PLACES[n % 8]}?" for n in range(CALLERS)]
    async with aiohttp.ClientSession() as http:
        answers = await asyncio.gather(*(call(http, url, question, system, fields) for question in questions))
    return questions, *zip(*answers, strict=True)


async def call_once(url):
    async with aiohttp.ClientSession() as http:
        await call(http, url, "Hello?", "", {})


def prefilled(fleet):
    return float(re.search(r"^draftcell_prefilled_tokens_total\S* (\S+)", fleet.http("a", "/metrics")[1], re.M)[1])


@contextmanager
def gateway(prefixes):
    model = ModelSettings(name=MODEL, threads=max(len(os.sched_getaffinity(0)) // 4, 1))
    with TemporaryDirectory() as name, real_fleet(Path(name), start_s=180, model=model, prefixes=prefixes) as fleet:
        command = [*DRAFTCELL, "gateway", "--fleet", fleet.file, "--port", "0", "--patience-s", "120"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield fleet, re.search(r"http://\S+/v1", process.stdout.readline())[0]
            finally:
                process.terminate()


def measure(way):
    """The last burst's questions and replies."""
    system, fields = NOTICES, {"tools": [{"type": "function", "function": TOOL}]} if way == "unnamed" else {}
    with gateway({"notices": NOTICES} if way == "named" else {}) as (fleet, url):
        asyncio.run(call_once(url))
        if way == "published":
            (file := fleet.folder / "tools.json").write_text(json.dumps([TOOL]))
            fleet.run("notice", 0, NOTICES, "--tools", file).check_returncode()
            system, fields = "", {"notice": True}
        for number in range(1, BURSTS + 1):
            before = prefilled(fleet)
            questions, times_s, replies = asyncio.run(burst(url, number, system, fields))
            tokens = prefilled(fleet) - before
            print(f"{way} {number}: median {median(times_s):.2f} s, most {max(times_s):.2f} s, {tokens:.0f} prefilled")
            time.sleep(1)
    return questions, replies


answers = {way: measure(way) for way in sys.argv[2:] or ("named", "unnamed", "published")}
if "published" in answers:
    text = load_text(MODEL)
    chats = ([ChatMessage("system", NOTICES), ChatMessage("user", each)] for each in answers["published"][0][:CHECKED])
    references = generate(MODEL, [text.chat_prompt(chat, [Tool(**TOOL)]) for chat in chats], MAX_TOKENS)
    for way in answers.keys() - {"named"}:
        same = sum(said == reply_text(text, tokens) for said, tokens in zip(answers[way][1], references, strict=False))
        print(f"{way}: {same} of {CHECKED} replies are those of transformers")
