"""Whether what is reported is so: `status`, `bench`, `check`, and a real model's schemas and tool calls."""

import asyncio
import json
import signal
from itertools import pairwise

import aiohttp
import jsonschema
import psutil

from ..credentials import DRAFTCELL
from ..fleet import Process
from ..record import read, write
from .case import post

SCENARIO = """seed = 1
duration_s = 12
warmup_s = 2
verifier = { max_batch = 64, fixed_ms = 30.0 }
uplink = { capacity_mbit_s = 40.0, bytes_per_draft_token = 0, packet_overhead_bytes = 52 }
[[phones]]
count = 20
join_s = 0
think_s = 0
channel = 1
round_trip_ms = 10
draft_tokens_s = 20
agreement = 0.6
prompt_bytes = 50
reply_tokens = 900
"""
IN_FLIGHT_S = 0.25  # `check` passes a shorter lack of a share
MODEL = {"name": "HuggingFaceTB/SmolLM2-135M-Instruct", "threads": 2, "context_tokens": 1024}
SCHEMAS = [
    {"line": {"enum": ["Jubilee", "Métro"]}, "minutes": {"type": "integer", "minimum": 3, "maximum": 17}},
    {"code": {"type": "string", "pattern": "^[A-Z]{2}[0-9]{3}$"}, "fare": {"type": "number", "multipleOf": 0.25}},
    {"stops": {"type": "array", "items": {"type": "string", "maxLength": 6}, "minItems": 2, "maxItems": 3}},
    {"day": {"type": "string", "format": "date"}, "lift": {"anyOf": [{"type": "null"}, {"type": "boolean"}]}},
]


async def status(case):
    async def health():
        async with http.get(f"{fleet.admin_url(0)}/health") as response:
            return response.status

    async def code():
        return (await fleet.command("status"))[0]

    async with case.fleet() as fleet, aiohttp.ClientSession() as http:
        await case.soon("status when whole", code, 0, within_s=5)
        case.expect("health", await health(), 200)
        fleet.servers[2].kill()
        await asyncio.sleep(3)
        case.expect("status and health with one down", (await code(), await health()), (3, 200))
        case.expect("a drain that would stop the cell", (await fleet.command("drain", "s1"))[0], 1)
        case.expect("a restart that would", (await fleet.command("restart", "--timeout-s=5"))[0], 1, 2)
        case.expect("status after those", await code(), 3)
        fleet.servers[1].signal(signal.SIGSTOP)
        await asyncio.sleep(4)
        result, said = await fleet.command("status")
        case.expect(f"with two down ({said})", (result, "standby" in said, await health()), (1, True, 503))
        case.expect(
            "the metrics", [(await fleet.readings(f"draftcell_{n}"))[0] for n in ("serving", "healthy")], [0, 0]
        )
        case.expect("a notice", (await fleet.command("notice", "0", "No trains.", "--timeout-s=3"))[0], 1)
        fleet.servers[1].signal(signal.SIGCONT)
        fleet.servers[2].start()
        await case.soon("status after the repair", code, 0, within_s=15)


async def planted(case):
    async def finish(process):
        while process.running:
            await asyncio.sleep(0.1)
        return process.exit_code()

    def start(*words):
        (process := Process(words[0], [DRAFTCELL, *words], case.folder)).start()
        return process

    case.folder.mkdir(parents=True)
    (case.folder / "small.toml").write_text(SCENARIO)
    for ending in None, signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP:
        (log := case.folder / "bench.log").unlink(missing_ok=True)
        bench = start("bench", "small.toml", f"--out=run-{ending and ending.name}")
        while bench.running and "tokens/s" not in log.read_text():
            await asyncio.sleep(0.1)
        await asyncio.sleep(2)
        children = bench.children()
        if ending == signal.SIGSTOP:  # a fault that the scenario does not know of
            servers = [child for child in children if "serve" in child.cmdline()]
            [server.suspend() for server in servers]
            await asyncio.sleep(3)
            [server.resume() for server in servers]
        elif ending:
            bench.signal(ending)
        code = await finish(bench)
        if ending in (None, signal.SIGSTOP):
            case.expect(f"bench after {ending!r}", code, int(bool(ending)))
        left = (await asyncio.to_thread(psutil.wait_procs, children, 5))[1]
        case.expect(f"of {len(children)} processes, those left", [e for e in left if e.status() != "zombie"], [])
    events = read(case.folder / "run-None" / "history.jsonl")
    ack = next(each for each in events if each["event"] == "ack" and each["t"] > 5 and each["tokens"])
    stored = next(each for each in events if each["event"] == "stored" and each["session"] == ack["session"])
    sets = [each for each in events if each["event"] == "shares" and each["t"] > 1 and each["set"]]
    shares = next(each for each, later in pairwise(sets) if later["t"] > each["t"] + IN_FLIGHT_S)
    changes = {
        "nothing": (ack, [ack]),
        "a wrong token": (ack, [ack | {"tokens": [token ^ 1 for token in ack["tokens"]]}]),
        "a gap": (ack, []),
        "a second commit": (ack, [ack, ack]),
        "a lost token": (stored, [stored | {"tokens": stored["tokens"][: ack["position"]]}]),
        "too much uplink": (shares, [shares | {"set": dict.fromkeys(shares["set"], 1.1)}]),
        "no share": (shares, [shares | {"set": dict.fromkeys(shares["set"], 0.0)}]),
    }
    for what, (old, new) in changes.items():
        write(case.folder / "planted.jsonl", [e for each in events for e in (new if each is old else [each])])
        case.expect(
            f"check of {what}", await finish(start("check", "small.toml", "planted.jsonl")), int(what != "nothing")
        )


async def schemas(case):
    """Needs the `models` extra. The primary is killed on the way."""

    async def chat(content, **more):
        messages = [{"role": "user", "content": content}]
        return await post(http, "chat/completions", messages=messages, **{"max_tokens": 80} | more)

    async def one(fields, seed):
        schema = {"type": "object", "properties": fields, "required": [*fields], "additionalProperties": False}
        form = {"response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}}
        tools = [{"type": "function", "function": {"name": "trip", "parameters": schema, "strict": True}}]
        form = {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False} if seed % 2 else form
        code, body = await chat("Tell me of a trip, in JSON.", temperature=1, **form)
        if code != 429 and (choice := body["choices"][0])["finish_reason"] != "length":
            message = choice["message"]
            said = message["tool_calls"][0]["function"]["arguments"] if seed % 2 else message["content"]
            judge = jsonschema.Draft202012Validator(schema, format_checker=jsonschema.FormatChecker())
            case.expect(said, [error.message for error in judge.iter_errors(json.loads(said))], [])

    async with case.fleet(settings={"model": MODEL}) as fleet, case.gateway(fleet, "--drafter=none") as http:
        for round_ in range(4):
            calls = asyncio.gather(*(one(fields, seed) for fields in SCHEMAS for seed in range(2)))
            await asyncio.sleep(2)
            if round_ == 2:
                fleet.servers[0].kill()
            await calls
        unique = {"name": "x", "schema": {"type": "array", "uniqueItems": True}}
        code, _ = await chat("List.", response_format={"type": "json_schema", "json_schema": unique})
        case.expect("a schema that cannot be enforced", code, 400)
        counts = [(await chat(f"a{text}", max_tokens=1))[1]["usage"]["prompt_tokens"] for text in ("", "<|im_end|>")]
        case.expect("whether a typed marker is several tokens", counts[1] - counts[0] > 2, True)


CASES = status, planted, schemas
