"""A server's first batches, which show what its verifier costs before any phone is admitted."""

from collections.abc import Callable, Iterator

from draftcell.control.estimates.cost import FIRST_CHUNK
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.models.base import Job, Verifier
from draftcell.protocol.phone import Request

PROBE = b"probe "
DRAFTED = 4
LONG_PROMPT = "Hello there. " * FIRST_CHUNK


def probes(
    verifier: Verifier, prefill: Prefill, now: float, needed_elsewhere: Callable[[], bool] = bool
) -> Iterator[tuple[list[Job], int]]:
    """Batches of different shapes, each with the cache that it reserves. The first only warms the model up."""
    cache, size = prefill.cache, prefill.max_batch
    texts = [cache.open(PROBE + b"%d" % n, Request("Hello", n, 16)) for n in range(size)]
    shapes = [(1, 0), (1, 0), (size, 0), *[(size, 0)] * prefill.needed, (size, DRAFTED)]
    for sequences, drafted in shapes:
        space, jobs = Space(now, size, verifier.max_batch_tokens), []
        for text in texts[:sequences]:
            job = Job(text.entry.key, text.request, (), 0, [1] * drafted)
            if prefill.check(text, job, text.missing(), space):
                jobs.append(job)
        if jobs:
            yield jobs, space.reserved
            if needed_elsewhere():
                break
    for text in texts:
        prefill.close(text, now)
    if prefill.needed and not needed_elsewhere():
        text = cache.open(PROBE, Request(LONG_PROMPT, 0, 16))
        most = min(FIRST_CHUNK, cache.limit // 2, verifier.context_tokens // 2)
        if jobs := cache.prefill(text, most, Space(now, size, verifier.max_batch_tokens)):
            yield jobs, 0
        prefill.close(text, now)
