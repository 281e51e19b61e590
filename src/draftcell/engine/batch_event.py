"""A batch as the history records it."""

from collections.abc import Mapping

from draftcell.engine.probe import PROBE
from draftcell.models.base import Job, Verified, Verifier
from draftcell.sessions.texts import digest


def batch_event(
    verifier: Verifier, prefixes: Mapping[str, str], jobs: list[Job], verified: Verified
) -> dict[str, object] | None:
    """None for a trial batch, since its jobs are no session's. `prefixes` are texts by name."""
    if jobs and jobs[0].session.startswith(PROBE):
        return None
    event: dict[str, object] = {"sequences": len(jobs), "drafted": sum([len(job.draft) for job in jobs])}
    if not verifier.cache_tokens:
        return event

    rows, texts = [], []
    for job, verdict in zip(jobs, verified.verdicts, strict=True):
        name = job.session.hex()
        if not job.check or (job.prefill and not job.cached):
            *shared, own = verifier.parts(job.session, job.request)
            names = [_name(block, prefixes) for block in job.request.prefix]
            if job.session in (keys := [part.key for part in shared]):
                name = names[keys.index(job.session)]
            elif not job.cached:
                texts.append(
                    (name, own.tokens, [(each, part.tokens) for each, part in zip(names, shared, strict=False)])
                )
        rows.append((name, job.prefill, job.position if job.check else None, len(verdict.tokens)))
    return event | {"cached": verified.cached, "jobs": rows} | ({"texts": texts} if texts else {})


def _name(block: str, prefixes: Mapping[str, str]) -> str:
    """A shared part that is not a named prefix, such as a notice, goes by the digest of its text."""
    return next((name for name, text in prefixes.items() if text == block), None) or digest(block)
