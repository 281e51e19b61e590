"""One seat under `flow`: the order that it is working to, and what it bids for a place in the next batch."""

from dataclasses import dataclass, field

from draftcell.control.estimates.crowd import expected_tokens
from draftcell.control.estimates.uploads import PROBE_S
from draftcell.control.flow.auction import Auction
from draftcell.control.flow.floor import READING_TOKENS_S
from draftcell.control.flow.market import Market
from draftcell.control.flow.plans import Plan
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.phone import NO_DRAFT, Order, TreeOrder
from draftcell.sessions.drafts import HeldDraft

CREDIT_S = PROMISED_WAIT_S  # or debt, so that the floor is a mean over about this long
DEEP_DEBT_S = 0.4  # a phone this far behind the floor catches up before it is given another slow upload
LATE_S = 0.15  # a draft is waited for this long past its time, even by a phone that is due
STOPPED_S = 0.5  # drafts that are this overdue in all, with none between, show that the drafter has stopped
SPARE_BATCHES, SPARE_FADE = 1.5, 0.7  # a filler that is passed over about this often goes back to drafting
IDLE_GROWTH = 0.3  # the part of its profit by which the bid of a phone that is not drafting grows
TREE_GROWTH = 0.1  # the same for a whole tree, whose further steps earn less and less
TURN_FADE = 0.99
PLANNED_TURNS = 5  # how many turns a plan counts for, beside those that were measured
READER_AHEAD_S = 0.6  # before she would run out of text, at which a rider's turn is due
TIMED_WITHIN_S = 0.25  # by a phone that drafts faster than the verifier gives turns
TIE_BREAK = 0.01  # so that phones with no profit take turns


@dataclass(slots=True)
class Bidder:
    """Owns one seat's order, its credit against the rate floor, and the text that its reader has in hand."""

    _seat: int
    _market: Market
    _auction: Auction
    _draft: HeldDraft
    _paid_until: float  # each token pays for a stretch of the floor rate
    ordered_at: float
    plan: Plan = field(default_factory=Plan)
    order: Order = NO_DRAFT
    wanted: int = 0  # the length that is waited for
    filler: bool = False  # it takes the slots that are left over, as often as it can
    overdue_s: float = 0.0  # summed over the orders since its last draft
    _read_until: float = 0.0  # when its reader would run out of text, less `READER_AHEAD_S`
    _started_at: float = 0.0  # its reply
    _drafted: bool = False  # since its order, even if the batch had no room to check that
    _remaining: int = 0
    _earned: float = 0.0  # this and the next two are fading sums over its turns with trees
    _turns: float = 0.0
    _spent_s: float = 0.0
    _batch: int = 0  # the last one picked before its ack
    _spare: float = 0.0  # how often it has lately been passed over

    def started(self, now: float) -> None:
        self._paid_until = max(self._paid_until, now - DEEP_DEBT_S / 2)  # time between replies is not owed
        self._read_until = self._started_at = now  # she reads from her first token
        self._batch = self._market.batches

    def served(self, now: float, batch: float, checked: int, gained: int, guessed: int) -> None:
        """It has had a turn in this batch. One that was served at the first chance, with no draft, is a filler."""
        market, paid_until = self._market, self._paid_until
        if type(self.order) is TreeOrder and not self.filler:
            self._earned = self._earned * TURN_FADE + gained - market.token_price * checked
            self._turns = self._turns * TURN_FADE + 1
            self._spent_s = self._spent_s * TURN_FADE + now - self.ordered_at
        if self.wanted and not (checked or self._drafted or self.plan.slow):
            self.overdue_s += max(now - self.ordered_at - self.plan.arrives_s, 0.0)
        passed_over, self._batch = batch - self._batch - 1, market.batches
        if self.filler:
            self._spare = self._spare + passed_over if passed_over > 0 else self._spare * SPARE_FADE
            self.filler = self._spare < SPARE_BATCHES and paid_until > now
        elif passed_over <= 0 and not checked and paid_until > now:
            self.filler, self._spare = True, 0.0
        if paid_until < now - CREDIT_S:
            paid_until = now - CREDIT_S
        if self._read_until < now - READER_AHEAD_S:  # she has had to wait, and reads on from here
            self._read_until = now - READER_AHEAD_S
        self._read_until += (gained + guessed) / READING_TOKENS_S
        paid_until += (gained + guessed) * market.floor_token_s
        self._paid_until = paid_until if paid_until < now + CREDIT_S else now + CREDIT_S

    def tree_profit(self, plan: Plan) -> float:
        """What its trees really earn above the prices. A plan is made for a chain, and only serves as a first guess."""
        planned_s = PLANNED_TURNS * plan.arrives_s
        earned = self._earned - self._turns * self._market.slot_price + plan.profit * planned_s
        return max(earned / (self._spent_s + planned_s), 0.0) if plan.length else 0.0

    def unsent(self, now: float) -> int:
        """How many of the tokens waited for it cannot have sent, when it hears an ack written now."""
        made = int((now - self.ordered_at) / self.plan.pace_s)
        return max(self.wanted - made, 0) if made >= self.order.send_at else self.wanted

    def give_order(self, now: float, held: int, remaining: int, may_draft: bool) -> Order:
        plan = self.plan
        order = plan.filler_order if self.filler else plan.order
        if self.filler and not (plan.timed or plan.probe) and now > self._started_at + TIMED_WITHIN_S:
            order = NO_DRAFT  # it has not once kept up with the verifier, and is tried again in its next reply
        in_debt = plan.slow and self._paid_until < now - DEEP_DEBT_S
        # Where debts cannot be paid without drafts, an untimed phone is timed while it queues, or it never would be.
        if not may_draft or (in_debt and not (plan.probe and self._market.floor.starved)):
            order = NO_DRAFT
        wanted = plan.length if order.send_at else 0
        if type(order) is TreeOrder:
            wanted = order.send_at if remaining > 1 else 0
        elif remaining <= order.draft_max:
            most = remaining - 1
            order = Order(min(order.send_at, most), order.step, min(order.send_max, most), most)
            wanted = min(wanted, most)
        self.order, self.ordered_at, self.wanted, self._remaining = order, now, wanted, remaining
        self._drafted = held > 0
        if remaining == 1 and plan.profit:
            # The last token needs no draft, and until it comes the phone cannot start on its next reply.
            self._auction.bid(self._seat, now, self._whole_bid(now, 0, 0.0), plan.profit, self._paid_until)
        elif plan.probe and wanted and not held and not in_debt:
            self._auction.win_from(self._seat, now + PROBE_S)
        else:
            self.bid(now, held)
        return order

    def bid(self, now: float, held: int) -> None:
        market, plan, wanted = self._market, self.plan, self.wanted
        self._drafted |= held > 0
        profit, due_at = plan.profit, self.ordered_at + market.patience_s
        if self._paid_until < due_at:
            due_at = self._paid_until
        if self._read_until < due_at and market.floor.readers:
            due_at = self._read_until
        if not held and not wanted:
            # It has no draft to lose. The longer it is left, the more it needs the ack that sets it drafting again.
            self._auction.bid(self._seat, now, 1 - profit * market.turn_s, IDLE_GROWTH * profit + TIE_BREAK, due_at)
            return
        if type(self.order) is TreeOrder and self._draft.worths:
            self._bid_for_tree(now, self.order, due_at)
            return
        if held > plan.useful:
            held = plan.useful
        survives = plan.agreement ** (held + 1)
        if held >= wanted and profit:
            self._auction.bid(self._seat, now, self._whole_bid(now, held, survives), 0.0, due_at)
            return
        tokens = expected_tokens(plan.agreement, held) - market.token_price * held if held else 1.0
        if held >= wanted:
            self._auction.bid(self._seat, now, tokens, 0.0, due_at)
            return
        # A turn now throws away the time spent drafting, unless the chain foresees the verifier's own token.
        kept = profit * survives if held + 1 < wanted else 0.0
        spent_s = now - self.ordered_at + market.turn_s
        drafting_s = (held + 1) * plan.token_s
        tokens -= (profit - kept) * spent_s + kept * (drafting_s if drafting_s < spent_s else spent_s)
        expected_at = self.ordered_at + plan.arrives_s + LATE_S
        self._auction.bid(self._seat, now, tokens, kept - profit, due_at if due_at > expected_at else expected_at)

    def _bid_for_tree(self, now: float, order: TreeOrder, due_at: float) -> None:
        """A tree is whole once its next step would earn less than the phone earns by starting again."""
        market, plan, draft = self._market, self.plan, self._draft
        whole = draft.frontier < order.ripe or draft.steps >= min(order.send_at, self._remaining - 1)
        if not plan.profit:
            # Deep guesses are seldom put to the test, so a tree may promise only so much more than its phone has given.
            price = market.token_price
            tokens = min(1 + sum(worth - price for worth in draft.worths if worth > price), 2 * plan.tokens - 1)
            slope = 0.0
        elif whole:
            tokens, slope = market.slot_price + plan.profit * market.beat_s, TREE_GROWTH * plan.profit
        else:
            slope = -draft.frontier * plan.agreement / plan.pace_s  # what it drafts and has not sent would be lost
            tokens = market.slot_price + slope * plan.pace_s
        if not whole:
            due_at = max(due_at, self.ordered_at + plan.arrives_s + LATE_S)
        self._auction.bid(self._seat, now, tokens, slope, due_at)

    def _whole_bid(self, now: float, held: int, survives: float) -> float:
        """Missing the next batch would cost a beat's profit, and gain the tokens that arrive during that beat."""
        market, plan = self._market, self.plan
        bid = market.slot_price + plan.profit * market.beat_s
        if (coming := self.order.send_max - held) > 0:
            until_s = market.beat_s - (now - market.picked_at) % market.beat_s
            in_time = min(until_s // plan.token_s, coming)
            more = min((until_s + market.beat_s) // plan.token_s, coming) - in_time
            bid -= survives * plan.agreement**in_time * expected_tokens(plan.agreement, more - 1)
            bid += market.token_price * more
        return bid
