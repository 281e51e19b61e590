"""The default policy: no barrier. Each batch takes the phones that are due, and then those that are worth most."""

from functools import lru_cache

import numpy as np

from draftcell.control.base import OWN_VERIFIER, Room
from draftcell.control.cost import VerifierCost
from draftcell.control.crowd import FLOOR, Floats, Ints, fill_uplink
from draftcell.control.options import Options, Terms
from draftcell.control.policy import Policy
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_SEATS
from draftcell.protocol.phone import Draft, Order
from draftcell.settings import CellSettings, ControlSettings

PLAN_EVERY_S = 0.25
LONGEST_WAIT_S = 1.3
LEND_WITHIN_S = 0.8
LONGEST_DRAFT = 40
CREDIT_S, DEBT_S, DEEP_DEBT_S = 2.0, 2.0, 0.6
PRICE_MEMORY_S = 1.5
STICKINESS = 0.3
EARLY, LATE, BOUNDARY, GAP = 0.5, 1.0, 0.3, 0.012
LAZY = 1
OVERDUE, OWED = 3000.0, 1000.0

order = lru_cache(maxsize=4096)(Order)


class Flow(Policy):
    def __init__(self, settings: ControlSettings, cell: CellSettings, cost: VerifierCost) -> None:
        super().__init__(settings, cell, cost)
        self.slot_price = 1.0
        self.token_price = 0.0
        self.uplink_price = 100.0
        self.floor = settings.floor_tokens_s
        self.fillers = 0.0
        self.turn_s = cost.predict(cost.max_batch, 0)
        self.slots_s = self.home_slots_s = cost.max_batch / self.turn_s
        self.size = float(cost.max_batch)
        self._taken = self._taken_home = self._batches = 0
        self._planned_at = -np.inf
        self._longest = 8
        self._picked_at = np.zeros(MAX_SEATS)
        self._paid_until = np.zeros(MAX_SEATS)
        self._verifier = np.zeros(MAX_SEATS, np.int64)
        self._returned = np.zeros(MAX_SEATS, bool)
        # the plan
        self._plan = np.zeros((MAX_SEATS, 4), np.int64)
        self._index = np.ones((MAX_SEATS, MAX_DRAFT_TOKENS + 1))
        self._rate = np.zeros(MAX_SEATS)
        self._patient = np.zeros(MAX_SEATS, bool)
        self._filler = np.zeros(MAX_SEATS, bool)
        self._arrives_s = np.zeros(MAX_SEATS)
        self._upload_s = np.zeros(MAX_SEATS)
        self._useful = np.zeros(MAX_SEATS, np.int64)
        # the order in force
        self._send_at = np.zeros(MAX_SEATS, np.int64)
        self._send_max = np.zeros(MAX_SEATS, np.int64)
        self._ordered_at = np.zeros(MAX_SEATS)
        self._expected_at = np.zeros(MAX_SEATS)
        self._blocked_until = np.zeros(MAX_SEATS)
        self._owed_by = np.full(MAX_SEATS, np.inf)
        self._forgone = np.zeros(MAX_SEATS)
        self._cutoffs: list[float] = []

    def seat(self, seat: int, phone: str, now: float) -> None:
        super().seat(seat, phone, now)
        self._plan[seat] = 0
        self._index[seat] = 1
        self._rate[seat] = self._blocked_until[seat] = self._useful[seat] = 0
        self._patient[seat] = self._filler[seat] = False
        self._paid_until[seat] = now
        self._owed_by[seat] = np.inf

    def start(self, seat: int, now: float, remaining: int, waited_s: float) -> Order:
        self._paid_until[seat] = max(self._paid_until[seat], now - DEEP_DEBT_S / 2)
        self._verifier[seat] = -1
        first = super().start(seat, now, remaining, waited_s)
        self._returned[seat] = waited_s > 0.3 and now - self.served_at[seat] > 0.3
        return first

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        super().drafted(seat, now, held, draft, size)
        self._owed_by[seat] = np.inf

    def _first_order(self, seat: int, now: float) -> Order:
        return self._give(now, np.array([seat]))[0]

    def returned(self, seats: list[int], now: float) -> None:
        super().returned(seats, now)
        self._returned[seats] = True

    def ready(self, now: float) -> int:
        seats = np.flatnonzero(self.waiting)
        return int(np.count_nonzero(self._worth(now, seats) > 0))

    def _worth(self, now: float, seats: Ints) -> Floats:
        held, send_at = self.held[seats], self._send_at[seats]
        agreement = self.estimates.crowd.agreement[seats]
        length = np.minimum(held, self._useful[seats])
        tokens = (1 - agreement ** (length + 1)) / (1 - agreement) - self.token_price * length
        complete = held >= self._send_max[seats]
        late = now > self._expected_at[seats] + 0.15
        undrafted = 1 - self._forgone[seats] * (now - self._ordered_at[seats] + self.turn_s)
        worth = np.where(complete | late & (held > 0), tokens, np.where(held > 0, self._index[seats, held], undrafted))
        worth = np.where(
            self._patient[seats] & ~late & ~complete, np.where(held > 0, worth, -1), np.maximum(worth, 0.01)
        )
        waited = now - self.served_at[seats]
        arrived = (held >= send_at) | late
        debt = now - self._paid_until[seats]
        if LAZY:
            left = np.minimum(LONGEST_WAIT_S - 2 * self.turn_s - waited, -debt)
            near = np.clip(1 - left / (LAZY * 0.5), 0, 1) * arrived
            worth += np.maximum(self.slot_price - worth, 0) * near
        worth = np.where(arrived & (debt > 0) & (self.floor > 0), OWED + debt, worth)
        return np.where((waited > LONGEST_WAIT_S - 2.5 * self.turn_s) | self._returned[seats], OVERDUE + waited, worth)

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats = np.flatnonzero(self.waiting)
        worth = self._worth(now, seats)
        waited = now - self.served_at[seats]
        if room.verifier == OWN_VERIFIER:
            left = np.sort(LONGEST_WAIT_S - 2.5 * self.turn_s - waited)
            behind = np.arange(len(seats)) + 1 - left * self.home_slots_s
            if len(seats) > room.slots and (forced := int(behind[room.slots :].max())) > 0:
                oldest = np.argsort(-waited, kind="stable")[:forced]
                worth[oldest] = OVERDUE + waited[oldest]
        else:
            worth[(waited > LEND_WITHIN_S) | (worth >= OVERDUE)] = -1
        rank = worth + waited * 1e-4
        if self.slots_s > 1.05 * self.home_slots_s:
            rank += STICKINESS * (self._verifier[seats] == room.verifier) * (worth >= 1)
        best = np.argsort(-rank)[: room.slots]
        best = best[worth[best] > 0]
        if not len(best):
            return best, best
        cutoff = float(worth[best].min()) if len(best) == room.slots else 0.0
        self._cutoffs.append(min(max(cutoff, 1.0), self.slot_price + 1.5))
        free = worth >= 1
        if np.count_nonzero(self.active) >= 4 * self.cost.max_batch:
            free &= waited > 0
        short = room.slots - np.count_nonzero(free)
        idle = np.count_nonzero(self._filler[seats] & free)
        self.fillers = max(self.fillers + (0.1 * short if short > 0 else -0.02 * min(-short, idle + 1)), 0)
        seats = seats[best]
        self._taken += len(seats)
        self._batches += 1
        self._taken_home += len(seats) * (room.verifier == OWN_VERIFIER)
        self._picked_at[seats] = now
        self._verifier[seats] = room.verifier
        self._returned[seats] = False
        held = self.held[seats]
        cut = seats[held < self._send_at[seats]]
        self._blocked_until[cut] = self._expected_at[cut]
        self.estimates.timed[cut[now > self._expected_at[cut] + 0.15]] = False
        return seats, np.minimum(held, self._useful[seats])

    def _orders(self, now: float, seats: Ints, gained: Ints) -> list[Order]:
        self.turn_s += 0.1 * (now - self._picked_at[seats[0]] - self.turn_s)
        paid = np.maximum(self._paid_until[seats], now - DEBT_S) + gained / max(self.floor, 1e-3)
        self._paid_until[seats] = np.minimum(paid, now + CREDIT_S)
        return self._give(now, seats)

    def _give(self, now: float, seats: Ints) -> list[Order]:
        plan = self._plan[seats]
        blocked = np.minimum(self._blocked_until[seats] - now, self._upload_s[seats]) > 0.1 + self.turn_s
        blocked |= (self._owed_by[seats] < now) & (now < self._owed_by[seats] + 20)
        plan[blocked | (self._paid_until[seats] < now - DEEP_DEBT_S)] = 0
        np.minimum(plan, np.maximum(self.remaining[seats, None] - 1, 0), out=plan)
        filler = self._filler[seats]
        self._send_at[seats] = plan[:, 0] * ~filler
        self._send_max[seats] = plan[:, 2] * ~filler
        self._ordered_at[seats] = now
        self._expected_at[seats] = now + self._arrives_s[seats]
        heavy = seats[(plan[:, 0] > 0) & (self._upload_s[seats] > 0.2)]
        self._owed_by[heavy] = np.minimum(self._owed_by[heavy], self._expected_at[heavy])
        self._forgone[seats] = self._rate[seats]
        return [order(*row) for row in plan.tolist()]

    def _tick(self, now: float) -> None:
        elapsed = now - self._planned_at
        if elapsed < PLAN_EVERY_S:
            return
        self._planned_at = now
        seats = self._refresh(now)
        if self._cutoffs:
            weight = min(elapsed / PRICE_MEMORY_S, 0.5)
            self.slot_price = min(
                self.slot_price + weight * (sum(self._cutoffs) / len(self._cutoffs) - self.slot_price), 20
            )
            self.slots_s += 0.3 * (self._taken / elapsed - self.slots_s)
            self.home_slots_s += 0.3 * (self._taken_home / elapsed - self.home_slots_s)
            self.size += 0.3 * (self._taken / self._batches - self.size)
            self._cutoffs.clear()
            self._taken = self._taken_home = self._batches = 0
        if not len(seats):
            return
        cost, crowd, count = self.cost, self.estimates.crowd[seats], len(seats)
        self.token_price = self.slot_price * cost.per_token_s / (cost.fixed_s / self.size + cost.per_sequence_s)
        turn_s = self.turn_s
        terms = Terms(
            self.slot_price, self.token_price, turn_s * (1 + BOUNDARY), LONGEST_WAIT_S - 0.5 * turn_s, self.floor
        )
        options = Options(crowd, self.uplink, terms, self._longest)
        if self.settings.equal_shares:
            shares = np.full(count, 1 / count)
        else:
            wanted = options.demand(self.uplink_price)
            wanted[self._filler[seats] & (self._upload_s[seats] > turn_s)] = FLOOR
            spare = 1 - FLOOR * count
            excess = (wanted.sum() - FLOOR * count + 1e-4) / (spare + 1e-4)
            self.uplink_price = float(np.clip(self.uplink_price * np.clip(excess**0.3, 0.7, 1.4), 1e-3, 1e6))
            shares = self.share[seats] + 0.25 * (fill_uplink(wanted) - self.share[seats])
            # A draft that crawls holds up all that its phone sends, so it is helped along.
            overdue_s = now - self._owed_by[seats]
            stuck = (overdue_s > 0.5) & (overdue_s < 6)
            shares = fill_uplink(np.where(stuck, np.maximum(shares, 10 * FLOOR), shares))
        self._set_shares(seats, shares)
        choice = options.choose(shares)
        lengths = choice.lengths
        self._index[seats, 1 : self._longest + 1] = choice.index.T
        self._index[seats, self._longest + 1 :] = choice.index[-1][:, None]
        self._longest = min(int(lengths.max()) + 4, LONGEST_DRAFT)
        useful = np.clip(np.log(max(self.token_price, 0.002)) / np.log(crowd.agreement), 0, MAX_DRAFT_TOKENS).astype(
            np.int64
        )
        self._useful[seats] = useful

        load = float(np.sum(1 / np.where(lengths > 0, np.maximum(choice.tokens, 1), 1)))
        afford = 0.85 * max(self.slots_s, 0.4 * cost.max_batch / cost.predict(cost.max_batch, 0)) / load
        self.floor += 0.3 * (min(self.settings.floor_tokens_s, afford) - self.floor)

        rate = np.maximum(choice.tokens - 1, 0) / choice.cycle_s * (lengths > 0)
        patient = (lengths > 0) & (0.8 * choice.tokens / choice.cycle_s > 1 / turn_s)
        self.fillers = min(self.fillers, count)
        filler = np.zeros(count, bool)
        filler[np.argsort(rate * np.where(self._filler[seats], 0.9, 1), kind="stable")[: int(self.fillers + 0.5)]] = (
            True
        )
        filler &= ~patient
        self._rate[seats], self._patient[seats], self._filler[seats] = rate, patient, filler

        to_upload = 1 / (shares * crowd.channel)
        one_s = self.uplink.draft_airtime_s(np.ones(1, np.int64)) * to_upload
        step = np.ceil(np.maximum(1.2 * one_s, GAP) / crowd.pace_s).astype(np.int64)
        streams = self.uplink.draft_airtime_s(step) * to_upload < np.minimum(step * crowd.pace_s, 2 * turn_s)
        per_turn = turn_s / crowd.pace_s
        early = np.rint(EARLY * per_turn).astype(np.int64) * streams
        late = np.rint(LATE * per_turn).astype(np.int64) * streams
        send_at = np.where(self.estimates.timed[seats], np.maximum(lengths - early, 1), 1)
        send_max = np.maximum(np.minimum(lengths + late, useful), lengths)
        outruns = streams & (per_turn > 1.2)
        send_at[filler] = 1
        draft_max = send_max + 2 + np.ceil((crowd.round_trip_s + 3 * turn_s) / crowd.pace_s).astype(np.int64)
        plan = np.stack(
            [
                send_at,
                np.where(streams, step, send_max) * (send_max > send_at),
                send_max,
                np.minimum(draft_max, 2 * send_max + 2),
            ],
            axis=1,
        )
        plan[(lengths == 0) | filler & ~outruns] = 0
        self._plan[seats] = np.minimum(plan, MAX_DRAFT_TOKENS)
        self._upload_s[seats] = self.uplink.draft_airtime_s(lengths) * to_upload
        self._arrives_s[seats] = crowd.round_trip_s + send_max * crowd.pace_s + self._upload_s[seats]
