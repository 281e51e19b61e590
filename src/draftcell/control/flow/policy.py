"""The default policy: no barrier. Each batch takes the phones that are due, then those that can least afford to wait.

A few times a second, prices for a slot, a checked token and the uplink give each phone a length, a share and a
profit: the tokens a second that it earns above those prices. A phone's bid for a batch is the most that it could pay
for a turn now, and be no worse off than with its best later turn. The lowest bid that wins moves the price.
"""

from collections.abc import Iterator
from itertools import compress

import numpy as np

from draftcell.control.base import OWN_VERIFIER, PLAN_EVERY_S, Controller, Outcome, Room
from draftcell.control.estimates.cost import LONGEST_WAIT_S, RESERVE_S
from draftcell.control.estimates.crowd import FLOOR, Flags, Floats, Ints, fill_uplink, one_by_one
from draftcell.control.flow.auction import SURE, Auction
from draftcell.control.flow.bidder import STOPPED_S, Bidder
from draftcell.control.flow.grants import Grants
from draftcell.control.flow.market import Market
from draftcell.control.flow.options import Options
from draftcell.control.flow.plans import PROBE_ABOVE_PRICE, make_plans
from draftcell.control.flow.trees import LEAST_TREE_TOKENS, plan_trees
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_SEATS
from draftcell.protocol.phone import Draft, Order

STEADY_PLAN_EVERY_S, STILL_PLAN_EVERY_S = 0.7, 1.5
STEADY = 0.04  # the most that the slot price moves between plans, and the most new phones, as fractions
SHARE_SMOOTHING = 0.15
SPARE_LENGTHS = 3  # weighed beyond the longest in use
LEND_WITHIN_S = LONGEST_WAIT_S - RESERVE_S  # so that even a failed loan seldom eats into the reserve
FEW_SEATS = 4  # are planned for at once, since two plans at the usual pace would take half of a short reply
SPARE_GUESSES = 0.8  # the server guesses down to this part of the going price, which varies
FREE_SLOT = 0.05  # at a lower price, every phone that waits may as well have its turn


class Flow(Controller):
    """Owns the market, the auction and a bidder for each seat."""

    gathers = True

    def _set_up(self) -> None:
        self.market = Market(self.cost, self.floor, self.uplink.padded)
        self._auction = Auction()
        self.bidders: dict[int, Bidder] = {}
        self._grants = Grants(self.uplink, self.estimates.crowd, self.estimates.links)
        self._planned_at = self._ticked_at = -np.inf
        self._timed, self._waiting = one_by_one(self.estimates.timed), one_by_one(self.waiting)
        self._outrun = one_by_one(self.outrun)
        self._steady = False
        self._news = False  # a phone has come, or sent its first draft
        self._planned_beat_s = 0.0
        self._planning: Iterator[None] = iter(())
        self._longest = 4 * SPARE_LENGTHS
        self._picked = np.zeros((2, MAX_SEATS))
        self._picked_at, self._picked_in = map(one_by_one, self._picked)
        self._running_on = 0  # turns, in the last batch
        self._useful = np.zeros(MAX_SEATS, np.int64)

    def seat(self, seat: int, phone: str, now: float) -> None:
        super().seat(seat, phone, now)
        bidder = Bidder(seat, self.market, self._auction, self.drafts[seat], now, now)
        if self._timed[seat] and not self.uplink.padded:  # a plan for heavy drafts counts on the share that it had
            bidder.plan = self.bidders[seat].plan
        self.bidders[seat] = bidder
        self._grants.forecast.ordered(seat, 0, now)
        self._news = True

    def stop(self, seat: int, now: float) -> None:
        super().stop(seat, now)
        self._auction.withdraw_one(seat)

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        self._news = self._news or not self._timed[seat]
        Controller.drafted(self, seat, now, held, draft, size)  # `super()` would cost as much as the call
        (bidder := self.bidders[seat]).overdue_s = 0.0
        if self._waiting[seat]:
            bidder.bid(now, held)
        if self._grants.on:
            upload = self.uploads.pending.get(seat)
            self._grants.forecast.heard(seat, draft, upload.tokens if upload else 0)

    def returned(self, seats: list[int], now: float) -> None:
        super().returned(seats, now)
        for seat in seats:
            if self.waiting[seat]:
                self._auction.win_from(seat, self.served_at[seat])

    def ready(self, now: float) -> int:
        count = super().ready(now)
        if self.market.fillers_are_few and count < np.count_nonzero(self.active):
            # A batch that is queued early cannot hold the running one's fillers, and would cut drafts short instead.
            return min(count, self.cost.max_batch - 1)
        return count

    def outbidding(self, now: float, prices: Floats | float) -> Flags:
        return self.rested(now) & ((self._auction.bids(now, self.market.slot_price) >= prices) | (prices <= FREE_SLOT))

    def may_run_on(self, seat: int) -> bool:
        """A run forgoes bids and the server's guesses. So it needs slots to spare, or a process that has no time."""
        market = self.market
        if self.cost.cpu.strain:
            pays = self.bidders[seat].filler or market.slot_price < 1 + market.message_price
        else:
            pays = market.slot_price < PROBE_ABOVE_PRICE and self.guesses.corpus() is None
        return pays and not self._held[seat] and seat not in self.guesses.checking

    def may_run_ahead(self, seat: int) -> bool:
        return not self._held[seat] and self.guesses.corpus() is None

    def pace_s(self) -> tuple[float, float]:
        return self.market.pace_s, LONGEST_WAIT_S

    def verified(self, now: float, outcomes: list[Outcome]) -> list[Order]:
        if outcomes and not outcomes[-1].ran:
            tokens = sum([outcome.gained - outcome.ran for outcome in outcomes]) + self._running_on
            checked, turns = sum([outcome.checked for outcome in outcomes]), len(outcomes) + self._running_on
            self.market.turned(now - self._picked_at[outcomes[-1].seat], tokens / turns, checked / turns)
        return super().verified(now, outcomes)

    def _fill(self, now: float, room: Room) -> tuple[Ints, Ints]:
        return self._choose(now, room)  # the price follows from the whole batch

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        market, auction, home = self.market, self._auction, room.verifier == OWN_VERIFIER
        bids = auction.bids(now, market.slot_price)
        if room.seats is not None:
            bids[~room.seats] = -np.inf
        if resting := self.cost.cpu.rest_s:
            bids[~self.rested(now)] = -np.inf
        if room.first is not None:
            bids[room.first] = np.inf
        if not home:
            bids[self.served_at < now - min(LEND_WITHIN_S, room.most_waited_s)] = -np.inf
        slots = min(room.slots, MAX_SEATS)
        seats = bids.argpartition(-slots)[MAX_SEATS - slots :]
        if (cutoff := float(bids[seats].min(initial=np.inf))) <= market.least_price:
            cutoff = market.least_price
            seats = seats[bids[seats] > (cutoff if cutoff > FREE_SLOT else -np.inf)]
        elif cutoff >= SURE:  # all were due, which says nothing about the price unless nobody was left out
            cutoff = market.least_price if np.count_nonzero(self.waiting) <= slots else market.slot_price
        self._running_on = room.running_on
        if count := len(seats) + room.running_on:
            # Slots that the process cannot fill are not cheap.
            market.picked(now, count, max(cutoff, market.slot_price) if resting else cutoff, home)
        return self._taken(now, seats)

    def _buy(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats = np.flatnonzero(self.waiting)
        bids = self._auction.bids(now, self.market.slot_price)
        seats, price = seats[bids[seats].argsort()[-room.slots :]], room.price or 0.0
        if len(seats) and price > FREE_SLOT:  # loans gather, and go when the price dips, so it is less than they pay
            price = float(bids[seats[(len(seats) - 1) // 2]])
        self.market.bought(now, len(seats), price)
        return self._taken(now, seats)

    def _call(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats, _ = super()._call(now, room)
        if room.price is not None and len(seats):  # a full helper takes no bids, so plans learn its price from these
            self.market.bought(now, len(seats), room.price)
        return self._taken(now, seats)

    def _taken(self, now: float, seats: Ints) -> tuple[Ints, Ints]:
        self._auction.withdraw(seats)
        self._picked[0, seats], self._picked[1, seats] = now, self.market.batches
        return seats, np.minimum(self.held[seats], self._useful[seats])

    def _count_tokens(self, seats: Ints, lengths: Ints, most: int) -> Ints:
        """The batch's most valuable tokens, as far as they pay for their time and there is room."""
        market = self.market
        if lengths.sum() <= most and not self.trust.ranked[seats].any():
            market.rationed(0.0)
            return lengths
        return self._share_out(*self._worths(seats, lengths), most)

    def _least_worth(self) -> float:
        return max(self.market.check_price, SPARE_GUESSES * self.market.token_price)

    def _ration(self, worths: Floats, seats: int, most: int) -> int:
        market = self.market
        paying = int(np.count_nonzero(worths > market.check_price))
        # The server leaves out its weakest guesses, so room to spare shows only that the price is below theirs.
        unmade = SPARE_GUESSES * market.token_price if self.guesses.tokens else 0.0
        market.rationed(float(worths[most]) if paying > most else unmade)
        return min(paying, most)

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        if resumed:
            self._auction.win_from(seat, self.served_at[seat])
        self.bidders[seat].started(now)
        return self._order(seat, now, 0, int(self.remaining[seat]), self._outrun[seat])

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        bidder = self.bidders[seat := outcome.seat]
        bidder.served(now, self._picked_in[seat], outcome.checked, outcome.gained, outcome.guessed)
        if bidder.overdue_s > STOPPED_S and self._timed[seat]:
            self.estimates.forget_drafter(seat)  # or it would go on giving up turns to wait for its drafts
        outrun, self._outrun[seat] = self._outrun[seat], False
        order = self._order(seat, now, outcome.held, outcome.remaining, outrun)
        if self._grants.on and order.send_at and outcome.gained > outcome.checked > 0:
            self._grants.matched(seat, bidder.plan.profit)
        return order

    def _order(self, seat: int, now: float, held: int, remaining: int, outrun: bool = False) -> Order:
        bidder, uploads = self.bidders[seat], self.uploads
        if seat in uploads.pending and self._timed[seat]:
            uploads.settle(seat, now, bidder.unsent(now))
        slow = bidder.plan.slow
        may_draft = uploads.may_order(seat, now) if slow else seat not in uploads.pending
        order = bidder.give_order(now, held, remaining, may_draft and not outrun)
        if slow:
            uploads.ordered(seat, bidder.wanted - held, now)
        if self._grants.on and (order.send_at or seat not in uploads.pending):
            self._grants.forecast.ordered(seat, max(bidder.wanted - held, 0), now)
        return order

    def plan(self, now: float) -> None:
        self._ticked_at = now
        if self.planning:
            self.planning = not next(self._planning, True)
        if not self.planning:
            self._begin_plan(now)
        if self._grants.on:
            seats = np.flatnonzero(self.seated)
            self._apply_shares(now, seats, self._grants.grant(now, seats, self.least_share)[seats])

    def _begin_plan(self, now: float) -> None:
        """If it is time to. While no phone here may draft or bid, a plan only renews the shares."""
        padded, idle = self.uplink.padded, not np.count_nonzero(self.active & ~self.outrun)
        news = self._news and not (padded or idle) and np.count_nonzero(self.seated) <= FEW_SEATS
        every_s = STEADY_PLAN_EVERY_S if self._steady or self.market.hurried else PLAN_EVERY_S
        if (idle and not padded) or (self._steady and self._still()):
            every_s = STILL_PLAN_EVERY_S
        if news or now >= self._planned_at + every_s:
            self._planned_at, self._planned_beat_s, self._news = now, self.market.beat_s, False
            self._planning, self.planning = self._plan_steps(now), True
            if news or (idle and not padded):
                list(self._planning)
                self.planning = False

    def _still(self) -> bool:
        """No phone has come since the last plan, and the supply of slots is as it was."""
        market = self.market
        same_supply = not market.lending and abs(market.beat_s - self._planned_beat_s) < STEADY * market.beat_s
        return same_supply and self._seated_at < self._planned_at

    def _plan_steps(self, now: float) -> Iterator[None]:
        """One step at each tick, since a fast verifier would run dry during all of them together."""
        market, last_price = self.market, self.market.slot_price
        market.guessing = self.guesses.corpus() is not None
        market.settle(self.guesses.tokens, self.guesses.checked)
        self.estimates.token_price = market.token_price
        if not len(seats := self._refresh(now)):
            return
        # A seat that changes hands meanwhile has a new bidder, which this plan does not reach.
        bidders = [self.bidders[seat] for seat in seats.tolist()]
        crowd, timed = self.estimates.crowd[seats], self.estimates.timed[seats]
        change = max(abs(market.slot_price - last_price) / max(last_price, FREE_SLOT), 1 - float(timed.mean()))
        self._steady = change < STEADY and len(seats) > self.cost.max_batch and not self.uplink.padded
        yield
        options = Options(crowd, self.uplink, market.terms(), self._longest)
        shares = self._plan_shares(self._ticked_at, seats, options)
        yield
        choice = options.choose(shares, self._grants.price * self._grants.on)
        self._longest = min(int(choice.lengths.max()) + SPARE_LENGTHS, MAX_DRAFT_TOKENS)
        market.planned(choice, self.active[seats], np.array([bidder.filler for bidder in bidders]))
        yield
        plans = make_plans(crowd, timed, self.uplink, shares, choice, market, self._grants.on)
        # Where each token takes long to upload, a phone keeps to a chain, and its confidences only decide the checks.
        branching = self.uplink.piece_tokens >= LEAST_TREE_TOKENS and not self.guesses.chains
        if branching and (trees := self.trust.ranked[seats] & timed).any():
            yield
            for bidder, plan in compress(zip(bidders, plans, strict=True), trees):
                plan.profit = bidder.tree_profit(plan)
            trusts = [self.trust.trusts[seat] for seat in seats[trees].tolist()]
            plan_trees(list(compress(plans, trees)), crowd[trees], trusts, self.uplink, shares[trees], market)
        for bidder, plan in zip(bidders, plans, strict=True):
            bidder.plan = plan
        self._useful[seats] = [plan.useful for plan in plans]

    def _plan_shares(self, now: float, seats: Ints, options: Options) -> Floats:
        """Returns the share that each phone can expect while it uploads."""
        market, grants, shares = self.market, self._grants, self.share[seats]
        if self.settings.equal_shares:
            self._set_shares(now, seats)
            return self.share[seats]
        grants.review(seats, market.slot_price)
        if grants.on:
            self._review_uploads(now, seats)
            shares, grants.steady[seats], grants.worth[seats] = options.granted(grants.quickest(seats), grants.price)
            return shares
        wanted = np.where(self.uploads.unheard(now)[seats], FLOOR, options.demand(market.uplink_price))
        market.price_uplink(wanted)
        self._set_shares(now, seats, shares + SHARE_SMOOTHING * (fill_uplink(wanted) - shares))
        return self.share[seats]
