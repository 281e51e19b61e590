import pytest

from draftcell.errors import BrokenPromiseError
from draftcell.lab.check.target import target_reply
from draftcell.lab.sim.world import World
from draftcell.models.base import Job
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

REQUEST = Request("x" * 37, seed=2, max_tokens=50, prefix=("p" * 400,))
REPLY = target_reply(1, Request(REQUEST.text, 2, 50))


class Bench:
    def __init__(self, **keys):
        self.world = World(1)
        costs = {"fixed_ms": 16, "per_sequence_ms": 0.05, "per_token_ms": 0.1, "prefill_token_ms": 0.2}
        self.verifier = HashVerifier(ModelSettings(**costs, **keys), self.world)
        self.shared, self.own = self.verifier.parts(b"a", REQUEST)

    def prefix(self, tokens=100):
        return Job(self.shared.key, REQUEST, [], 0, [], prefill=tokens, check=False)

    def run(self, *jobs):
        results = []
        self.verifier.submit(list(jobs), results.append)
        self.world.run_to(self.world.now + 1)
        return results[0]


def check(position=0, draft=(), **keys):
    return Job(b"a", REQUEST, REPLY, position, list(draft), **keys)


def test_one_batch_can_prefill_a_prefix_and_a_text_and_check_it():
    bench = Bench()
    assert (bench.shared.tokens, bench.own.tokens) == (100, 10)
    verified = bench.run(bench.prefix(), check(5, REPLY[5:7], prefill=15))
    assert [verdict.tokens for verdict in verified.verdicts] == [[], REPLY[5:8]]
    assert verified.cached == 100 + 10 + 8
    assert verified.end - verified.start == pytest.approx((16 + 0.05 * 2 + 0.1 * 4 + 0.2 * 115) / 1000)
    assert bench.run(check(8, cached=18)).verdicts[0].tokens == REPLY[8:9]


@pytest.mark.parametrize(
    ("prefix", "job"),
    [(99, check(prefill=10)), (100, check(prefill=9)), (100, check(cached=10)), (100, check(3, prefill=10))],
)
def test_a_text_that_is_not_wholly_cached_cannot_be_checked(prefix, job):
    bench = Bench()
    with pytest.raises(BrokenPromiseError, match="does not hold"):
        bench.run(bench.prefix(prefix), job)


def test_a_drop_waits_for_the_batches_before_it():
    bench = Bench()
    results = []
    bench.verifier.submit([bench.prefix(), check(prefill=10)], results.append)
    bench.verifier.forget(b"a")
    assert bench.run(bench.prefix()).cached == 100
    assert results[0].cached == 111


@pytest.mark.parametrize("limit", [{"cache_tokens": 99}, {"max_batch_tokens": 100}])
def test_a_batch_past_a_limit_is_an_error(limit):
    bench = Bench(**limit)
    with pytest.raises(BrokenPromiseError):
        bench.run(bench.prefix())


def test_jitter_only_lengthens_batches():
    bench = Bench(jitter=0.5)
    times = [(v.end - v.start) / 0.03615 for v in (bench.run(bench.prefix()) for _ in range(200))]
    assert 1 <= min(times) < 1.05 < 1.45 < max(times) <= 1.5
