"""Workers' slices on one verifier. The stand-in raises at any job that its cache could not run, or has no room for."""

import random
from unittest.mock import Mock

import pytest

from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.text import Rank
from draftcell.lab.check.target import target_reply
from draftcell.lab.sim.workers import ToOwner
from draftcell.lab.sim.world import Process, World
from draftcell.models.base import Job, Part, RequestReader, Verifier
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.phone import Request
from draftcell.server.hub.reader import ParentReader
from draftcell.settings import ModelSettings
from draftcell.verifier.messages import JobRow, Slice, WorkerDemand
from draftcell.verifier.owner import VerifierOwner
from draftcell.verifier.shared import Facts, SliceRunner
from draftcell.verifier.shares import cache_shares, prefill_speedup, rest_s, round_batches, time_shares

PREFIX = ("Be brief. " * 20,)


class Station:
    def __init__(self, workers, **model):
        self.world, self.batches = World(1), []
        self.verifier = HashVerifier(ModelSettings(**model), self.world)
        self.owner = VerifierOwner(self.verifier, self.world, workers, lambda *batch: self.batches.append(batch))
        self.run(1)
        self.workers = [Worker(self, number) for number in range(workers)]

    def run(self, seconds):
        self.world.run_to(self.world.now + seconds)

    def replace(self, number):
        self.workers[number].process.kill()
        self.owner.leave(number)
        self.workers[number] = Worker(self, number)


class Worker:
    """It plans by its own account of the cache, as a node does."""

    def __init__(self, station, number):
        self.process = Process(station.world)
        self.share = ToOwner(station.owner, station.verifier, number, self.process).share
        self.cache, self.texts, self.busy, self.tokens = self.share.prefill.cache, {}, set(), 0

    def open(self, seed):
        if (session := b"%d" % seed) not in self.texts:
            text = self.texts[session] = self.cache.open(session, Request("Next train?", seed, 500, prefix=PREFIX))
            text.rank, text.live_until = Rank.URGENT, float("inf")

    def close(self, session):
        if session not in self.busy:
            self.share.prefill.close(self.texts.pop(session), self.process.time())

    def plan(self):
        now, jobs = self.process.time(), []
        self.share.prefill.tick(now)
        self.share.review(now, len(self.texts), 0)
        space = Space(now, self.share.max_batch, self.share.max_batch_tokens)
        for session in sorted(self.texts.keys() - self.busy):
            if (text := self.texts[session]).missing():
                jobs += self.cache.prefill(text, 20, space)
            elif self.cache.check(text, job := Job(session, text.request, text.tokens, len(text.tokens), []), 0, space):
                jobs.append(job)
                self.busy.add(session)
        if jobs:
            self.share.submit(jobs, lambda verified: self._commit(jobs, verified.verdicts, space.reserved))

    def _commit(self, jobs, verdicts, reserved):
        self.cache.verified(jobs, verdicts, reserved)
        for job, verdict in zip(jobs, verdicts, strict=True):
            if job.check:
                assert verdict.tokens == target_reply(1, job.request)[job.position :][:1]
                job.tokens.extend(verdict.tokens)
                self.busy.remove(job.session)
                self.tokens += 1


@pytest.mark.parametrize("seed", range(6))
def test_workers_that_share_keys_and_die_never_break_a_tight_cache(seed):
    rng = random.Random(seed)
    station = Station(3, max_batch=8, max_batch_tokens=40, fixed_ms=10, prefill_token_ms=0.01, cache_tokens=330)
    for _ in range(1500):
        worker, draw = station.workers[number := rng.randrange(3)], rng.random()
        if draw < 0.005:
            station.replace(number)
        elif draw < 0.15:
            worker.open(rng.randrange(12))  # so two workers often have one session, at different lengths
        elif draw < 0.25 and worker.texts:
            worker.close(rng.choice(sorted(worker.texts)))
        else:
            worker.plan()
        station.run(rng.uniform(0, 0.01))
    assert sum(job.check for jobs, _ in station.batches for job in jobs) > 500
    assert all(len({job.session for job in jobs}) == len(jobs) <= 8 for jobs, _ in station.batches)
    for number in range(3):
        station.replace(number)
    station.run(1)
    assert station.verifier._cache.tokens == 0


def test_a_prefix_is_prefilled_once_and_outlasts_the_worker_that_brought_it():
    station = Station(2, prefill_token_ms=0.01, cache_tokens=10_000)
    for number, worker in enumerate(station.workers):
        worker.open(number)
    for step in range(20):
        if step == 10:
            station.replace(0)
        for worker in station.workers:
            worker.plan()
        station.run(0.1)
    assert sum(job.prefill for jobs, _ in station.batches for job in jobs) == 50 + 2 * 3
    assert station.workers[1].tokens > 15


def test_a_quiet_workers_slots_go_to_a_busy_one():
    station = Station(2, max_batch=64, fixed_ms=10)
    quiet, busy = station.workers
    for seed in range(200):
        (quiet if seed < 4 else busy).open(seed)
    for _ in range(3):
        quiet.plan(), busy.plan()
        station.run(0.1)
    assert (quiet.share.max_batch, busy.share.max_batch) == (7, 57)


@pytest.mark.parametrize(
    ("sessions", "shares", "batches"),
    [
        ([0, 0], [0.5, 0.5], 2),
        ([900, 0], [1, 0.5], 1),
        ([600, 200], [0.75, 0.25], 1),
        ([1000] * 8, [0.125] * 8, 3),
    ],
)
def test_time_follows_sessions(sessions, shares, batches):
    assert time_shares([WorkerDemand(count) for count in sessions]) == shares and round_batches(shares, 0.01) == batches


@pytest.mark.parametrize(
    ("wants", "rooms"),
    [
        ([(0, 0, 0), (0, 0, 0)], [50, 50]),
        ([(60, 70, 70), (5, 10, 10)], [80, 20]),
        ([(50, 50, 90), (0, 0, 40)], [60, 40]),
        ([(80, 80, 120), (0, 0, 40)], [80, 20]),
        ([(10, 70, 70), (10, 10, 50)], [70, 30]),
    ],
)
def test_the_cache_goes_to_sessions_then_claims_then_newcomers(wants, rooms):
    assert cache_shares([WorkerDemand(wants=each) for each in wants], 100) == rooms


def test_a_worker_keeps_the_time_of_the_sessions_that_it_has_lent_until_it_has_lent_them_all():
    assert time_shares([WorkerDemand(200, away=400), WorkerDemand(600)]) == [0.5, 0.5]
    assert time_shares([WorkerDemand(0, away=600), WorkerDemand(600)])[1] == 1


def test_room_for_one_new_text_goes_to_the_worker_that_has_refused_the_most():
    demands = [WorkerDemand(wants=(40, 40, 55), refusals=1), WorkerDemand(wants=(40, 40, 60), refusals=9)]
    assert cache_shares(demands, 100) == [40, 60]


def test_an_heirs_idle_workers_count_on_time_by_the_text_that_each_would_inherit():
    assert time_shares([WorkerDemand(wants=(0, 750, 750)), WorkerDemand(wants=(0, 250, 250))]) == [0.75, 0.25]


@pytest.mark.parametrize(("prefill", "bears", "speedup"), [(0, 1, 4), (0.5, 1, 2.5), (1, 1, 1), (0, 0, 1)])
def test_unused_time_for_prefill_is_lent_as_far_as_the_lenders_deadlines_bear_it(prefill, bears, speedup):
    assert (
        prefill_speedup([WorkerDemand(prefill=1), WorkerDemand(prefill=prefill, bears=bears)], 0, [0.25, 0.75])
        == speedup
    )


def test_an_idle_worker_gives_up_text_that_it_only_keeps_warm():
    station = Station(2, prefill_token_ms=0.01, cache_tokens=1000)
    idle, busy = station.workers
    idle.open(0)
    idle.texts[b"0"].live_until = 0.0
    for step in range(15):
        if step == 5:
            busy.open(1), busy.open(2)
        idle.plan() if step < 5 else idle.share.review(idle.process.time(), 0, 0)
        busy.plan()
        station.run(0.1)
    assert idle.tokens and not idle.cache.held and busy.cache.limit > 990


@pytest.mark.parametrize(("late_s", "most_s"), [(0, 0.018), (0.012, 0.03)])
def test_slices_are_invited_just_early_enough_to_keep_the_verifier_full(late_s, most_s):
    """Four slices fill three batches. Sent as soon as they could be, each would take the whole round of 30 ms."""
    world, rng, answers = World(1), random.Random(1), []
    owner = VerifierOwner(HashVerifier(ModelSettings(max_batch=4, fixed_ms=10), world), world, 4)
    world.run_to(world.now + 1)

    def work(number):
        rows = [JobRow(b"%d %d" % (number, row), Request("Hi", row, 9), b"", [], None, 0, 0, True) for row in range(3)]
        sent = []

        def send():
            sent.append(world.now)
            owner.submit(number, Slice([], rows))

        def invited(at):
            world.after(max(at - world.now, 0.02) + late_s * rng.random(), send)

        owner.join(number, lambda _: answers.append(world.now - sent.pop(0)), invited)
        send()

    for number in range(4):
        work(number)
    world.run_to(world.now + 25)
    answers.clear()
    world.run_to(world.now + 3)
    assert len(answers) >= 0.98 * 400 and sum(answers) / len(answers) < most_s


@pytest.mark.parametrize("seed", range(3))
def test_workers_and_probes_together_keep_within_the_engines_sequences(seed, monkeypatch):
    keys, submit, forget = set(), HashVerifier.submit, HashVerifier.forget

    def counted_submit(verifier, jobs, done):
        keys.update(job.session for job in jobs)
        assert len(keys) <= 11
        submit(verifier, jobs, done)

    monkeypatch.setattr(HashVerifier, "cache_sequences", 11)
    monkeypatch.setattr(HashVerifier, "submit", counted_submit)
    monkeypatch.setattr(HashVerifier, "forget", lambda verifier, key: (keys.discard(key), forget(verifier, key)))
    rng = random.Random(seed)
    station = Station(3, max_batch=8, fixed_ms=10, prefill_token_ms=0.01, cache_tokens=100_000)
    for _ in range(1500):
        worker, draw = station.workers[number := rng.randrange(3)], rng.random()
        if draw < 0.005:
            station.replace(number)
        elif draw < 0.015:
            station.run(3)
            worker.share.wants_probe = True
            worker.share.review(worker.process.time(), len(worker.texts), 0)
            station.run(1)
        elif draw < 0.15:
            worker.open(rng.randrange(12))
        elif draw < 0.25 and worker.texts:
            worker.close(rng.choice(sorted(worker.texts)))
        else:
            worker.plan()
        station.run(rng.uniform(0, 0.01))
    assert sum(job.check for jobs, _ in station.batches for job in jobs) > 500


def test_a_prefix_is_shared_though_the_engine_has_since_failed_on_the_request_that_brings_it():
    station = Station(2, prefill_token_ms=0.01, cache_tokens=10_000)
    for number, worker in enumerate(station.workers):
        worker.open(number)
    # A plug-in's verifier says this of a request that it blames.
    station.owner._packer._verifier = blaming = Mock(wraps=station.verifier, max_batch=64, max_batch_tokens=10_000)
    blaming.parts = lambda session, request: (Part(session, 1),)
    for _ in range(10):
        for worker in station.workers:
            worker.plan()
        station.run(0.1)
    assert sum(job.prefill for jobs, _ in station.batches for job in jobs) == 50 + 2 * 3


def test_a_worker_is_told_all_that_a_verifier_declares():
    told = {*Facts.__struct_fields__, "max_batch"}  # its slots are in the terms
    assert told == Verifier.__annotations__.keys()
    assert {name for name in vars(RequestReader) if not name.startswith("_")} <= vars(ParentReader).keys()


@pytest.mark.parametrize(("wanted", "rooms"), [(400, [600, 400]), (600, [900, 100])])
def test_a_worker_with_no_reply_gets_room_before_a_crowd_unless_it_wants_over_half(wanted, rooms):
    demands = [WorkerDemand(8, 0, 0, (500, 500, 900), False, 40), WorkerDemand(0, 0, 0, (0, 0, wanted), False, 1)]
    assert cache_shares(demands, 1000) == rooms


@pytest.mark.parametrize(
    ("ranks", "bears", "shares"),
    [
        ((Rank.NEW, Rank.NEW), 1, [0.5, 0.5]),
        ((Rank.NEW, Rank.NEW), 0, [0.1, 0.9]),
        ((Rank.URGENT, Rank.NEW), 1, [0.55, 0.45]),
        ((Rank.URGENT, Rank.URGENT), 1, [0.1, 0.9]),
        ((Rank.NEEDED, Rank.NEW), 1, [0.05, 0.95]),
        ((Rank.NEEDED, Rank.NEEDED), 1, [0.1, 0.9]),
    ],
)
def test_time_for_prefill_goes_to_the_most_pressing_text_whichever_worker_has_it(ranks, bears, shares):
    demands, before = [WorkerDemand(prefill=1, bears=bears, rank=rank) for rank in ranks], [0.1, 0.9]
    assert [before[n] * prefill_speedup(demands, n, before) for n in range(2)] == pytest.approx(shares)


@pytest.mark.parametrize(
    ("behind", "excess", "seconds"),
    [((0, 1), 5, 0.15), ((0, 1), 50, 0.3), ((0, 1), 1, 0), ((0, 0), 5, 0), ((1, 1), 5, 0)],
)
def test_a_worker_whose_slices_exceed_its_share_gives_way_to_one_that_is_behind(behind, excess, seconds):
    assert rest_s([WorkerDemand(behind=bool(each)) for each in behind], 0, excess, 0.03) == pytest.approx(seconds)


@pytest.mark.parametrize("hangs", [False, True])
def test_a_worker_may_help_while_its_slice_waits_for_a_batch_that_is_on_time(hangs):
    station = Station(2, fixed_ms=10, prefill_token_ms=1, cache_tokens=10_000)
    busy, quiet = station.workers
    runner = SliceRunner(quiet.share, quiet.process)
    quiet.open(0)
    for _ in range(20):
        quiet.plan()
        station.run(0.1)
    if hangs:
        station.verifier.submit = lambda jobs, done: None
    else:
        busy.share.submit([Job(b"long", Request("Why? " * 400, 1, 9), (), 0, [], prefill=500, check=False)], Mock())
    station.run(0.01)
    text = quiet.texts[b"0"]
    space, job = Space(quiet.process.time(), 1, 99), Job(b"0", text.request, text.tokens, len(text.tokens), [])
    assert quiet.cache.check(text, job, 0, space)
    runner.submit([job], space.reserved, answered := Mock())
    for _ in range(9):
        station.run(0.05)
        quiet.share.review(quiet.process.time(), 1, 0)
    station.run(0.01)
    assert not answered.called
    assert runner.may_help(quiet.process.time(), 0.0) != hangs


def test_the_verifier_stops_waiting_for_workers_that_never_answer_in_time():
    world, batches = World(1), []
    verifier = HashVerifier(ModelSettings(max_batch=8, fixed_ms=10), world)
    owner = VerifierOwner(verifier, world, 3, lambda jobs, verified: batches.append(verified))
    world.run_to(world.now + 1)

    def send(number):
        request = Request("Hi", number, 9)
        rows = [JobRow(b"%d %d" % (number, row), request, b"", [], None, 0, 0, True) for row in range(3)]
        owner.submit(number, Slice([], rows))

    for number in range(3):
        owner.join(number, lambda _, number=number: world.after(0.004, lambda: send(number)), lambda at: None)
        world.after(0.004 * number, lambda number=number: send(number))
    world.run_to(world.now + 3)
    last = batches[-50:]
    assert sum(each.end - each.start for each in last) > 0.99 * (last[-1].end - last[0].start)
