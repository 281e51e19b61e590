"""What an engine's batches cost, by the probes that a server runs at its start."""

import asyncio
from statistics import median

import msgspec

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.prefill.state import Prefill, slots
from draftcell.engine.probe import probes
from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.models.base import NO_LIMIT, Job, Verifier
from draftcell.models.conformance import run_batch
from draftcell.settings import SettingsTable

ROUNDS = 5


class Costs(SettingsTable, frozen=True, kw_only=True):
    """The file that `measure` writes and `plan` reads. It is also a table of a scenario."""

    verifier: VerifierSpec

    def __str__(self) -> str:
        return msgspec.toml.encode(self).decode()


async def measure_costs(verifier: Verifier) -> VerifierSpec:
    """The engine as a scenario's verifier. Each shape's median time counts, so a warm-up or a hiccup does not."""
    cost, times = VerifierCost(slots(verifier)), dict[tuple[int, int, int], list[float]]()
    prefill = Prefill(verifier, cost)
    for _ in range(ROUNDS):
        for jobs, reserved in probes(verifier, prefill, asyncio.get_running_loop().time()):
            verified = await run_batch(verifier, jobs)
            if prefill.needed:
                prefill.cache.verified(jobs, verified.verdicts, reserved)
            times.setdefault(_shape(jobs), []).append(verified.end - verified.start)
    for (sequences, drafted, prefilled), seconds in list(times.items()) * ROUNDS:
        cost.observe(sequences, drafted, median(seconds), prefilled)
    per_token_s = min(cost.per_token_s, cost.per_sequence_s)  # a scenario charges this for each sequence too
    return VerifierSpec(
        max_batch=verifier.max_batch,
        fixed_ms=_ms(cost.fixed_s),
        per_sequence_ms=_ms(cost.per_sequence_s - per_token_s),
        per_token_ms=_ms(cost.per_token_s),
        prefill_token_ms=max(_ms(cost.prefill_token_s), 0.001) if prefill.needed else 0.0,
        max_batch_tokens=verifier.max_batch_tokens if verifier.max_batch_tokens < NO_LIMIT else None,
        cache_tokens=verifier.cache_tokens if 0 < verifier.cache_tokens < NO_LIMIT else None,
    )


def _shape(jobs: list[Job]) -> tuple[int, int, int]:
    return len(jobs), sum(len(job.draft) for job in jobs), sum(job.prefill for job in jobs)


def _ms(seconds: float) -> float:
    return round(seconds * 1000, 3)
