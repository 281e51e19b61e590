"""What a cell's primary tells its controller, and asks of it. A seat is a small integer below `MAX_SEATS`.

By itself a controller is `verifier-only`: it orders no drafts, shares the uplink equally, and serves the longest wait
first. Every other policy changes some of that.
"""

from collections.abc import Mapping
from itertools import chain
from math import ceil

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from draftcell.control.estimates.cost import LONGEST_WAIT_S, RESERVE_S, VerifierCost
from draftcell.control.estimates.crowd import FLOOR, Flags, Floats, Ints, Uplink, fill_uplink, one_by_one
from draftcell.control.estimates.phones import Estimates
from draftcell.control.estimates.reserves import Reserves
from draftcell.control.estimates.trust import Trust
from draftcell.control.estimates.uploads import Uploads
from draftcell.control.flow.floor import RateFloor
from draftcell.guess.guesses import Guesses, Source
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import NO_DRAFT, Alive, Draft, Order, TreeOrder
from draftcell.sessions.drafts import HeldDraft
from draftcell.settings import CellSettings, ControlSettings

PLAN_EVERY_S = 0.25
OWN_VERIFIER = 0
KNOWN_FOR_S = 30.0  # a phone that is back in its seat this soon is not measured again. See journal/hub.md.


class Room(Struct, gc=False):
    """Space in a batch."""

    slots: int
    verifier: int = OWN_VERIFIER  # each lender has a number of its own
    drafted_tokens: int = 2**31  # the most that may be checked; a lender limits this to protect its own riders
    seats: Flags | None = None  # the only ones that this verifier can check, if it cannot check all
    due: bool = False  # leave the policy no choice: take `first`, or else the longest waits among those seats
    first: Ints | None = None  # seats that are due, which take the first slots
    most_waited_s: float = np.inf  # a seat that has waited longer could not bear the loss of this turn
    price: float | None = None  # on a helper whose guests bid for their turns
    running_on: int = 0  # further slots, that turns from earlier batches have


class Outcome(Struct, gc=False):
    """What one sequence of a batch yielded."""

    seat: int
    checked: int  # drafted tokens that were checked
    gained: int  # tokens committed: the matches and one more, unless the reply ended first
    held: int  # drafted tokens still in hand after the commit
    remaining: int  # positions left in the reply; 0 if it ended, and then `stop` follows
    guessed: int = 0  # tokens committed besides `gained`, where the server's guesses are counted apart from the draft
    ran: int = 0  # of `gained`, the tokens from the turn's earlier batches


class Controller:
    """Owns what is known of each seat, and decides its orders, share and turns from what phones and batches show."""

    keeps_promise = True  # on the bench too. A baseline runs there as it was published, and waits for its drafts.
    waits_for_groups = False
    gathers = False  # acks with no order, for as long as their readers have text in hand
    planning = False  # `plan` has begun a revision, and should be called again soon

    def __init__(
        self, settings: ControlSettings, cell: CellSettings, cost: VerifierCost, tls: bool, corpus: Source
    ) -> None:
        self.settings = settings
        self.cost = cost
        self.uplink = Uplink.of(cell)
        self.estimates = Estimates(self.uplink)
        self.drafts = [HeldDraft() for _ in range(MAX_SEATS)]  # the primary fills them
        self.trust = Trust(self.drafts)
        self.guesses = Guesses(self.drafts)
        self.guesses.corpus = corpus
        self.reserves = Reserves(self.uplink, self.estimates, tls)
        self.uploads = Uploads(self.uplink, self.estimates, self.reserves)
        self.floor = RateFloor(settings, self.uplink.padded)  # only `flow` moves it
        self.seated = np.zeros(MAX_SEATS, dtype=bool)
        self.active = np.zeros(MAX_SEATS, dtype=bool)  # has a session under way
        self.waiting = np.zeros(MAX_SEATS, dtype=bool)  # active, and in no batch
        self.outrun = np.zeros(MAX_SEATS, dtype=bool)  # its turn runs on at a helper, faster than drafts would go
        self.held = np.zeros(MAX_SEATS, dtype=np.int64)
        self.remaining = np.zeros(MAX_SEATS, dtype=np.int64)
        self.served_at = np.zeros(MAX_SEATS)
        self._turn_columns = tuple(map(one_by_one, (self.held, self.remaining, self.served_at, self.waiting)))
        self._held, self._ranked = one_by_one(self.held), one_by_one(self.trust.ranked)
        self.share = np.full(MAX_SEATS, FLOOR)
        self.least_share = np.full(MAX_SEATS, FLOOR)  # what each phone needs in order to be heard
        self._walked_out_after = np.full(MAX_SEATS, np.nan)  # the turn since which it has left a batch
        self._phones = [0] * MAX_SEATS  # a hash of the last in each seat
        self._left_at = [-np.inf] * MAX_SEATS
        self._shares_changed = False
        self._equalised_at = self._seated_at = -np.inf
        self._set_up()

    def _set_up(self) -> None:
        """Make a policy's own state."""

    def keep_to_chains(self) -> None:
        """The verifier checks only a draft's first branch, so neither phones nor the server should make others."""
        self.guesses.chains = True

    def seat(self, seat: int, phone: str, now: float) -> None:
        """A phone takes a seat. It holds the floor share until `unseat`, even between its sessions."""
        self.seated[seat] = True
        self._seated_at = now
        self.served_at[seat] = -np.inf
        self.share[seat] = self.least_share[seat] = FLOOR
        self.uploads.reset(seat)
        if hash(phone) != self._phones[seat] or now > self._left_at[seat] + KNOWN_FOR_S:
            self._phones[seat] = hash(phone)
            self.estimates.reset(seat)
            self.trust.reset(seat)

    def unseat(self, seat: int, now: float) -> None:
        self.stop(seat, now)
        self.seated[seat], self._left_at[seat] = False, now
        self.drafts[seat].clear()
        self.guesses.unseat(seat)

    def start(self, seat: int, now: float, remaining: int, waited_s: float, outrun: bool = False) -> Order:
        """The seat's session begins or resumes, with no draft in hand. Until `stop`, it wants turns."""
        self.active[seat] = self.waiting[seat] = True
        self.outrun[seat] = outrun
        self.held[seat] = 0
        self.drafts[seat].clear()
        self.remaining[seat] = remaining
        self.uploads.heard(seat, now)
        # The wait is the phone's word, so it cannot reach back beyond a turn that this server gave it.
        new_here = self.served_at[seat] == -np.inf
        self.served_at[seat] = max(self.served_at[seat], now - waited_s)
        waited_s = now - self.served_at[seat]
        if new_here:
            return self._first_order(seat, now, waited_s > self.cost.batch_s() / 2)
        # A phone may resume as often as it likes, so a wait that is usual in this cell earns it nothing.
        usual_s = min(float(self.waits_s(now).max()), LONGEST_WAIT_S)
        return self._first_order(seat, now, waited_s >= max(usual_s, RESERVE_S / 2))

    def stop(self, seat: int, now: float) -> None:
        """The reply ended or the link was lost. If the seat is in a batch, no outcome will follow."""
        # A phone that keeps walking out of its batch has had its turn, or it could head its group for ever.
        # Once is forgiven, since an honest phone on a slow link repeats its ask.
        if self.waits_for_groups and self.active[seat] and not self.waiting[seat] and self.remaining[seat]:
            if self._walked_out_after[seat] == self.served_at[seat]:
                self.served_at[seat] = now
            self._walked_out_after[seat] = self.served_at[seat]
        self.active[seat] = self.waiting[seat] = False
        self.guesses.forget(seat)

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        """A draft message of `size` bytes arrived, and `held` usable tokens are now in hand (0 if it was stale)."""
        self._held[seat] = held
        if draft.shape:
            self._ranked[seat] = True
        self.estimates.heard(seat, now, draft, size)
        self.uploads.heard(seat, now, len(draft.tokens), draft.stamp)

    def alive(self, seat: int, now: float, alive: Alive, size: int) -> None:
        self.estimates.heard(seat, now, alive, size)
        self.uploads.heard(seat, now, stamp=alive.stamp)

    def asking(self, seat: int, asking: bool) -> None:
        """The phone, which has no session under way, has begun or ended the upload of a long request."""
        self.uploads.asking[seat] = asking
        self._shares_changed = True

    def excused_s(self, seat: int) -> float:
        """How much longer than usual the phone may be silent, since its message may still be on the way."""
        return self.uploads.excused_s(seat) if self.active[seat] else self.reserves.reconnecting_s(seat)

    def ready(self, now: float) -> int:
        """How many seats `pick` could return now."""
        return int(np.count_nonzero(self.rested(now)))

    def outbidding(self, now: float, prices: Floats | float) -> Flags:
        """The seats that would pay these prices for a turn now. Under a policy that makes no bids, any would pay 1."""
        return self.rested(now) & (prices <= 1)

    def rested(self, now: float) -> Flags:
        """The waiting seats that the process has the CPU to give a turn that is not due."""
        rest_s = self.cost.cpu.rest_s
        return self.waiting & (self.served_at <= now - rest_s) if rest_s else self.waiting

    def may_run_on(self, seat: int) -> bool:
        """Whether a turn that had no draft may go on in the next batch, without being picked again."""
        return False

    def may_run_ahead(self, seat: int) -> bool:
        """Whether it may have the slots that nobody plans for. A draft for its next turn would waste them."""
        return False

    def waits_s(self, now: float) -> Floats:
        """By seat, the time since its last turn. It is negative for a seat that is in a batch or wants no turn."""
        return np.where(self.waiting, now - self.served_at, -1.0)

    def pace_s(self) -> tuple[float, float]:
        """The wait between turns that it finds cheap, and the longest. Both are endless for the bench's baselines."""
        endless = self.settings.as_published and not self.keeps_promise
        return (np.inf, np.inf) if endless else (LONGEST_WAIT_S, LONGEST_WAIT_S)

    def pick(self, now: float, room: Room) -> list[tuple[int, int]]:
        """Seats for the next batch, each with how many of its held tokens to check. None is already in a batch."""
        waiting = self.waiting
        if room.seats is not None:
            self.waiting = waiting & room.seats
        if room.most_waited_s < np.inf:
            self.waiting = self.waiting & (self.served_at >= now - room.most_waited_s)
        seats, lengths = (self._call if room.due else self._fill if room.price is None else self._buy)(now, room)
        self.waiting = waiting
        self.waiting[seats] = False
        if not len(seats):
            return []
        numbers, most = seats.tolist(), max(room.drafted_tokens, 0)
        merged = self.guesses.merge(numbers, self.trust.trusts, self._least_worth()) if most else None
        steps, drafts, ranked = self.estimates.tree_steps, self.drafts, self._ranked
        for seat in numbers:
            steps[seat] = drafts[seat].steps if ranked[seat] or merged else 0
        counts = self._share_out(*merged, most) if merged else self._count_tokens(seats, lengths, most)
        return list(zip(numbers, counts.tolist(), strict=True))

    def verified(self, now: float, outcomes: list[Outcome]) -> list[Order]:
        """These seats are out of their batch. Returns the order to put in each one's ack."""
        held, remaining, served_at, waiting = self._turn_columns
        outcomes = self._phones_part(outcomes)
        for outcome in outcomes:
            seat = outcome.seat
            held[seat] = outcome.held
            remaining[seat] = outcome.remaining
            served_at[seat] = now
            waiting[seat] = outcome.remaining > 0
        self.estimates.checked(outcomes)
        return [self._next_order(now, outcome) if outcome.remaining else NO_DRAFT for outcome in outcomes]

    def returned(self, seats: list[int], now: float) -> None:
        """These seats are in no batch, and should have a turn at home soon, since a lender failed."""
        self.waiting[seats] = self.active[seats]
        for seat in seats:
            self.guesses.forget(seat)

    def orders(self, now: float) -> list[tuple[int, Order]]:
        """Orders that should not wait for an ack, as when a round begins. Asked after every batch and tick."""
        return []

    def shares(self) -> Mapping[int, float] | None:
        """Each seat's fraction of the uplink, if that has changed since the last call."""
        if not self._shares_changed:
            return None
        self._shares_changed, seats = False, np.flatnonzero(self.seated)
        return dict(zip(seats.tolist(), self.share[seats].tolist(), strict=True))

    def plan(self, now: float) -> None:
        """Revise lengths and shares, if it is time to. Called at every tick."""
        if now >= self._equalised_at + PLAN_EVERY_S:
            self._equalised_at = now
            self._set_shares(now, self._refresh(now))

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        """Waiting seats for a batch, and how many of each one's held tokens to check."""
        seats = self._longest_waiting(np.flatnonzero(self.waiting), room.slots)
        return seats, np.zeros_like(seats)

    def _fill(self, now: float, room: Room) -> tuple[Ints, Ints]:
        """The seats that are due, and the policy's choice for the slots that they leave."""
        if room.first is None or not len(room.first):
            return self._choose(now, room)
        seats, lengths = self._call(now, room)
        self.waiting[seats] = False
        more, their_lengths = self._choose(now, replace(room, slots=room.slots - len(seats)))
        return np.concatenate([seats, more]), np.concatenate([lengths, their_lengths])

    def _call(self, now: float, room: Room) -> tuple[Ints, Ints]:
        """Like `_choose`, for turns that are due whatever the policy would prefer."""
        seats = self._longest_waiting(np.flatnonzero(self.waiting), room.slots) if room.first is None else room.first
        return seats, self.held[seats]

    def _buy(self, now: float, room: Room) -> tuple[Ints, Ints]:
        """Like `_choose`, among seats that have outbid a helper's price."""
        return self._call(now, room)

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        """For a seat that has just had a turn, and whose reply goes on."""
        return NO_DRAFT

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        """`resumed` is for a session that has been kept waiting."""
        return NO_DRAFT

    def _count_tokens(self, seats: Ints, lengths: Ints, most: int) -> Ints:
        """How many of each draft's best tokens to check, and `most` in all. The longest drafts are cut first."""
        if self.settings.tree_tokens:
            lengths = np.maximum(lengths, [len(self.drafts[seat].worths) for seat in seats.tolist()])
        lengths = np.minimum(lengths, most)
        while lengths.sum() > most:
            lengths = np.minimum(lengths, lengths.max() - 1)
        return lengths

    def _least_worth(self) -> float:
        """No token that is worth less would be checked."""
        return 0.0

    def _ration(self, worths: Floats, seats: int, most: int) -> int:
        """How many of a batch's tokens to check, the worthiest first: the count that gives the most tokens a second."""
        tokens = seats + np.concatenate([[0.0], worths[:most].clip(0).cumsum()])
        return int((tokens / (self.cost.predict(seats, 0) + self.cost.per_token_s * np.arange(len(tokens)))).argmax())

    def _share_out(self, worths: Floats, sizes: Ints | list[int], most: int) -> Ints:
        """How many tokens of each tree to check, given all their worths, end to end."""
        order = (-worths).argsort()
        chosen = order[: self._ration(worths[order], len(sizes), most)]
        return np.bincount(np.repeat(np.arange(len(sizes)), sizes)[chosen], minlength=len(sizes))

    def _phones_part(self, outcomes: list[Outcome]) -> list[Outcome]:
        """What the server would have guessed anyway is no reason to wait for a phone, or to give it the uplink."""
        guesses, steps = self.guesses, self.estimates.tree_steps
        if not guesses.checking:
            return outcomes
        matched, checked = sum([each.gained - 1 for each in outcomes]), sum([each.checked for each in outcomes])
        unaided, parts = guesses.learn([each.seat for each in outcomes], matched, checked), []
        for each in outcomes:
            if (guessed := unaided.get(seat := each.seat)) is not None:
                checked = ceil(each.checked * (1 - guesses.share)) if steps[seat] else 0
                each = Outcome(seat, checked, each.gained - guessed, each.held, each.remaining, guessed, each.ran)
            parts.append(each)
        return parts

    def _as_tree(self, seat: int, order: Order) -> Order:
        """For the rivals: as many steps as the order's chain, taken best first, if the phone and the settings allow."""
        if self.guesses.chains or not (self.settings.tree_tokens and self.trust.ranked[seat]):
            return order
        power, scale = self.trust.trusts[seat]
        return TreeOrder(order.send_at, 0, self.settings.tree_tokens, order.draft_max, 0.0, power=power, scale=scale)

    def _worths(self, seats: Ints, lengths: Ints) -> tuple[Floats, list[int]]:
        """Of these seats' tokens, end to end, and how many each has. Chains end at `lengths`."""
        drafts, agreements = self.drafts, self.estimates.crowd.agreement[seats].tolist()
        worths = [
            drafts[seat].worths or ([agreement**depth for depth in range(1, length + 1)] if length else ())
            for seat, length, agreement in zip(seats.tolist(), lengths.tolist(), agreements, strict=True)
        ]
        sizes = list(map(len, worths))
        return np.fromiter(chain.from_iterable(worths), float, sum(sizes)), sizes

    def _refresh(self, now: float) -> Ints:
        """Bring the estimates up to date, and return the seats that are taken."""
        seats = np.flatnonzero(self.seated)
        self.estimates.refresh(now, seats, self.guesses.tokens)
        self.trust.refresh()
        return seats

    def _set_shares(self, now: float, seats: Ints, shares: Floats | None = None) -> None:
        """Hand out the whole uplink in about these proportions, or else equally."""
        shares = np.full(len(seats), FLOOR) if shares is None or self.settings.equal_shares else shares
        self._review_uploads(now, seats)
        self._apply_shares(now, seats, fill_uplink(fill_uplink(shares), self.least_share[seats]))

    def _review_uploads(self, now: float, seats: Ints) -> None:
        self.least_share[seats] = self.uploads.review(now, self.share, seats, self.active)

    def _apply_shares(self, now: float, seats: Ints, shares: Floats) -> None:
        if (self.share[seats] != shares).any():
            self.share[seats] = shares
            self.estimates.links.airtime.shared(now, self.share)
            self._shares_changed = True

    def _longest_waiting(self, seats: Ints, count: int) -> Ints:
        return seats[np.argsort(self.served_at[seats], kind="stable")[:count]]
