"""Cells on verifiers that must prefill, and lose their caches when they die."""

from collections import Counter
from itertools import pairwise

import msgspec
import pytest
import simulated
from simulated import RIDERS, Probe, events, flowing
from warm import shared

from draftcell.engine.lending.lender import Lender
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.models.base import CRASHES, Verdict
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

# A tenth of a station's verifier: 1,000 tokens of prefill a second.
VERIFIER = {"max_batch": 8, "fixed_ms": 16, "per_sequence_ms": 0.5, "per_token_ms": 1, "prefill_token_ms": 1}
LONG_REPLIES = {"prefix": "trips", "prompt_bytes": [100, 700], "reply_tokens": [150, 500], "join_s": [0, 8]}
LONG_TEXT = {"prompt_bytes": 8000, "prefix": None, "reply_tokens": 3000, "join_s": 0}


def running(*crowds, servers=3, standbys=2, lend=False, for_s=25, policy="flow", group=None, prefix=800, **verifier):
    phones = [RIDERS | LONG_REPLIES | {"cell": n, "count": count} | (group or {}) for n, count in enumerate(crowds)]
    plan = {
        "seed": 1,
        "duration_s": 1000,
        "servers": servers,
        "standbys": standbys,
        "lend": lend,
        "losses": verifier.pop("losses", 1),
        "prefix_bytes": {"trips": prefix},
    }
    plan |= {"uplink": {"capacity_mbit_s": 40}, "verifier": VERIFIER | verifier, "phones": phones}
    sim = Trial(msgspec.convert(plan, Scenario), ControlSettings(policy=policy), Hardware(), seed=1)
    sim.run_for(for_s)
    return sim


def service(sim, cell=0):
    return sim.primary(cell).node.cells[cell].service


def live_s(sim, cell=0):
    """How long one verifier would take to prefill the cell's text."""
    texts = service(sim, cell).scheduler.placement.texts.values()
    return sum(text.entry.tokens + len(text.tokens) for text in texts) * VERIFIER["prefill_token_ms"] / 1000


def checkers(sim, cell, since_s):
    sessions = {row["session"] for row in events(sim, "ask") if row["cell"] == cell}
    batches = events(sim, "batch", since_s)
    return Counter(b["server"] for b in batches for job in b["jobs"] if job[0] in sessions and job[2] is not None)


def longest_wait_s(sim, since_s):
    times = {}
    for row in events(sim, "ack"):
        if row["tokens"]:
            times.setdefault(row["session"], []).append(row["t"] - sim.start_s)
    return max(b - a for each in times.values() for a, b in pairwise(each) if b > since_s)


@pytest.mark.parametrize("policy", ["flow", "lockstep", "loose", "cohorts"])
@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_warm_standby_resumes_more_text_than_could_be_prefilled_in_time(kind, policy):
    sim = shared(running, 50, policy=policy)
    assert live_s(sim) > 6
    repair = sim.faults.inject(kind)
    sim.run_for(5)
    repair()
    assert not events(sim, "refuse", 25) + events(sim, "wait")  # the crowd's first prompts had filled the line
    sim.conclude()


def test_the_warm_standby_takes_over_and_not_the_one_that_has_just_restarted():
    sim = shared(running, 50)
    sim.faults.inject("kill", sim.machines["s1"])()
    sim.run_for(1.5)
    sim.run_until(sim.whole, 2, "s1 to be listed again")
    sim.faults.inject("kill")
    sim.run_for(3)
    assert sim.primary().name == "s2"
    sim.machines["s0"].start(sim.fleet)
    sim.conclude()


@pytest.mark.parametrize("lend", [False, True])
def test_a_cell_goes_home_only_once_that_keeps_the_usual_waits(lend):
    sim = running(50, lend=lend)
    sim.faults.inject("kill")()
    sim.run_for(5)
    since_s = sim.now_s
    sim.run_until(sim.at_home, 40, "the return home")
    sim.run_for(15)
    assert set(checkers(sim, 0, sim.now_s - 1)) == {0} or lend
    assert longest_wait_s(sim, since_s) < 2
    sim.conclude()


def test_busy_neighbours_share_a_recovery_and_keep_only_part_of_the_text_warm():
    sim = running(80, 20, 20, 20, 20, servers=5, lend=True)
    cold_s = 4 * service(sim).guard.recovery_s  # on one verifier
    home_s = live_s(sim) * service(sim).scheduler.at_home / service(sim).scheduler.running
    assert 0.2 * home_s < cold_s < 0.8 * home_s
    since_s = sim.now_s
    repair = sim.faults.inject("pause")
    sim.run_for(6)
    assert set(checkers(sim, 0, since_s + 0.5)) == {1, 2, 3, 4}
    repair()
    assert sim.conclude().waits.longest_without_fault_s < 2


@pytest.mark.parametrize(("kind", "after_s"), [("kill", 1), ("pause", 1.5), ("kill", 6), ("pause", 6)])
@pytest.mark.parametrize("losses", [1, 2])
def test_a_helper_may_be_lost_during_a_recovery_or_after_it(kind, after_s, losses):
    sim = shared(running, 70, *[15] * 6, servers=7, lend=True, losses=losses)
    assert live_s(sim) > 8
    repairs = [sim.faults.inject("kill")]
    sim.run_for(after_s)
    assert service(sim).scheduler.placement.away > 30
    repairs.append(sim.faults.inject(kind, cell=4))
    sim.run_for(6)
    for repair in repairs:
        repair()
    sim.conclude()


def test_a_busy_server_is_drained_within_the_usual_waits():
    sim = running(60, 20, 20, 20, servers=4, lend=True)
    since_s, old = sim.now_s, sim.primary()
    old.node.drain()
    sim.run_until(old.node.drained, 20, "the drain")
    old.kill()
    sim.run_for(3)
    assert longest_wait_s(sim, since_s) < 2
    old.start(sim.fleet)
    sim.conclude()


def test_without_lending_a_busy_standby_is_kept_warm_and_only_the_primary_checks():
    sim = running(40, 10, 10)
    assert live_s(sim) > 5
    assert set(checkers(sim, 0, 0)) == {0}
    repair = sim.faults.inject("pause")
    sim.run_for(6)
    repair()
    sim.conclude()


@pytest.mark.parametrize("limits", [{"cache_tokens": 4000}, {"cache_tokens": 4000, "max_batch_tokens": 32}])
def test_a_cache_too_small_for_the_crowd_refuses_new_sessions_and_keeps_every_promise(limits):
    sim = running(50, **limits)
    repair = sim.faults.inject("kill")
    sim.run_for(5)
    repair()
    assert events(sim, "refuse")
    assert 2500 < max(batch["cached"] for batch in events(sim, "batch")) <= 4000
    sim.conclude()


def test_a_request_that_no_cache_could_hold_is_an_error_and_not_a_refusal():
    sim = running(1, for_s=1, cache_tokens=2000)
    probe = Probe(sim)
    probe.send(wire.Ask(1, wire.Request("Hello", 1, max_tokens=2000)))
    assert "cache" in probe.wait_for(wire.Error).message


def test_a_long_prompt_is_slower_to_start_and_costs_nobody_a_turn():
    sim = running(30, for_s=12)
    since_s, probe = sim.now_s, Probe(sim)
    probe.send(wire.Ask(1, wire.Request("Where? " * 2200, 1, max_tokens=10)))  # nearly 4 s of prefill
    probe.wait_for(wire.Admit, within_s=15)
    assert sim.now_s - since_s > 3.8
    sim.run_until(probe.tokens, 2, "its first token")
    assert not probe.all(wire.Refuse | wire.Wait)
    assert longest_wait_s(sim, since_s) < 1.7


def test_a_prefix_is_prefilled_once_on_each_verifier():
    sim = running(20, for_s=10)
    prefilled = Counter()
    for batch in events(sim, "batch"):
        prefilled[batch["server"]] += sum(job[1] for job in batch["jobs"] if job[0] == "trips")
    assert prefilled == {0: 200, 1: 200, 2: 200}


def test_after_a_power_cut_every_session_resumes_once_its_text_is_prefilled():
    sim = shared(running, 50)
    cold_s = live_s(sim)
    sim.faults.inject("power_cut")()
    sim.run_for(1.5 * cold_s + 3)
    assert not [row for row in sim.rows if row["event"] == "error"]
    sim.conclude(waits_from_s=sim.now_s)


def test_the_cost_of_prefill_is_learnt_apart_from_that_of_checks():
    cost = running(30, for_s=10, prefill_token_ms=0.3, jitter=0.2).primary().node.resources.cost
    assert cost.prefill_token_s == pytest.approx(0.00033, rel=0.15)
    assert cost.per_token_s == pytest.approx(0.0011, rel=0.15)


@pytest.mark.parametrize("prefill_token_ms", [0, 0.1])
def test_a_loan_sends_only_what_the_lender_lacks(prefill_token_ms, monkeypatch):
    loans, borrowed = [], Lender.borrowed
    monkeypatch.setattr(Lender, "borrowed", lambda self, *call: (loans.extend(call[1].loans), borrowed(self, *call)))
    costs = {"fixed_ms": 30, "per_sequence_ms": 0, "per_token_ms": 0, "prefill_token_ms": prefill_token_ms}
    running(40, lend=True, for_s=15, **costs).conclude()
    assert len(loans) > 1000
    assert sum(loan.excerpt.request is not None for loan in loans) < len(loans) / 10
    assert sum(len(loan.excerpt.tokens) for loan in loans) / 4 < 10 * len(loans)


@pytest.mark.parametrize("reply_tokens", [128, [20, 128]])
def test_a_burst_on_a_processor_that_pays_for_every_token_keeps_the_waits(reply_tokens):
    burst = {
        "join_s": [0, 1],
        "prompt_bytes": [60, 100],
        "reply_tokens": reply_tokens,
        "draft_tokens_s": 30,
        "ranked": 4,
    }
    costs = {"per_sequence_ms": 0, "per_token_ms": 2.6, "prefill_token_ms": 2.6, "jitter": 0.3}
    sim = running(64, for_s=15, group=burst, max_batch=64, max_batch_tokens=512, **costs)
    assert len({row["phone"] for row in events(sim, "admit")}) == 64
    assert longest_wait_s(sim, 0) < 1.8


def test_replies_that_were_given_up_do_not_keep_the_others_out_of_a_small_cache_after_a_failover():
    sim = running(1, for_s=1, cache_tokens=4000)
    for number in range(12):
        quitter = Probe(sim, name=f"quitter{number}")
        quitter.ask(wire.Request("Where? " * 30, number, max_tokens=1500))
        sim.run_for(0.2)
        quitter.send(wire.Leave())
        sim.run_for(0.45)
    request, probe = wire.Request("When?", 1, max_tokens=1500), Probe(sim)
    start = service(sim).scheduler.start

    def hang_and_start(seat, *times):
        if seat.phone == "probe":
            sim.faults.inject("hang_verifier")  # so that it is admitted, and has no token yet
        start(seat, *times)

    service(sim).scheduler.start = hang_and_start
    probe.ask(request)
    sim.faults.inject("kill")
    sim.run_until(lambda: sim.primary().name != "s0" and sim.serving(), 2, "a takeover")
    sim.run_for(0.3)
    back = Probe(sim)
    back.resume(request, 0)
    sim.run_until(back.tokens, 2, "the reply to go on")
    assert not back.all(wire.Refuse | wire.Wait)


def test_a_session_that_has_no_token_yet_keeps_its_warm_text_through_a_failover():
    sim = running(1, for_s=0, group={"prompt_bytes": 8000, "prefix": None, "join_s": 0})
    sim.run_until(lambda: service(sim).scheduler.running, 8, "an admission", step_s=0.001)
    sim.faults.hang_verifier(sim.primary())
    sim.run_for(0.6)
    assert events(sim, "admit")
    assert not any(row["tokens"] for row in events(sim, "ack"))
    sim.faults.inject("kill")
    sim.run_until(lambda: any(row["tokens"] for row in events(sim, "ack")), 1.5, "a token")


def test_each_verifier_draws_its_own_jitter():
    """The checker takes the draws to be independent."""
    sim = running(1, for_s=0, jitter=0.2)
    assert len({machine.verifier._jitter.random() for machine in sim.machines.values()}) == 3


def hosted_on_a_helper(**verifier):
    """Cell 0 has one session, which only that machine checks."""
    sim = running(1, 1, 1, 1, 1, servers=5, lend=True, for_s=0, group=LONG_TEXT, **verifier)
    for machine in sim.members()[1:]:
        budget = machine.node.resources.prefill.budget
        budget.refresh, budget.free = lambda now: None, 0  # so whichever takes over has no room to fetch text
    sim.run_for(15)
    sim.faults.inject("kill")
    sim.run_for(8)
    (host,) = (helper for helper in service(sim).helpers.all.values() if helper.sessions)
    return sim, sim.machines[host.name]


def test_a_long_text_on_one_helper_is_kept_warm_on_another_while_the_cache_at_home_is_full():
    sim, host = shared(hosted_on_a_helper)
    since_s = sim.now_s
    sim.faults.kill(host)
    sim.run_for(4)
    acks_s = [row["t"] for row in events(sim, "ack", since_s - 1) if row["phone"] == 0 and row["tokens"]]
    assert max(later - earlier for earlier, later in pairwise([*acks_s, sim.world.now])) < 1.5


def fail_on(machine, request=None):
    """Its engine gives that request, or any, no token, and from then on objects to it. Returns those that it met."""
    check, failed = machine.verifier._check, []

    def checked(job):
        if request not in (None, job.request):
            return check(job)
        failed.append(job.request)
        return Verdict([], wire.Finish.NOT_YET)

    def objection(asked):
        return machine.name if asked in failed else ""

    machine.verifier._check = checked
    machine.verifier.objection = objection
    return failed


def errors_of(sim):
    """A list that the primary's errors to phones will be added to."""
    errors, outbox = [], service(sim).scheduler.outbox
    add = outbox.add_message

    def note(to, message):
        errors.extend([(message.code, message.message)] if isinstance(message, wire.Error) else [])
        add(to, message)

    outbox.add_message = note
    return errors


def test_a_reply_that_its_helper_fails_on_goes_on_elsewhere():
    sim, host = hosted_on_a_helper()
    errors, since_s = errors_of(sim), sim.now_s
    fail_on(host)
    sim.run_for(4)
    acks_s = [row["t"] for row in events(sim, "ack", since_s - 1) if row["phone"] == 0 and row["tokens"]]
    assert errors == []
    assert max(later - earlier for earlier, later in pairwise([*acks_s, sim.world.now])) < 2


def test_a_request_that_no_engine_can_answer_is_soon_ended_by_the_primarys_own():
    sim, _ = hosted_on_a_helper()
    (seat,) = (seat for seat in service(sim).scheduler.seats.by_number.values() if seat.running)
    errors, home = errors_of(sim), sim.primary()
    for machine in sim.machines.values():
        if machine.process.alive:
            fail_on(machine, seat.session.head.request)
    sim.run_for(4)  # of which the prefill at home takes over two
    assert errors == [("bad_request", home.name)]


def test_a_lender_that_fails_on_every_request_ends_no_reply():
    sim = simulated.running({"count": 40, "reply_tokens": [2000, 3000]}, servers=4, lend=True, for_s=5)
    sick = max(sim.machines.values(), key=lambda machine: machine.node.lender.sequences)
    errors, failed = errors_of(sim), fail_on(sick)
    sim.run_for(6)
    assert errors == []
    assert set(Counter(failed).values()) == {1}
    sim.conclude()


def with_one_sick_reply(cache, policy="flow", lend=True):
    if cache:
        sim = running(6, lend=lend, for_s=6, policy=policy, group={"reply_tokens": 3000})
    else:
        control = ControlSettings(policy=policy)
        sim = simulated.running({"count": 6, "reply_tokens": [2000, 3000]}, lend=lend, control=control)
    seat = next(seat for seat in service(sim).scheduler.seats.by_number.values() if seat.running)
    return sim, errors_of(sim), seat.session.head.request


@pytest.mark.parametrize("every", [False, True], ids=["one reply", "every reply"])
@pytest.mark.parametrize("policy", ["flow", "fifo", "lockstep"])
@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_only_the_primarys_engine_fails_on_goes_on_elsewhere(cache, policy, every):
    sim, errors, request = with_one_sick_reply(cache, policy)
    failed = fail_on(sim.primary(), None if every else request)
    sim.run_for(10)
    assert errors == []
    assert set(Counter(failed).values()) == {1}
    assert len(simulated.flowing(sim)) == 6
    sim.conclude()


@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_was_passed_on_outlasts_its_helper(cache):
    sim, errors, request = with_one_sick_reply(cache)
    fail_on(sim.primary(), request)
    sim.run_for(4)
    sim.faults.kill(max(sim.machines.values(), key=lambda machine: machine.node.lender.sequences))
    sim.run_for(8)
    assert (errors, len(simulated.flowing(sim))) == ([], 6)


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_every_engine_fails_on_is_tried_on_one_other_at_most(cache, lend):
    sim, errors, request = with_one_sick_reply(cache, lend=lend)
    failed = [fail_on(machine, request) for machine in sim.machines.values()]
    sim.run_for(7)
    assert errors == [("bad_request", sim.primary().name)]
    assert sum(map(bool, failed)) == 2


@pytest.mark.parametrize("away_s", [0, 3, 15])
@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("cache", [False, True])
def test_asking_again_for_a_reply_that_the_primarys_engine_fails_on_is_like_resuming_it(cache, lend, away_s):
    sim, _, _ = with_one_sick_reply(cache, lend=lend)
    (probe := Probe(sim)).ask(simulated.LONG)
    sim.run_for(1)
    fail_on(sim.primary(), simulated.LONG)
    sim.run_for(2)
    probe.link.close()
    sim.run_for(away_s)
    saved = len(simulated.stored(sim, simulated.LONG))
    (again := Probe(sim)).send(wire.Ask(1, simulated.LONG))
    for _ in range(8):
        sim.run_for(1)
        again.send(wire.Alive())
    assert again.tokens() == simulated.target(simulated.LONG)[: len(again.tokens())]
    assert len(again.tokens()) > saved + 10
    assert not again.all(wire.Error)


@pytest.mark.parametrize("every", [False, True], ids=["one reply", "every reply"])
@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_only_the_primarys_engine_fails_on_goes_on_without_lending(cache, every):
    sim, errors, request = with_one_sick_reply(cache, lend=False)
    fail_on(sim.primary(), None if every else request)
    sim.run_for(10)
    assert (errors, len(simulated.flowing(sim))) == ([], 6)
    checkers = [machine for machine in sim.machines.values() if machine.node.lender.sequences]
    assert checkers and all(machine in sim.members() for machine in checkers)
    for session in sim.primary().node.copies[0].table.sessions.values():
        assert session.tokens.tolist() == simulated.target(session.head.request)[: len(session.tokens)]
    sim.scenario = msgspec.structs.replace(sim.scenario, lend=True)  # so that the checker allows a second verifier
    sim.conclude()


def test_a_reply_that_was_passed_on_outlives_the_only_standby():
    sim = running(6, standbys=1, for_s=6, group={"reply_tokens": 3000})
    seat, errors = next(iter(service(sim).scheduler.seats.by_number.values())), errors_of(sim)
    fail_on(sim.primary(), seat.session.head.request)
    sim.run_for(5)
    if errors:
        pytest.fail("it was never passed on")
    sim.faults.kill(sim.members()[1])
    sim.run_for(8)
    assert (errors, len(simulated.flowing(sim))) == ([], 6)


@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_no_helper_can_take_waits_for_one(cache):
    sim, errors, request = with_one_sick_reply(cache, lend=False)
    sim.run_until(lambda: service(sim).scheduler.running == 6, 10, "all to be admitted")
    runners = [standby.node.resources.loop.runner for standby in sim.members()[1:]]
    for runner in runners:
        runner.may_help = lambda now, since: False
    sim.run_for(1)
    failed = fail_on(sim.primary(), request)
    sim.run_for(20)  # so the standbys have archived it
    assert (errors, len(failed)) == ([], 1)
    (session,) = (
        s.session
        for s in service(sim).scheduler.seats.by_number.values()
        if s.session and s.session.head.request == request
    )
    del runners[1].may_help
    saved = len(session.tokens)
    sim.run_for(5)
    assert not errors and len(session.tokens) > saved


def crash_on(sim, machine, request, restarts_s):
    """The first batch that has the request, if only to prefill it, takes so long. Returns a list of that batch."""
    crashes, submit = [], machine.verifier.submit

    def crashing(jobs, done):
        if not crashes and any(job.request == request and (job.check or job.prefill > 1) for job in jobs):
            crashes.append(jobs)
            machine.verifier.hang()
            sim.world.call_at(sim.world.now + restarts_s, machine.verifier.wake)
        submit(jobs, done)

    fail_on(machine, request)
    machine.verifier.submit = crashing
    return crashes


@pytest.fixture
def all_errors(monkeypatch):
    """Those with which any primary ends a reply."""
    errors = []
    monkeypatch.setattr("draftcell.engine.scheduler.Error", lambda *error: errors.append(error) or wire.Error(*error))
    return errors


@pytest.mark.parametrize("restarts_s", [0.1, 0.6, 4, 30])
@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_crashes_only_the_primarys_engine_goes_on_elsewhere(cache, lend, restarts_s, all_errors):
    sim, _, request = with_one_sick_reply(cache, lend=lend)
    crashes = crash_on(sim, sim.primary(), request, restarts_s)
    objection = (verifier := sim.primary().verifier).objection
    verifier.objection = lambda asked: objection(asked) and CRASHES
    sim.run_for(restarts_s + 10)
    assert (all_errors, len(crashes), len(simulated.flowing(sim))) == ([], 1, 6)


@pytest.mark.parametrize("restarts_s", [0.1, 0.6, 4, 30])
@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_that_is_passed_on_crashes_one_helper_at_most_and_then_ends(cache, lend, restarts_s, all_errors):
    sim, _, request = with_one_sick_reply(cache, lend=lend)
    sim.run_until(lambda: service(sim).scheduler.running == 6, 10, "all to be admitted")
    failed = fail_on(home := sim.primary(), request)
    sim.run_until(lambda: failed, 2, "the failure", step_s=0.001)
    crashes = [crash_on(sim, machine, request, restarts_s) for machine in sim.machines.values() if machine is not home]
    for _ in range(int(restarts_s) + 10):
        sim.run_for(1)
        assert len(simulated.flowing(sim)) >= 5
    assert (len(all_errors), sum(map(len, crashes))) == (1, 1)


@pytest.mark.parametrize("cache", [False, True])
def test_a_reply_outlasts_the_loss_of_the_helper_that_has_it_on_trial(cache, all_errors):
    sim, _, request = with_one_sick_reply(cache)
    fail_on(sim.primary(), request)
    placement = service(sim).scheduler.placement
    sim.run_until(lambda: any(placement.on_trial.values()), 3, "the trial", step_s=0.001)
    (helper,) = placement.on_trial.values()
    sim.faults.kill(sim.machines[helper.name])
    sim.run_for(5)
    assert (all_errors, len(simulated.flowing(sim))) == ([], 6)


@pytest.mark.parametrize("idle", [1, 2])
def test_a_reply_is_tried_on_the_helper_with_fewest_riders(idle, all_errors):
    riders = [{"count": 6, "reply_tokens": 3000, "cell": cell, "join_s": 900 * (cell == idle)} for cell in range(3)]
    sim = simulated.running(*riders, lend=True, for_s=5)
    seat = next(seat for seat in service(sim).scheduler.seats.by_number.values() if seat.running)
    failed = {name: fail_on(machine, seat.session.head.request) for name, machine in sim.machines.items()}
    sim.run_for(5)
    assert (len(all_errors), [name for name in failed if failed[name]]) == (1, ["s0", sim.primary(idle).name])


def test_a_helpers_late_mask_costs_one_turn_and_moves_no_text(monkeypatch):
    sim, host = hosted_on_a_helper()
    (seat,) = (seat for seat in service(sim).scheduler.seats.by_number.values() if seat.running)
    placement, check, late = service(sim).scheduler.placement, host.verifier._check, [True] * 3
    request, lacking = seat.session.head.request, []
    host.verifier._check = lambda job: (
        Verdict([], wire.Finish.NOT_YET) if job.request == request and late and late.pop() else check(job)
    )
    monkeypatch.setattr(placement, "lacking", lambda *given: lacking.append(given))
    sim.run_for(2)
    assert (late, lacking) == ([], [])
    sim.conclude()


def test_a_helper_keeps_room_for_a_session_that_has_all_its_turns_in_offered_slots(monkeypatch):
    sim, host = hosted_on_a_helper(per_sequence_ms=0, per_token_ms=0)  # so that spare slots cost nothing
    monkeypatch.setattr("draftcell.engine.lending.borrower.hosting", lambda *batches_s: (100, 0.6))
    sim.run_for(8)
    assert any(row["phone"] == 0 for row in events(sim, "ack", sim.now_s - 0.5))
    assert host.node.lender.texts.live(host.process.time()) == 1


def test_a_session_whose_text_was_dropped_at_home_is_checked_where_it_is_warm():
    sim = running(1, lend=True, for_s=10, group=LONG_TEXT)
    placement = service(sim).scheduler.placement
    (text,) = placement.texts.values()
    placement.prefill.cache._drop(text.entry)
    since_s = sim.now_s
    sim.run_for(4)
    assert longest_wait_s(sim, since_s) < 1.2


def test_a_neighbours_claim_on_the_cache_does_not_keep_a_cells_own_riders_out():
    group = {"prompt_bytes": 2000, "prefix": None, "reply_tokens": [30, 60], "join_s": 0}
    sim = running(14, 1, servers=2, standbys=1, for_s=0, cache_tokens=4000, group=group)
    wake = sim.faults.drop_phones(1)
    sim.run_for(5)
    wake()
    sim.run_until(lambda: any(row["phone"] == 14 for row in events(sim, "ack")), 20, "the quiet cell's rider")


def test_a_new_primary_counts_the_text_that_it_inherits_before_it_admits_more():
    group = {"prompt_bytes": 2000, "prefix": None, "reply_tokens": 400, "draft_tokens_s": 1, "join_s": 0}
    sim = running(200, for_s=6, cache_tokens=4000, group=group)
    sim.faults.inject("kill")
    sim.run_for(2)
    assert service(sim).scheduler.placement.prefill.budget.peak <= 4000


@pytest.mark.parametrize(("riders", "after_s"), [(14, 8), (20, 7), (20, 9)])
def test_the_phones_that_a_stalling_primary_served_between_stalls_keep_their_two_seconds(riders, after_s):
    sim = running(riders, 2, 2, for_s=after_s, group={"prompt_bytes": [800, 1600]})
    repair = sim.faults.inject("stutter")
    sim.run_for(4)
    repair()
    sim.conclude()


def test_a_helper_keeps_its_texts_through_a_jump_of_its_clock():
    sim, host = shared(hosted_on_a_helper)
    cache = host.node.resources.prefill.cache
    held = cache.held
    sim.faults.clock_jump(host)
    host.node.lender.texts.tick(host.process.time())  # before any message has come
    assert cache.held == held


def still_cold(**keys):
    """A cell whose standbys have yet to catch up with a burst of long prompts."""
    sim = running(14, for_s=0, group={"prompt_bytes": 1200, "join_s": 0, "reply_tokens": 1000}, **keys)
    wakes = [sim.faults.hang_verifier(sim.machines[name]) for name in ("s1", "s2")]
    sim.run_for(8)
    for wake in wakes:
        wake()
    sim.run_for(1)
    assert service(sim).guard.recovery_s > 1.5
    return sim


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("kind", ["stutter", "slow_disk"])
def test_an_ailing_primary_with_cold_standbys_keeps_every_wait(kind, lend):
    sim = shared(still_cold, lend=lend)
    old = sim.primary()
    repair = sim.faults.inject(kind)
    sim.run_until(lambda: sim.primary() is not old, 12, "a handover")
    repair()
    sim.conclude()


def test_a_primary_that_wakes_during_a_claim_shows_no_token_that_it_cannot_follow():
    sim = shared(still_cold)
    old, swaps = sim.primary(), sim.store.swaps
    sim.store.delay_s = 0.1
    wake = sim.faults.inject("pause")
    sim.run_until(lambda: sim.store.swaps > swaps, 2, "a claim", step_s=0.002)
    wake()
    sim.run_until(lambda: sim.primary() is not old, 1, "the claim to land")
    sim.conclude()


@pytest.mark.parametrize("may_claim", [False, True])
def test_a_primary_that_keeps_stalling_and_has_no_successor_shows_its_tokens(may_claim):
    sim = shared(still_cold)
    sessions = service(sim).scheduler.running
    for machine in sim.members()[1:]:
        sim.faults.hang_verifier(machine)
        if not may_claim:
            sim.faults.cut_from_records(machine)
    if may_claim:
        sim.run_for(3)  # until the standbys know that they have hung
    sim.faults.stutter(old := sim.primary())
    for _ in range(4):
        assert len(flowing(sim, 1.6)) == service(sim).scheduler.running >= sessions > 0
        assert sim.primary() is old


def test_a_primary_that_keeps_stalling_gets_its_cell_back_from_a_successor_that_turns_out_to_have_hung():
    sim = shared(still_cold)
    sessions, old = service(sim).scheduler.running, sim.primary()
    for machine in sim.members()[1:]:
        sim.faults.hang_verifier(machine)
    sim.faults.stutter(old)
    sim.run_until(lambda: sim.record(0).primary.name != old.name, 1, "a standby to take over")
    sim.run_until(lambda: sim.record(0).primary.name == old.name, 5.6, "the cell to come back")
    assert len(flowing(sim, 3)) == service(sim).scheduler.running >= sessions > 0


def test_its_riders_resume_within_the_promised_5_s():
    sim = still_cold()
    for machine in sim.members()[1:]:
        sim.faults.inject("hang_verifier", machine)
    sim.faults.inject("stutter")
    sim.run_for(4)
    sim.conclude()


def test_no_session_is_admitted_to_a_verifier_that_has_hung():
    sim = running(3, for_s=8)
    sim.faults.hang_verifier(sim.primary())
    sim.run_for(0.3)
    probe = Probe(sim)
    probe.send(wire.Ask(1, wire.Request("Which platform?", seed=2**40, max_tokens=30)))
    sim.run_for(1)
    assert not probe.all(wire.Admit)


@pytest.mark.parametrize(("phones", "servers", "lend"), [(1, 3, False), (2, 3, False), (1, 8, True)])
def test_a_quiet_cells_prefix_stays_known_to_be_warm_between_its_sessions(phones, servers, lend):
    short = {"prompt_bytes": 100, "reply_tokens": 30, "join_s": 0}
    sim = running(phones, servers=servers, lend=lend, for_s=20, group=short, prefix=16_000)
    admitted = {row["session"]: row["t"] for row in reversed(events(sim, "ack"))}
    waits_s = [admitted[row["session"]] - row["t"] for row in events(sim, "ask", 12) if row["session"] in admitted]
    assert len(waits_s) > 5 and max(waits_s) < 0.2
    sim.faults.inject("kill")
    sim.run_for(8)
    sim.conclude()


@pytest.mark.parametrize("lend", [False, True])
def test_a_draining_standby_that_nobody_can_replace_is_kept_warm(lend):
    sim = running(20, servers=2, standbys=1, lend=lend, for_s=1)
    standby = sim.members()[1]
    standby.node.drain()
    sim.run_for(15)
    parts = []
    for _ in range(20):  # copies are made in bursts, so one moment says little
        sim.run_for(0.5)
        parts.append(standby.node.resources.prefill.cache.held / sim.primary().node.resources.prefill.cache.held)
    assert min(parts) > 0.75 and sum(parts) / len(parts) > 0.8


@pytest.mark.parametrize(("riders", "prompt_bytes"), [(8, 600), (30, 200)])
def test_a_stream_of_new_prompts_on_its_heir_does_not_keep_a_cells_first_sessions_waiting(riders, prompt_bytes):
    """The heir must have their long prefix before they may start."""
    short = {"cell": 0, "count": 3, "prefix": "trips", "prompt_bytes": 40, "reply_tokens": 30, "join_s": 3}
    stream = {"cell": 1, "count": riders, "prompt_bytes": prompt_bytes, "reply_tokens": 2, "join_s": 0, "think_s": 0}
    plan = {"seed": 1, "duration_s": 1000, "servers": 2, "standbys": 1, "prefix_bytes": {"trips": 4000}}
    plan |= {"uplink": {"capacity_mbit_s": 40}, "verifier": {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 2}}
    plan |= {"phones": [RIDERS | short, RIDERS | stream]}
    sim = Trial(msgspec.convert(plan, Scenario), ControlSettings(), Hardware(), seed=1)
    sim.run_until(lambda: any(row["phone"] < 3 for row in events(sim, "admit")), 18, "a first session", step_s=0.5)


def test_a_phone_that_was_away_finds_its_text_still_cached():
    sim = running(1, for_s=12, group=LONG_TEXT)
    repair = sim.faults.inject("drop_phones")
    sim.run_for(15)
    assert not service(sim).scheduler.seats
    since_s = sim.now_s
    repair()
    sim.run_until(lambda: any(row["tokens"] for row in events(sim, "ack", since_s)), 1.5, "a token")
    sim.conclude()


def test_but_that_text_gives_way_to_a_phone_that_is_here():
    sim = running(1, for_s=12, group=LONG_TEXT, cache_tokens=8000)
    sim.riders[0].phone.vanish()
    sim.run_for(15)
    cache = sim.primary().node.resources.prefill.cache
    assert cache.held > 2000
    probe = Probe(sim)
    probe.send(wire.Ask(1, wire.Request("x" * 24_000, 1, 10)))
    probe.wait_for(wire.Admit, within_s=10)
    assert probe.finish()
