"""Phones that crowd in, fall silent, crawl or die harm nobody else."""

from simulated import LONG, Probe, events, flowing, running, stored, target, tokens_s

from draftcell.models.standin.words import END_TOKEN
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import MAX_PROMPT_BYTES, SEAT_KEPT_S


def test_the_next_phone_advances_behind_sixty_four_that_went_silent():
    silent = {"count": 64, "join_s": 0, "stay_s": 0.6, "reply_tokens": 3000}
    sim = running(silent, {"count": 1, "join_s": 1, "reply_tokens": 3000}, max_batch=64, for_s=2)
    behind = tokens_s(sim, [64])
    sim.run_until(lambda: sim.primary().status(0).phones == 1, SEAT_KEPT_S, "the silent to lose their seats")
    assert behind > 0.45 * tokens_s(sim, [64])  # a full batch is ahead of it, so it has at least every other one
    sim.conclude()


def test_a_huge_prompt_on_a_crawling_uplink_holds_nobody_up_and_is_served():
    sim = running()
    request = wire.Request("?" * MAX_PROMPT_BYTES, seed=2**40, max_tokens=20)
    crawler = Probe(sim, channel=0.05)
    crawler.send(wire.Ask(1, request))
    assert flowing(sim) == set(range(6))
    assert not crawler.all(wire.Admit)
    crawler.finish(within_s=30 * MAX_PROMPT_BYTES // 16_384)
    assert crawler.tokens() == target(request)
    sim.conclude()


def test_a_phone_that_dies_in_a_batch_gives_back_its_seat_and_share_and_can_resume():
    sim = running()
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    seat = sim.primary().node.cells[0].service.scheduler.seats.by_phone["probe"]
    sim.run_until(lambda: seat.job, 2, "the probe's turn", step_s=0.002)
    probe.link.abandon(quietly=False)
    sim.run_for(0.2)
    saved = stored(sim, LONG)
    sim.run_for(SEAT_KEPT_S)
    assert "probe" not in sim.stations[0].table.shares
    assert stored(sim, LONG) == saved
    again = Probe(sim)
    again.resume(LONG, len(probe.tokens()))
    sim.run_for(1)
    both = probe.tokens() + again.tokens()
    assert len(both) > len(saved)
    assert both == target(LONG)[: len(both)]
    sim.conclude()


def test_a_phone_that_stops_reading_slows_nobody_is_sent_little_and_can_resume():
    sim = running({"count": 6, "reply_tokens": 3000})
    before = tokens_s(sim, range(6))
    deaf = Probe(sim)
    deaf.ask(LONG)
    assert tokens_s(sim, range(6), SEAT_KEPT_S + 1) > 0.9 * before
    unread = len(deaf.tokens())
    sim.run_for(5)
    assert len(deaf.tokens()) == unread
    again = Probe(sim)
    again.resume(LONG, 0)
    sim.run_for(1)
    assert len(again.tokens()) > unread
    assert again.tokens() == target(LONG)[: len(again.tokens())]


def test_six_hundred_resume_in_time_while_more_arrive_than_fit():
    seated = {"count": 600, "join_s": [0, 2], "reply_tokens": 3000, "draft_tokens_s": 5}
    newcomers = seated | {"count": 450, "join_s": [5, 5.1]}
    sim = running(seated, newcomers, max_batch=64, fixed_ms=30, for_s=5)
    sim.faults.inject("kill")
    sim.conclude()
    ended = [row for row in events(sim, "ack", 5.5) if END_TOKEN in row["tokens"]]
    assert {row["phone"] for row in events(sim, "ack", 8) + ended} >= set(range(600))
    refused = {row["session"] for row in events(sim, "refuse")}
    assert len(refused) >= 40  # fifty do not fit, but a few replies end
    assert not refused & {row["session"] for row in events(sim, "admit") if row["t"] < sim.start_s + 5}
