"""What the primary relies on, from every policy, whatever order things happen in."""

import random

import pytest

from draftcell.control.base import OWN_VERIFIER, Outcome, Room
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import FLOOR
from draftcell.control.policies import POLICIES, make_controller
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_SEATS
from draftcell.protocol.phone import Draft, encode, stamp
from draftcell.settings import CellSettings, ControlSettings

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
SEATS = [*range(20), MAX_SEATS - 1]


class Primary:
    """Calls a controller at random, and keeps its own account of the seats."""

    def __init__(self, policy, seed):
        self.rng = rng = random.Random(seed)
        self.cost = VerifierCost(4)
        cell = CellSettings(id=0, home="s0", bytes_per_draft_token=rng.choice([0, 4000]))
        settings = ControlSettings(policy=policy, draft_length=1, floor_tokens_s=rng.choice([0, 2, 1000]))
        self.control = make_controller(settings, cell, self.cost)
        self.now, self.turns = 100.0, 0
        self.seated, self.remaining, self.held, self.batches = set(), {}, {}, []

    def join(self):
        seat = self.rng.choice(SEATS)
        if seat not in self.seated:
            self.seated.add(seat)
            self.control.seat(seat, str(seat), self.now)
        if seat not in self.remaining:
            self.remaining[seat], self.held[seat] = self.rng.choice([1, 2, 30, 8192]), 0
            self.check(self.control.start(seat, self.now, self.remaining[seat], self.rng.choice([0, 0.5, 5])))

    def leave(self):
        seat = self.rng.choice(SEATS)
        self.stop(seat)
        if seat in self.seated and self.rng.random() < 0.5:
            self.seated.remove(seat)
            self.control.unseat(seat, self.now)

    def stop(self, seat):
        if self.remaining.pop(seat, None) is not None:
            self.control.stop(seat, self.now)
            for batch in self.batches:
                batch.pop(seat, None)

    def draft(self):
        for seat in self.rng.sample(sorted(self.remaining), min(len(self.remaining), 4)):
            held = self.held[seat] = self.rng.choice([0, 1, 4, 5, MAX_DRAFT_TOKENS])
            draft = Draft(0, [1] * held, False, stamp(self.now - 0.1), 50, self.rng.choice([0, 20_000, 2**31 - 1]))
            self.control.drafted(seat, self.now, held, draft, 20 + 3 * held)

    def pick(self):
        lender = Room(self.rng.choice([0, 1, 3]), self.rng.choice([1, 2]), self.rng.choice([0, 5, 100]))
        room = self.rng.choice([Room(4), Room(1), lender])
        if len(self.batches) > 2 or not self.control.ready(self.now):
            return
        picked = self.control.pick(self.now, room)
        batch = dict(picked)
        assert len(batch) == len(picked) <= room.slots
        assert not any(seat in other for other in self.batches for seat in batch)
        assert all(seat in self.remaining and 0 <= length <= self.held[seat] for seat, length in picked)
        assert sum(batch.values()) <= room.drafted_tokens
        if picked and room.verifier == OWN_VERIFIER:
            self.cost.observe(len(batch), sum(batch.values()), 0.02 + 0.0002 * sum(batch.values()))
        self.batches.append(batch)

    def verify(self):
        batch = self.batches.pop(0) if self.batches else {}
        if self.rng.random() < 0.1:
            self.control.returned(list(batch), self.now)
            return
        outcomes = []
        for seat, checked in batch.items():
            gained = min(self.rng.randint(1, checked + 1), self.remaining[seat])
            self.remaining[seat] -= gained
            self.held[seat] = max(self.held[seat] - gained, 0) * (gained > checked)
            outcomes.append(Outcome(seat, checked, gained, self.held[seat], self.remaining[seat]))
        for outcome, order in zip(outcomes, self.control.verified(self.now, outcomes), strict=True):
            self.turns += 1
            self.check(order)
            if not outcome.remaining:
                self.stop(outcome.seat)

    def tick(self):
        self.now += self.rng.choice([0, 0.02, 0.02, 0.02, 0.3])
        for seat, order in self.control.orders(self.now):
            assert seat in self.remaining
            self.check(order)
        self.control.plan(self.now)
        if shares := self.control.shares():
            assert set(shares) == self.seated
            assert min(shares.values()) >= FLOOR - 1e-12
            assert sum(shares.values()) <= 1 + FLOOR * len(SEATS)  # a seat taken since the plan has the floor

    def check(self, order):
        encode(order)
        assert 0 <= order.send_at <= order.send_max <= min(order.draft_max, MAX_DRAFT_TOKENS)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("policy", POLICIES)
def test_any_order_of_calls_gives_batches_orders_and_shares_that_can_be_used(policy, seed):
    primary = Primary(policy, seed)
    steps = [primary.join, primary.leave, primary.draft, primary.pick, primary.verify, primary.tick]
    for step in primary.rng.choices(steps, [2, 0.5, 3, 4, 4, 2], k=3000):
        step()
    assert primary.turns > 100


@pytest.mark.parametrize(("phone", "away_s", "known"), [("ann", 2, True), ("ann", 60, False), ("bob", 2, False)])
def test_only_a_phone_that_is_soon_back_in_its_seat_drafts_as_it_did(phone, away_s, known):
    control = make_controller(ControlSettings(), CellSettings(id=0, home="s0"), VerifierCost(4))
    control.seat(0, "ann", 100.0)
    newcomers = control.start(0, 100.0, 500, 0)
    control.drafted(0, 100.1, 1, Draft(0, [1], False, stamp(100.0), 5, 5000), 23)
    control.plan(100.1)
    control.stop(0, 100.1)
    usual = control.start(0, 100.1, 500, 0)
    control.unseat(0, 101.0)
    control.seat(0, phone, 101.0 + away_s)
    assert usual != newcomers
    assert control.start(0, 101.0 + away_s, 500, 0) == (usual if known else newcomers)
