"""`draftcell conform`"""

import asyncio
import secrets
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, cast

from msgspec.structs import replace

from draftcell.cli.options import within
from draftcell.models.base import Verdict, Verifier
from draftcell.models.conformance import (
    ALONE,
    ConformanceTrial,
    Examiner,
    NonconformingError,
    make_requests,
    trials_of,
    with_rules,
)
from draftcell.models.load import PLUGIN, load_engine, load_verifier
from draftcell.models.names import VLLM, runs_apart, takes_trees
from draftcell.models.plugin.drafter import PluginDrafter
from draftcell.models.plugin.find import describe, find_engine
from draftcell.models.plugin.interfaces import Engine, EngineError
from draftcell.net.clock import RealClock
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings, load_fleet

if TYPE_CHECKING:
    from draftcell.models.vllm.verifier import VllmVerifier

FAILURES = (NonconformingError, EngineError)
PROMPT_TOKENS, REPLY_TOKENS = 1200, 40

PromptTokens = Annotated[int, within(16, 32_768)]
ReplyTokens = Annotated[int, within(4, MAX_REPLY_TOKENS)]


def conform(
    model: str,
    /,
    *,
    fleet: Path | None = None,
    seed: int | None = None,
    prompt_tokens: PromptTokens = PROMPT_TOKENS,
    reply_tokens: ReplyTokens = REPLY_TOKENS,
) -> None:
    """Check that an engine gives the same replies however they are batched, drafted, prefilled and dropped.

    It exits 0 if the engine conforms, 1 if it does not, and 2 if it cannot be loaded.

    Example: `draftcell conform plugin:announcer`

    Parameters
    ----------
    model
        A plug-in as plugin:NAME or plugin:NAME:ARGUMENT, vllm:MODEL, or any other model's name.
    fleet
        Take the other settings under `[model]` from this fleet file.
    seed
        Repeat an earlier run.
    prompt_tokens
        The length of the longest prompt. Make it longer than any window that the model has.
    reply_tokens
        The length of the longest reply.
    """
    settings = replace(load_fleet(fleet).model if fleet else ModelSettings(fixed_ms=0), name=model)
    sys.exit(not conforms(settings, seed, prompt_tokens, reply_tokens))


def conforms(settings: ModelSettings, seed: int | None, prompt_tokens: int, reply_tokens: int) -> bool:
    """Prints a line for each trial, and the outcome."""
    seed = secrets.randbits(32) if seed is None else seed
    try:
        passed = asyncio.run(_examine(settings, seed, prompt_tokens, reply_tokens))
    except FAILURES as error:
        passed = _report("the reference replies", error)
    print(f"{settings.name} {'conforms' if passed else 'does not conform'}, with --seed {seed}")
    return passed


async def _examine(settings: ModelSettings, seed: int, prompt_tokens: int, reply_tokens: int) -> bool:
    with _fresh(settings) as verifier:
        requests = with_rules(verifier, make_requests(verifier, seed, prompt_tokens, reply_tokens))
        fingerprint = verifier.fingerprint
        replies = await Examiner(verifier, ALONE, requests, None, seed).run()
    print(f"{len(replies)} replies with {sum(len(reply.tokens) for reply in replies)} tokens from [{fingerprint}]")

    async def sit(trial: ConformanceTrial, kept: Verifier | None) -> bool:
        try:
            with nullcontext(kept) if kept else _fresh(settings) as verifier:
                if verifier.fingerprint != fingerprint:
                    raise NonconformingError(f"its fingerprint is now [{verifier.fingerprint}]")
                examiner, began = Examiner(verifier, trial, requests, replies, seed), time.monotonic()
                await examiner.run()
        except FAILURES as error:
            return _report(trial.name, error)
        return _report(f"{trial.name}: {examiner.batches} batches in {time.monotonic() - began:.1f} s")

    # vLLM takes minutes to start on a GPU, so its trials share one new process.
    with _fresh(settings) if settings.name.startswith(VLLM) else nullcontext() as kept:
        passed = [await sit(trial, kept) for trial in (ALONE, *trials_of(takes_trees(settings.name)))]
        if kept:
            passed.append(await _try_logits(cast("VllmVerifier", kept)))
    if settings.name.startswith(PLUGIN) and type(find_engine(settings.name)).drafter is not Engine.drafter:
        passed.append(_try_drafter(PluginDrafter(settings.name, 1), requests, replies))
    return all(passed)


@contextmanager
def _fresh(settings: ModelSettings) -> Iterator[Verifier]:
    if runs_apart(settings.name):
        with closing(load_engine(settings, RealClock(), forgiving=False)) as verifier:
            yield verifier
    else:
        yield load_verifier(settings, RealClock())


async def _try_logits(verifier: "VllmVerifier") -> bool:
    try:
        return _report(await verifier.try_logits())
    except FAILURES as error:
        return _report("rounding", error)


def _try_drafter(drafter: PluginDrafter, requests: list[Request], replies: list[Verdict]) -> bool:
    try:
        right = [
            drafter.checked_guess(request, reply.tokens[:position])[0][0] == token
            for request, reply in zip(requests, replies, strict=True)
            for position, token in enumerate(reply.tokens)
        ]
    except Exception as error:
        return _report("the drafter", EngineError(describe(error)))
    return _report(f"the drafter: its first guess is right {sum(right) / len(right):.0%} of the time")


def _report(what: str, error: Exception | None = None) -> bool:
    print(f"ok      {what}" if error is None else f"FAILED  {what}: {error}", flush=True)
    return error is None
