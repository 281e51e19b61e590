"""Seconds to the first token for 40 gateway callers at once, who have the same notices and tool. It runs on 0.4.0 too.

    python benchmarks/shared_prompts.py [MODEL]

Each way has a text of its own, so its first burst finds the cache cold, and its second warm. The unnamed way's replies
are compared with those of transformers.
"""

import asyncio
import json
import os
import re
import subprocess
import sys
import time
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
CALLERS, MAX_TOKENS = 40, 16
TOOL = {
    "name": "departures",
    "description": "The next trains",
    "parameters": {"properties": {"to": {"type": "string"}}},
}
PLACES = "Watford", "Uxbridge", "Amersham", "Chesham", "Baker Street", "Wembley Park", "Aldgate", "Pinner"


def notices(way):
    lines = (
        f"Line {n} leaves from platform {n % 7} every {n % 9 + 3} minutes, and its lift is closed." for n in range(36)
    )
    return f"Notices ({way}): {' '.join(lines)}"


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


def prefilled(fleet):
    return float(re.search(r"^draftcell_prefilled_tokens_total\S* (\S+)", fleet.http("a", "/metrics")[1], re.M)[1])


def measure(fleet, url):
    tools, said = {"tools": [{"type": "function", "function": TOOL}]}, {}
    ways = {"warm-up": ("Hi", {}), "named": (notices("named"), {}), "named, tool": (notices("named, tool"), tools)}
    ways["unnamed, tool"] = notices("unnamed"), tools
    (file := fleet.folder / "tools.json").write_text(json.dumps([TOOL]))
    if not fleet.run("notice", 0, notices("published"), "--tools", file).returncode:
        ways["published, tool"] = "", {"notice": True}
    for way, (system, fields) in ways.items():
        for number, cache in enumerate(("cold", "warm"), 1):
            before = prefilled(fleet)
            questions, times_s, replies = asyncio.run(burst(url, number, system, fields))
            tokens = prefilled(fleet) - before
            print(
                f"{way:16}{cache}: median {median(times_s):5.2f} s, most {max(times_s):5.2f} s, {tokens:6.0f} prefilled"
            )
            said |= dict(zip(questions, replies, strict=True)) if way == "unnamed, tool" else {}
            time.sleep(3)
    return said


text, model = load_text(MODEL), ModelSettings(name=MODEL, threads=max(len(os.sched_getaffinity(0)) // 4, 1))
prefixes = {"one": notices("named"), "two": notices("named, tool")}
with TemporaryDirectory() as name, real_fleet(Path(name), start_s=180, model=model, prefixes=prefixes) as fleet:
    command = [*DRAFTCELL, "gateway", "--fleet", fleet.file, "--port", "0", "--patience-s", "120"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            said = measure(fleet, re.search(r"http://\S+/v1", gateway.stdout.readline())[0])
        finally:
            gateway.terminate()
sample = list(said)[:CALLERS]
chats = ([ChatMessage("system", notices("unnamed")), ChatMessage("user", question)] for question in sample)
references = generate(MODEL, [text.chat_prompt(chat, [Tool(**TOOL)]) for chat in chats], MAX_TOKENS)
same = sum(said[question] == reply_text(text, tokens) for question, tokens in zip(sample, references, strict=True))
print(f"{same} of {len(sample)} replies are those of transformers")
