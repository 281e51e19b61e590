"""What a phone is shown, whatever it drafts and whoever shares its batch. `conclude` checks every rider's tokens."""

from typing import get_args

import pytest
from msgspec.structs import replace
from simulated import LONG, Probe, events, fleet, running, stored, target

from draftcell.models.standin.hashed import END_TOKEN
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings, PolicyName

ENDING = wire.Request("Is there a lift?", seed=5568, max_tokens=100)
END_AT = 12
WRONG = 32_001  # outside the vocabulary
# This policy gives a phone its turn only once eight tokens are in hand, so a script decides what each batch checks.
BY_EIGHTS = ControlSettings(policy="fifo", draft_length=8)
NOBODY = {"count": 1, "join_s": 900}
AGREEMENTS = [{"count": 1, "agreement": agreement, "reply_tokens": [1, 40]} for agreement in (0, 0.4, 0.9, 1)]


def turn(sim, probe, draft):
    """The ack for a draft of the next positions, filled up to eight with wrong tokens."""
    before = len(probe.all(wire.Ack))
    probe.draft(len(probe.tokens()), [*draft, *[WRONG] * 8][:8])
    sim.run_until(lambda: len(probe.all(wire.Ack)) > before, 2, "an ack")
    return probe.all(wire.Ack)[-1]


def probe_at(request, position):
    sim = running(NOBODY, control=BY_EIGHTS, for_s=0)
    probe = Probe(sim)
    probe.ask(request)
    probe.wait_for(wire.Ack)
    while (had := len(probe.tokens())) < position:
        turn(sim, probe, target(request)[had : position - 1])
    return sim, probe


@pytest.mark.parametrize("policy", get_args(PolicyName))
def test_every_policy_gives_the_targets_tokens_at_any_agreement(policy):
    sim = running(*AGREEMENTS, control=ControlSettings(policy=policy), for_s=0)
    assert {reply.phone for reply in sim.conclude().replies.values() if reply.shown} == {0, 1, 2, 3}


def test_drafting_in_plain_order_gives_more_tokens_than_the_verifier_alone():
    def shown(**control):
        riders = {"count": 40, "agreement": 0.8, "reply_tokens": 2000}
        sim = fleet({"fixed_ms": 30, "per_sequence_ms": 0, "max_batch": 4}, riders, **control)
        sim.run_for(8)
        return sum(len(row["tokens"]) for row in events(sim, "ack"))

    assert shown(policy="fifo") > 1.5 * shown(policy="verifier-only") > 0


@pytest.mark.parametrize("length", range(17))
def test_every_draft_length_gives_the_targets_tokens_at_any_agreement(length):
    sim = running(*AGREEMENTS, control=ControlSettings(policy="fifo", draft_length=length), for_s=0)
    sim.conclude()
    assert max(len(row["tokens"]) for row in events(sim, "ack")) == length + 1


@pytest.mark.parametrize("policy", get_args(PolicyName))
def test_every_policy_gives_one_reply_whatever_length_a_phone_sends(policy):
    sim = running(1, control=ControlSettings(policy=policy), for_s=1)
    probe, right = Probe(sim), target(LONG)
    probe.ask(LONG)
    for length in range(17):
        for agreeing in (0, length // 2, length):
            at = len(probe.tokens())
            probe.draft(at, right[at : at + agreeing] + [WRONG] * (length - agreeing))
            sim.run_for(0.15)
    assert len(probe.tokens()) > 17
    assert probe.tokens() == right[: len(probe.tokens())]


def test_a_session_gets_the_same_tokens_alone_and_in_each_slot_of_a_full_batch():
    request, slots = replace(LONG, max_tokens=300), set()
    alone = Probe(running(NOBODY, for_s=0))
    alone.ask(request)
    alone.finish()

    neighbours = {"count": 6, "reply_tokens": [1, 30]}, {"count": 5, "stay_s": [2, 20]}
    sim = running(*neighbours, for_s=1)
    verifier, session = sim.primary().verifier, wire.session_id("probe", request)
    submit = verifier.submit

    def in_the_next_slot(jobs, done):
        """The verifier gets the batch turned so that the probe has each slot in turn."""
        names = [job.session for job in jobs]
        by = 0
        if session in names and len(jobs) == 8:
            slots.add(slot := len(slots) % 8)
            by = (names.index(session) - slot) % 8

        def turned_back(verified):
            verdicts = verified.verdicts
            done(replace(verified, verdicts=verdicts[-by:] + verdicts[:-by]))

        submit(jobs[by:] + jobs[:by], turned_back)

    verifier.submit = in_the_next_slot
    crowded = Probe(sim)
    crowded.ask(request)
    crowded.finish(within_s=90)
    assert slots == set(range(8))
    assert crowded.tokens() == alone.tokens() == target(request)
    sim.conclude()


@pytest.mark.parametrize("place", range(9))
def test_nothing_follows_the_end_token(place):
    """At place 8 it is the verifier's own. The draft goes on after it with what the target would say next."""
    sim, probe = probe_at(ENDING, END_AT - place)
    ack = turn(sim, probe, target(ENDING, past_the_end=True)[END_AT - place :])
    assert (len(ack.tokens), ack.tokens[-1], ack.finish) == (place + 1, END_TOKEN, wire.Finish.END_TOKEN)
    probe.draft(END_AT + 1, target(ENDING, past_the_end=True)[END_AT + 1 :][:8])
    sim.run_for(1)
    assert probe.tokens() == stored(sim, ENDING) == target(ENDING)
    assert sim.primary().node.cells[0].service.scheduler.meter.tokens == END_AT + 1


def test_a_drafted_end_token_that_the_target_does_not_share_ends_nothing():
    sim, probe = probe_at(LONG, 0)
    ack = turn(sim, probe, [*target(LONG)[:3], END_TOKEN])
    assert (ack.tokens, ack.finish) == (target(LONG)[:4], wire.Finish.NOT_YET)
    assert turn(sim, probe, target(LONG)[4:]).tokens == target(LONG)[4:13]


@pytest.mark.parametrize(
    ("cap", "finish"),
    [(END_AT, wire.Finish.LENGTH), (END_AT + 1, wire.Finish.END_TOKEN), (END_AT + 2, wire.Finish.END_TOKEN)],
)
def test_the_earlier_of_the_end_token_and_the_cap_decides(cap, finish):
    request = replace(ENDING, max_tokens=cap)
    sim, probe = probe_at(request, END_AT - 4)
    assert turn(sim, probe, target(ENDING, past_the_end=True)[END_AT - 4 :]).finish == finish
    assert probe.tokens() == stored(sim, request) == target(ENDING)[:cap]


def test_a_draft_of_eight_for_the_last_position_gives_one_token_and_harms_nobody():
    sim = running(6, for_s=1)
    request, probe = replace(LONG, max_tokens=1), Probe(sim)
    probe.send(wire.Ask(1, request))
    for _ in range(20):
        probe.draft(0, target(LONG)[:8])
        sim.run_for(0.01)
    assert probe.finish() == wire.Finish.LENGTH
    assert probe.tokens() == stored(sim, request) == target(LONG)[:1]
    sim.conclude()


def test_a_draft_that_is_sent_four_times_on_two_links_is_committed_once():
    sim, old = probe_at(LONG, 0)
    draft = target(LONG)[:8]
    assert turn(sim, old, draft).tokens == target(LONG)[:9]  # the phone never reads this ack
    new = Probe(sim)
    new.resume(LONG, 0)
    for link in (new, old, new):
        link.draft(0, draft)
        sim.run_for(0.5)
    assert old.tokens() == new.tokens() == stored(sim, LONG) == target(LONG)[:9]
    assert turn(sim, new, target(LONG)[9:]).position == 9
