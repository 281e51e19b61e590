"""draftcell on vLLM beside `vllm serve`: the same cores, model and requests, through the OpenAI SDK.

    python benchmarks/dialogues.py DATA_SET > questions.txt
    python benchmarks/beside_vllm.py samples questions.txt corpus.jsonl      # once
    taskset -c 0-5 python benchmarks/beside_vllm.py vllm questions.txt
    taskset -c 0-5 python benchmarks/beside_vllm.py cell questions.txt
    taskset -c 0-5 python benchmarks/beside_vllm.py cell questions.txt --corpus corpus.jsonl

Put the `vllm` command on PATH. The engine has a thread on every core but one, as `vllm serve` chooses for itself, and
the riders and all other processes share those cores. A cell also needs a standby, whose vLLM checks nothing but
prefills what a failover would need. It has the second half of the cores, as on a second machine, and `vllm serve`
leaves those unused. With `--standby-cores 0` both engines share all of them.
Riders ask without pause, and never one of the corpus's questions. With `--replies FILE`, each run adds its whole
replies to that file, and counts those that differ from an earlier run's.
"""

import asyncio
import itertools
import json
import os
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Annotated

import cyclopts
import openai
from dialogues import SYSTEM

from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, Child, Children, Ports
from draftcell.models.load import load_text
from draftcell.models.vllm.process import find_python
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings, save_fleet

SAMPLED = 800  # the first questions, which only the corpus has
REPLY_TOKENS = 96
CONTEXT_TOKENS = 2048
CACHE_MB = 2048
SERVE = "vllm.entrypoints.launchers.api_server.entry"  # `vllm serve`, whose own command fails in the CPU build
CORES = sorted(os.sched_getaffinity(0))

app = cyclopts.App(help=__doc__)


@cyclopts.Parameter(name="*")
@dataclass
class Setup:
    model: str = "HuggingFaceTB/SmolLM2-135M-Instruct"
    vllm_arg: Annotated[tuple[str, ...], cyclopts.Parameter(allow_leading_hyphen=True)] = (
        "--dtype=float32",
        "--enforce-eager",
    )
    inexact: bool = False
    standby_cores: int = len(CORES) // 2
    riders: Annotated[tuple[int, ...], cyclopts.Parameter(consume_multiple=True)] = (1, 8, 64)
    temperature: float = 0.0
    seconds: float = 15.0
    replies: Path | None = None
    logs: Path | None = None

    @property
    def cores(self) -> list[int]:
        return CORES[: len(CORES) - self.standby_cores]


@dataclass
class Answer:
    question: str
    asked_at: float
    pieces: list[tuple[float, str]] = field(default_factory=list)
    whole: bool = False

    def text_at(self, moment: float) -> str:
        return "".join(piece for at, piece in self.pieces if at <= moment)


async def ride(sdk: openai.AsyncOpenAI, setup: Setup, questions: Iterator[str], answers: list[Answer]) -> None:
    for question in questions:
        answers.append(answer := Answer(question, time.monotonic()))
        chat = [{"role": "system", "content": SYSTEM}, {"role": "user", "content": question}]
        asked = {"model": setup.model, "messages": chat, "max_tokens": REPLY_TOKENS, "temperature": setup.temperature}
        async with await sdk.chat.completions.create(**asked, stream=True) as stream:
            async for chunk in stream:
                if chunk.choices and (piece := chunk.choices[0].delta.content):
                    answer.pieces.append((time.monotonic(), piece))
        answer.whole = True


async def crowd(sdk: openai.AsyncOpenAI, setup: Setup, riders: int, questions: list[str]) -> list[Answer]:
    """Prints the tokens a second of the text that arrived after the warm-up, which one tokenizer counts for both."""
    warmup_s, answers, unasked = 1 + riders / 10, list[Answer](), itertools.cycle(questions)
    start = time.monotonic() + warmup_s
    end = start + setup.seconds
    with suppress(TimeoutError):
        async with asyncio.timeout(warmup_s + setup.seconds), asyncio.TaskGroup() as group:
            for _ in range(riders):
                group.create_task(ride(sdk, setup, unasked, answers))
                await asyncio.sleep(warmup_s / 2 / riders)
    encode = load_text(setup.model).encode_replies
    before, after = (sum(map(len, encode([each.text_at(moment) for each in answers]))) for moment in (start, end))
    first_s = [each.pieces[0][0] - each.asked_at for each in answers if each.pieces]
    rate = (after - before) / setup.seconds
    waits = f"first token in {median(first_s):.2f} s, at worst {max(first_s):.2f} s"
    print(f"{riders:3} riders: {rate:6.1f} tokens/s; {waits}; {len(answers) - len(first_s)} had none yet", flush=True)
    return answers


async def ready(sdk: openai.AsyncOpenAI, setup: Setup, children: list[Child]) -> None:
    while all(child.running for child in children):
        with suppress(openai.APIError):
            return await ride(sdk.with_options(max_retries=0), setup, iter(["Hello"]), [])
        await asyncio.sleep(0.5)
    raise SystemExit(next(child.last_words() for child in children if not child.running))


async def measure(port: int, setup: Setup, questions: Path, children: list[Child]) -> None:
    unsampled, replies = questions.read_text().splitlines()[SAMPLED:], {}
    async with openai.AsyncOpenAI(base_url=f"http://{LOOPBACK}:{port}/v1", api_key="unused", max_retries=100) as sdk:
        await ready(sdk, setup, children)
        for number, riders in enumerate(setup.riders):  # no question twice, or a cache might have its answer
            answers = await crowd(sdk, setup, riders, unsampled[number :: len(setup.riders)])
            replies |= {each.question: each.text_at(time.monotonic()) for each in answers if each.whole}
    if setup.replies is not None:
        earlier = json.loads(setup.replies.read_text()) if setup.replies.exists() else {}
        common = earlier.keys() & replies.keys()
        print(
            f"{sum(earlier[key] != replies[key] for key in common)} of {len(common)} replies differ from earlier ones"
        )
        setup.replies.write_text(json.dumps(replies | earlier))


@asynccontextmanager
async def workplace(setup: Setup) -> AsyncIterator[tuple[Path, Children, Ports]]:
    os.sched_setaffinity(0, setup.cores)
    with (
        TemporaryDirectory() as folder,
        closing(Ports()) as ports,
        closing(Children(setup.logs or Path(folder))) as children,
    ):
        yield Path(folder), children, ports


def start_cell(setup: Setup, corpus: Path | None, folder: Path, children: Children, ports: Ports) -> Path:
    def server(name: str) -> ServerSettings:
        own = {"port": next(ports), "peer_port": next(ports), "admin_port": next(ports)}
        return ServerSettings(name=name, **own)

    model = ModelSettings(
        name=f"vllm:{setup.model}",
        threads=max(len(setup.cores) - 1, 1),
        context_tokens=CONTEXT_TOKENS,
        cache_mb=CACHE_MB,
        exact=not setup.inexact,
        vllm_args=setup.vllm_arg,
    )
    servers, cells = (server("a"), server("b")), (CellSettings(id=0, home="a"),)
    fleet = Fleet(servers=servers, cells=cells, model=model, lend=False, corpus=corpus and str(corpus.absolute()))
    save_fleet(file := folder / "fleet.toml", fleet)
    for name, cores in (("a", setup.cores), ("b", CORES[len(setup.cores) :])):
        options = "--fleet", file, "--name", name, "--data", folder / name
        children.start(name, *DRAFTCELL, "serve", *options, cores=cores)
    return file


@app.command
async def vllm(questions: Path, *, setup: Setup = Setup()) -> None:  # noqa: B008
    """`vllm serve`, with its own defaults but for the sizes."""
    async with workplace(setup) as (_, children, ports):
        os.environ["VLLM_NO_USAGE_STATS"] = "1"
        sizes = "--max-model-len", CONTEXT_TOKENS, "--kv-cache-memory-bytes", CACHE_MB * 2**20
        address = "--host", LOOPBACK, "--port", (port := next(ports))
        children.start(
            "vllm", find_python(ModelSettings()), "-m", SERVE, "--model", setup.model, *address, *sizes, *setup.vllm_arg
        )
        await measure(port, setup, questions, children.all)


@app.command
async def cell(questions: Path, *, corpus: Path | None = None, setup: Setup = Setup()) -> None:  # noqa: B008
    """A cell behind a gateway that does not draft. With a corpus, the server guesses."""
    async with workplace(setup) as (folder, children, ports):
        fleet, port = start_cell(setup, corpus, folder, children, ports), next(ports)
        servers = list(children.all)
        children.start("gateway", *DRAFTCELL, "gateway", "--fleet", fleet, "--port", port)
        while corpus and any(each.running and "guessing from" not in each.log.read_text() for each in servers):
            await asyncio.sleep(0.5)  # a server loads its corpus while it serves
        await measure(port, setup, questions, children.all)


@app.command
async def samples(questions: Path, corpus: Path, *, setup: Setup = Setup()) -> None:  # noqa: B008
    """Makes the corpus as an operator would."""
    async with workplace(setup) as (folder, children, ports):
        fleet = start_cell(setup, None, folder, children, ports)
        (folder / "questions").write_text("\n".join(questions.read_text().splitlines()[:SAMPLED]))
        (folder / "system").write_text(SYSTEM)
        options = "--system-file", folder / "system", "--max-tokens", REPLY_TOKENS, "--patience-s", 600
        command = *DRAFTCELL, "samples", folder / "questions", corpus, "--fleet", fleet, *options
        await asyncio.to_thread(subprocess.run, list(map(str, command)), check=True)


if __name__ == "__main__":
    app()
