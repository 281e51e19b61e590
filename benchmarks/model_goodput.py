"""Goodput and waits of a real cell that runs a real model. Every reply is compared with the library's `generate`.

    python benchmarks/model_goodput.py [--phones 1 --phones 16] [--policy flow] [--pause | --kill]

A phone drafts on its own processor, and one machine cannot lend a processor to each. So the drafter's guesses are
recorded once and replayed at `--draft-tokens-s`. `--live` runs the drafter itself, which suits one phone.
"""

import asyncio
import itertools
import os
import signal
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

import cyclopts
import msgspec
import numpy as np
from msgspec.structs import replace

from draftcell.client import Client, ClientError, Request
from draftcell.lab.cluster.fleet import FLEET_FILE, Cluster
from draftcell.lab.cluster.processes import Children, Ports
from draftcell.lab.scenario.spec import fleet_for, load_scenario
from draftcell.models.load import load_drafter, load_model, load_text
from draftcell.models.text import ChatMessage
from draftcell.settings import ControlSettings, ModelSettings, PolicyName, cell_urls, save_fleet

TARGET, DRAFTER = "HuggingFaceTB/SmolLM2-360M-Instruct", "HuggingFaceTB/SmolLM2-135M-Instruct"
QUESTIONS = Path(__file__).with_name("questions.txt").read_text().splitlines()[:12]
STOPS = "Kenton", "Wembley Central", "Willesden Junction", "Queen's Park", "Euston"
TIMETABLE = " ".join(f"The 08:{n + 10} calls at {STOPS[n % 5]}, from platform {n % 4 + 1}." for n in range(8))
SYSTEM = {"short": [], "long": [ChatMessage("system", f"You help riders at Harrow. {TIMETABLE}")]}
RECORDED = Path.home() / ".cache" / "draftcell-recorded-replies.json"
REPLY_TOKENS = 64
WARMUP_S = 5
PAUSE_S, PAUSE_EVERY_S = 2.0, 15.0


class Recording(msgspec.Struct):
    prompt: str
    reply: list[int]
    guesses: list[int]  # the drafter's, after each prefix of the reply
    confidence: list[float]


def record(kind: str, question: str, target) -> Recording:
    import torch
    from draftcell.models.real.context import Context
    from scipy.special import softmax

    drafter = load_model(DRAFTER, 2, exact=False)
    prompt = drafter.text.chat_prompt([*SYSTEM[kind], ChatMessage("user", question)])
    ids = drafter.text.encode(prompt)
    reply = target.generate(torch.tensor([ids]), max_new_tokens=REPLY_TOKENS, do_sample=False)[0, len(ids) :].tolist()
    logits = drafter.call(lambda: drafter.run([Context(ids).rest(reply[:-1])])[0])
    return Recording(prompt, reply, logits.argmax(1).tolist(), softmax(logits, 1).max(1).tolist())


def recordings(path: Path) -> dict[str, list[Recording]]:
    if not path.exists():
        from transformers import AutoModelForCausalLM

        target = AutoModelForCausalLM.from_pretrained(TARGET, dtype="float32")
        path.write_bytes(msgspec.json.encode({kind: [record(kind, q, target) for q in QUESTIONS] for kind in SYSTEM}))
    return msgspec.json.decode(path.read_bytes(), type=dict[str, list[Recording]])


class Replay:
    """Nothing after a wrong guess counts, so it does not matter that later guesses followed the right text."""

    def __init__(self, tokenizer: int, recorded: list[Recording], tokens_s: float) -> None:
        self.tokenizer = tokenizer
        self._recorded = {recording.prompt: recording for recording in recorded}
        self._token_s = 1 / tokens_s
        self._timer: asyncio.TimerHandle | None = None
        self._position = self._limit = 0

    def begin(self, request: Request, tokens: Sequence[int], emit: Callable[[int], object]) -> None:
        self.run_to(0)
        self._recording, self._position, self._emit = self._recorded[request.prompt], len(tokens), emit

    def run_to(self, position: int) -> None:
        self._limit = position
        if self._timer is None and position > self._position:
            self._timer = asyncio.get_running_loop().call_later(self._token_s, self._draft)
        elif self._timer is not None and position <= self._position:
            self._timer.cancel()
            self._timer = None

    def _draft(self) -> None:
        guesses, self._timer = self._recording.guesses, None
        self._position += 1
        self.run_to(self._limit)
        self._emit(guesses[min(self._position, len(guesses)) - 1])


@dataclass
class Tally:
    tokens: list[tuple[float, int]] = field(default_factory=list)
    waits: list[tuple[float, float]] = field(default_factory=list)  # from admission or new tokens, to new tokens
    first_s: list[float] = field(default_factory=list)
    seated: list[int] = field(default_factory=list)
    answer_s: list[float] = field(default_factory=list)
    epochs: set[int] = field(default_factory=set)
    faults: list[float] = field(default_factory=list)
    errors: set[str] = field(default_factory=set)
    running: int = 0


async def ride(client: Client, requests, tally: Tally) -> None:
    async with client:
        for seed, recording in requests:
            with client.ask(Request(recording.prompt, seed, REPLY_TOKENS)) as reply:
                try:
                    await reply.admission()
                except ClientError as error:
                    tally.errors.add(str(error))
                    await asyncio.sleep(1)
                    continue
                since = admitted = time.monotonic()
                tally.running += 1
                async for update in reply.updates(drafts=False):
                    now = time.monotonic()
                    tally.first_s += [now - since] * (since == admitted)
                    tally.waits.append((since, since := now))
                    tally.tokens.append((now, len(update.final)))
                    if reply.tokens != recording.reply[: len(reply.tokens)]:
                        raise SystemExit(f"not the library's reply to {recording.prompt!r}")
                tally.running -= 1


async def watch(cluster: Cluster, tally: Tally) -> None:
    """How long the servers take to answer shows whether the model starves their event loops."""
    while True:
        began = time.monotonic()
        tally.epochs.update(lead.status.epoch for lead in (await cluster.look()).values())
        tally.answer_s.append(time.monotonic() - began)
        tally.seated.append(tally.running)
        await asyncio.sleep(0.1)


async def pause_primaries(cluster: Cluster, tally: Tally) -> None:
    """Silence is the slowest fault to notice."""
    while True:
        await asyncio.sleep(PAUSE_EVERY_S - PAUSE_S)
        for lead in (await cluster.look()).values():
            process = cluster.servers[lead.server].process
            tally.faults.append(time.monotonic())
            cluster.paused.add(lead.server)
            process.send_signal(signal.SIGSTOP)
            try:
                await asyncio.sleep(PAUSE_S)
            finally:
                process.send_signal(signal.SIGCONT)
                cluster.paused.clear()


async def kill_primaries(cluster: Cluster, tally: Tally) -> None:
    """The killed server starts again, and the next kill waits until the cell has gone home to it."""
    while True:
        await asyncio.sleep(PAUSE_EVERY_S - PAUSE_S)
        for cell, lead in (await cluster.look()).items():
            server = cluster.servers[lead.server]
            tally.faults.append(time.monotonic())
            server.kill()
            await asyncio.sleep(PAUSE_S)
            server.reap()
            server.start()
            while (now := (await cluster.look()).get(cell)) is None or now.server != lead.server:
                await asyncio.sleep(0.5)


def summary(tally: Tally, start: float, end: float) -> str:
    goodput = sum(count for at, count in tally.tokens if at >= start) / (end - start)
    resumes = [last - fault for first, last in tally.waits for fault in tally.faults if first - 0.1 < fault < last]
    calm = [last - first for first, last in tally.waits if not any(first - 0.1 < at < last for at in tally.faults)]
    return (
        f"{goodput:5.1f} tokens/s, {np.mean(tally.seated):4.1f} seated, "
        f"first token {np.median(tally.first_s or 0):.2f} s, longest wait {max(calm, default=0):.2f} s, "
        f"slowest status {max(tally.answer_s) * 1000:.0f} ms, {len(tally.epochs) - 1} changes of primary"
        + (f" for {len(tally.faults)} faults" if tally.faults else "")
        + (f", slowest resume {max(resumes):.2f} s" if resumes else "")
        + "".join(f"; {error}" for error in sorted(tally.errors)[:1])
    )


def main(
    *,
    policy: tuple[PolicyName, ...] = ("verifier-only", "flow"),
    prompts: tuple[str, ...] = ("short", "long"),
    phones: tuple[int, ...] = (1, 4, 32),
    seconds: float = 40,
    draft_tokens_s: float = 30,
    live: bool = False,
    pause: bool = False,
    kill: bool = False,
    cell_cores: tuple[int, ...] = (),
    recorded: Path = RECORDED,
) -> None:
    """With `--cell-cores`, the servers run on those, and the phones on the rest."""
    replies, text, seeds = recordings(recorded), load_text(TARGET), itertools.count()
    cores = os.sched_getaffinity(0)

    async def measure(cluster: Cluster, kind: str, count: int) -> str:
        tally, requests = Tally(), zip(seeds, itertools.cycle(replies[kind]))
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(watch(cluster, tally))]
            for number in range(count):
                drafter = load_drafter(DRAFTER) if live else Replay(text.tokenizer, replies[kind], draft_tokens_s)
                client = Client(cell_urls(cluster.fleet, 0), f"{kind}{count}-{number}", drafter=drafter, patience_s=600)
                tasks.append(group.create_task(ride(client, requests, tally)))
            if pause:
                tasks.append(group.create_task(pause_primaries(cluster, tally)))
            if kill:
                tasks.append(group.create_task(kill_primaries(cluster, tally)))
            start = time.monotonic() + WARMUP_S
            await asyncio.sleep(WARMUP_S + seconds)
            for task in tasks:
                task.cancel()
        return summary(tally, start, time.monotonic())

    async def run(name: PolicyName, folder: Path) -> None:
        with closing(Ports()) as ports, closing(Children(folder / "logs")) as children:
            fleet = fleet_for(load_scenario("quiet"), ControlSettings(policy=name), ports)
            save_fleet(folder / FLEET_FILE, replace(fleet, model=ModelSettings(name=TARGET)))
            cluster = Cluster(folder, children, ports)
            async with cluster.admin:
                os.sched_setaffinity(0, cell_cores or cores)
                await cluster.start()
                os.sched_setaffinity(0, cores - set(cell_cores))
                for kind, count in itertools.product(prompts, phones):
                    await asyncio.sleep(2)
                    print(f"{name:13} {kind:5} {count:2} phones: {await measure(cluster, kind, count)}", flush=True)

    for name in policy:
        with tempfile.TemporaryDirectory() as folder:
            asyncio.run(run(name, Path(folder)))


if __name__ == "__main__":
    cyclopts.run(main)
