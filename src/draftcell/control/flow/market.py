"""The supply of slots that a cell really gets, and the prices at which its phones use that supply and the uplink."""

import numpy as np

from draftcell.control.estimates.cost import LONGEST_WAIT_S, VerifierCost
from draftcell.control.estimates.crowd import FLOOR, Flags, Floats
from draftcell.control.flow.floor import RateFloor
from draftcell.control.flow.options import Choice, Terms

PRICE_MEMORY_S = 1.0
MOST_GAIN = PREFILL_DOUBT = 6
SUPPLY_MEMORY_S = 0.8
LARGEST_RISE = 1.5  # what a batch of overdue phones counts for, above the price
DEAREST_SLOT = 20.0
SMOOTHING = 0.3
QUEUE_BEATS = 0.3  # a draft's mean wait for a batch
SLACK_S = 0.03  # between a draft's planned arrival and the last moment for its turn
QUICKEST_PACE_S, PACE_ROUNDS = 0.8, 1.75
LEAST_TOKEN_PRICE = 0.004  # for the phone's battery, on a verifier that checks tokens for nothing
PRECIOUS_FILLERS = 0.85  # the slot price below which fillers are too few
TOLERABLE_IDLE = 0.05  # stalls of a busy host cost up to that, however few the messages
MESSAGE_GAIN = 2.0  # tokens for each second that the verifier idles
DEAREST_MESSAGE = 0.5
STRAINED_MESSAGE = 0.8  # more, if the process fills its core. A run's tokens then cost it less than a draft's.
MATCHED_SMOOTHING, YOUNG = 0.012, 5  # at each batch; a new cell soon forgets its first, which had no drafts


class Market:
    """Supply is measured, since the verifier may be shared with other cells, or helped by lenders."""

    def __init__(self, cost: VerifierCost, floor: RateFloor, padded: bool) -> None:
        self.slot_price = 1.0  # in tokens: the lowest bid that gets into a batch
        self.least_price = 0.0  # for a slot in a batch that has room, which it still makes longer
        self.check_price = LEAST_TOKEN_PRICE  # for the time that a drafted token takes to check
        self.token_price = LEAST_TOKEN_PRICE  # that, or else the least worth that gets into a full batch
        self.message_price = 0.0  # for the primary's own work on a draft, when that is what holds the verifier back
        self.uplink_price = 100.0  # tokens a second for the whole uplink
        self.turn_s = cost.predict(cost.max_batch, 0)  # from being picked to the verdict
        self.beat_s = self.turn_s  # between this cell's batches at home
        self.picked_at = 0.0
        self.batches = 0  # picked at home
        self.slots_s = self.home_slots_s = cost.max_batch / self.turn_s
        self.lending = False
        self.floor = floor
        self._cost = cost
        self._token_cutoff = self.guessed = 0.0
        self._matched = 0.5  # drafted tokens, in a turn
        self._checked = 0.5  # the same, whether they matched or not
        self.guessing = False  # the server has guesses of its own
        self._size = float(cost.max_batch)
        self._gain = 1
        self.pace_s = LONGEST_WAIT_S if padded else QUICKEST_PACE_S  # the longest wait that it plans for
        self._padded = padded
        self._busy_s, self._prefill_s = cost.busy_s, cost.prefill_s
        self._prefilling = 0.0  # the part of the verifier's time
        self._hurry = 0.0  # the tokens a second that phones lose by sitting in batches
        self._last_at = self._settled_at = -np.inf
        self._cutoffs = self._elapsed_s = self._batches = 0.0
        self._home_batches = self._slots = self._home_slots = self._bought = 0
        self._away = 0.0  # the part of its slots that it buys on helpers
        self._derive()

    def terms(self) -> Terms:
        longest_s = max(self.patience_s - SLACK_S, self.beat_s) + self.turn_s
        prices = self.slot_price, self.token_price, self.message_price
        return Terms(*prices, self.turn_s, QUEUE_BEATS * self.beat_s, longest_s, self.floor.tokens_s, self.guessed)

    @property
    def gap_s(self) -> float:
        """Between the batches that one session could be in. Any may take an offer, but each has only one host."""
        return self.beat_s * min(self.home_slots_s / self.slots_s + self._away, 1)

    @property
    def fillers_are_few(self) -> bool:
        return self.slot_price < PRECIOUS_FILLERS and not self.lending

    @property
    def hurried(self) -> bool:
        """The primary is short of time."""
        return self.message_price > DEAREST_MESSAGE / 2

    @property
    def prefers_runs(self) -> bool:
        """The verifier waits for the process, and a turn with no order could last for several batches."""
        return self.hurried and self._cost.cpu.run_s > self.turn_s

    def bought(self, now: float, slots: int, price: float) -> None:
        """On a helper. Plans follow the mean price of the verifiers that the cell uses."""
        self._bought += slots
        self._count(now, slots, price, slots / self._cost.max_batch)

    def _count(self, now: float, slots: int, cutoff: float, batches: float) -> None:
        self._cutoffs += batches * min(cutoff, self.slot_price + LARGEST_RISE)
        if now > self._last_at + LONGEST_WAIT_S:
            self._settled_at = now - self.beat_s  # time with nothing to do says nothing about the supply
        self._last_at = now
        self._batches += batches
        self._slots += slots

    def picked(self, now: float, slots: int, cutoff: float, home: bool) -> None:
        self._count(now, slots, cutoff, 1)
        if home:
            self.beat_s += 0.1 * (min(now - self.picked_at, 4 * self.turn_s) - self.beat_s)
            self.picked_at = now
            self.batches += 1
            self._home_batches += 1
            self._home_slots += slots

    def rationed(self, worth: float) -> None:
        """The best token that a batch had no room for was worth this much."""
        self._token_cutoff += 0.05 * (worth - self._token_cutoff)

    def turned(self, seconds: float, tokens: float, checked: float) -> None:
        """A batch took this long from its picking to its verdicts. A sequence yielded and had checked so many."""
        weight = max(MATCHED_SMOOTHING, YOUNG / (YOUNG + self.batches))
        self._matched += weight * (tokens - 1 - self._matched)
        self._checked += weight * (checked - self._checked)
        self.turn_s += 0.1 * (min(seconds, LONGEST_WAIT_S) - self.turn_s)

    def settle(self, guessed: float = 0.0, guesses: float = 0.0) -> None:
        """Learn from the batches since the last call.

        Any turn gains the tokens that the server has `guessed`, for the price of checking its `guesses`. Bids and the
        slot price leave both out, so that price is below 0 where a slot is worth filling for them alone.
        """
        self.guessed, free = guessed, max(guessed - self.token_price * guesses, 0.0)
        cost, elapsed_s = self._cost, self._last_at - self._settled_at
        if not self._batches or elapsed_s <= 0:
            return
        self._settled_at, self._elapsed_s = self._last_at, min(elapsed_s, LONGEST_WAIT_S)
        weight = min(elapsed_s / SUPPLY_MEMORY_S, 0.5)
        self.slots_s += weight * (self._slots / elapsed_s - self.slots_s)
        self.home_slots_s += weight * (self._home_slots / elapsed_s - self.home_slots_s)
        self._prefilling += weight * (min((cost.prefill_s - self._prefill_s) / elapsed_s, 1.0) - self._prefilling)
        self._prefill_s = cost.prefill_s
        step = min(elapsed_s / PRICE_MEMORY_S, 0.7) * (self._cutoffs / self._batches - self.slot_price)
        # Bids are made from the price, so one that is far too low shows only in a small rise that keeps coming.
        self._gain = min(self._gain + 1, MOST_GAIN) if step > 0 else 1
        if step > 0:  # a shortage that prefill causes passes with it
            step *= self._gain * (1 - self._prefilling) ** PREFILL_DOUBT
        self.slot_price = min(self.slot_price + step, DEAREST_SLOT)
        self.lending = self._batches > self._home_batches
        self._size += SMOOTHING * (self._slots / self._batches - self._size)
        self._away += SMOOTHING * (self._bought / self._slots - self._away)
        # A second of the verifier is worth the slots that it could have held, and the phones' time. Guests count too.
        worth = (self.slot_price + free) * self._size + self._hurry * (1 - self._away) * self.turn_s
        size = max(min(self._size + cost.guests, cost.max_batch), self._size)
        second_price = worth * (size / self._size) / cost.predict(round(size), 0)
        check_second_price = self._within_yield(second_price, round(size)) if self.guessing else second_price
        self.check_price = max(check_second_price * cost.per_token_s, LEAST_TOKEN_PRICE)
        self.token_price = max(self.check_price, self._token_cutoff)
        self.least_price = min(second_price * cost.per_sequence_s - free, self.slot_price)
        self._price_messages(elapsed_s)
        self._cutoffs = self._batches = 0.0
        self._home_batches = self._slots = self._home_slots = self._bought = 0
        self._derive()

    def _within_yield(self, second_price: float, size: int) -> float:
        """A second of the verifier is worth no less than bare turns would yield in it, and no more than turns do.

        Phones' drafts follow the price slowly, but the server's guesses follow it at once. Where a check costs nearly
        as much as a turn, that made it swing between nothing and several tokens (journal/vllm-speed.md).
        """
        bare = size / self._cost.predict(size, 0)
        usual = size * (1 + self._matched) / self._cost.predict(size, round(size * self._checked))
        return max(min(second_price, usual), bare)

    def _price_messages(self, elapsed_s: float) -> None:
        """A verifier that idles between full batches is waiting for this process. Fewer, longer drafts relieve it."""
        cost = self._cost
        idle = 1 - (cost.busy_s - self._busy_s) / elapsed_s
        self._busy_s = cost.busy_s
        if self.fillers_are_few or self._home_slots < self._home_batches * cost.max_batch:
            idle = 0.0
        step = MESSAGE_GAIN * elapsed_s * (min(idle, 0.2) - TOLERABLE_IDLE)
        dearest = DEAREST_MESSAGE + STRAINED_MESSAGE * cost.cpu.strain * self.prefers_runs
        self.message_price = min(max(self.message_price + step, 0.0), dearest)

    def price_uplink(self, wanted: Floats) -> None:
        floors = FLOOR * len(wanted)
        excess = (float(wanted.sum()) - floors + 1e-4) / (max(1 - floors, 0.0) + 1e-4)
        self.uplink_price = min(max(self.uplink_price * min(max(excess**0.3, 0.7), 1.4), 1e-3), 1e6)

    def planned(self, choice: Choice, active: Flags, filler: Flags) -> None:
        """Take stock of a new plan."""
        in_batches = choice.profit * self.turn_s / choice.cycle_s
        self._hurry = float(np.where(filler, max(1 - self.slot_price, 0) / self.turn_s, in_batches) @ active)
        cost = self._cost
        # An idle verifier shows few slots, but has them.
        slots_s = max(self.slots_s, 0.3 * cost.max_batch / cost.predict(cost.max_batch, 0))
        # Where a turn for everyone comes cheap, shorter waits leave more time to ride out a fault.
        if not self._padded:
            round_s = int(active.sum()) / slots_s * (1 - self._prefilling)  # or prefill would ease its own limit
            self.pace_s = min(max(PACE_ROUNDS * round_s, QUICKEST_PACE_S), LONGEST_WAIT_S)
        self._review_floor(choice, slots_s)
        self._derive()

    def _review_floor(self, choice: Choice, slots_s: float) -> None:
        """Plans are hopeful on purpose, so the floor's cost follows the matches that turns have really given."""
        paying, tokens = choice.profit > 0, choice.tokens + self.guessed
        turns_s = np.where(paying, 1 / choice.cycle_s, self.floor.tokens_s / tokens) + 1e-9
        real = min(self._matched / max(float(np.average(tokens, weights=turns_s)) - 1, 1e-9), 1.0)
        drafted = 1 + real * (choice.tokens - 1)
        losses = (self.slot_price + self.token_price * choice.lengths - drafted).clip(0)
        losses = np.where(paying, np.maximum(max(self.slot_price - 1, 0) * drafted, losses), losses)  # by bare turns
        rates = (drafted + self.guessed) / choice.cycle_s * paying  # the others have just the floor
        each_s = (slots_s + self._cost.guests / self.beat_s) / (len(tokens) + self._cost.hosted)
        # A cell that borrows wins fewer slots as its floor falls, which would then fall further.
        even_s = self._cost.max_batch / self._cost.usual_s / self.floor.level
        each_s, slots_s = max(each_s, even_s), max(slots_s, even_s * len(tokens))
        self.floor.review(rates, tokens, losses, slots_s, self._matched, self._elapsed_s, each_s)

    def _derive(self) -> None:
        self.patience_s = self.pace_s - self.turn_s - 1.5 * self.beat_s  # from one turn's end to the next pick
        self.floor_token_s = 1 / max(self.floor.tokens_s, 1e-3)
