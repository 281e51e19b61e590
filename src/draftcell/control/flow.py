"""The default policy: no barrier. Each batch takes the phones that are due, then those that can least afford to wait.

A few times a second, prices for a slot, a checked token and the uplink give each phone a length, a share and a
profit: the tokens a second that it earns above those prices. A phone's bid for a batch is what a turn now earns,
less what its best later turn would earn at the going price. The lowest bid that wins moves the price.
"""

from functools import lru_cache

import numpy as np

from draftcell.control.base import OWN_VERIFIER, Room
from draftcell.control.cost import LONGEST_BATCH_S, VerifierCost
from draftcell.control.crowd import FLOOR, Floats, Ints, fill_uplink
from draftcell.control.dues import DEEP_DEBT_S, LONGEST_WAIT_S, RESUMED_S, Floor, overdue
from draftcell.control.market import Market
from draftcell.control.options import Options, Terms
from draftcell.control.plans import SEND_AT, SEND_MAX, STEP, Plans
from draftcell.control.policy import Policy
from draftcell.control.uploads import Uploads
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Draft, Order
from draftcell.settings import CellSettings, ControlSettings

PLAN_EVERY_S = 0.25
SHARE_SMOOTHING = 0.25
QUEUE_BEATS = 0.3
LATE_S = 0.15
PROBE_S = 0.3
NEARLY_DUE_S = 0.5
LEND_WITHIN_S = 0.9  # a longer wait could not absorb a failed loan
MOVE_PRICE = 0.3  # tokens for moving a session to another verifier, whose cache is cold
PRECIOUS_FILLERS = 0.85
OVERDUE, OWED = 3000.0, 1000.0
PHASE = 1

order = lru_cache(maxsize=4096)(Order)


class Flow(Policy):
    def __init__(self, settings: ControlSettings, cell: CellSettings, cost: VerifierCost) -> None:
        super().__init__(settings, cell, cost)
        self.market = Market(cost)
        self.floor = Floor(settings.floor_tokens_s)
        self.plans = Plans(self.uplink)
        self._uploads = Uploads(self.estimates)
        self._planned_at = -np.inf
        self._hurry = 0.0
        self._picked_at = np.zeros(MAX_SEATS)
        self._ordered_at = np.zeros(MAX_SEATS)
        self._send_max = np.zeros(MAX_SEATS, np.int64)  # of the order in force
        self._verifier = np.zeros(MAX_SEATS, np.int64)
        self._urgent = np.zeros(MAX_SEATS, bool)
        self._filler = np.zeros(MAX_SEATS, bool)
        self._at_home = 0  # seats in this server's batches
        self.log = []

    def seat(self, seat: int, phone: str, now: float) -> None:
        super().seat(seat, phone, now)
        self.plans.reset(seat)
        self.floor.reset(seat, now)
        self._uploads.reset(seat)
        self._filler[seat] = False

    def _first_order(self, seat: int, now: float) -> Order:
        self.floor.start(seat, now)
        self._verifier[seat] = -1
        self._urgent[seat] = now - self.served_at[seat] > RESUMED_S
        return self._give(now, np.array([seat]))[0]

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        super().drafted(seat, now, held, draft, size)
        self._uploads.heard(seat, len(draft.tokens))

    def returned(self, seats: list[int], now: float) -> None:
        super().returned(seats, now)
        self._urgent[seats] = True

    def ready(self, now: float) -> int:
        count = int(np.count_nonzero(self.waiting))
        if self.market.slot_price < PRECIOUS_FILLERS and count < np.count_nonzero(self.active):
            # A batch that is queued early cannot hold the running one's fillers, and would cut drafts short instead.
            return min(count, self.cost.max_batch - 1)
        return count

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        market, home = self.market, room.verifier == OWN_VERIFIER
        seats = np.flatnonzero(self.waiting)
        waited_s = now - self.served_at[seats]
        left_s = LONGEST_WAIT_S - market.turn_s - 1.5 * market.beat_s - waited_s
        bids = self._bids(now, seats, left_s)
        rank = bids
        if now < market.lent_at + 1 or not home:
            verifier = self._verifier[seats]
            rank = bids - MOVE_PRICE * ((verifier != room.verifier) & (verifier >= 0))
        if home:
            first = overdue(left_s, room.slots, market.home_slots_s) | self._urgent[seats]
            bids[first] = rank[first] = OVERDUE + waited_s[first]
        else:
            first = (waited_s > LEND_WITHIN_S) | self._urgent[seats]
            bids[first] = rank[first] = -np.inf
        best = np.argpartition(-rank, room.slots - 1)[: room.slots] if len(seats) > room.slots else np.arange(len(seats))
        best = best[bids[best] >= market.least_price]
        if not len(best):
            return best, best
        market.picked(now, len(best), float(bids[best].min()) if len(best) == room.slots else market.least_price, home)
        seats = seats[best]
        held = self.held[seats]
        self._filler[seats] = (waited_s[best] < 1.5 * market.beat_s) & (bids[best] < OWED) & ((held == 0) | self._filler[seats]) & (market.slot_price < 1.05)
        self._picked_at[seats] = now
        self._verifier[seats] = room.verifier
        self._urgent[seats] = False
        return seats, np.minimum(held, self.plans.useful[seats])

    def _bids(self, now: float, seats: Ints, left_s: Floats) -> Floats:
        market, plans, crowd = self.market, self.plans, self.estimates.crowd
        price, beat_s = market.slot_price, market.beat_s
        profit, gap_s, step = plans.profit[seats], plans.gap_s[seats], plans.order[seats, STEP]
        send_max = self._send_max[seats]
        held = np.minimum(self.held[seats], plans.useful[seats])
        wanted = np.minimum(plans.length[seats], send_max)
        age_s = now - self._ordered_at[seats]
        since_s = now - self.estimates.heard_at[seats]

        # With a draft in hand: this batch, or the first one after the next top-up.
        next_s = since_s + beat_s * np.maximum(np.ceil((gap_s - since_s) / beat_s) * (held < send_max), 1)
        more = np.minimum((next_s / gap_s).astype(np.int64) * step, np.maximum(send_max - held, 0))
        later = plans.worth[seats, held + more] - profit * (next_s - more * gap_s / np.maximum(step, 1))
        later = np.where((held + more < wanted) | (profit == 0), np.maximum(later, price), later)
        drafted = plans.worth[seats, held] - profit * since_s + price - later
        # With none: the verifier's own token, less the drafting that it throws away.
        lost_s = np.where(send_max > 0, age_s, 0) + market.turn_s
        agreement = crowd.agreement[seats]
        lost_s -= agreement * np.maximum(lost_s - gap_s / np.maximum(step, 1), 0) * (wanted > 1)
        bids = np.where(held > 0, drafted, 1 - profit * lost_s)
        bids = np.where(plans.slow[seats], bids, np.maximum(bids, 1e-3 * (1 + age_s)))

        bids[(send_max > 0) & (age_s < PROBE_S) & plans.slow[seats] & ~self.estimates.timed[seats]] = -1
        # A filler that is no longer needed goes back to drafting, and the order for that travels with an ack.
        bids[(send_max == 0) & (age_s > 1.5 * beat_s) & self._filler[seats]] = price + 1

        arrived = (held >= wanted) | (age_s > plans.arrives_s[seats] + LATE_S)
        debt_s = self.floor.debt_s(now, seats)
        # One that will soon be due anyway loses little by going now, so such phones take up the slack in a batch.
        near = (1 - np.minimum(left_s, -debt_s) / NEARLY_DUE_S).clip(0, 1) * arrived
        bids += np.maximum(price - bids, 0) * near
        return np.where(arrived & (debt_s > 0), OWED + debt_s, bids)

    def _orders(self, now: float, seats: Ints, gained: Ints) -> list[Order]:
        self.market.turn_s += 0.1 * (now - self._picked_at[seats[0]] - self.market.turn_s)
        self.floor.pay(now, seats, gained)
        return self._give(now, seats)

    def _give(self, now: float, seats: Ints) -> list[Order]:
        plans, uploads = self.plans, self._uploads
        if (busy := uploads.busy(seats)).any():
            cut = seats[busy]
            made = ((now - self._ordered_at[cut]) / self.estimates.crowd.pace_s[cut]).astype(np.int64)
            made *= made >= plans.order[cut, SEND_AT]
            uploads.cut(cut, np.maximum(np.minimum(plans.length[cut], self._send_max[cut]) - made, 0) * self.estimates.timed[cut])
            busy = uploads.busy(seats)
        rows = np.where(self._filler[seats, None], plans.filler_order[seats], plans.order[seats])
        rows[busy | (self.floor.debt_s(now, seats) > DEEP_DEBT_S) & plans.slow[seats]] = 0
        rows = np.minimum(rows, np.maximum(self.remaining[seats, None] - 1, 0))
        self._send_max[seats] = rows[:, SEND_MAX]
        self._ordered_at[seats] = now
        if (slow := plans.slow[seats] & (rows[:, SEND_AT] > 0)).any():
            which = seats[slow]
            owed = np.minimum(plans.length[which], rows[slow, SEND_MAX]) - self.held[which]
            uploads.ordered(which, owed, now + plans.arrives_s[which], self.share[which])
        return [order(*row) for row in rows.tolist()]

    def _tick(self, now: float) -> None:
        market, cost = self.market, self.cost
        if (elapsed_s := now - self._planned_at) < PLAN_EVERY_S:
            return
        self._planned_at = now
        seats = self._refresh(now)
        market.settle(elapsed_s, self._hurry)
        if not len(seats):
            return
        crowd = self.estimates.crowd[seats]
        longest_s = max(LONGEST_WAIT_S - 0.5 * market.beat_s, market.turn_s + market.beat_s)
        terms = Terms(market.slot_price, market.token_price, market.turn_s, QUEUE_BEATS * market.beat_s, longest_s, self.floor.tokens_s)
        options = Options(crowd, self.uplink, terms, self.plans.rows)
        shares = np.full(len(seats), 1 / len(seats))
        if not self.settings.equal_shares:
            wanted = options.demand(market.uplink_price)
            market.price_uplink(wanted)
            shares = self.share[seats] + SHARE_SMOOTHING * (fill_uplink(wanted) - self.share[seats])
        shares = fill_uplink(np.maximum(fill_uplink(shares), self._uploads.review(now, seats)))
        self._set_shares(seats, shares)
        choice = options.choose(shares)
        self.plans.make(seats, crowd, self.estimates.timed[seats], shares, choice, market)
        self.floor.afford(max(market.slots_s, 0.3 * cost.max_batch / cost.predict(cost.max_batch, 0)), choice.tokens)
        each = np.where(self._filler[seats], max(1 - market.slot_price, 0) / market.turn_s, choice.profit * market.turn_s / choice.cycle_s)
        self._hurry = float(each @ self.active[seats])
        self.log.append([round(float(x),2) for x in (now, market.slot_price, market.token_price, market.uplink_price, self._filler.sum(), self.floor.tokens_s, choice.lengths.mean(), self.plans.slow.sum(), self._uploads.busy(seats).sum(), self.estimates.timed.sum())])
