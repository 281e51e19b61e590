"""Requests that wait in a cell in doubt, and what they get when it ends."""

import pytest
from sim.test_long_texts import two_cells
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted
from simulated import events, fleet, flowing

from draftcell.lab.sim.world import LateError
from draftcell.protocol.peer import AwaitedText, encode
from draftcell.sessions import waits
from draftcell.sessions.lines import CLOSED


def test_a_copy_from_six_recoveries_ago_does_not_come_back_for_a_request_that_came_too_late():
    history = Doubted()
    history.ask(0.5)
    history.stop("s3")
    for _ in range(5):
        history.power_cut()
    history.sim.run_for(RETENTION_S + 5)
    assert history.request() == "unknown_session"
    history.power_cut()
    assert history.request() == "wait"
    history.start("s3")
    history.sim.run_for(3)
    assert history.request() == "unknown_session"


def test_a_wait_that_ended_in_a_final_error_does_not_make_a_later_one_count_as_in_time():
    history = Doubted().lose(blank=True)
    history.keeps_waiting(10)
    history.sim.faults.go_on_without("s3")
    history.sim.watch.give_up()
    history.sim.run_for(RETENTION_S - 2)
    assert history.request() == "unknown_session"
    history.power_cut()
    assert history.request() == "wait"
    history.start("s3")
    history.sim.run_for(3)
    assert history.request() == "unknown_session"


def test_a_crowd_that_waits_in_a_cell_of_a_thousand_lines_saves_their_marks_once():
    marks, saved = dict.fromkeys(range(2**20, 2**20 + 1000), CLOSED), {}
    for number in range(500):
        saved |= dict.fromkeys(waits.begun(saved, AwaitedText(b"%12d" % number, bytes(12), 1, 0, 1), marks), 0)
    assert len(encode(saved)) < 40_000
    assert all(waits.gone_before(saved, wait) == marks for wait in saved)


@pytest.mark.parametrize("restarts", [[3], [3, 15]])
def test_a_reply_that_waited_out_a_doubt_goes_on_although_newcomers_would_fill_the_cache(restarts):
    old = {"count": 1, "prompt_bytes": 4000, "reply_tokens": 1000, "vouches": False}
    new = {"cell": 0, "count": 4, "prompt_bytes": 400, "reply_tokens": 1000, "join_s": 18}
    sim = fleet({"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": 0.1, "cache_tokens": 4000}, old, new)
    sim.run_for(3)
    start = sim.faults.inject("kill", sim.machines["s2"])
    for at_s in restarts:  # by the second, the reply is too old for its seat to be inherited
        sim.run_to(at_s)
        for name in "s0", "s1":
            sim.faults.inject("kill", sim.machines[name])()
    sim.run_to(20)
    assert sim.record(0).unmerged and flowing(sim) - {0} and events(sim, "refuse", 18)
    start()
    sim.run_until(lambda: 0 in flowing(sim, 0.5), 5, "the reply to go on")


@pytest.mark.parametrize(("prompt_bytes", "another_fits"), [(4000, True), (9000, False)])
def test_so_does_one_that_only_the_missing_server_has(prompt_bytes, another_fits):
    old = {"count": 1, "prompt_bytes": prompt_bytes, "reply_tokens": 1000}
    new = {"cell": 0, "count": 4, "prompt_bytes": 400, "reply_tokens": 1000, "join_s": 18}
    sim = fleet({"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": 0.1, "cache_tokens": 4000}, old, new)
    sim.run_for(3)
    starts = [sim.faults.inject("kill", machine) for machine in sim.machines.values()]
    for name, start in zip(("s0", "s1"), starts, strict=False):
        sim.faults.inject("wipe", sim.machines[name])()
        start()
    sim.run_to(20)
    assert sim.record(0).unmerged and bool(flowing(sim) - {0}) == another_fits
    starts[2]()
    sim.run_until(lambda: 0 in flowing(sim, 0.5), 5, "the reply to go on")


@pytest.mark.xfail(strict=True, raises=LateError, reason="no-cache-after-a-doubt.md")
def test_even_if_its_phone_does_not_say_how_long_it_is(monkeypatch):
    monkeypatch.setattr("draftcell.engine.lending.placement.Placement.room_of", lambda *_: 0)
    test_so_does_one_that_only_the_missing_server_has(9000, True)  # or so the cell believes


def test_two_workers_that_each_keep_room_for_such_a_reply_leave_newcomers_their_part(monkeypatch):
    riders = [{"cell": cell, "count": 1, "join_s": 3, "reply_tokens": 500} for cell in (0, 1)]
    sim = two_cells(riders, (8000, 8000, 8000), False, 2, monkeypatch)
    for worker in sim.machines["s0"].parent.workers.values():
        worker.node.resources.prefill.budget.expect("waiting", 10**9, 10**9)
    sim.run_to(5)
    assert flowing(sim) == {0, 1}
