"""The least time in which a scenario's verifiers could do some work."""

from math import inf

from draftcell.lab.scenario.spec import VerifierSpec


def least_busy_s(verifier: VerifierSpec, prompt_tokens: float, reply_tokens: float) -> float:
    """Each prompt is prefilled once, each token of a reply is one turn with no draft, and every batch is full."""
    prefilled = prompt_tokens if verifier.prefill_token_ms else 0
    batches = max(reply_tokens / verifier.max_batch, (reply_tokens + prefilled) / (verifier.max_batch_tokens or inf))
    return _seconds(verifier, batches, prefilled, reply_tokens)


def alone_s(verifier: VerifierSpec, prompt_tokens: int, reply_tokens: int) -> float:
    """One request on an idle verifier, with no drafts. Its first batch prefills it too."""
    return _seconds(verifier, reply_tokens, prompt_tokens, reply_tokens)


def _seconds(verifier: VerifierSpec, batches: float, prefilled: float, turns: float) -> float:
    turn_ms = verifier.per_sequence_ms + verifier.per_token_ms
    work_ms = batches * verifier.fixed_ms + prefilled * verifier.prefill_token_ms + turns * turn_ms
    return work_ms / 1000 * (1 + verifier.jitter / 2)
