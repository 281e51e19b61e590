"""What it costs to run a batch in a plug-in's own process. Install `examples/own_engine` first."""

import asyncio
import secrets
import time
from array import array
from contextlib import closing
from statistics import median

from draftcell.models.base import Job
from draftcell.models.conformance import verify
from draftcell.models.load import load_verifier
from draftcell.models.plugin.find import find_engine
from draftcell.models.plugin.recovery import in_batches
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Decoding, Request
from draftcell.settings import ModelSettings

SETTINGS = ModelSettings(name="plugin:announcer", fixed_ms=0)
BATCHES = 100


async def measure(sequences, prompt_bytes, position, drafted):
    direct, jobs = find_engine(SETTINGS.name).verifier(SETTINGS), []
    for number in range(sequences):
        request = Request(secrets.token_hex(prompt_bytes // 2), number, 8192, decoding=Decoding(ignore_eos=True))
        tokens = array("I", list(secrets.token_bytes(position)))
        jobs.append(
            Job(b"%d" % number, request, tokens, position, [], [], prefill=prompt_bytes + position, check=False)
        )
    with closing(load_verifier(SETTINGS, RealClock())) as verifier:
        for batch in in_batches(jobs, sequences, verifier.max_batch_tokens):
            await verify(verifier, batch)
        direct.verify(jobs)
        for job in jobs:
            job.cached, job.prefill, job.check = job.prefill, 0, True
            job.draft, job.parents = [32] * drafted, list(range(-1, drafted - 1))
        alone_s, whole_s, cpu_s = [], [], []
        for _ in range(BATCHES):
            began = time.perf_counter()
            expected = direct.verify(jobs)
            middle, cpu = time.perf_counter(), time.process_time()
            verdicts = await verify(verifier, jobs)
            whole_s.append(time.perf_counter() - middle)
            cpu_s.append(time.process_time() - cpu)
            alone_s.append(middle - began)
            for job, verdict, tokens in zip(jobs, verdicts, expected, strict=True):
                if verdict.tokens != tokens:
                    raise SystemExit("the tokens differ")
                job.tokens.extend(tokens)
                job.position, job.cached = job.position + len(tokens), job.cached + len(tokens)
    print(
        f"{sequences} sequences, prompts of {prompt_bytes}, replies from {position}, drafts of {drafted}: "
        f"{1000 * (median(whole_s) - median(alone_s)):.2f} ms more than a direct call, "
        f"and {1000 * median(cpu_s):.2f} ms of the server's CPU"
    )


for case in [(1, 50, 0, 4), (64, 50, 0, 4), (64, 20_000, 7000, 4), (64, 50, 0, 16), (64, 50, 0, 62)]:
    asyncio.run(measure(*case))
