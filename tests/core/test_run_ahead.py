"""A verifier that goes on while its server thinks. The stand-in raises at any job that its cache could not run."""

import random
from itertools import pairwise

import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.run_ahead import MOST_AHEAD
from draftcell.engine.runner import BatchRunner
from draftcell.lab.check.target import target_reply
from draftcell.lab.sim.world import World
from draftcell.models.base import Job
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.lending import Rank
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings


class Server:
    """It plans by its own account of the cache, `think_s` after each batch, and checks every verdict."""

    def __init__(self, think_s, seed=0, fixed_ms=12, cache_tokens=20_000):
        self.world, self.rng, self.think_s = World(1), random.Random(seed), think_s
        model = ModelSettings(max_batch=16, fixed_ms=fixed_ms, prefill_token_ms=0.01, cache_tokens=cache_tokens)
        self.verifier, cost = HashVerifier(model, self.world), VerifierCost(16)
        self.prefill, self.batches = Prefill(self.verifier, cost), []
        self.runner = BatchRunner(self.verifier, self.prefill, cost, self.world, self.record)
        self.texts, self.running_on, self.tokens, self.finished = {}, {}, 0, 0
        self.behind, self.mishaps, self.longest_verdict = False, 0.0, 0
        self.run(1)
        self.batches.clear()

    def record(self, jobs, verified):
        self.batches.append((list(jobs), verified))

    def run(self, seconds):
        self.world.run_to(self.world.now + seconds)

    def open(self, seed, max_tokens=2000, prompt="Next train?"):
        request = Request(prompt, seed, max_tokens)
        text = self.texts[b"%d" % seed] = self.prefill.cache.open(b"%d" % seed, request)
        text.rank, text.live_until = Rank.URGENT, float("inf")

    def close(self, session):
        self.running_on.pop(session, None)
        self.prefill.close(self.texts.pop(session), self.world.now)

    def plan(self):
        cache, jobs = self.prefill.cache, []
        space = Space(self.world.now, 16, self.verifier.max_batch_tokens)
        for session, text in self.texts.items():
            job, tokens = self.running_on.get(session, (None, None))
            if not space.slots or self.rng.random() < self.mishaps:
                continue
            self.running_on.pop(session, None)
            if job and self.rng.random() >= self.mishaps and cache.run_on(job, tokens, space):
                jobs.append(job)
                continue
            if job and self.rng.random() >= self.mishaps:  # or else its tokens are lost, as a verdict may be
                self.commit(text, job, tokens)
            draft = [self.rng.randrange(9)] if self.rng.random() < self.mishaps else []
            if cache.check(text, job := Job(session, text.request, text.tokens, len(text.tokens), draft), 10**6, space):
                jobs.append(job)
        if not jobs:
            self.runner.rested_at = self.world.now
            self.world.after(0.02, self.plan)
            return
        self.runner.run_ahead(not self.behind)
        self.runner.submit(jobs, space.reserved, lambda verified: self.answered(jobs, verified.verdicts))

    def commit(self, text, job, tokens):
        text.tokens.extend([*job.tokens[len(text.tokens) : job.position], *tokens])

    def answered(self, jobs, verdicts):
        for job, verdict in zip(jobs, verdicts, strict=True):
            truth, end = target_reply(1, job.request), job.position + len(verdict.tokens)
            assert verdict.tokens and verdict.tokens == truth[job.position : end]
            assert bool(verdict.finish) == (end == len(truth))
            assert len(verdict.tokens) <= 1 + len(job.draft) + job.ahead
            self.tokens += len(verdict.tokens)
            self.longest_verdict = max(self.longest_verdict, len(verdict.tokens))
            if (text := self.texts.get(job.session)) is None:
                continue
            if verdict.finish:
                self.finished += 1
                self.close(job.session)
            elif job.draft:
                self.commit(text, job, verdict.tokens)
            else:
                self.running_on[job.session] = job, verdict.tokens
        self.world.after(self.think_s, self.plan)


def busy_part(batches):
    return sum(verified.end - verified.start for _, verified in batches) / (batches[-1][1].end - batches[0][1].start)


def serving(think_s, behind=False, **model):
    server = Server(think_s, **model)
    server.behind = behind
    for seed in range(8):
        server.open(seed, 400)
    server.plan()
    server.run(4)
    return server


def test_the_verifier_never_waits_for_a_server_that_thinks_for_a_third_of_a_batch():
    ahead, plain = serving(0.004), serving(0.004, behind=True)
    assert busy_part(plain.batches[-100:]) < 0.8
    assert busy_part(ahead.batches[-100:]) > 0.999
    assert ahead.tokens > 1.25 * plain.tokens


def test_a_very_slow_server_gets_no_more_tokens_than_it_has_kept_room_for():
    server = serving(0.3)
    assert MOST_AHEAD <= server.longest_verdict <= 1 + MOST_AHEAD
    assert sum(len(verdict.tokens) for _, each in server.batches for verdict in each.verdicts) <= server.tokens + 8 * 9


@pytest.mark.parametrize("think_s, model", [(0.0, {}), (0.02, {"fixed_ms": 80}), (0.004, {"cache_tokens": 1500})])
def test_nothing_runs_ahead_with_no_wait_or_slow_batches_or_a_small_cache(think_s, model):
    server = serving(think_s, **model)
    assert server.tokens > 100 and server.longest_verdict == 1


def test_a_planned_batch_waits_for_one_extra_batch_at_most():
    server = serving(0.004)
    server.open(100)
    asked_at = server.world.now
    server.run(0.1)
    first = next(verified for jobs, verified in server.batches if b"100" in [job.session for job in jobs])
    assert first.start - asked_at < 3 * 0.015  # the running batch, the one that was planned, and one between


@pytest.mark.parametrize("seed", range(8))
def test_drafts_lost_verdicts_and_closed_sessions_change_no_token_and_never_overfill_the_cache(seed):
    server = Server(0.005, seed, cache_tokens=2000)
    server.mishaps, rng = 0.05, random.Random(seed)
    server.plan()
    for number in range(600):
        if rng.random() < 0.5 and len(server.texts) < 24:
            server.open(number, rng.randrange(1, 90), "Next train? " * rng.randrange(1, 30))
        elif rng.random() < 0.15 and server.texts:
            server.close(rng.choice(sorted(server.texts)))
        server.think_s, server.behind = rng.choice([0.002, 0.005, 0.05]), rng.random() < 0.1
        server.run(rng.uniform(0, 0.05))
    assert server.finished > 100 and server.longest_verdict > 3
    assert all(len({job.session for job in jobs}) == len(jobs) <= 16 for jobs, _ in server.batches)
    assert all(last.end <= then.start for (_, last), (_, then) in pairwise(server.batches))
    for session in list(server.texts):
        server.close(session)
    server.run(1)
    assert server.verifier._cache.tokens == 0


def test_a_session_that_has_gone_elsewhere_gets_no_slot_that_comes_free_later():
    server = serving(0.004)
    for seed in range(8, 40):  # so that no batch has a slot to spare
        server.open(seed, 60)
    gone = server.texts.pop(b"0")  # its text stays cached, as a copy does
    server.behind = True
    server.run(0.5)
    server.batches.clear()
    server.behind = False
    server.run(6)
    assert server.longest_verdict > 1 and any(len(jobs) < 16 for jobs, _ in server.batches)
    assert not any(job.session == gone.entry.key for jobs, _ in server.batches for job in jobs)


def test_nor_does_it_after_an_idle_spell(monkeypatch):
    server = serving(0.004)
    monkeypatch.setattr(server.runner.ahead, "_pays", lambda *_: False)  # so no batch runs that nobody planned
    server.texts.clear()
    server.run(5)
    server.batches.clear()
    server.open(100)
    server.run(0.1)
    assert {job.session for jobs, _ in server.batches for job in jobs} == {b"100"}


def test_two_turns_at_one_position_get_the_same_token_of_a_reply_that_has_ended_ahead():
    """A session is in a running batch and in a queued one after its phone has left and resumed."""
    server, verdicts = Server(0.004), []
    for seed, max_tokens in enumerate((6, 99, 99)):
        server.open(seed, max_tokens)

    def turn(*sessions, ahead=0):
        space, texts = Space(server.world.now, 16, 10**6), [server.texts[each] for each in sessions]
        jobs = [Job(each.entry.key, each.request, each.tokens, len(each.tokens), [], ahead=ahead) for each in texts]
        assert all(server.prefill.cache.check(text, job, 10**6, space) for text, job in zip(texts, jobs, strict=True))
        server.runner.ahead.gap_s = 0.004
        server.runner.run_ahead(True)
        server.runner.submit(jobs, space.reserved, lambda verified: verdicts.append(verified.verdicts[0].tokens))

    reply = server.texts[b"0"].tokens
    for ahead in 0, MOST_AHEAD:
        turn(b"0", ahead=ahead)
        server.run(0.1)
        reply.extend(verdicts.pop())
    assert [job.position for jobs, _ in server.batches for job in jobs] == [0, 1, 2, 3, 4, 5]
    turn(b"0", b"1")
    turn(b"0", b"2")
    server.run(0.1)
    assert verdicts == [target_reply(1, server.texts[b"0"].request)[2:3]] * 2
