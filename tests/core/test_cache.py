"""The server's account of a cache, run at random against the stand-in, which refuses any job that it could not run."""

import random
from array import array

import pytest

from draftcell.engine.prefill.cache import Cache, Space
from draftcell.lab.sim.world import World
from draftcell.models.base import Job
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.lending import Rank
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings


@pytest.mark.parametrize("seed", range(30))
def test_the_account_agrees_with_the_verifier_whatever_is_prefilled_checked_or_dropped(seed):
    rng, world = random.Random(seed), World(seed)
    verifier = HashVerifier(ModelSettings(prefill_token_ms=0.01, fixed_ms=1, cache_tokens=300, max_batch=6), world)
    cache, texts, checked = Cache(verifier), [], 0
    for step in range(300):
        if len(texts) < 12:
            prefix = tuple(rng.choice("ab") * 120 for _ in range(rng.randrange(4)))
            request = Request("x" * rng.randrange(1, 200), step, 10_000, prefix=prefix)
            texts.append(cache.open(b"%d" % step, request, array("I")))
        space, jobs, checks = Space(world.now, 6, 100), [], {}
        for text in rng.sample(texts, min(5, len(texts))):
            text.rank, text.live_until = Rank(rng.randrange(4)), world.now + rng.choice((-1, 1))
            job = Job(text.entry.key, text.request, text.tokens, len(text.tokens), [1] * rng.randrange(3))
            if cache.check(text, job, 20, space):
                checks[len(jobs)] = text
                jobs.append(job)
            else:
                jobs += cache.prefill(text, rng.randrange(1, 60), space)
        results = []
        if jobs:
            verifier.submit(jobs, results.append)
        world.run_to(world.now + 0.1)
        for verified in results:
            cache.verified(jobs, verified.verdicts, space.reserved)
            assert verified.cached == cache.held
            for at, text in checks.items():
                text.tokens.extend(verified.verdicts[at].tokens)
            checked += len(checks)
        if rng.random() < 0.2:
            cache.close(texts.pop(rng.randrange(len(texts))), world.now)
            cache.sweep(world.now)
    assert checked > 50


def test_an_overfull_cache_drops_a_running_text_that_can_be_prefilled_again_in_time():
    world = World(0)
    cache = Cache(HashVerifier(ModelSettings(prefill_token_ms=2, cache_tokens=1000), world))
    cache.token_s = 0.002
    short, long, waiting = (cache.open(b"%d" % n, Request("x" * n, 0, 100), array("I")) for n in (400, 3200, 600))
    for text, checked_at in (short, 10.0), (long, 10.5):
        cache.prefill(text, 1000, Space(0, 6, 2000))
        text.checked_at, text.live_until = checked_at, 100
    waiting.rank = Rank.URGENT
    assert cache.prefill(waiting, 1000, Space(11, 6, 2000))
    assert (short.missing() > 0, long.missing()) == (True, 0)


def test_two_copies_of_a_request_that_share_different_blocks_use_one_entry():
    world = World(1)
    verifier = HashVerifier(ModelSettings(prefill_token_ms=0.01), world)
    cache, results = Cache(verifier), []
    shared, private = (Request("Hi", 1, 9, prefix=("Be brief.",), owner="ada", public=count) for count in (1, 0))
    guest = cache.open(b"a", shared)
    verifier.submit(cache.prefill(guest, 100, Space(world.now, 6, 100)), results.append)
    own = cache.open(b"a", private)
    cache.close(guest, world.now)
    job = Job(b"a", private, (), 0, [])
    assert cache.check(own, job, 0, Space(world.now, 6, 100))
    verifier.submit([job], results.append)
    world.run_to(world.now + 1)
    assert len(results[1].verdicts[0].tokens) == 1


class Running:
    """One text whose bare check has yielded a token, which is not committed."""

    def __init__(self, cache_tokens=100):
        self.world = World(1)
        self.verifier = HashVerifier(ModelSettings(prefill_token_ms=0.01, cache_tokens=cache_tokens), self.world)
        self.cache, self.request = Cache(self.verifier), Request("x" * 40, 1, 99)
        self.text = self.cache.open(b"a", self.request, array("I"))
        self.job, self.yielded = self.check(self.text)

    def verify(self, job, space):
        results = []
        self.verifier.submit([job], results.append)
        self.world.run_to(self.world.now + 1)
        self.cache.verified([job], results[0].verdicts, space.reserved)
        assert results[0].cached == self.cache.held == self.cache.promised
        return results[0].verdicts[0].tokens

    def check(self, text):
        job, space = Job(b"a", self.request, text.tokens, len(text.tokens), []), Space(0, 1, 100)
        assert self.cache.check(text, job, 100, space)
        return job, self.verify(job, space)

    def run_on(self):
        if fits := self.cache.run_on(self.job, self.yielded, space := Space(0, 1, 100)):
            self.yielded = self.verify(self.job, space)
        return fits


def test_a_check_runs_on_until_the_cache_is_full_and_leaves_the_reply_alone():
    run = Running(cache_tokens=14)
    assert [run.run_on() for _ in range(4)] == [True, True, True, False]
    assert (run.job.ran, len(run.text.tokens)) == (3, 0)


def test_a_check_does_not_run_on_once_another_holder_has_checked_the_text():
    run = Running()
    run.check(run.cache.open(b"a", run.request, array("I")))
    assert not run.run_on()


@pytest.mark.parametrize("same", [True, False])
def test_what_a_run_left_in_the_cache_serves_only_the_same_reply(same):
    run = Running()
    assert run.run_on() and run.run_on()
    first, second = run.job.tokens
    run.text.tokens.extend([first, second, *run.yielded] if same else [*run.yielded, second, first])
    assert run.check(run.text)[0].cached == (13 if same else 0)


def test_a_notice_that_is_prefilled_ahead_leaves_room_for_the_checks_of_its_batch():
    cache = Cache(HashVerifier(ModelSettings(prefill_token_ms=1, cache_tokens=1000), World(0)))
    due, other, notice = (cache.open(b"%d" % n, Request("x" * 1600, n, 20), array("I")) for n in range(3))
    for text in due, other:
        cache.prefill(text, 1000, Space(0, 6, 2000))
        text.checked_at, text.live_until = 10.0, 100
    notice.rank, space = Rank.NEW, Space(11, 6, 2000)
    cache.prefill(notice, 1000 - cache.held, space)
    assert cache.check(due, Job(due.entry.key, due.request, due.tokens, 0, []), 0, space)
    assert not other.missing()
