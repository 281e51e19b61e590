"""A batch as the history records it."""

from collections.abc import Mapping

from draftcell.engine.probe import PROBE
from draftcell.models.base import Job, Verified, Verifier
from draftcell.sessions.texts import digest


def batch_event(
    verifier: Verifier, prefixes: Mapping[str, str], jobs: list[Job], verified: Verified
) -> dict[str, object] | None:
    """None for a probe of a verifier with a cache, since its jobs are no session's. `prefixes` are texts by name."""
    event: dict[str, object] = {"sequences": len(jobs), "drafted": sum([len(job.draft) for job in jobs])}
    if not verifier.cache_tokens:
        return event
    if jobs[0].session.startswith(PROBE):
        return None

    def name(job: Job) -> str:
        """A shared part that is not a named prefix, such as a notice, goes by the digest of its text."""
        parts = verifier.parts(b"", job.request) if job.request.prefix and not job.check else ()
        for part, block in zip(parts, job.request.prefix, strict=False):
            if part.key == job.session:
                return next((name for name, text in prefixes.items() if text == block), digest(block))
        return job.session.hex()

    rows = [
        (name(job), job.prefill, job.position if job.check else None, len(verdict.tokens))
        for job, verdict in zip(jobs, verified.verdicts, strict=True)
    ]
    return event | {"cached": verified.cached, "jobs": rows}
