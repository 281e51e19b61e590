"""llama.cpp's server on the crowd of `model_goodput.py`: the same weights, cores and prompts.

    python benchmarks/model_llama_cpp.py --server llama-server --gguf smol.gguf --phones 64 [--option=-fa=off]

`model_gguf.py` writes fp32 weights, which take twice the memory that draftcell keeps a bf16 model in. So time
`llama-quantize`'s BF16 copy too, with which llama.cpp also rounds its activations.
Every slot is given the system prompt before the clock starts.
"""

import asyncio
import itertools
import json
import os
import tempfile
import time
from contextlib import closing
from pathlib import Path

import aiohttp
import cyclopts
import numpy as np
from model_prompts import QUESTIONS, REPLY_TOKENS, Recording, recordings

from draftcell.lab.cluster.processes import LOOPBACK, Children, Ports

ROOM_TOKENS = 256  # in each slot, beyond the system prompt


async def fill_slots(http: aiohttp.ClientSession, prefix: str, slots: int) -> None:
    async def post(path: str, **body: object) -> None:
        async with http.post(path, json=body, raise_for_status=True) as answer:
            await answer.read()

    while True:
        async with http.get("/health") as answer:
            if answer.ok:
                break
        await asyncio.sleep(0.2)
    await post("/completion", prompt=prefix, n_predict=1, id_slot=0)
    await post("/slots/0?action=save", filename="prefix")
    for slot in range(1, slots):
        await post(f"/slots/{slot}?action=restore", filename="prefix")


async def measure(port: int, recorded: list[Recording], phones: int, warmup_s: float, seconds: float) -> str:
    requests, start = itertools.cycle(recorded), float("inf")
    arrivals, first_s, wrong = [], [], set()

    async def ride(slot: int) -> None:
        await asyncio.sleep(slot / phones * warmup_s / 2)
        for each in requests:
            body = {"prompt": each.prefix + each.prompt, "n_predict": REPLY_TOKENS, "temperature": 0, "id_slot": slot}
            asked, tokens = time.monotonic(), []
            async with http.post("/completion", json=body | {"stream": True, "samplers": ["temperature"]}) as answer:
                async for line in answer.content:
                    if line.startswith(b"data: ") and (new := json.loads(line[6:])["tokens"]):
                        if not tokens and time.monotonic() > start:
                            first_s.append(time.monotonic() - asked)
                        tokens += new
                        arrivals.extend([time.monotonic()] * len(new))
            if tokens != each.reply:
                wrong.add(each.prompt)

    limits = {"connector": aiohttp.TCPConnector(limit=0, force_close=True), "timeout": aiohttp.ClientTimeout()}
    async with aiohttp.ClientSession(f"http://{LOOPBACK}:{port}", **limits) as http, asyncio.TaskGroup() as group:
        await fill_slots(http, recorded[0].prefix, phones)
        start = time.monotonic() + warmup_s
        riders = [group.create_task(ride(slot)) for slot in range(phones)]
        await asyncio.sleep(warmup_s + seconds)
        for rider in riders:
            rider.cancel()
    return (
        f"{sum(at > start for at in arrivals) / seconds:.1f} tokens/s, "
        f"first token {np.median(first_s or np.nan):.2f} s, "
        f"{len(wrong)} questions not answered as by the library"
    )


def main(
    *,
    server: str = "llama-server",
    gguf: Path,
    phones: tuple[int, ...] = (1, 8, 64),
    cores: int = 8,
    system_tokens: int = 1500,
    warmup_s: float = 10,
    seconds: float = 30,
    system_file: Path | None = None,
    questions: Path | None = None,
    option: tuple[str, ...] = (),
) -> None:
    """Each `--option` goes to the server, after those that set an fp32 cache."""
    system = system_file.read_text().strip() if system_file else ""
    recorded = recordings(system_tokens, questions.read_text().splitlines() if questions else QUESTIONS, system)
    allowed = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, allowed[cores:] or allowed)
    extra = [word for each in option for word in each.split("=")]

    async def run(count: int, folder: Path) -> str:
        with closing(Ports()) as ports, closing(Children(folder)) as children:
            port = next(ports)
            sizes = "-t", cores, "-np", count, "-c", count * (system_tokens + ROOM_TOKENS), "--threads-http", count + 2
            cache = "-ctk", "f32", "-ctv", "f32", "--cache-ram", 0, "--slot-save-path", folder
            command = server, "-m", gguf, "--port", port, *sizes, *cache, *extra
            child = children.start("llama", *command, cores=allowed[:cores])
            await child.listening((LOOPBACK, port))
            return await measure(port, recorded, count, warmup_s, seconds)

    for count in phones:
        with tempfile.TemporaryDirectory() as folder:
            print(f"llama.cpp {' '.join(extra)} {count:2} phones: {asyncio.run(run(count, Path(folder)))}", flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
