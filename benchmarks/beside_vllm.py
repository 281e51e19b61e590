"""draftcell on vLLM beside `vllm serve`: the same cores, model and requests, through the OpenAI SDK.

    python benchmarks/dialogues.py DATA_SET > questions.txt
    python benchmarks/beside_vllm.py samples questions.txt corpus.jsonl      # once
    taskset -c 0-5 python benchmarks/beside_vllm.py compare questions.txt --corpus corpus.jsonl

Put the `vllm` command on PATH. `vllm serve`, a cell with no drafts and a cell that guesses start one after another, and
then take turns with the same questions, since a machine's speed drifts by more than they differ.
Each engine has a thread on every core but one, as `vllm serve` chooses for itself, and the riders and all other
processes share those cores. A cell also needs a standby, whose vLLM checks nothing but prefills what a failover would
need. It has the lower half of the cores, as on a second machine, and `vllm serve` leaves those unused.
Riders ask without pause, and never one of the corpus's questions or one that a cache might have.

Each turn gives two rates. One leaves out a warm-up, which a crowd's prompts outlast. That favours the server which does
the most prefill first, and makes the fewest tokens meanwhile. The other counts from the first ask, when all are empty.
"""

import asyncio
import itertools
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Annotated

import cyclopts
import openai
from dialogues import SYSTEM

from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, Children, LabProcess, Ports
from draftcell.models.load import load_text
from draftcell.models.real.files import ModelFiles
from draftcell.models.text import Text
from draftcell.models.vllm.process import USUAL, find_python
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings, save_fleet

SAMPLED = 800  # the first questions, which only the corpus has
REPLY_TOKENS = 96
CONTEXT_TOKENS = 2048
CACHE_MB = 2048
SETTLE_S = 2.0  # for the last turn's riders to be forgotten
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
    max_batch: int = ModelSettings().max_batch  # of the cells
    standby_cores: int = len(CORES) // 2
    riders: Annotated[tuple[int, ...], cyclopts.Parameter(consume_multiple=True)] = (1, 8, 64)
    temperature: float = 0.0
    seconds: float = 20.0
    rounds: int = 3
    logs: Path | None = None

    @property
    def cores(self) -> list[int]:
        return CORES[self.standby_cores :]


@dataclass
class Answer:
    question: str
    asked_at: float
    pieces: list[tuple[float, str]] = field(default_factory=list)
    whole: bool = False

    def text_at(self, moment: float) -> str:
        return "".join(piece for at, piece in self.pieces if at <= moment)


@dataclass
class Contender:
    name: str
    sdk: openai.AsyncOpenAI
    children: list[LabProcess]
    # By the number of riders, and by what was counted.
    rates: defaultdict[tuple[int, str], list[float]] = field(default_factory=lambda: defaultdict(list))
    replies: dict[str, str] = field(default_factory=dict)  # the whole ones, by question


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


async def crowd(contender: Contender, setup: Setup, text: Text, riders: int, questions: list[str]) -> None:
    """Notes the tokens a second of the text that arrived, which one tokenizer counts for all."""
    warmup_s, answers, unasked = 1 + riders / 10, list[Answer](), iter(questions)
    start = time.monotonic() + warmup_s
    end = start + setup.seconds
    with suppress(TimeoutError):
        async with asyncio.timeout(warmup_s + setup.seconds), asyncio.TaskGroup() as group:
            for _ in range(riders):
                group.create_task(ride(contender.sdk, setup, unasked, answers))
                await asyncio.sleep(warmup_s / 2 / riders)
    if len(answers) == len(questions):
        raise SystemExit("the riders ran out of questions, so give more, or fewer rounds or seconds")
    before, after = (sum(map(len, text.encode_replies([each.text_at(at) for each in answers]))) for at in (start, end))
    rate = (after - before) / setup.seconds
    whole_rate = after / (warmup_s + setup.seconds)
    contender.rates[riders, "after the warm-up"].append(rate)
    contender.rates[riders, "from the first ask"].append(whole_rate)
    contender.replies |= {each.question: each.text_at(time.monotonic()) for each in answers if each.whole}
    first_s = [each.pieces[0][0] - each.asked_at for each in answers if each.pieces]
    waits = f"first token in {median(first_s):.2f} s, at worst {max(first_s):.2f} s"
    unanswered = f"{len(answers) - len(first_s)} had none yet"
    rates = f"{rate:6.1f} tokens/s, or {whole_rate:.1f} from the first ask"
    print(f"{contender.name:12}{riders:3} riders: {rates}; {waits}; {unanswered}", flush=True)
    await asyncio.sleep(SETTLE_S)


async def ready(contender: Contender, setup: Setup) -> None:
    while all(child.running for child in contender.children):
        with suppress(openai.APIError):
            return await ride(contender.sdk.with_options(max_retries=0), setup, iter(["Hello"]), [])
        await asyncio.sleep(0.5)
    raise SystemExit(next(child.last_words() for child in contender.children if not child.running))


async def take_turns(contenders: list[Contender], setup: Setup, questions: Path) -> None:
    """Each goes first in turn."""
    text, unsampled = load_text(setup.model), questions.read_text().splitlines()[SAMPLED:]
    turns = list(itertools.product(range(setup.rounds), setup.riders))
    for number, (first, riders) in enumerate(turns):
        for place in range(len(contenders)):
            contender = contenders[(first + place) % len(contenders)]
            await crowd(contender, setup, text, riders, unsampled[number :: len(turns)])


def report(baseline: Contender, other: Contender) -> None:
    for (riders, counted), rates in other.rates.items():
        ratios = [own / theirs for own, theirs in zip(rates, baseline.rates[riders, counted], strict=True)]
        each_round = ", ".join(f"{ratio:.2f}" for ratio in ratios)
        print(f"{other.name:12}{riders:3} riders, {counted}: {median(ratios):.2f} times {baseline.name} ({each_round})")
    common = baseline.replies.keys() & other.replies.keys()
    differing = [question for question in common if baseline.replies[question] != other.replies[question]]
    print(f"{other.name:12}{len(differing)} of {len(common)} replies differ from those of {baseline.name}")
    for question in differing:
        print(f"  {question!r}\n    {baseline.replies[question]!r}\n    {other.replies[question]!r}")


@asynccontextmanager
async def workplace(setup: Setup) -> AsyncIterator[tuple[Path, Children, Ports]]:
    os.sched_setaffinity(0, setup.cores)
    with (
        TemporaryDirectory() as folder,
        closing(Ports()) as ports,
        closing(Children(setup.logs or Path(folder))) as children,
    ):
        yield Path(folder), children, ports


def start_servers(setup: Setup, corpus: Path | None, folder: Path, children: Children, ports: Ports) -> Path:
    """Returns their fleet file. Their logs have the folder's name."""

    def server(name: str) -> ServerSettings:
        own = {"port": next(ports), "peer_port": next(ports), "admin_port": next(ports)}
        return ServerSettings(name=name, **own)

    model = ModelSettings(
        name=f"vllm:{setup.model}",
        threads=max(len(setup.cores) - 1, 1),
        context_tokens=CONTEXT_TOKENS,
        max_batch=setup.max_batch,
        cache_mb=CACHE_MB,
        exact=not setup.inexact,
        vllm_args=setup.vllm_arg,
    )
    servers, cells = (server("a"), server("b")), (CellSettings(id=0, home="a"),)
    fleet = Fleet(servers=servers, cells=cells, model=model, lend=False, corpus=corpus and str(corpus.absolute()))
    folder.mkdir(exist_ok=True)
    save_fleet(file := folder / "fleet.toml", fleet)
    for name, cores in (("a", setup.cores), ("b", CORES[: setup.standby_cores])):
        options = "--fleet", file, "--name", name, "--data", folder / name
        children.start(f"{folder.name}-{name}", *DRAFTCELL, "serve", *options, cores=cores)
    return file


def connect(port: int) -> openai.AsyncOpenAI:
    return openai.AsyncOpenAI(base_url=f"http://{LOOPBACK}:{port}/v1", api_key="unused", max_retries=100)


def start_vllm(setup: Setup, children: Children, ports: Ports) -> Contender:
    """`vllm serve`, with its own defaults but for the sizes. It gets the same files and huge pages as a cell."""
    (files := ModelFiles(setup.model)).fetch_weights()
    model = "--model", files.folder, "--served-model-name", setup.model
    variables = "VLLM_NO_USAGE_STATS=1", f"GLIBC_TUNABLES={USUAL['GLIBC_TUNABLES']}"
    sizes = "--max-model-len", CONTEXT_TOKENS, "--kv-cache-memory-bytes", CACHE_MB * 2**20
    address = "--host", LOOPBACK, "--port", (port := next(ports))
    command = find_python(ModelSettings()), "-m", SERVE, *model, *address, *sizes, *setup.vllm_arg
    return Contender("vllm serve", connect(port), [children.start("vllm", "env", *variables, *command)])


def start_cell(setup: Setup, corpus: Path | None, folder: Path, children: Children, ports: Ports) -> Contender:
    """Behind a gateway that does not draft. With a corpus, the server guesses."""
    earlier = len(children.all)
    fleet, port = start_servers(setup, corpus, folder, children, ports), next(ports)
    children.start(f"{folder.name}-gateway", *DRAFTCELL, "gateway", "--fleet", fleet, "--port", port)
    return Contender(folder.name, connect(port), children.all[earlier:])


async def corpus_loaded(cell: Contender) -> None:
    """A server loads it while it serves."""
    *servers, _ = cell.children
    while any(server.running and "guessing from" not in server.log.read_text() for server in servers):
        await asyncio.sleep(0.5)


@app.command
async def compare(questions: Path, *, corpus: Path | None = None, setup: Setup = Setup()) -> None:  # noqa: B008
    """Prints every turn, and then the cells' tokens a second over those of `vllm serve` in the same round."""
    async with workplace(setup) as (folder, children, ports), AsyncExitStack() as stack:

        async def started(contender: Contender) -> Contender:
            """Waits for it, since two engines that start on the same cores hold each other up for minutes."""
            await stack.enter_async_context(contender.sdk)
            await ready(contender, setup)
            return contender

        baseline = await started(start_vllm(setup, children, ports))
        cells = [await started(start_cell(setup, None, folder / "cell", children, ports))]
        if corpus is not None:
            cells.append(await started(start_cell(setup, corpus, folder / "guessing", children, ports)))
            await corpus_loaded(cells[-1])
        await take_turns([baseline, *cells], setup, questions)
    for cell in cells:
        report(baseline, cell)


@app.command
async def samples(questions: Path, corpus: Path, *, setup: Setup = Setup()) -> None:  # noqa: B008
    """Makes the corpus as an operator would."""
    async with workplace(setup) as (folder, children, ports):
        fleet = start_servers(setup, None, folder / "cell", children, ports)
        (folder / "questions").write_text("\n".join(questions.read_text().splitlines()[:SAMPLED]))
        (folder / "system").write_text(SYSTEM)
        options = "--system-file", folder / "system", "--max-tokens", REPLY_TOKENS, "--patience-s", 600
        command = *DRAFTCELL, "samples", folder / "questions", corpus, "--fleet", fleet, *options
        await asyncio.to_thread(subprocess.run, list(map(str, command)), check=True)


if __name__ == "__main__":
    app()
