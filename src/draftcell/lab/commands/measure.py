"""`draftcell measure`"""

import asyncio
import os
import sys
from typing import TextIO

from msgspec.structs import replace

from draftcell.cli.conform import PROMPT_TOKENS, REPLY_TOKENS, PromptTokens, ReplyTokens, conforms
from draftcell.lab.commands.model_options import ModelFleet, ModelName, chosen_model
from draftcell.lab.plan.costs import Costs, measure_costs
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.settings import ModelSettings


def measure(
    model: ModelName = None,
    /,
    *,
    fleet: ModelFleet = None,
    seed: int | None = None,
    prompt_tokens: PromptTokens = PROMPT_TOKENS,
    reply_tokens: ReplyTokens = REPLY_TOKENS,
) -> None:
    """Check that an engine's replies are exact, as `conform` does, and print what its batches cost on this machine.

    The output is a scenario's `[verifier]` table, which `plan --costs` also takes. The trials' lines go to standard
    error. It exits 1 if the engine is not exact, and prints the costs even so. Run it on an idle server.

    Example: `draftcell measure vllm:Qwen/Qwen3-8B --fleet fleet.toml > costs.toml`

    Parameters
    ----------
    seed
        Repeat an earlier run's trials.
    prompt_tokens
        The length of the trials' longest prompt.
    reply_tokens
        The length of their longest reply.
    """
    settings = replace(chosen_model(model, fleet), absent=False)
    with _take_stdout() as output:
        exact = conforms(settings, seed, prompt_tokens, reply_tokens)
        fingerprint, costs = asyncio.run(_costs(settings))
        verdict = (
            "It passed the trials for exact replies." if exact else "It is NOT exact, and needs model.exact = false."
        )
        output.write(f"# {' '.join(fingerprint.split())}\n# {verdict}\n{costs}")
    sys.exit(not exact)


def _take_stdout() -> TextIO:
    """From now on all else that is written there goes to standard error, even by an engine's own process."""
    output = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    return output


async def _costs(settings: ModelSettings) -> tuple[str, Costs]:
    verifier = load_verifier(settings, RealClock())
    return verifier.fingerprint, Costs(verifier=await measure_costs(verifier))
